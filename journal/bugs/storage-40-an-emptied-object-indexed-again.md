# storage-40: an archived segment that had lost its end was indexed as if it were complete

**How it showed.** In a review of every input to "whole", and then in a test. An object was emptied, and the local run over it was lost. The new run left its records out, and no damage was noted.
So the validator called its history whole until the slow scrub came there.

**Cause.** Only a local segment was compared with its size. A cut between two writes leaves no gap for a scan to see.

**Fix.** An archived segment that is not full is treated like a local one that is too short: if it is indexed again, all history is checked.

**Test.** `w10_an_archived_segment_that_is_indexed_again_may_have_lost_its_end`, and the planted bug `archived-end-trusted`.
`w10_no_record_ever_seems_unwritten_unless_damage_is_noted` finds it too. That test spoils files and objects at random, among restarts, outages and restored backups. It runs 400 seeds, and held once for 40,000 after the fix.
Each seed ends at the first note of damage, so it tests no repair.

**Cost.** A segment that a start closed early looks the same. So if a lost run is rebuilt from the archive and covers a restart, all history is checked for nothing. A run that is copied back costs no check.

**Review.** Reading found no fault in this fix.
