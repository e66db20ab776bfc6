# connect-4: after a crash of PostgreSQL, the feed stood still until somebody paid

**Found** by a test of the connector from outside.

**How it showed.** A credit that the feed had shown was gone 60 s after the database came back, and `/v1/status` answered 200.

**Cause.** Filing is not synced, and the feed read its cursor only after the next page of the log.

**Fix.** After 2 s without a record, the feed reads the cursor, and compares its bookmark with the log.

**Test.** `a_database_that_goes_back_on_a_quiet_ledger_is_filled_again`.

**Cost.** An idle connector reads one record of the log every 2 s.
