# storage-72: a check waits for batches, which wait for the check

**How it showed.** In the reviews of [storage-70](storage-70-a-gap-below-a-snapshot-that-loads-again.md) and [storage-71](storage-71-a-check-that-waits-for-a-snapshot.md). It is older than both.
A disk is full, and only damaged segments could move. The validator has stored a block whose batches it lacks. The disk then stays full until it is given more room.

**Cause.** Damaged segments stay until the check of the damage ends. A check waits for the batches of the blocks that were stored when it began, and a full disk refuses batches.
It still takes commits. Once execution is over 40 blocks behind those, no check even begins.

**Test.** `w10_damaged_segments_leave_a_full_disk_that_lacks_the_batches_of_a_stored_block` is expected to fail, with 1 such block and with 50. It also shows that the disk drains with none, and that more room ends the wait.

**What we tried.**

- We let a check end without the batches of blocks that are not executed. The disk drained with 1 block, and stayed full with 50. Commits keep coming, so that would seldom help.
- We then also let a check run on a full disk while execution lags. Both cases drained.

**Why it is open.** We kept neither. A check cannot tell a batch that never came from one that the disk has lost. So it would drop its note, and let the segment go, before that loss is repaired (W10).
Execution should fetch such a batch later, but we have not shown that for every order of events. None of the replica's other tests noticed the first change, so they are no evidence for it.
A mistake there calls a damaged history whole. This bug stops one validator, which says that it is not whole, and loses nothing.

**Ended** by [a new design](../one-repair-loop.md).
