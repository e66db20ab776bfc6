# listed-28: a later date freed the copy of a payment from before the book

**Found by.** A reading of the specification. [admitted-13](admitted-13-a-redated-twin.md) showed it.

**How it showed.** The copy had lost its UETR or its `TxId`, had a later date, and was paid again.

**Cause.** The exception for next month's rent held for all those payments.

**Fix.** It is gone wherever the memo or the reference shows an id. What is left is a payment without a UETR by a gateway of protocol version 5. Its memo has one hash of the `EndToEndId` and the date, so the gateway tried that id with no date, and with each day from 31 before the payment to one after.

If that payment had a `TxId`, and was dated earlier still or with another offset, its copy without the `TxId` and with a later date still counted as new.

**Second fix.** The search of dates is gone. No wider one could close the gap: all days and offsets are more than the 2^32 values of that hash, so every id would match. Now any transaction without a `TxId` that has those accounts and that amount is `PDNG`. We had thought that this left a standing order no way out. But it has one, which the answer names: a new `TxId` and a later date.

**Test.** `DoubtsTest.aLaterDateFreesNoCopyOfAPaymentWhoseMemoHidesItsIds`, and the next test there, which has lost its mark.

**Cost.** A standing order that such a gateway has paid without a UETR needs a `TxId` from now on.
