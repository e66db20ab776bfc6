# listed-28: a later date freed the copy of a payment from before the book

**Found by.** A reading of the specification. [admitted-13](admitted-13-a-redated-twin.md) showed it.

**How it showed.** The copy had lost its UETR or its `TxId`, had a later date, and was paid again.

**Cause.** The exception for next month's rent held for all those payments.

**Fix.** It is gone wherever the memo or the reference shows an id. What is left is a payment without a UETR by a gateway of protocol version 5. Its memo has one hash of the `EndToEndId` and the date, so the gateway tries that id with no date, and with each day from 31 before the payment to one after.

**Still open.** If that payment had a `TxId`, and was dated earlier still or with another offset, its copy without the `TxId` and with a later date counts as new. To hold everything with those accounts and that amount would stop a standing order for ever, with no way out.

**Test.** `DoubtsTest.aLaterDateFreesNoCopyOfAPaymentWhoseMemoHidesItsIds`. The next test there is marked as expected to fail.

**Cost.** Up to 100 hashes for each such payment that has the transaction's amount and accounts.
