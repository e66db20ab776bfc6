# salvage-6: undone seals that were dated ahead

**Found by** a test of recovery from outside, on real processes.

**How it showed.** The clocks were an hour ahead in the lost blocks. A left-out member returned with its archive. `/whole` said 200, and its stop was clean, although the archive ended in undone seals.

**Cause.** An archive's seal counts as undone if it has a later cut and an earlier time than our own newest. After a loss, the true log could be dated before the undone one.

**Fix.** [The loss block](../the-loss-block.md) (S14) is dated beyond the lost blocks, by the signers' last votes. So the true log always has the later time.

**Test.** `s14_no_order_of_the_lost_blocks_runs_again_even_if_their_clocks_were_ahead` shows that date.

**Cost.** See [the loss block](../the-loss-block.md).
