# storage-53: after a store had failed for long, no segment could leave a full disk

**How it showed.** In the review of [storage-47](storage-47-an-unreadable-name.md), and then in a test. A store gave back only its stamp, and the disk filled to its last byte. When the store had recovered, the segment still stayed, until a restart.

**Cause.** Its name had failed 100 times and was never read again. The next version must be noted in `versions` before the segment goes, and there was no room for that.

**Fix.** If the version cannot be noted, the failures are forgotten. The next try then uses the first name, which needs no note.

**Test.** `w4_a_segment_leaves_a_full_disk_once_its_name_can_be_read_again`, which failed before.

**Cost.** One spare object. A name that is really taken or unreadable still needs room for that file, as it always did.

**Review.** By reading only, nothing found. Later tries find the spare object and make no other. If the note did reach the disk after all, it names an object that has read back.
