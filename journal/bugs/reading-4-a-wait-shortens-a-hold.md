# reading-4: a wait in the connector shortened a hold

**Found by** reading the connector.

**How it showed.** A hold of one hour was asked for while the validator was paused. It was placed with less than an hour left.

**Cause.** Its expiry was fixed when the call came, and its deadline only after the waits for room and for the debits.

**Fix.** Both are fixed together, after those waits.

**Test.** `connector_keys::a_wait_does_not_shorten_a_hold`.

**Cost.** None.
