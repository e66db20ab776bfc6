# known-103: the connector and `pay-file` called an undone payment applied

**Found** by a test of `accept-loss` from outside.

**How it showed.** After the loss, a repeat got `applied`, and a file exited with 0, although the wallets had paid nothing.

**Cause.** The table `applied` was believed.

**Fix.** A row there names its transfer, and is only a hint. The connector looks that up. `pay-file` believes it only if the same id is among the debits, whose cursor is checked against the ledger at each reading. For that, `other_debits` has every debit. A transfer that the log lacks clears all that was learned.

**Test.** `a_payment_that_the_ledger_has_lost_is_paid_anew`.

**Cost.** One look-up for each repeat, which gets 503 in an outage. One more row for each payment.
