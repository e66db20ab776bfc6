# paying-6: a rejection that an accepted loss had undone was paid

**Found by** a reading of the outboxes from outside.

**How it showed.** All three outboxes said "rejected". After `accept-loss`, the same folders paid that reference.

**Cause.** The ledger had lost the rejection, so the stored order looked expired, and nothing said what its caller had heard.

**Fix.** Before it tells a final rejection, an outbox files that order once more, with its signatures. If such an order is ever called expired, the reference stays used up. That needs no new kind of file or column.

**Test.** `test_a_rejection_that_a_loss_has_undone_is_not_paid`.

**Cost.** One more sync for each rejection, which is "not known" on a full disk. There is no receipt to give, so the repeat gets `ReferenceInUse`, Rust's `Undone`, or 409.
