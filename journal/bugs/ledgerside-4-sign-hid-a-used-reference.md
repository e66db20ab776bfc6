# ledgerside-4: `payment sign` hid a reference that it used up

**Found by** a test of the ledger's rules from outside.

**How it showed.** A customer drafted an exchange without claims under her `INV-42`. The provider's `payment sign` showed no line "uses up", and its own `INV-42` was then a conflict for good.

**Cause.** The summary listed claims. But an order without any is entered for each wallet that it debits.

**Fix.** It lists what `Transfer::book_entries` gives for each signer, as if the order were applied. That is the ledger's own rule, so the two cannot differ again.

**Test.** `a_signer_sees_the_reference_that_an_order_without_claims_uses_up`.

**Cost.** None.
