# known-27: retired keys deceive a client, or stop it

**Still open.** No fix was tried this time. Found by reading the manual, where [epochs-9](../seals-and-old-receipts.md) had become an assumption and lost its marks.

**How it shows.** f+1 keys of a past epoch forge receipts for a client that knows no later handover, and a quorum of them forges a chain. If one liar shows that chain while the client learns the true one, the client stops.
A client that already held the true chain was not stopped by one refresh from a liar, whether the forged chain was as long or longer.

**Cause.** Genesis alone cannot tell the chains apart. A [trusted handover](../../docs/threat-model.md#retired-keys) can.

**Tests,** expected to fail: `a_retired_quorum_does_not_deceive_a_client_that_starts_from_genesis` and `one_liar_with_a_retired_quorums_keys_does_not_stop_a_client_that_hears_the_true_chain`.
No mark shows that a retired key is kept for as long as its archive is down.
