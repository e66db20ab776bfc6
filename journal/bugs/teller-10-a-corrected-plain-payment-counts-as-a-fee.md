# teller-10: a corrected payment that is made plainly counts as a fee

**Found by** a reading of the rules of paying once.

**How it showed.** A payment of 2,000,000 is rejected. The bank then pays 200,000 under the same reference, without an outbox. `cancel` says that nothing was paid, where the last release said "paid". The same goes for a smaller share of a split payment.

**Cause.** By O1 a plain transfer changes a "no" only if it has the payee and the amount that were asked for. Any other may be a fee, which must leave a rejection final ([admitted-3](admitted-3-a-fee-turned-rejected-into-applied.md)).

**Open.** To compare only the payee fails the scenario "a fee leaves a rejection final", whose fee goes to the same payee, and nothing on the ledger tells the two apart. We have not tried an answer that names such transfers beside the "no". After a rejection, pay under a new reference, as the manual says.

**Test.** `a_cancellation_does_not_deny_a_corrected_payment_that_was_made_plainly`, which is marked.
