# loss-2: the furthest member died during the roll call, and `--without` did not help

**Found by** an attempt from outside to break [the new recovery](../accepting-a-loss.md).

**How it showed.** Three members waited for the fourth. It showed its certificates, and died before its blocks or their batches were fetched. They accepted the loss again without it, and stayed in `starting`.

**Cause.** Their first pledge synced those certificates, and they stored commits ahead of their batches. Both are safe only while a quorum has the rest.

**Fix.** A member's answer counts only once its blocks and batches are here too (S11). Until then, no commit that lacks a batch is stored or executed. So the others keep nothing that they cannot go on from.

**Tests.** `s11_the_members_can_go_on_without_one_that_dies_before_its_blocks_are_fetched`, and the same for batches. The marked test waited for a first signature, which no longer comes. It now waits 5 s, and fails on the old code as before.

**Cost.** A recovery signs its first vote only after the fetch.
