# ledger-3: when many deadlines fell in one second, one block took seconds on every validator

**How it showed.** 33 liars aimed a minute of their rate caps at one deadline. The block that sealed that second took 2 s, and 15 s with `max_deadline_ahead_ms` at its highest.

**Cause.** That block copied, sorted, hashed and wrote the whole bucket. The first block after an outage does the same for many buckets at once.

**Fix.** A block that seals over 262,144 ids only lists each bucket and its length in its record, so E10's proof that a bucket was empty stands. The keeper writes the runs in steps.
Until it has, the buckets answer from memory, and no later snapshot begins, so a restart seals them again. The run's hash was only used to check a run that is made again
from batches, and those are checked by their own hashes.

We first thought of writing a large bucket in sorted pieces as it fills. A look-up would then read up to 300 pages, and the block after an outage would be no quicker.

**Test.** `large_buckets::e10_no_block_writes_a_large_run…`, which also cuts the power halfway. In the first case the slowest block now takes 44 ms.

**Cost.** The record of such a block has no hash for its runs. The keeper sorts 8 bytes for each id in one step, and the memory plan counts them. Its other work waits for that step.
