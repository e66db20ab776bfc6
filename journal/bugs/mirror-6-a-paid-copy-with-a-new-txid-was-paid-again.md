# mirror-6: a paid copy with a new TxId was paid again

**Found by.** Random histories at two gateways.

**How it showed.** A paid transaction came again with its UETR and another `TxId`, and got `ACSC`. Without its UETR, that one was paid.

**Cause.** `TxId` is not compared under a UETR, and nothing claimed the new one's alias.

**Fix.** That of mirror-7. To say `PDNG` in place of `ACSC` would take back a stored answer, and would not stop the second payment.

**Test.** `CopiesTest.aPaidCopyWithAnotherTxIdIsNotPaidAgainWithoutItsUetr`.

**Cost.** One note for each new `TxId`, 64 at a time. On four cores of a shared machine, one run each: 5,000 payments took 3.5 s, their exact repeat 3.7 s, a repeat with new `TxId`s 29.5 s, and that one again 7.7 s.
