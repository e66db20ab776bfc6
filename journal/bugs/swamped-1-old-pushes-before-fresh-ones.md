# swamped-1: a swamped survivor reads old pushes before fresh ones

**How it showed.** A simulation of `needed-swamped` among 100 had no receipt for 14.6 s after the crash, which breaks P6.

**Cause.** There are two. The member fetched its past many times over, into its own queue. And each of its 99 links holds about 2 MiB of old pushes that no author can withdraw, which it must read before it can vouch again.

**Fix.** The member no longer fetches into its own queue ([D13, D22](../the-past-on-spare-time.md#fetching-into-its-own-queue)). With that alone, the same seed among 100 had a longest gap of 2.1 s and a p99 of 4.5 s, so P6 held. It carried 96% of the load, where the situation asks for 97.
It now also [declines pushes](../declining-pushes.md) while nobody needs it, and is spared checks from the moment of the crash (D25). We have no run among 100 with that.

**Tests.** `overdue.rs` and `sparing.rs` among dissemination's scripts, `d13_a_survivor_whose_fetches_time_out_in_its_own_queue_does_not_fetch_its_past_many_times`, and `d25_a_swamped_survivor_has_no_long_queue_of_pushes_when_it_is_needed`.

**What stays.** A member that is too starved even to read votes learns of commits up to 13 s late, and may notice too late that it should decline. Among 22, the p99 then ranged from 2.3 to 7.9 s over four seeds.
`what_has_queued_for_a_swamped_survivor_holds_no_payment_up_for_long` stays marked, and now tries six seeds, since its first one lies near the limit.

The model may be too harsh, since it charges the network's cost even for bytes that a real kernel has already received. On 100 real hosts, before either fix, the same faults gave a p99 of 3.1 s in the worst second, and 1.65 s from 5 s after the crash.

**A false jam.** A review found that a member which counted its requests as jammed fetched no committed batch for up to 10 s. It took only f dead peers and one more that dropped a request.
A jam now also takes a horizon without any fresh push, which shows that the queue is the member's own. Test: `d13_a_member_that_gets_fresh_pushes_is_not_jammed`. Without any load there are no pushes, so a false jam can still delay a catch-up by 10 s.
