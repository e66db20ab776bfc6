# storage-60: one damaged segment kept a full disk full

**How it showed.** In the review of [storage-56](storage-56-noted-ahead-of-execution.md), and then in a test. A validator was far behind, its replay filled its disk, and an older segment had a damaged record.
It took no snapshot for room and never gave up its replay, so it stayed behind until an operator added room.

**Cause.** Both steps of W12 begin only when no other segment is due. The damaged one was due, but waited for a scrub. The scrub waited for execution, and execution for room.

**Fix (W12).** While damage is noted, a segment with unreadable records or without a run does not count as due. It still leaves only after the scrub.

**Test.** `w12_a_damaged_segment_does_not_keep_such_a_disk_full`, which failed before.

**Cost.** None in normal running.

**Review,** by reading. A held segment still leaves only once no damage is noted, and the replay still goes only from a full disk that is behind. Nothing found.
