# witness-2: the past was called the future

**Found by** a check of clients' records under faults.

**How it showed.** While the ledger's time was ahead, 11 of 12 reads of a moment 0.1 s ago failed with "in the future".

**Cause.** The SDKs waited for a block by its timestamp, and then judged the period by its date.

**Fix.** All three wait by the function that judges.

**Test.** `t2_a_moment_that_has_just_passed_is_not_the_future_while_the_ledger_is_ahead`.

**Cost.** None.
