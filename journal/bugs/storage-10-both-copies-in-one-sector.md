# storage-10: both copies of the identity, and of a small handover, lay in one sector

**Cause.** They were written back to back, and a disk loses 4,096 bytes at a time.

**Fix.** The second copy starts at the next multiple of 4,096 bytes, in `identity`, `inherited` and `handover-E`. The old layout is still read.

**Tests:** `one_bad_sector_does_not_take_both_copies_of_the_identity`, `one_bad_sector_does_not_take_both_copies_of_a_handover`.

**Cost:** up to 4 KB for each file. The test vector of `identity` changed.
