# answers-6: `GetBlocks` gave two different blocks for one height

**How it showed.** Around a handover it served blocks beyond the epoch's last, with valid certificates. The next epoch then put other blocks at those heights.

**Cause.** It served whatever was committed. Only execution knows which block is an epoch's last.

**Fix.** A page ends at the last proof at or below the executed height. If there is none, the answer is "behind". Peers' catch-up is unchanged.

**Test.** `a_block_that_has_not_been_executed_is_not_served_since_its_epoch_may_end_before_it`.

**Cost.** An auditor sees a block a moment later, and an epoch's last block perhaps only with the handover. The status's `committed_height` can still count blocks beyond the last for that moment.
