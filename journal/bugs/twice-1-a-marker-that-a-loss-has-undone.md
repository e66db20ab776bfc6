# twice-1: a marker that a loss had undone was never made again

**Found by** reading the fix of [paying-6](paying-6-a-loss-undoes-a-rejection.md).

**How it showed.** After an accepted loss had undone a group's markers, its wallets named no group key and no other wallet. A copy with one of them then knew nothing of what the others paid.

**Cause.** A marker is a rejection, so it was filed as told, and its reference stayed used up in that database. Nor did a running connector look at its markers again.

**Fix.** A marker never counts as told. A connector that misses a [link](once-2-one-wallet-and-two.md) makes its missing markers before it pays. We first only counted the links, and a test showed that another copy could make up the count (repay-1).

**Test.** `markers_that_a_loss_has_undone_are_made_again`.

**Cost.** None. Each marker saves a sync.
