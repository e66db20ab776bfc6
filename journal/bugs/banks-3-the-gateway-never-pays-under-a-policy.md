# banks-3: the gateway never paid with most keys of a policy, nor to a bank that requires consent

**Found by** a test of the banks' tools from outside.

**How it showed.** `PDNG` for ever, if the gateway's key was not the first of a policy, if the payment was within a daily limit, or if the creditor's bank required consent.

**Cause.** The gateway kept a draft's signers: a policy's first keys, and a payee that must consent. It has none of those keys.

**Fix.** An order lists only the bank's key and the provider's, and the ledger decides. Without consent or enough keys, that is `RJCT ED05`. A key that the wallet has replaced still gives `PDNG`, and the answer names the settings.

**Test.** `FinalityTest.aGatewayPaysWithAnyKeyOfAPolicy` and `aPaymentToABankThatRequiresConsentEnds`.

**Cost.** None.
