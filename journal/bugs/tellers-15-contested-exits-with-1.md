# tellers-15: an answer that was not final had exit code 1

**Found by** a test of the paying programs from outside.

**How it showed.** A corrected `send` met an unsent order and exited with 1. The same command paid 12 s later.

**Cause.** `Contested` had no exit code of its own.

**Fix.** It is 6.

**Test.** `other_contents_without_an_outcome_leave_a_payment_not_known`.

**Cost.** None.
