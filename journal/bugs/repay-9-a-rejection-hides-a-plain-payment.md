# repay-9: a rejection hid a payment that no outbox had made

**Found by** a test of the fix of [seams-2](seams-2-a-rejection-hides-a-payment.md).

**How it showed.** One wallet paid a key without an outbox, and another's outbox was rejected under it. A connector with both called the key `rejected`.

**Cause.** The database kept one debit for each reference. A rejection counted before a plain transfer, since that may be a fee.

**Fix.** It keeps the first plain transfer too. A look-up has no contents to go by, so it says `conflict` and names both.
An order is answered by the plain transfer if that has paid its payee its amount, and else by the rejection. So a fee leaves a rejection final.

**Tests.** `beside_such_a_payment_an_order_is_answered_by_its_contents`, on both databases. `another_wallets_rejection_hides_no_payment_that_was_made_without_an_outbox` has lost its mark.

**Cost.** One more column, for which each database reads its wallets' debits once more, and one more query for a rejection.
A plain transfer claims nothing. So a new order that comes before the next survey has seen it is still sent, and gets its own receipt.
