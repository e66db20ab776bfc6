# admitted-10: a start with fast clocks ended every hold

**Found by** a test of what the project's own records admit.

**How it showed.** All validators started with clocks ten days ahead, and were restarted with right ones 10 s later. A hold of seven days could never be settled, and its payer took it back.

**Cause.** A hold expired by the ledger's time, which never goes back.

**Fix.** From version 8 it expires by the block's date. The command and the connector count a life from the date, and `hold-status` goes by it. The connector releases an expired hold only by its own clock. Both independent replays have the new rule.
That alone would have called a repeat a conflict, since outboxes measured a hold's life from the order's deadline, which goes by the ledger's time. They now also go by the age of the first one's receipt.

**Test.** `e26_a_hold_expires_by_its_date_while_the_ledgers_time_is_ahead`, `e25_a_hold_is_counted_from_the_date_while_the_ledger_is_ahead`, `a_hold_is_repeated_with_the_same_life_although_the_ledgers_time_has_jumped`.

**Cost.** A new rule of execution. While a quorum's clocks are wrong, a payer can still release a hold early. An earlier release's command counts from the ledger's time, so while that is ahead its holds last longer by the lead.
