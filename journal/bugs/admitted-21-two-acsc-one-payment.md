# admitted-21: one message got two `ACSC` for one payment

**Found by.** A test from outside of what the project's own records admit.

**How it showed.** A pacs.008 had the rent for two flats, alike and without UETRs. The report said that 1,000.00 was settled, and 500.00 was.

**Cause.** The second was taken for a repeat, although the message's own count said that they were two. A pacs.004 with one `RtrId` twice had the same fault.

**Fix.** Of those that one transfer would settle, the first sound one gets `ACSC`, and the others `PDNG`. That is decided last. If a second key were `PDNG` at once, a paid transaction would lose its answer whenever another with its key stood before it.

**Test.** `DoubtsTest.onePaymentSettlesOneTransactionOfAMessage`, and `ReturnsTest.returnsAreCappedAtTheOriginalAndShowInTheStatement`

**Cost.** A message that holds a true duplicate exits with 6.
