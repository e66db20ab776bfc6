# teller-10: a corrected payment that is made plainly counts as a fee

**Found by** a reading of the rules of paying once.

**How it showed.** A payment of 2,000,000 is rejected. The bank then pays 200,000 under the same reference, without an outbox. `cancel` says that nothing was paid, where the last release said "paid". The same goes for a smaller share of a split payment.

**Cause.** By O1 a plain transfer changes a "no" only if it has the payee and the amount that were asked for. Any other may be a fee, which must leave a rejection final ([admitted-3](admitted-3-a-fee-turned-rejected-into-applied.md)).

**Fix.** The guess at a main leg is gone from all three SDKs. A plain transfer is the answer only if it has all the rejected payment's payees and amounts. Any other is named beside the "no". If it has paid one of the payees that were asked for, the answer is `unclear`: not known, with the transfers' ids.
That is exit code 6, `UnknownOutcome`, `refused` with `plain_transfers` from the connector, and `PDNG` from the gateway. `pay-file` pays nothing, and names the row.

| option | corrected amount, or one share | fee to a third wallet | fee to the payee |
|---|---|---|---|
| The main leg, as before | "no": false | "no" | "no" |
| Any plain transfer makes it unclear | unclear | unclear, which takes a final answer back for every fee (admitted-3) | unclear |
| The "no" always stands, and names them | "no" to a script that reads only the exit code | "no" | "no" |
| **Unclear if a payee was paid, and else named** | unclear | "no", named | unclear |

A payment to a corrected *payee* cannot be told from a fee to a third wallet, nor can one after a cancellation, which names no payee. There the "no" stands, and names the transfer. `cancel` then says that no outbox has paid the reference. A call of an SDK that returns only a receipt or a record names it in the log.

**Test.** Fourteen cases of the table in `sdk/once.json`, and its scenarios "a corrected plain payment is not denied" and "nor does a cancellation deny it". `a_cancellation_does_not_deny_a_corrected_payment_that_was_made_plainly` has lost its mark, and `a_no_names_what_was_paid_plainly_to_somebody_else` is new.
The two scenarios about a fee now send it to a third wallet, as admitted-3 did.

**Cost.** A fee that goes to the payee itself turns a "rejected" into "not known", for good. A plain payment of a part of a rejected payment's legs is no longer called paid.

**Still open.** After a plain payment to a corrected payee, `cancel` exits with 0. The table shows why: no rule can tell that from a fee. `cancel_does_not_succeed_after_a_plain_payment_to_a_corrected_payee` is marked for it.
