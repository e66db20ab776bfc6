# conflict-1: an order that was told "conflict" was paid after a loss

**Found by** [the second attack on books](../breaking-books.md). 5a038357 has it too.

**How it showed.** A key paid 1.00, and an order for 2.00 under it heard that it would never be paid. The members then accepted a loss that undid the first payment.
The same program, with its folder intact, paid the 2.00. A bank that had paid it under a new key meanwhile paid twice.

**Cause.** We asked of the *entry* whether it was a "no", and kept only those. But a paid entry is a "no" to every other order.

**Fix.** The question is asked of the answer. Before an outbox tells a conflict, it keeps the paid transfer's id as it keeps a rejection's. After a loss, that key is used up for both orders.
The first order then needs a new key, which is the price. Keys that never had a conflict are paid again, as before.

The connector and `pay-file` keep it in their database in the same way. So does the command, whose test of a hold's life is stricter than the outbox's. The first fix missed that.

**Rejected:** keeping the conflicting order's contents, so that only that one is barred. A note in the book can only use up the whole key, so other folders would not know.

**Test.** `test_an_order_that_met_a_payment_which_a_loss_has_undone_is_not_paid` runs the three SDKs.
