# storage-39: a lost segment is replaced by another backup's (open)

**How it shows.** In review of [storage-11](storage-11-backup-overwrites-archive.md), with random damage to real validators under load. One had lost all its segments earlier, so the archive held older objects under the numbers that it was using again.
It then lost a local segment and its index. `/whole` said 200, an acked transfer read as "behind" for a moment, and the audit lacked a batch. The patrol found that block after the next start.

**Cause.** The index is rebuilt from the archive for any segment that is not local. A folder records no version for a segment that it has not moved, which looks like the first version.
So it reads the other folder's object, finds it intact, and notes no damage. The test shows this with a restored backup. We did not trace the real run further.

**Test.** `w13_nor_is_a_lost_segment_replaced_by_that_of_another_backup`, which is expected to fail. In its control the archive has no such object, and the loss is noted.

**What would mend it.** The folder saves how far it has moved its segments before a local file goes, and takes any missing segment beyond that for lost.
Or it notes all history whenever it indexes an archived segment again, which costs a full scrub after harmless losses too. Neither has been tried.
