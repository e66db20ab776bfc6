# known-24: archives that ended between a handover and its seal could not rebuild

**How it showed.** [A review](../review-of-the-index-and-the-pace.md) foresaw it, and a test from outside showed it: `accept-loss` exited with 0, and all stayed in `starting`. The documented cure then undid payments whose chunk was in every archive.

**Cause.** A rebuild took chunks only under a seal.

**Fix.** It takes the chunks that lead to the newest handover into the write log, from the last block back. A quorum has signed that block, and each block proves its parent, so no seal is needed. We rejected putting the handover into the seal's object: it would not help an archive that is in this state already, or one that loses its seal.

**Tests.** `a5_chunks_that_lead_to_a_handover_need_no_seal`.

**Cost.** The data disk needs room for those chunks, or the rebuild passes them over.
