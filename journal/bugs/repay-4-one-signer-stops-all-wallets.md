# repay-4: one failed signer stops all of a connector's wallets (open)

**Found by** a tester of the links of [once-2](once-2-one-wallet-and-two.md).

**How it showed.** One wallet's outside signer failed before the connector's first payment. Payments from the other wallets got 503 until it was back.
Nor does a connector start while a signer fails, since each key signs a pass then.

**Cause.** No wallet pays until each has signed a link to the others.

**Why it stays.** Only that link tells a copy which has just this wallet to read the others, and only the wallet's own key can make it. If the others paid meanwhile, such a copy would pay their keys again.
Its signer may well work, since the fault can be on our machine. So to go on would trade a wait for a double payment. We changed nothing.
An operator who knows that there is no such copy can start the connector without that `--key`.

**Marked test.** `a_failed_signer_stops_no_other_wallet_before_they_are_linked`.
