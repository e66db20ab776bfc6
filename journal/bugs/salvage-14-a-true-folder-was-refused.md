# salvage-14: a true folder was refused

**Found by** a test of recovery from outside, on real processes.

**How it showed.** A member got the very backup with which it had accepted a loss, caught up while its signer was away, and was then refused. This is half of tally-1.

**Cause.** In the epoch of a loss, a folder without the record must not go further than the one that accepted it. That epoch could last ten minutes.

**Fix.** [The loss block](../the-loss-block.md) (S14) ends it at once, so no true block is in it.

**Test.** `g15_neither_a_former_limit_on_deadlines_nor_a_pending_amendment_holds_the_handover_up`.

**Cost.** See [the loss block](../the-loss-block.md).
