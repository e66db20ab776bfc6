# listed-4: a copy without its UETR and with a damaged amount got `RJCT`

**Found by.** A reading of the gateway, noted as a lead.

**How it showed.** See [admitted-12](admitted-12-a-damaged-amount.md), which reproduced it.

**Cause.** The amount is a part of each alias.

**Fix.** That of admitted-12.

**Test.** `DoubtsTest.noChangeOfOneFieldOrOfTwoGetsAPaidTransactionRejectedOrPaidAgain`

**Cost.** That of admitted-12.
