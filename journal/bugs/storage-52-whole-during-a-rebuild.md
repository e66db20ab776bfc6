# storage-52: a validator stayed whole while a run of its index was being rebuilt

**How it showed.** [storage-50](storage-50-whole-without-an-index.md) left it. A run was found damaged after the start's sample. Its keys read as "behind" until it was back, for all of an outage of the archive, and the validator still counted as a copy.

**Cause.** Only the start's sample looked at the index.

**Fix (W15).** History is not whole while a part of the index is lacking. A missing archive never gives its part back, so that part is left to the check of all history that the loss causes (W11).

**Test.** `w15_history_is_not_whole_while_a_run_is_being_rebuilt`, which failed before, and the planted bug `whole-without-an-index`.
The fix hid the planted bug of storage-50 from its test, so that test has a third case, in which the run is copied back and no segment is scanned.

**Cost.** A damaged run holds up the members' maintenance until it is back.

**Review.** The validator still said "whole" while the reader that met the damage scanned up to 16 segments: [storage-55](storage-55-whole-during-a-scan.md). The changed test of storage-50 keeps both old cases, and still catches its planted bug.
