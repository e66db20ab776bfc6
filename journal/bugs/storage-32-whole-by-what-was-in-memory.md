# storage-32: after a loss in the archive, a validator called itself whole by what it had in memory

**How it showed.** In the review of [storage-30](storage-30-whole-without-all-of-the-archive.md), and then in tests. A client read old history, and then the archive went missing, or lost its segments.
The validator called itself whole at once, and could not read block 1 after its cache was emptied. An operator who trusted that could have wiped the last copy.

**Cause.** The store keeps the last megabytes that it has read from the archive. The sweeps that follow a loss read through them, and so fetched nothing of those. The older tests run without that cache.

**Fix.** The store forgets what it has read when such a sweep begins, as it does for the slow scrub.

**Tests.** `w11_what_was_read_from_the_archive_before_its_loss_is_fetched_too`, `w10_a_repair_does_not_count_what_is_only_in_memory`.

**Cost.** Each check of noted damage empties that cache once.

**Review.** `assert_holds_all_once_whole` keeps all its checks, and `sweep-trusts-memory` is caught. But in the two new tests its check of batches could not fail, since their cache answered. It now empties that too (`sweep-trusts-cached-batches`).
A search for all else that rests on memory found [storage-36](storage-36-a-run-left-for-a-lost-copy.md), [storage-37](storage-37-whole-while-the-archive-expired.md) and [storage-38](storage-38-handovers-only-in-memory.md).
By reading, these are right: a segment leaves only after its copy has read back, each step of the keeper ends with a sync, and no snapshot is taken above an id run that is only in memory.
