# storage-80: a chunk that is lost everywhere is not made again (open)

**How it showed.** In [the review of trimming and repair](../review-of-repair.md). If a chunk is lost at every validator after its cut, and is in no archive, reads of that history answer "behind".

**Cause.** Repair only copies chunks, from the archive or from peers. Nothing makes one again from the write log.

**Cost.** That history cannot be read. Its blocks and batches stay, because the log is not trimmed past a chunk that does not read back (W12). So the log grows.

**Test.** `w10_a_chunk_that_everyone_has_lost_is_made_again_from_the_log`.
