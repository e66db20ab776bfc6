# clients-25: the gateway called a second invoice paid if it had the first one's UETR

**How it showed.** `INV-42` and `INV-43`, each for 25.00 to the same creditor, came with one UETR. Both got `ACSC`, each under its own `EndToEndId`, and only one was paid.

**Cause.** Two transactions were the same payment if amount, banks, names and accounts agreed. Those agree for every instalment and every month's rent.

**Fix.** The memo also holds a short hash of the `EndToEndId`, and one of the remittance's text and invoice numbers. If either differs, the second gets `AM05`.
`InstrId` does not count, since a sender may change it when it sends again.

**Test.** `anotherInvoiceUnderTheSameUetrIsNotCalledPaid`, which failed before.

**Cost.** The memo has 72 bytes in place of 64. A repeat whose remittance text was edited gets `AM05`. A valid repeat of a payment with a shorter memo is still recognized, which no test shows.

**Review.** Older memos are still recognized. A UETR without a letter got past the fix: [clients-42](clients-42-uetr-without-a-letter.md).
