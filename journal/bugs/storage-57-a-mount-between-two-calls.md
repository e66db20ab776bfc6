# storage-57: a mount that came or went between two calls made an object seem absent

**How it showed.** In a review of every place that believes "not found", and then in three tests, which take the mount away at each call in turn.

- A late mount came just after a rebuild had missed a segment. The segment got an empty run for good, although its object was sound.
- The mount went just before a restored folder asked whether a name was free. The put failed, and the next try did not ask again, so it replaced another backup's object.
- It went just before a wiped validator read its catalog. The earlier archive was then not offered until a restart.

**Cause.** Each of them read the stamp on only one side of the read.

**Fix (W11, W13).** "Absent" counts only if the stamp was there just before and just after.

**Test.** `w11_nor_does_one_whose_mount_comes_between_two_calls`, `w13_nor_does_it_make_the_name_of_another_backups_object_seem_free` and `w9_a_mount_that_goes_between_two_calls_does_not_hide_the_catalog`, which failed before.
The planted bugs are `absent-without-a-second-look` and `lost-without-a-first-look`.

**Cost.** One more small request for each object that is stored. We did not measure the archiver again.

**What that left.** A mount that was away for just that one call was believed: [storage-65](storage-65-a-copy-under-the-mount-point.md).

**Review,** by reading. The added request is a write's, so it counts against no limit of W16, and a start asks the archive nothing new. A run that seems absent is only copied or scanned again. Nothing found.
