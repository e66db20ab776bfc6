# storage-62: a scrub missed the lost batches that execution held

**How it showed.** As two doubts about [storage-61](storage-61-noted-ahead-of-the-commit.md), and then in tests. In both, a batch had lost its header and its run, the damage was noted, and the validator ended whole without that batch.

1. Its block was prepared or executed tentatively, and the batch left the cache, all before the scrub began. The commit came after that.
2. A full disk refused to write it again. Its block was committed and executed from memory meanwhile, and then it left the cache.

**Cause.** The scrub assumed that execution would miss a batch that is neither on the disk nor in the caches. But execution may have taken it already.

**Fix (W10).** The keeper counts each start of a scrub, and each batch that it gives up. If that count has changed since a block's batches were taken, the executor reads them from the disk at the commit, and notes damage if one is lost.
A scrub that gives a batch up also reads the blocks that have been stored since it began.

**Tests.** `w10_and_to_one_that_execution_took_ahead_of_the_scrub_and_of_its_commit` and `w10_and_to_one_that_leaves_the_cache_while_a_full_disk_refuses_it`, which both failed before.
The planted bugs are `scrub-misses-tentative-batches` and `scrub-forgets-an-executed-batch`.

**Cost.** None without a scrub. When one begins, the few blocks on their way through execution have their batches read once more, and their receipts wait for that. We did not measure it.

**Review.** By reading, we found no harm. Results do not depend on the check, a full disk or an archive that is down only adds a note, and a new scrub follows only while a batch in execution cannot be read.
The check can wait for the archive, but only if the batch or its index has left the disk. A batch that is merely out of reach is noted too, which costs another scrub.
The review found one more false "whole", [storage-63](storage-63-executed-before-it-was-stored.md).
