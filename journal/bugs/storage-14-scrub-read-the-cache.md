# storage-14: a scrub took batches in the cache for batches on the disk

**Seen** in a review of storage-4. The archiver found a damaged batch and held its segment back. The scrub read the batch from the cache, and
repaired nothing. The segment then left with the damage, and the validator was whole. After a restart the batch was gone.

**Cause.** Scrubs read like any other reader. Every test of them had turned the cache off.

**Fix (W10).** Both scrubs read batches from the disk. One that only the cache still has is written again from there.

**Test:** `w10_no_scrub_takes_a_batch_in_the_cache_for_one_on_the_disk`.

**Cost:** a scrub reads the newest batches from the disk too. The slow scrub no longer pushes others out of the cache.
