# clients-51: the gateway rejected a payment that a repeat would then pay

**How it showed.** In review of [clients-5](clients-5-outbox-order-of-legs.md). The outbox files an order under each debited wallet, and the provider's address may come first. If the gateway was killed between the two files,
and ran again at another rate, it said `RJCT AM05`. That tells the debtor to pay anew. But once the first order had expired, the same message would be paid, and one `PDNG` in it is reason to give it again.

**Cause.** After `ReferenceInUse` the gateway looked only under its own wallet, found nothing, and concluded that the UETR was another payment's.

**Fix.** An order that is not under the bank's own wallet is resolved first. Unless it has a receipt, the answer is `PDNG`.

**Test.** `aKillBetweenTheOutboxsTwoFilesAndANewRateRejectNothing`, which failed before.

**Cost.** That run waits for the first order's deadline.

**Review.** By reading, either order of the two wallets, an earlier attempt that expired, another provider and another bank's payment give no rejection that a repeat would pay. A half filed order has never been signed.
