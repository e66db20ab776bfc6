# storage-64: a scrub missed the execution record of a block that was not yet stored

**How it showed.** In the review of [storage-63](storage-63-executed-before-it-was-stored.md), and then in a test. A block was executed ahead of its commit's sync, and the disk lost its execution record with the index over it.
A scrub began before that sync. The validator then called its history whole without the record.

**Cause.** Such a block was checked like one that is not executed yet, which has only itself and its batches.

**Fix (W10).** The scrub's sweep covers every executed block, and waits for one that is not stored yet. So its record, signatures and id runs are read too.

**Test.** `w10_and_to_the_execution_record_of_such_a_block`, which failed before, and the planted bug `scrub-skips-unstored-records`.
`w10_whole_history_lacks_nothing_in_whatever_order_the_workers_ran` finds it too, among random orders of the workers' steps.

**Cost.** A sweep goes from the newest block down, so it passes none until that sync.

**Review.** Nothing was found. The end of a scrub already waited for that block to be stored, so the fix adds no new way to wait for good. The planted bug is caught.
