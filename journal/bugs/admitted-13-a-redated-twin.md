# admitted-13: a twin with the next day's date was paid again

**Found by.** A test from outside of what the project's own records admit.

**How it showed.** A paid transaction came again on the next day, with that day's date. It had gained a UETR, or lost the one with which an earlier release had paid it. Both were paid again.

**Cause.** `Precedent.letsPass` let any later date pass. Among the debits from before the book it did so even if the first had a UETR.

**Fix.** `letsPass` is deleted, with its second exception, by which a rejected one's twin was rejected too.

**Test.** `DoubtsTest.noChangeOfOneFieldOrOfTwoGetsAPaidTransactionRejectedOrPaidAgain`, with and without a book. Its later date comes with an expiry that has passed, so it needs no false clock: a twin that passes gets `TM01`.

**Cost.** An `EndToEndId` that was once a key holds that amount in every later month. A bank that begins to send UETRs must replace it.
