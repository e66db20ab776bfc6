# ebb-5: a wipe opened an old acceptance

**Found by** a test of the accepted loss from outside, on real processes.

**How it showed.** The keys had served an earlier network. Three members accepted a loss without the fourth, which rejoined. Two handovers later one was wiped. It said `ready`, but with one other member down nothing was paid.

**Cause.** The signer's record of a loss names no network, so it was removed only when the marks of *all* networks had left its epoch. An abandoned network's never does. The wipe took the folder's note that the acceptance had ended, and the member ignored the fourth again, so no quorum could deny the loss.

**Fix.** The record now names its network, and goes with that network's first ordinary vote in a later epoch. A first fix went by the signer's `genesis.json`, and left the fault at a signer without one. After a wipe before that vote, the member is one that has [missed the loss block](ebb-2-a-member-misses-the-loss-block.md).

**Test.** `s14_an_abandoned_networks_mark_keeps_no_record_of_a_loss`, with and without a `genesis.json`.

**Cost.** 32 bytes in the record.
