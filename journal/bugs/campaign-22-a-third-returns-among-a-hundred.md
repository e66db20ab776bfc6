# campaign-22: with 100 validators, a third that returns keeps the slowest 1% waiting for over 2 s

Open. It was first listed as a part of campaign-4.

**How it showed.** `third-returns` asks for a p99 of 2 s in every 5 s after the return. With 100 validators, seeds 0, 1 and 2 gave 2.41, 2.58 and 2.47 s at c98d9fb.
[Before the outside review](../a-third-returns.md) they gave 1.97, 2.05 and 2.01 s. Every transfer was acked, receipts never paused for 0.5 s, and all were ready within 26 s.
With 31 validators seed 1 holds, at 1.69 s.

**Cause.** The rise is the price of [batches-6](batches-6-feigned-backlog.md): a validator that says that it is catching up must pass a trial before it is handed transfers.
We do not know the cause of the narrow miss that came before.

| what we tried, in seed 1 | worst p99, s | why we did not keep it |
|---|--:|---|
| nothing | 2.58 | |
| believe such validators without a trial | 2.02 | It still misses, and takes out the fix for batches-6. |
| never stretch the batch interval (D3), our old suspect | 2.77 | It is worse. |

**A second attempt.** By reading, the trial is slow in three ways. It is sent only once the uplink is full, and waits there, so an honest peer can miss its second to be seen. One such miss
stops all trials for 10 s. And a peer that passes gets only two parcels, after an execution, so real help is three executions away. We traced none of this in a run.

We gave the trial 4 s, took out the pause, and let a peer pass as soon as its trial was seen in a batch, and then hold eight parcels.

| worst p99, s | seed 0 | seed 1 | seed 2 |
|---|--:|--:|--:|
| at c98d9fb | 2.41 | 2.58 | 2.47 |
| with that change | 2.10 | 2.51 | 2.40 |

All tests held, and `feign-backlog` was as before. We did not keep it. It still misses, and it brings back a part of batches-6: a liar passes with a batch that it shows to the author alone,
and can then hold up seven parcels for 4 s. `d21_a_batch_that_is_shown_to_us_alone_passes_no_trial` fails with the change, and stays as a guard.
Not measured: to let a peer pass when that batch is certified, or to take out only the pause and the short wait.

`hosts-third-returns`, whose hosts have cores, missed its like target with 2.08 s in seed 0. Older code gave 1.96 and 2.14 s.

**These figures are old.** [The hand-off to returners](../review-of-the-tails.md#a-third-that-returns) has been rebuilt since.
**It is now worse than its mark:** at 7c47763a, seed 22000000 gave 3.48 s, and all were ready after 26 s. Five seeds among 31 held. We left the mark as it is, so that part fails.

**A third attempt has no result.** By reading, a trial is still sent only once the uplink is full, and a parcel that waits in that uplink counts as the returner's loss, which ends the hand-off for eight minutes.
We built three variants: send trials as soon as a returner is seen; also allow for that wait; and also hand off before any batch is late. None ended within the 25 minutes that it had, so we kept none.

**Among 31 too.** At 57083689, seeds 0, 1 and 2 gave 1.75, 2.93 and 2.50 s, and all were ready after 31 to 32 s. [Relays](../relaying-a-backlog.md) took seed 1 to 2.17 s and 23 s, but lost on real hosts.

**Run.** `third-returns-100` in `scripts/campaigns/simulator-campaign run FOLDER --long` is expected to fail. A seed takes 6 GB and over eight minutes. We know no smaller case.

**Review.** The mark hid the one figure that is judged after it: that all are ready within 30 s. It now demands that too, and excuses a p99 of under 2.8 s, where it excused up to 3 s. At 9a790e52 seed 0 gave 2.41 s, and all were ready after 24 s.

**On the release it is far worse.** With the code of 2ddc45d4, seed 43000000 among 100 gave a p99 of 21.7 s after the return, and all were ready after 49 s. Every transfer was acked, and receipts never paused for over 1.1 s.
The busiest validator sent 6.2 times the mean. We have not traced it, and do not know which commit since 7c47763a did it. The mark is as it was, so that part fails.
Among 31, five fresh seeds held. At 57083689, seeds 1 and 2 gave 2.93 and 2.50 s, which their mark does not cover.

**Two causes are mended.** A test from outside found both, with a patched simulator, in which they took that seed from 21.7 s to 7.9.

- A returner declined parcels while pushes came late, which the senders' full uplinks cause. Late pushes no longer count for that (D18). Test: `d18_late_pushes_are_no_reason_to_decline_a_parcel`.
- One bad ping made a member slow in its own eyes, and it then stayed so for as long as it was 20 ms over the median. That allowance is now earned, ten pings for each slow one, and lapses after 120 at most (L12). Test: `l12_one_bad_moment_does_not_make_a_member_slow_for_good`.

We have not run that seed among 100 again, so the mark stays.

## On the new flow control

At e1801c09, seed 43000000 among 100 gave a p99 of 4.8 s, and all were ready after 39 s. Among 31, seed 1 gave 3.2 s and 33 s with a draft of D25. This time we printed each member's state, and every parcel's fate.

**One more cause is mended.** A returner's batches from before its outage are proposed 15 s late. Every author then took it for a slow helper, and gave it nothing for 8 s, just when its uplink was wanted. So old a batch no longer counts (D16).
Help now begins within 2 s, where it took 10. That seed among 31 gives 1.8 s and 29 s, and holds, so its mark is gone. Seeds 0 to 4 then gave 1.6 to 1.8 s, and 25 to 29 s. Test: `d16_a_batch_from_before_its_authors_outage_does_not_count_as_late`.

**A draft of D25 made it far worse among 100:** 11.0 s, and 12.4 s without the fix above. 19 of the 33 returners declined pushes for a moment, since they had missed some while they connected. They then counted as slow for 6 s, and declined parcels.
A member now declines for missing pushes only if no fresh one comes at all. No returner then declined, in that seed or among 31. With that rule, seed 43000001 among 100 gave 4.5 s and 38 s, which is about what we began with. Such a run takes 15 GB and 20 minutes.

**What is left among 100,** from that draft's trace. Survivors' uplinks are full for about 14 s. Pushes come 90 ms late, which shrinks every window to a quarter, the returners' too, so those decline most parcels although their uplinks are idle. Backlogs get only the floor meanwhile.
Accepted transfers waited 3.8 to 3.9 s at the 99th percentile in every variant, and the longer tail is that of refused ones. We suspected that the pace (D2) feeds this, since larger batches take longer to send to 99 peers. To take three times the lateness off it gave 9.6 s in that draft, which is no clear gain, so we left it.
The mark among 100 is as it was, and we expect that part to fail still.
