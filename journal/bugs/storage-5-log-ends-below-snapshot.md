# storage-5: a validator that had lost the end of its log called itself whole

**Seen** after emptying the newest segment: `/whole` said 200, and an acked transfer read as "behind" once the peers had stopped.

**Cause.** That segment has no index run, so what it held looked as if it had never been written. No start compared the log with the snapshot.

**Fix.** A start asks the index for the snapshot's block and execution record. If one is absent, and not merely out of reach, it saves a note on all history.

Widening the refill's range in memory would not do. The refill repairs the top first, so a second restart from the same snapshot would find the block and call itself whole.

**Test:** `c7_a_log_that_ends_below_its_snapshot_is_not_whole_even_after_another_restart`.

**Cost:** two look-ups at a start, and after such a loss a read of all history.
