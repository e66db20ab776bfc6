# storage-68: a scrub never ended while the archive kept coming and going

**How it showed.** In the review of [storage-67](storage-67-a-new-batch-in-a-missing-archive.md), whose fix caused it, and then in a test. The archive's mount went more often than one part of a scrub took, which can be hours.
The scrub never finished that part, so the validator was not whole even while the archive was there.

**Cause.** Each loss notes the blocks above the newest. Any note above the start of a part had that whole part checked again.

**Fix (W10).** That note is exact, so it takes only its own blocks out of the check that is under way. Damage that a read has found still has the whole part checked again.

**Test.** `w10_a_scrub_ends_although_the_archive_keeps_coming_and_going`, which failed before. `w10_a_note_on_newer_blocks_outlives_the_check_that_is_under_way` shows that the new note is kept, and so does the planted bug `check-drops-newer-note`.

**Cost.** None. Each loss still costs one short scrub, which comes before the next part.

**Review.** Nothing was found, by reading. A check removes no block above the newest loss, in whatever order losses and damage come, and the new notes are durable before the old one goes.
The blocks below are the sweep's for as long as the archive is missing, and history is not whole until that has ended.
