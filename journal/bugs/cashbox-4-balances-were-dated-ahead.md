# cashbox-4: balances were dated in the future

**Found by** a test of the connector from outside.

**How it showed.** After an accepted loss, `time` in `/v1/balances` and in the webhook for low balances was 605 s ahead.

**Cause.** It was the ledger's time. A survey does not sign its block's date.

**Fix.** If that time is ahead of the connector's clock, it reads a signed balance of the same block, which has the date.

**Test.** `balances_have_a_true_date_while_the_ledgers_time_is_ahead`. The script now holds.

**Cost.** One more confirmed read, only while the ledger's time is ahead.
