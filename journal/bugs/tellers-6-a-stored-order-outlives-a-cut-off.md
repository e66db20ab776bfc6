# tellers-6: an outbox signed a stored order that outlived the caller's cut-off

**Found by** a test of the paying programs from outside.

**How it showed.** A signer failed, and a repeat with a cut-off in 5 s was applied 7 s after that.

**Cause.** A stored order was taken up whatever its deadline.

**Fix.** In all three SDKs, such an order runs out unsigned.

**Test.** `test_a_stored_order_that_outlives_a_cut_off_is_not_signed`.

**Cost.** That repeat waits for the stored order's end, and then expires.
