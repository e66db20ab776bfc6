# sluice-9: with a horizon, a paid refund was told `rejected`, or paid again

**Found** by a test of the connector's fixes from outside. No release has had it.

**How it showed.** A copy with an empty folder and `--horizon` got the repeat of an old refund. A full one was told `AM09`, and a partial one was paid again.

**Cause.** The fix of remit-7 took away the refusal of old refunds. The numbers were then searched in the whole book, but the refund's own key only in the short copy, so it counted against itself. A firm's refusal of an old remittance as a duplicate would have been noted as a final no in the same way.

**Fix.** With a horizon, a refund first searches the whole books of its wallet and of the group wallet for its key. Before any refusal is noted, all the group's books are searched so. That is a cancellation's search, which sends nothing here.

**Test.** `a_refund_beyond_the_horizon_is_neither_paid_again_nor_rejected`. The search before a firm's refusal has no test of its own.

**Cost.** With a horizon, the first refusal waits until the whole books have been read, as the first cancellation does.
