# storage-39: a lost segment was replaced by another backup's

**How it showed.** In review of [storage-11](storage-11-backup-overwrites-archive.md), with random damage to real validators under load. One had lost all its segments earlier, so the archive held older objects under the numbers that it was using again.
It then lost a local segment and its index. `/whole` said 200, an acked transfer read as "behind" for a moment, and the audit lacked a batch. The patrol found that block after the next start.

**Cause.** The index is rebuilt from the archive for any segment that is not local. A folder records no version for a segment that it has not moved, which looks like the first version.
So it read the other folder's object, found it intact, and noted no damage. The test shows this with a restored backup. We did not trace the real run further.

**Fix.** The folder lists the segments that it has moved, in the name of an empty file, `moved-A-B`. If it indexes any other from the archive, or copies back a run over one, it checks all history.

**What failed.** The first fix (a64396a8) checked all history if the segment lay just below a local one, and needed no file. It missed the run that is copied back by a catalog that is still the other backup's.
Nor does that place stay the same, since segments move while the index is rebuilt.

**Test.** `w13_nor_is_a_lost_segment_replaced_by_that_of_another_backup`, `w13_nor_by_the_run_that_another_backup_has_over_it`, and the planted bug `takes-a-backups-segment`. The random damage to real validators was not run again.

**Cost.** One more sync of the folder for each segment that moves. If that file is lost, or the folder is older than it, the loss of a run over archived segments costs a check of all history.

**Not chosen.** To check all history whenever an archived segment is indexed again. One bad page of the index would then cost that (W8).

**Review.** The list holds through a power loss at every step and on a full disk, and both now have a test. It could vouch for the wrong objects: [storage-43 and 44](storage-43-what-the-moved-list-vouched-for.md).
