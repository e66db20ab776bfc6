# known-12: a repeat that gained or lost an id was paid again

**Found by** a reading of the project's own records, and then shown on the real programs.

**How it showed.** The same transaction came with and without its UETR, or its `TxId`, and was paid twice from one outbox.

**Cause.** The reference is the first id that is given, so the two had different references.

**Fix.** The gateway keeps an index of the wallet's payments by all their ids, from its own orders and the proven debits. A transaction with the terms and an id of one that is or may be paid stays `PDNG`: see [the design](../gateway-proofs-and-twins.md).

**Still open.** A new wallet with a new outbox cannot be told from a new bank: nothing names the old wallet, and its debits are private. So no fix exists in the gateway.
Two gateways with separate outboxes also both pay if each gets one of the two forms while the other runs. The design names a fix for that, which has not been tried.

**Test.** `RepeatsTest`. Its last two tests are expected to fail. `MessagesTest` paid one transaction three times, with a UETR, a `TxId` and neither. Those have their own `EndToEndId`s.

**Cost.** Each run reads the debits since the last one, and the whole index, which takes about 0.6 kB for each payment.
