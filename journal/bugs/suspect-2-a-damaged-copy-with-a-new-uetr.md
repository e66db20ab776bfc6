# suspect-2: a damaged copy that had gained a UETR got `RJCT`

**Found by.** A reading of the gateway.

**How it showed.** A paid transaction without a UETR comes again with one, and with `500,25`. Its key is free, and no alias has that amount.

**Cause.** That of [admitted-12](admitted-12-a-damaged-amount.md), whose first proposed fix covered only copies without a UETR.

**Fix.** A damaged amount is `PDNG` whatever the ids.

**Test.** `DoubtsTest.noChangeOfOneFieldOrOfTwoGetsAPaidTransactionRejectedOrPaidAgain`

**Cost.** That of admitted-12.
