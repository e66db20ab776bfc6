# clients-19: the gateway called an invalid transaction paid, although its UETR had paid something else

**How it showed.** After 25.00 USD was paid, a transaction for 900.00 with the same UETR and no creditor's name got `ACSC`. So did one for another account, bank or currency.
One with two UETRs got the status of the first, under the name of the second, which was never paid.

**Cause.** The fix of clients-3 reported the stored payment for any invalid transaction with its UETR. The memo was one hash of all the terms, and a transaction that lacks a term cannot be compared with that.

**Fix.** The memo also holds a salted hash of 4 bytes for each of the eight terms. Every value that an invalid transaction does give must match, or it gets `AM05`, as a valid one would.
The report names a UETR only if the transaction has just one. Comparing with the stored legs would have covered the amount, and not the creditor's account.

**Test.** `anInvalidTransactionIsNotCalledPaidIfItsUetrPaidSomethingElse`.

**Cost.** The memo has 64 bytes in place of 32. A valid repeat of a payment with the shorter memo is still recognized, and an invalid one gets `AM05`.

**Review.** The terms left out what is being paid for: see [clients-25](clients-25-another-invoice-called-paid.md).
