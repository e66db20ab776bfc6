# storage-26: a disk that refused batches just above its reserve made no room, and raised no alert

**Seen** by reading, and then in a test: the same batches were refused a hundred times, although a snapshot would have made room.

**Cause.** Batches are refused if they would go into the reserve, so a disk that fills with batches stops just above it. But it counted as full only below it.
Until commits had used up the difference, the keeper began no snapshot and kept the replay (W12), and `tidewater_disk_full` stayed at 0. A validator whose backlog is full writes no more commits.

**Fix.** The store remembers the size of the last write of batches, if it refused it. It is full for as long as that would not fit.

**Test:** `w12_so_does_one_that_only_lacks_room_for_the_next_batches`.

**Cost:** such a disk drops its older snapshots a little sooner.

**Review.** It found [storage-27](storage-27-small-batches-hid-a-full-disk.md). By reading, making room never removes the snapshot that a start would load, nor one that a join has just written.
