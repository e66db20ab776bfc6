# admitted-5: a quick recovery paid a rejected order

**Found by** a test from outside of an assumption that the promises had admitted.

**How it showed.** Two orders for one balance were stored when the members took snapshots. One was rejected. After the loss both ran again, and the other won.

**Cause.** The stored batches were still in force after a recovery within 30 s, or after any recovery while the ledger's time was ahead.

**Fix.** [The loss block](../the-loss-block.md) (S14) comes before any batch, and lets every earlier order expire.

**Test.** `s14_the_first_block_is_empty_and_beyond_every_deadline_and_no_batch_follows`, and `s14_no_order_of_the_lost_blocks_runs_again_even_if_their_clocks_were_ahead`.

**Cost.** See [the loss block](../the-loss-block.md).
