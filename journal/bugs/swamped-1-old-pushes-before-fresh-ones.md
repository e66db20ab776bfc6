# swamped-1: a swamped survivor reads old pushes before fresh ones

**How it showed.** A simulation of `needed-swamped` among 100 had no receipt for 14.6 s after the crash, which breaks P6.

**Cause.** There are two. The member fetched its past many times over, into its own queue. And each of its 99 links holds about 2 MiB of old pushes that no author can withdraw, which it must read before it can vouch again.

**Fix.** Only the first is mended (D13, D22). [The design's entry](../the-past-on-spare-time.md#fetching-into-its-own-queue) has the traces, the figures and the cost.

**Tests.** `overdue.rs` among dissemination's scripts, and `d13_a_survivor_whose_fetches_time_out_in_its_own_queue_does_not_fetch_its_past_many_times`.

**What stays.** The second is open, and `what_has_queued_for_a_swamped_survivor_holds_no_payment_up_for_long` is marked. That test has 22 validators and a harsher fault, so old votes may be a part of its queue.
With sockets of 400 KiB, the p99 among 100 fell from 8.1 to 2.8 s, for a crash after 10 s. That was a change to the model only. Two ways to get it are untried:

- Size the batch lane's buffers by the committee. The kernel tunes the receiver's, and setting one ends that.
- Let a swamped member that nobody needs tell authors to stop pushing, until it is needed.

The model may be too harsh, since it charges the network's cost even for bytes that a real kernel has already received. On 100 real hosts, before this fix, the same faults gave a p99 of 3.1 s in the worst second, and 1.65 s from 5 s after the crash.

**A lead from reading the fix of its fetches.** While a member counts its requests as jammed, it fetches no committed batch either, for up to 10 s. A server drops a stale request without a word, and among three or fewer one silent peer is enough. Nobody has shown this.
