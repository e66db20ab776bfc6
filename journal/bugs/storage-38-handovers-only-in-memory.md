# storage-38: a handover whose file was lost lived only in memory

**How it showed.** In the review of [storage-32](storage-32-whole-by-what-was-in-memory.md), and then in a test. The file `handover-E` was removed or emptied under a running validator. It stayed whole through a round of the slow scrub, and started again in the epoch before.
Peers send a handover again, but also from memory. So all files of one could have gone unnoticed, and a restart of all would then have lost it.

**Cause.** Only a start read those files, although W15 says that all history is read again.

**Fix.** Each sample and each round of the slow scrub begins by reading them, and saves again those that are lost.

**Test.** `w15_a_handover_that_is_left_only_in_memory_is_saved_again_by_the_slow_scrub_or_a_sample`, and the planted bug `handovers-only-in-memory`.

**Cost.** One small file for each epoch is read about every 20 minutes.

**Review.** Reading found no fault. A file with one good copy of its two is not saved again until that goes too.
