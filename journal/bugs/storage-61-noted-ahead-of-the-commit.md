# storage-61: damage to a batch that no block named yet was forgotten

**How it showed.** As a doubt about [storage-56](storage-56-noted-ahead-of-execution.md), and then in a test. A stored batch lost its header and its run before its commit. The scrub ended without it.
Its block was then executed from memory, and the validator was whole without that batch until the slow scrub came there.

**Cause.** A scrub reads what stored blocks name, and leaves later blocks to execution. But execution takes their batches from memory too.

**Fix (W10).** When a scrub begins, every batch in memory that has not expired is read from the disk. One that is lost there is written again from the cache.
If only its instructions are left, they are dropped, so that execution asks peers for it. On a full disk the note stays until that is done.

**Test.** `w10_and_damage_to_a_batch_that_no_block_names_yet`, which failed before, and the planted bug `scrub-ends-at-the-commits`.

**Cost.** Each scrub begins with one step that reads up to a cache's worth of batches. We did not measure it.

**Review.** Two ways to a false "whole" were left: [storage-62](storage-62-batches-that-execution-held.md). By reading, the check does no harm. It takes no lock that execution holds for long, and reads at most a cache's worth, which delays only the keeper's other work.
It drops only instructions, and never a batch. Each lost batch is written again or leaves memory, so it cannot start scrubs for ever.
