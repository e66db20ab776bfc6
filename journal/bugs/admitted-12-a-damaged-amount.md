# admitted-12: a damaged copy of a paid debt got `RJCT`

**Found by.** A test from outside of what the project's own records admit. The records had it as listed-4.

**How it showed.** The copy had lost its UETR, and had `500,25` for `500.25`. It got `RJCT`, and the cure paid it again.

**Cause.** The amount is a part of each alias, so such a copy has no twin.

**Fix.** A transaction whose amount no payment can have, or whose ids are damaged, is `PDNG`. That holds with a UETR too, since [the copy may have gained it](suspect-2-a-damaged-copy-with-a-new-uetr.md).
We found one more way while we read the code. An invalid transaction's note shows no amount, so a copy that had come to its key by losing a UETR was taken for it. Such a note now answers only if the marks of that very amount stand.

**Test.** `DoubtsTest.noChangeOfOneFieldOrOfTwoGetsAPaidTransactionRejectedOrPaidAgain`, `aCopyIsNotTakenForAnInvalidTransactionThatHadItsEndToEndId` and `eachWayOutOfADoubtWorks`

**Cost.** Such a transaction must be corrected or cancelled. That includes one in a currency that the network lacks.
