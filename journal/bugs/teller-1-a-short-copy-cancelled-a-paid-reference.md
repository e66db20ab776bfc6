# teller-1: with a horizon, Python and Java cancelled a paid reference

**Found by** a test of paying once from outside.

**How it showed.** A reference was paid. Much later a new folder with a horizon repeated it, and that was rejected for lack of funds. `cancel` then said that nothing was paid. Likewise an old rejection with a recent fee was called paid.

**Cause.** Both read the whole book only if the short copy had no entry at all for the key, as O8 was worded. Rust always read it.

**Fix.** A cancellation from a short copy always reads the whole book, and chooses among the entries of both. O8 says so.

**Test.** `test_a_cancellation_reads_all_although_the_short_copy_has_its_key`, for both SDKs.

**Cost.** With a horizon, a repeated cancellation reads the whole book again, as the first does.
