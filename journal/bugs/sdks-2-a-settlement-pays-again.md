# sdks-2: a settlement paid a reference again after its outbox was lost

**Found** by a test of the SDKs and the paying commands from outside.

**How it showed.** A wallet that resolves its own holds had paid INV-0. Without the folder, and after 90 s, `settle --reference INV-0` paid it again.

**Cause.** For a hold's end, the outbox read only wallets that the caller had called its own, and the command called none so. "Whose reference" was written three times in each SDK, differently.

**Fix.** One function in each SDK gives an order's owners, and filing, reading and signing use it. A resolver that pays out its own money is always read. The command reads with its key.

**Tests.** `test_a_settlement_of_ones_own_money…` in `test_references.py`, through all three outboxes.

**Cost.** `settle --reference` signs a pass too.
