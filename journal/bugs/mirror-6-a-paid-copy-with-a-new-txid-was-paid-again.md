# mirror-6: a paid copy with a new TxId was paid again

**Found by.** Random histories at two gateways.

**How it showed.** A paid transaction came again with its UETR and another `TxId`, and got `ACSC`. Without its UETR, that one was paid.

**Cause.** `TxId` is not compared under a UETR, and nothing claimed the new one's alias.

**Fix.** That of mirror-7. To say `PDNG` in place of `ACSC` would take back a stored answer, and would not stop the second payment.

**Test.** `CopiesTest.aPaidCopyWithAnotherTxIdIsNotPaidAgainWithoutItsUetr`.

**Cost.** One note for each new `TxId`. An exact repeat makes none, and reads no more.
