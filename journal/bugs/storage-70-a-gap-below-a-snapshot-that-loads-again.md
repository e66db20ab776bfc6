# storage-70: a gap below a snapshot that loaded again was forgotten

**How it showed.** By reading the start, and then in a test. The newest snapshot failed to load once, and a segment below it was lost. The start noted the damage, and replayed from the snapshot before, up to the gap.
The check then removed its note. If the validator restarted before it had fetched the gap, and the newest snapshot loaded again, it lacked those blocks and had no note. Only a sample or the slow scrub would find that.

**Cause.** A check counts the blocks beyond the newest as yet to be written. That holds only if every later start must pass them.

**Fix (W10).** A check that ends below a snapshot first notes that snapshot in an empty file, `unchecked-below-H`. A start that loads a snapshot with such a note checks all history.

**Test.** `w10_a_gap_below_a_snapshot_that_failed_to_load_once_is_not_forgotten`, which failed before. The planted bug is `scrub-ends-at-a-gap`.

**Cost.** One more check of all history at such a start, even if the validator has filled the gap and taken that snapshot anew by then.

**What failed.** Our first fix let no check end until the log had reached that snapshot. A review showed that this can take for ever, which is [storage-71](storage-71-a-check-that-waits-for-a-snapshot.md).
