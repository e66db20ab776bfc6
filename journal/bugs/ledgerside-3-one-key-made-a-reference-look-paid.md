# ledgerside-3: one key of a policy made look-ups and cancellations say "paid"

**Found by** a test of the ledger's rules from outside.

**How it showed.** One key signed an outsider's cent only to claim a reference, or carried such a payment over with a note, or placed a hold and released it. `cancel` then exited with 9, though the firm had all its money.

**Cause.** Any applied transfer that was no note counted as the key's payment.

**Fix.** A key is paid only by a payment, settlement or seizure that bears it and is the caller's (O2). An outsider's is a conflict. A hold or a release is `held`: `cancel` says neither "paid" nor "never", since a hold may yet be settled. [The design](../one-place-says-final.md) has the options.

A group wallet's book is meant to hold other wallets' payments, so there the rule cannot tell an outsider from a member. A connector's only wallet is therefore no group wallet for a look-up. With `--group-key` the connector [checks who has claimed](ledgerside-3-the-connectors-look-ups.md).

**Test.** The cases that cover it in the table of `sdk/once.json`, the scenario "a hold is no payment", and `a_claim_by_another_reference_or_by_an_outsiders_payment_is_a_conflict`.

**Cost.** `cancel` of a hold's reference exits with 1, and no longer with 9.
