# repay-4: one failed signer stopped all of a connector's wallets

**Found by** a test of the links of [once-2](once-2-one-wallet-and-two.md).

**How it showed.** One wallet's outside signer failed before the connector's first payment. Payments from the other wallets got 503 until it was back.
Nor does a connector start while a signer fails, since each key signs a pass then.

**Cause.** No wallet pays until each has signed a link to the others.

**Why it stayed.** Only that link tells a copy which has just this wallet to read the others, and only the wallet's own key can make it. If the others paid meanwhile, such a copy would pay their keys again.
Its signer may well work, since the fault can be on our machine. So to go on would trade a wait for a double payment. We changed nothing.
An operator who knows that there is no such copy can start the connector without that `--key`.

**Fix.** There are no links any more: see [the connector on books](../the-connector-on-books.md). Only the group wallet's signer is needed by all. Another that fails at the start is asked for its pass again every ten minutes, and its book is read with the member's.

**Test.** `a_failed_signer_stops_no_other_wallet`, while it runs and while it starts.
