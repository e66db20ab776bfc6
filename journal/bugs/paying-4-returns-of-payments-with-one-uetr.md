# paying-4: the return of one payment rejected that of another with the same UETR

**Found by** a reading of the code.

**How it showed.** A bank paid 100 and later 20 under one UETR. Once the 100 had been returned, the return of the 20 got `RJCT AM09`.

**Cause.** A return's memo names the reference, and not the transfer.

**Fix.** A return that is older than a payment is not its own. If later ones may be another payment's, the answer is `PDNG`, and not `AM09`. The `RtrId` of such a payment's return is hashed with its transfer.

**Test.** `OriginalsTest.theReturnsOfOnePaymentRejectNoneOfAnotherWithItsUetr`.

**Cost.** Such a return may have to be paid with the command. Numbers of its own would need all gateways to agree on which payment was first, and each reads back only as far as its message says.
