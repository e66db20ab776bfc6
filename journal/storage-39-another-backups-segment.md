# storage-39: a lost segment was replaced by another backup's

**How it showed.** In review of [storage-11](storage-11-backup-overwrites-archive.md), with random damage to real validators under load. One had lost all its segments earlier, so the archive held older objects under the numbers that it was using again.
It then lost a local segment and its index. `/whole` said 200, an acked transfer read as "behind" for a moment, and the audit lacked a batch. The patrol found that block after the next start.

**Cause.** The index is rebuilt from the archive for any segment that is not local. A folder records no version for a segment that it has not moved, which looks like the first version.
So it read the other folder's object, found it intact, and noted no damage. The test shows this with a restored backup. We did not trace the real run further.

**Fix (W13).** Any stretch of segments that were lost before they moved ends just below a local one. So when an archived segment in that place is indexed again, all history is checked.

**Test.** `w13_nor_is_a_lost_segment_replaced_by_that_of_another_backup`, which failed before, and the planted bug `takes-a-backups-segment`. In the test's control the archive has no such object.

**Cost.** A validator that loses the index of its newest archived segment, and finds no copy of that index in the archive, is not whole until it has checked all history, even if nothing else is lost.

**What we did not do.** The folder could save how far it has moved its segments. That would spare the needless check, for a new file and a sync at each move.
