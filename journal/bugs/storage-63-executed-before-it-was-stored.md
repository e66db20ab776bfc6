# storage-63: a scrub missed a block that was executed and not yet stored

**How it showed.** In the review of [storage-62](storage-62-batches-that-execution-held.md). A disk lost a new batch with its header and its index, and the batch's block was executed from memory.
The batch left the cache and a scrub began, both before the block's commit was synced. The validator then called its history whole without that batch.

**Cause.** Execution does not wait for a commit's sync, and a scrub ended at the synced blocks.

**Fix.** A scrub reaches up to the newest block that is stored or executed, and waits until that one is stored. It begins between two steps of the executor, so each block is either executed by then, or is checked at its commit.

**Test.** `w10_and_to_one_whose_block_is_executed_and_not_yet_stored_when_the_scrub_begins` failed before. No test forces the race with the executor's step.

**Cost.** A scrub waits for the executor's present step before it begins, and for one sync before it ends. We did not measure that.

**Review.** By reading, we found no deadlock, endless scrub, disk that stays full or further false "whole". If the executor is waiting for the archive when a scrub begins or gives up a batch, the keeper's upkeep waits with it. The report of "whole" does not.

**Second review,** with tests. The scrub read such a block and its batches, but not its execution record: [storage-64](storage-64-the-record-of-a-block-not-yet-stored.md).
With that mended, 20,000 random orders of storing, executing and scrubbing, with lost segments and full disks, all ended whole and lacked nothing. They take turns on one thread, so the race within a step is still untested.
