# storage-59: another backup's releases erased this folder's records

**How it showed.** In a review of every place that removes bytes, and then in a test. A restored folder lost a segment and its run, and indexed [another backup's object](storage-39-another-backups-segment.md) of that name.
A sound batch in the segment before was then overwritten with zeros. The check of all history that follows would fetch it again, but only if a peer still had it.

**Cause.** A scan repeats the releases that it finds. A release names a segment and an offset, and this one meant a place in the other backup's log.

**Fix (W13).** A hole is punched only where the header on the disk is that of the released batch.

**Test.** `w13_the_releases_in_that_segment_erase_none_of_our_batches`, which failed before, and the planted bug `erases-for-a-backup`.

**Cost.** One small read for each released batch. One whose header is damaged keeps its space until its segment moves.

**Review,** by reading. The same batch in the same place is still erased, and rightly, since it expired uncommitted for every backup. An error in the new read only keeps space. Nothing found.
