# remit-7: with `--horizon`, a payment is refunded twice

**Found** by a test of the connector from outside.

**How it showed.** A sender paid twice under one reference, long apart. A copy with an empty folder refunded the second payment in full once more.

**Cause.** Both payments share their refunds' numbers. The short copy lacked number 0, stopped at that gap, and never saw number 1. The guard looked only at the payment's own age.

**Fix.** Refunds search the whole book, and the guard is gone.

**Test.** `refunds_never_add_up_to_more`, whose copy with a horizon of 1 ms must find the earlier refunds. The gap itself takes over 32,768 entries, so only the script that found it shows that.

**Cost.** With a horizon, the first refund waits for the whole book. Other payments do not.
