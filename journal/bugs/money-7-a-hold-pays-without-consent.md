# money-7: an earlier hold paid a wallet that demands consent

**Found** by a test of the ledger's rules from outside.

**How it showed.** Alice held 5,000.00 for a bank, with herself as the resolver. The bank turned consent on, and Alice's settlement still credited it.

**Cause.** Consent was judged only when the hold was placed, and the hold did not remember whether the payee had signed or had merely not been asked.

**Fix.** From version 6 a hold keeps a bit for each leg whose payee is neither a signer nor the resolver. A settlement that pays such a leg judges consent again.
The bits take the top byte of the resolver's `sequence`, which no wallet can reach, so stored rows keep their bytes.

**Test.** `e26_a_payee_that_demands_consent_only_later_is_paid_only_by_holds_that_it_signs`, and the checker's model.

**Cost.** A payee that has not signed can stop a settlement, as a freeze can. The resolver can then release the hold.
A hold from version 5 has no such bits, and keeps its rule for the 30 days that it can last. Judging those again would reject holds that their payees have signed.
