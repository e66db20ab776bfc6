# storage-2: `audit --trust-handover` called a forged history sound

**Seen** with the founders' retired keys: a history with 100 payments that were never made passed, under the true hash of handover 2.

**Cause.** The audit asked only that the trusted handover was among the source's. A handover does not name the one before it, so the forger
signed another end to epoch 0, with the true next committee, and claimed a height inside that epoch.

**Fix.** Unless replay has passed the trusted handover, the blocks' hashes must lead from the last audited block, through the last block of every
later epoch, to the block that the trusted handover names. An honest `--until` still passes.

**Test:** `a_trusted_handover_rules_out_a_history_that_retired_keys_have_forged`.

**Cost:** an audit with `--until` also reads the blocks, but not the batches, up to the trusted handover.

**Review.** We had thought that the SDKs, whose check had the same shape, rested on no handover before the trusted one. Saved receipts do: see [epochs-36](epochs-36-forged-past.md).
The hash now vouches for all of them. That has replaced the walk through later epochs, and its cost.
