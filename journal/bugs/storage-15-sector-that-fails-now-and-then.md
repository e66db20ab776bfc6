# storage-15: a sector that failed only now and then still put zeros in the archive

**Seen** in a review of storage-3 and storage-4. A sector failed for the archiver, was read well by the scrub, and failed again.
The segment left with zeros in its place. And a batch that had failed once was not noted when it later failed for good.

**Cause.** Both rules took "unreadable before the scrub and after it" to mean that no scrub wants the record.

**Fix (W6, W10).** A read that succeeds ends that memory. So the next failure holds the segment back, and is noted, like the first.

**Tests:** `w6_a_sector_that_fails_only_now_and_then_puts_no_zeros_in_the_archive`, `w10_a_batch_that_fails_again_after_it_could_be_read_is_noted_again`.

**Cost:** two short locks for each record that is read. A disk that keeps failing and healing keeps starting scrubs.
