# storage-67: a validator was whole without a new batch that only its missing archive had

**How it showed.** In a search for siblings of [storage-61](storage-61-noted-ahead-of-the-commit.md), and then in a test. A full disk had sent a batch to the archive ahead of its commit, and the archive went missing.
The validator fetched its history, executed the batch's block from memory, and was whole without that batch.

**Cause.** The sweep for a missing archive ends at the blocks that are stored and executed when it begins. Mostly it meets lost signatures, and the scrub that those cause reads the batches in memory. Without any, nothing did.

**Fix (W11).** That sweep notes the blocks above its last, so a scrub always follows.

**Test.** `w11_nor_is_it_whole_without_a_new_batch_that_only_a_missing_archive_has`, which failed before, and the planted bug `salvage-misses-new-batches`.

**Cost.** One short scrub each time that the archive goes missing.

**Review.** A scrub that was under way repeated its present part at each loss, and so might never end: [storage-68](storage-68-a-scrub-that-began-again-and-again.md).
The planted bug `salvage-ends-at-execution` had gained the edit of `salvage-misses-new-batches`, so the test above caught it whatever its own tests did. Now only its own count.
A second review ran that. With both edits one of its own tests fails, and with either edit alone they pass, so the planted bug needs both.
