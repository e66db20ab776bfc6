# known-11: a bank that could not veto said `RJCT`, and paid later

**Found by** a reading of the project's own records, and then shown on the real programs.

**How it showed.** A frozen bank, and one with nothing to spend, rejected a transaction. After the cause was mended and the outbox lost, a replay was paid.

**Cause.** The gateway did not look at whether its veto had taken effect.

**Fix.** `RJCT` needs a proof from the ledger, and is `PDNG` until then: see [the design](../gateway-proofs-and-twins.md). From protocol version 6 the ledger keeps such a bank's rejected order or veto, which is proof enough. A note that an earlier build left without a veto gets one when its message is given again.

**Test.** `FinalityTest`, for a frozen bank, one with only its reserve, one whose key cannot veto, and a note without its veto.

**Cost.** A note does not hold its UETR, so no program can make the missing vetoes by itself. The changelog has the step.
