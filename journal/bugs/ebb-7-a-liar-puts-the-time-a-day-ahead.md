# ebb-7: a liar puts the ledger's time a day ahead

**Found by** reading the fix of [ebb-4](ebb-4-a-rejected-order-outlives-the-loss-block.md).

**How it shows.** One member says during a recovery that its signer has voted for a block which was dated a day ahead. The loss block follows it, and rate caps are halved for two days.

**Open, since the cure is a wrong answer.** We could believe only [commits](../commits-that-the-signers-keep.md). But an honest signer has none that the others can verify if it ran an earlier release, or if the lost blocks were of a lost epoch with other keys. Its pong is then the liar's, byte for byte. To ignore both lets a rejected order run again.

## The ten minutes

Even without a liar the ledger's time is ten minutes ahead, and a cut-off from a caller's own clock is expired at once for up to twenty. That has the same cause. Take an order whose deadline is five minutes after the loss.

1. A lost amendment had raised the limit on deadlines, and a lost block has rejected that order.
2. A bank signs it after the loss.

If the signers were restored too, nothing tells these apart, so both are refused. A quorum's signers that say "I never voted in a later epoch" would spare most recoveries the jump. But a restored signer says so too, and cannot know better. We chose the refusal, which is safe, and which the SDKs' `deadline_at` avoids.
