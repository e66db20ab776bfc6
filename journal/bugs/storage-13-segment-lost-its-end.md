# storage-13: a segment that had lost its end was indexed again as if it were complete

**Seen** in the simulator, after a restore that mixed files of two ages: a validator called itself whole and lacked a batch.
We found the cause by reading, and showed it with a test of the store.

**Cause.** An older copy of a segment ends between two writes, so a scan meets no gap. Without its run, nothing said how long it had been.

**Fix (W10).** A segment is closed when it is full, or by a start, which now leaves an empty file with the size in its name.
A local segment that is neither full nor of that size has lost its end, and all history is checked.

Taking every short segment for damaged would need no file. But one bad index page near a restart would then cost a scrub of everything.

**Test:** `w10_a_closed_segment_that_is_indexed_again_may_have_lost_its_end`.

**Cost:** the file `short-N-B`, and one more sync at a start.
