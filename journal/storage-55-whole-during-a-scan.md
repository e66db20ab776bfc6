# storage-55: a validator stays whole while the reader that met a damaged run scans

**How it showed.** [storage-52](storage-52-whole-during-a-rebuild.md) left it. A reader that meets a damaged run drops it, and scans up to 16 segments itself. The validator said "not whole" only after that.

**Cause.** The run is dropped before the scan, but it is the keeper that reports it, after a step. That step waited for the lock that the reader held.

**Fix (W15), in part.** The keeper's upkeep skips a step while another thread holds that lock.

**Test.** `w15_nor_while_the_reader_that_met_the_damage_is_still_scanning`, which fails if either of the two calls waits, and the planted bug `whole-during-a-readers-scan`.

**Cost.** Upkeep that finds the lock taken comes a tenth of a second later.

**Still open.** The keeper may meet a damaged run itself, when it reads recent blocks for a snapshot. It then scans before it reports: `w15_nor_while_the_keeper_itself_is_that_reader`, which is expected to fail.
We tried to let no reader scan. That closes it, but two tests of the store rely on those scans and failed. Every read under a small damaged run would also be refused until the keeper came, and a start has no keeper yet.

**Review,** by reading. No client can hold that lock at will: a reader takes it only for a damaged run, which it then drops. The archive's thread holds it while it copies a run back, and goes straight on to the next.
Upkeep used to get a turn between two runs, and may now wait until all are back. Closed segments keep their index in memory meanwhile, and released batches their space. That ends with the last run, and after an error that thread rests.
