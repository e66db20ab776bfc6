# ledger-9: a validator that joined from a peer's snapshot lost an id run, and still called itself whole

**How it showed.** In review of [ledger-3](ledger-3-one-second-of-deadlines.md), which caused it. A validator executed a block that left its runs to the keeper, and installed a peer's snapshot before they were written.
After the restart it had nothing left to fill in, but the runs were nowhere. By reading, no answer was false: a look-up says `behind`, and has the run made again.

**Cause.** A join fills in only the blocks above the executed height, because all that was executed is on the disk. That is no longer true of late runs.

**Fix.** The range to fill in begins at the first block whose run is still in memory.

**Test.** `e14_a_join_makes_a_late_run_again_that_was_still_unwritten`, which failed before. It is also the first test that rebuilds a run that has no hash.

**Cost.** Such a join reads a few more of its own blocks.

**Review.** Eleven variants held: the run partly or wholly staged before the join, the keeper working on after it, and a second power loss during the refill.
