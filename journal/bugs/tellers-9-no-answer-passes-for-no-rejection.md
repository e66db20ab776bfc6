# tellers-9: an early rejection was paid while its receipt could not be had

**Found by** a test of the paying programs from outside.

**How it showed.** With all archives out, `send` paid what `pay-file` of b1e7e849 had called rejected, and the other way round.

**Cause.** The fix of [once-6](once-6-two-stores-in-one-folder.md) took a look-up without an answer for "not rejected".

**Fix.** Only an expiry frees the reference. Without an outcome, the answer is "not known".

**Test.** `test_pay_file_does_not_take_an_early_order_without_an_outcome_for_none`.

**Cost.** Such a reference waits for the archives.
