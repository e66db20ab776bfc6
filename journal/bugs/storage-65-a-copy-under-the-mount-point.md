# storage-65: one short absence of the archive's mount could lose a segment

**How it showed.** In the review of [storage-57](storage-57-a-mount-between-two-calls.md), and then in tests. That fix had been tested with a mount point that refuses objects, but a real one may take them.

- The mount was away while a segment was stored and read back, and had returned when the stamp was read. The segment left the data folder, and its copy lay hidden under the mount.
- At the first use, the stamp itself went there in the same way.
- The mount was away for just one read. A sound segment was given up, the catalog was missed, or another backup's object was replaced.

**Cause.** The stamp was read before and after, and the whole absence lay in between.

**Fix (W6, W11, W13).** Two calls must agree, and the stamp is read between them. Those are the put and its read-back, or two reads that both say "absent". No single absence can cover both calls and spare the stamp.

**Test.** `w6_no_segment_leaves_for_a_copy_under_the_mount_point` and `w11_nor_is_the_mount_point_stamped_in_the_place_of_the_archive`. The three tests of storage-57 keep their cases, and now also have absences of one call, and two in a row.
All five failed before. The planted bugs are `copy-under-the-mount-point` and `absent-at-one-word`. It was not run with a real mount.

**Cost.** Two more small requests for each object that is stored. We did not measure the archiver again.

**What is left** takes two absences, one of which lasts for a single call: [storage-66](storage-66-looking-and-storing-are-two-steps.md).

**Review.** Nothing was found beyond storage-66. The three tests of storage-57 still have every earlier absence, and `lost-without-a-first-look` removes the same check as before and is caught.
The tests of the node and of the command pass, those with an S3 server too.
