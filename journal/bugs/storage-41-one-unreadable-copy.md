# storage-41: one unreadable copy of a run stopped all archiving of the index

**How it showed.** In the review of [storage-36](storage-36-a-run-left-for-a-lost-copy.md), which caused it, and then in a test. The archive kept giving an error for one run's copy.
From then on no run left the data folder and the catalog stood still. At the target rate that fills 9 GB a day.

**Cause.** Each step began by reading that copy, and ended with its error.

**Fix.** If the stamp can be read just afterwards, the copy counts as lost, and is made again under the next version of its name.

**Test.** `w5_a_bad_sector_in_the_copy_of_a_run_holds_up_neither_the_other_runs_nor_the_catalog`.

**Cost.** An error that passes can leave a spare object, and 20 bytes in `versions` and the catalog.

**Review.** It missed a copy whose reads time out: [storage-45](storage-45-a-copy-that-times-out.md).
