# books-15: the gateway rejected a copy, and then paid its twin

**How it showed.** A copy without its UETR got `RJCT` while the form with the UETR was signed and not yet sent. That form was then paid. A bank that takes the two for one transaction pays its debtor back, or pays anew.

**Cause.** One rule: "a rejected transaction is paid if it comes with an id that it did not have". It was meant for a correction, but the original of a damaged copy looks just the same.
5a038357 had the rule too. Its announcements hid it while the original was in flight, and not if the original came a moment later.

| option | verdict |
|---|---|
| Bring the announcements back | They cover only one order of events, and cost each run a round trip for every 127 transactions. |
| Never reject a transaction without a UETR | A bank that uses no UETRs would get no final "no" at all. |
| Reject the twin too | Final and consistent, but it would use up the UETR of what may be another debt. |
| Delete the rule, so that the twin stays `PDNG` | Chosen. A correction must replace an id, which is what a bank does for any new instruction. |

Two more ways led to the same answer. A later date let the twin of a *rejected* transaction pass, and now counts only after a payment. An invalid transaction with two UETRs got `RJCT` and used up neither, and is now `PDNG`.

**Tests.** `rivalsDoNotBothPayAnyTwoFormsOfOnePayment` had been changed to expect the payment. It again asserts that one side's six forms are all `PDNG`. That side is now the one in flight, since the ledger takes whichever order comes first.
`aNewUetrPaysWhatWasRejectedWithoutOne` went with its rule, and `whatWasRejectedIsPaidOnlyWithAnIdThatReplacesOneOfItsOwn` asserts the opposite.

## After an accepted loss

Two leads from a reading proved real, and each paid in the first run of its test in `LossesTest`.

**A rejection's twins were paid, 4 of 4.** The outbox restores only the keys of undone rejections. A rejection that a payment's alias stood for had no key. One that held number 1 lay behind a hole at number 0. And a restored key has no memo, so a twin with a UETR passed it.

| option | verdict |
|---|---|
| Look past holes, and hold back whatever meets a restored key | One rejection in a payroll would stop all its undone payments from being made again. |
| A list in the folder | Another gateway would never learn of it. |
| One more claim in each order | With a group wallet that makes 10, and 8 are allowed. Nor does a payment know that the ledger will reject it. |
| A note of its own before `RJCT`, whose key shows the kinds of ids | Chosen: the *marks*. They replace the rule for restored keys. A rejection costs up to two more notes, and a message with one waits for one more receipt. |

**A run that lived through a loss paid without an alias,** since the holder that it had read stood for it. The outbox signed again with the same keys, and a twin was then paid too.
Now a book's copy says when it has lost entries, and the gateway asks before each signature. That comes after the search whose head the order claims, so no order with a new head rests on an old reading.
