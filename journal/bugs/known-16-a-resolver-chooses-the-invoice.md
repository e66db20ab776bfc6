# known-16: a resolver chose which invoice looked paid

**Found** by [a review of holds](../review-of-holds.md), and shown on real processes by a test of the known entries.

**How it showed.** Alice held 100.00 for Bob under INV-1, and Carol settled under INV-2. Bob's statement, its CSV and his feed had a credit from Alice for INV-2.

**Cause.** An ending's reference has two uses. It names the signer's order, so that a desk can repeat it, and everything that shows a movement took it for the payer's.

**Fix.** An ending names its hold by the hash of the transfer that placed it. So each SDK pairs it with that transfer, from the same reading or by a look-up, and a record's `reference` is the hold's.
Statements, proofs, wallets' followers, the feed and the camt.053 use that. Where the hold is missing, as in an older proof, the reference is not known. A connector corrects the rows that it has filed, and serves none until it has.

**Rejected.** A rule that an ending must repeat the hold's reference. It would mend nothing that is in the log already, and two desks could no longer tell whose order had ended the hold.
Adding the reference to the terms would change every step's bytes, and mend no earlier hold either.

**Tests.** `hold_references` in the command's tests, `test_hold_references.py` and `HoldReferencesTest`.

**Cost.** One look-up for each ending whose hold is not in the same reading, which for a payee is every one. If no validator gives the hold, the statement fails and the feed waits. Proofs and the connector's database gain a field and a table.
