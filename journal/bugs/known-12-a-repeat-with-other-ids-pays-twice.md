# known-12: a repeat that gained or lost an id was paid again

**Found by** a reading of the project's own records, and then shown on the real programs.

**How it showed.** The same transaction came with and without its UETR, or its `TxId`, and was paid twice from one outbox.

**Cause.** The reference is the first id that is given, so the two had different references.

**Fix.** The gateway keeps an index of the wallet's payments by all their ids, from its own orders and the proven debits. A transaction with the terms and an id of one that is or may be paid stays `PDNG`: see [the design](../gateway-proofs-and-twins.md).

That left two ways, which [the design](../gateway-proofs-and-twins.md#rivals-and-other-wallets) closes: two outboxes that each get one form at the same moment, and a new wallet with a new outbox.

**That left** a new wallet, with a new outbox, on a machine that has never seen the old wallet, and with settings that do not name it. All that such a gateway can read is what a new bank's would read, since the old wallet's debits are private. So it must treat both alike.
With a member's pass it could search the whole log for the UETR. But any wallet can use any UETR, as a return and an onward payment do, and the ledger does not know which wallets are one bank's. To heed them all would let a stranger hold back any payment.
To demand `other_wallets` even if empty would stop every existing gateway, and an operator who has forgotten the old wallet would leave it empty.

**Test.** `RepeatsTest`. `MessagesTest` paid one transaction three times, with a UETR, a `TxId` and neither. Those have their own `EndToEndId`s.

**Cost.** Each run reads the debits since the last one, and the whole index, which takes about 0.7 kB for each payment. A run that signs also waits for its announcement and a second reading.

**Second fix.** [On books](../the-gateway-on-books.md), aliases replace the index and the announcements. No gateway can tell a new bank from a new wallet, so it guesses neither: it pays nothing until `other_wallets` is set, if need be to `none`. The end of `aNewWalletOnANewMachineDoesNotPayWhatTheOldOneHas` was marked, and now asserts that refusal.
