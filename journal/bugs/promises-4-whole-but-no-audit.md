# promises-4: after one flipped bit a validator called itself whole, and could not be audited

**Seen** with a bit in the signatures of an ended epoch's block, and with one in an archived page of the index.

**Cause.** One damaged look-up of signatures failed a whole page of blocks. No scrub writes them again for an empty block or an ended epoch.

**Fix.** Damaged signatures count as absent, and the audit counts them as "not signed here". They are noted as damage only if a scrub would make them again.
Otherwise each audit would take `/whole` down for nothing.

**Test:** `damaged_signatures_fail_no_audit_and_start_a_scrub_only_if_that_would_repair_them`. **Cost:** none.
