# connect-7: a corrected request got 409

**Found** by a test of the connector from outside.

**How it showed.** After a 422 for an unfunded `from`, the corrected request got 409, and the same call was paid 30 s later.

**Cause.** An order without an outcome held the key, and that was called a conflict.

**Fix.** The 422 comes only once the order has expired. An open order in the way gives 503.

**Test.** `a_request_that_is_corrected_after_a_422_is_paid`.

**Cost.** As for [field-1](field-1-paid-after-a-422.md).
