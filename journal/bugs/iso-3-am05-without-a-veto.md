# iso-3: `RJCT AM05`, and then paid

**Found by** a test of the gateway from outside.

**How it showed.** A kill left an order stored and unsent. A corrected copy got `AM05`, and was paid after the outbox was lost.

**Cause.** An order in the outbox was taken for proof that the UETR was used.

**Fix.** The gateway waits for the other order's end, and vetoes unless it was applied. `Status` makes no rejection without a proof from the ledger: see [the design](../gateway-proofs-and-twins.md).

**Test.** `FinalityTest.aCorrectedCopyOfAnUnsentOrderKeepsItsStatusWithoutTheOutbox`. `GatewayTest.norOnceTheOtherPaymentOfItsUetrHasExpired` looks the other order up one step sooner, since the veto takes its place.

**Cost.** Such a copy waits for up to an order's life.
