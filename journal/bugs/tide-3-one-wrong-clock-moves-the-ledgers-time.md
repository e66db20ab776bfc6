# tide-3: one wrong clock moves the ledger's time

**Found by** a test of the accepted loss from outside.

**How it shows.** One honest member's clock is 8 hours fast during the recovery from a loss, as on a restored machine with a wrong time zone. The ledger's time is then 8 hours ahead, which halves the rate caps for 16.

**Cause.** Since the fix of [ebb-4](ebb-4-a-rejected-order-outlives-the-loss-block.md), one member's claim is enough to move the loss block by a day. That was meant for the only signer that remembers. But a claim also took in the member's clock.

**Fix (S14).** A member claims only what its signer has voted for. Each proposer and voter adds its own clock for itself, so a wrong clock spoils only that member's candidate and vote.

**Test.** `s14_one_fast_clock_does_not_move_the_loss_block`.

**Cost.** If a quorum's clocks are slow and no signer remembers, one right clock no longer helps. That is the case which is left of ebb-4.
