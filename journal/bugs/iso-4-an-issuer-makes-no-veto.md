# iso-4: a bank that issues its currency made no veto

**Found by** a test of the gateway from outside.

**How it showed.** One gateway rejected a payment, and a second with its own outbox paid it.

**Cause.** An issuer's balance reads as zero, so the veto was tried in another currency. The ledger rejected it, and the gateway said `RJCT` all the same.

**Fix.** A currency that the wallet issues counts as spendable. A veto that does not count gives `PDNG`: see [the design](../gateway-proofs-and-twins.md).

**Test.** `FinalityTest.anIssuerVetoesInItsOwnCurrency`.

**Cost.** None.
