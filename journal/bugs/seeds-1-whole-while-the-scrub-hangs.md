# seeds-1: a validator stayed whole while its scrub hung

**Found** by reading the fix for [stalls-2](stalls-2-whole-while-repair-hangs.md).

**Cause.** Only repair was watched. In a long history only the scrub reads most bytes, so a read that hung there went unreported for up to 30 days.

**Fix.** Repair and each reader of the scrub are watched alike. After five minutes in one step, history is not whole until that step ends. A review alone no longer restores it, since it may not read those bytes.

**Test.** `w15_history_is_not_whole_while_any_reader_of_the_scrub_hangs` failed before. No real process was tried.

**Cost.** None.

**A lead that was no bug.** Some look-ups had timed out "while syncs of chunks hung". That fault also hung every `open` of a chunk. On real processes, exactly the entries of the one finished chunk timed out, 5 of 23, and no member called itself whole.
With only syncs and writes hung, all 23 were answered.
