# rebuild-1: an archive without its newest seal passed the audit, and did not rebuild

**How it showed.** An attempt from outside to break [the inventory](../what-a-rebuild-needs.md) found it. Four audits counted 150 payments. After the wipe and `accept-loss`, 100 were gone.

**Cause.** An audit read the chunks that an ending names. A rebuild took chunks only up to a seal or a handover, so the ending did not connect.

**Fix.** A rebuild also takes the chunks that lead to an ending's first block, once a commit has proven that block. It first makes sure that they begin at its last cut, so that an undone log adds nothing.

**Test.** `a3_chunks_that_lead_to_an_ending_need_no_seal`.

**Cost.** The data disk needs room for those chunks.
