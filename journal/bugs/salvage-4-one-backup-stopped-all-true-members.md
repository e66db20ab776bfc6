# salvage-4: one backup stopped all true members

**Found by** a test of recovery from outside, on real processes.

**How it showed.** As in salvage-3, but the lost blocks were dated ahead. The three true members exited, and blamed their own folders. This is what was left of elected-1.

**Cause.** Within one epoch, only a date told an undone certificate from a true one.

**Fix.** [The loss block](../the-loss-block.md) (S14) ends the epoch at once, and nothing of one epoch counts in another (H3). Below version 6 the old rule stays.

**Test.** `g15_neither_a_former_limit_on_deadlines_nor_a_pending_amendment_holds_the_handover_up`.

**Cost.** See [the loss block](../the-loss-block.md).
