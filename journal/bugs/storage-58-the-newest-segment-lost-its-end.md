# storage-58: the newest closed segment could lose its end unnoticed

**How it showed.** In a review of [storage-13](storage-13-segment-lost-its-end.md), and then in a test. Under a running validator the newest closed segment was emptied, and its run was damaged.
A reader indexed it again. Its records then seemed never to have been written, and no damage was noted, so the validator stayed whole until the slow scrub came there.

**Cause.** The newest segment's size was never checked, since a start on a full disk cannot note it, and compares it with the watermark instead. A running validator did neither.

**Fix (W10).** That segment is excused only if it ends exactly where the log is known to end.

**Test.** `w10_so_may_the_newest_closed_segment_under_a_running_validator`, which failed before, and the planted bug `newest-end-trusted`.

**Cost.** None in normal running.

**Review,** by reading. A start finds the log's end before it scans, so a full disk causes no false alarm there. One that could not note a short segment may cost one check of all history later, as for any older segment.
