# steward-2: an audit missed a block that was there

**Found by** a test of the operator's tools from outside.

**How it showed.** A validator stopped cleanly just as its last block ended a cut without a seal. `audit --archive` said that the block was missing.

**Cause.** The audit read every known cut from its chunk. A chunk has no commit, so without a seal nothing proved its last block.

**Fix.** Blocks after the newest seal come from the ending, as in a rebuild. If that lacks them or their batches, they come from the chunk, with the ending's proof.

**Tests.** `a_stop_at_any_block_audits_as_far_as_it_rebuilds_although_cuts_lack_seals`.

**Cost.** None.
