# salvage-9: an expired order was paid

**Found by** a test of recovery from outside, on real processes.

**How it showed.** The ledger's time was an hour ahead. An order expired, the members accepted a loss, and the same order was then paid.

**Cause.** A loss took the ledger's time back. While that is ahead of the clocks, it stands still in an outage.

**Fix.** [The loss block](../the-loss-block.md) (S14) is dated beyond all that the lost blocks can have reached, by the kept lead and by the signers' last votes.

**Test.** `s14_no_order_of_the_lost_blocks_runs_again_even_if_their_clocks_were_ahead`, and `s14_it_is_beyond_what_f_plus_one_signers_have_voted_for_and_no_further`.

**Cost.** See [the loss block](../the-loss-block.md).
