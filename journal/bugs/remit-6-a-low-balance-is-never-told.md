# remit-6: a low balance is never told

**Found** by a test of the connector from outside.

**How it showed.** The receiver took an empty list, and its answer was lost. The balance fell again, and nothing more was posted.

**Cause.** The new list was compared with the last one that had been acknowledged. A call that has failed may have been taken.

**Fix.** What was told is forgotten before each call. The webhook of movements has no such fault, since it repeats until it is acknowledged.

**Test.** `a_low_balance_is_told_again_after_a_call_whose_answer_was_lost`.

**Cost.** After a failed call, the receiver may hear a list that it has already.
