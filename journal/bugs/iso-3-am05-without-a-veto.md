# iso-3: `RJCT AM05`, and then paid

**Found by** a test of the gateway from outside.

**How it showed.** A kill left an order stored and unsent. A corrected copy got `AM05`, and was paid after the outbox was lost.

**Cause.** An order in the outbox was taken for proof that the UETR was used.

**Fix.** The gateway waits for the other order's end, and pays the copy if that has expired. We first vetoed it instead, but the answer then depended on whether the copy came a second before the expiry or after it. `Status` makes no rejection without a proof from the ledger: see [the design](../gateway-proofs-and-twins.md).

**Test.** `FinalityTest.aCorrectedCopyOfAnUnsentOrderKeepsItsStatusWithoutTheOutbox`. `GatewayTest.anotherPaymentOfItsUetrThatExpiresRejectsNothing` keeps the fault of the test that expected `AM05` here.

**Cost.** Such a copy waits for up to an order's life.
