# banks-6: a key stayed at 503 for good

**Found** by a test of the connector from outside.

**How it showed.** Connectors with one wallet in common paid two different `INV-1` within 90 s. The second never got an answer.

**Cause.** The ledger rejected it as a duplicate, and the winner was among no debits that it reads.

**Fix.** If a fresh reading does not find the winner, the answer is 409.

**Test.** `a_key_that_another_connector_of_the_group_has_claimed_is_a_conflict`.

**Cost.** None.
