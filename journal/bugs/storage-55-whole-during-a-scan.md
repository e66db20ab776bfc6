# storage-55: a validator stayed whole while the reader that met a damaged run scanned

**How it showed.** [storage-52](storage-52-whole-during-a-rebuild.md) left it. A reader that meets a damaged run drops it, and scans up to 16 segments itself. The validator said "not whole" only after that.

**Cause.** The run is dropped before the scan, but it is the keeper that reports it, after a step. That step waited for the lock that the reader held.

**First fix (W15).** The keeper's upkeep skips a step while another thread holds that lock.

**Test.** `w15_nor_while_the_reader_that_met_the_damage_is_still_scanning`, which fails if either of the two calls waits, and the planted bug `whole-during-a-readers-scan`.

**Cost.** Upkeep that finds the lock taken comes a tenth of a second later.

**What that left.** The keeper may meet a damaged run itself, when it reads recent blocks for a snapshot. It then scanned before it reported.
We tried to let no reader scan. That closes it, but two tests of the store rely on those scans and failed. Every read under a small damaged run would also be refused until the keeper came, and a start has no keeper yet.

**Review,** by reading. No client can hold that lock at will: a reader takes it only for a damaged run, which it then drops. The archive's thread holds it while it copies a run back, and goes straight on to the next.
Upkeep used to get a turn between two runs, and could then wait until all were back. Closed segments kept their index in memory meanwhile, and released batches their space. That ended with the last run.

**Second fix (W15).** Any long step of the keeper kept "whole" standing, whatever had been found meanwhile. So the keeper no longer reports.
A thread of its own, the *tally*, does that ten times a second. It takes the keeper's last count, and itself looks for a lacking index, a missing archive and notes of damage.
The archive's thread now also writes the runs of closed segments before each run that it copies back, so those segments can leave meanwhile.

**Tests.** `w15_nor_while_the_keeper_itself_is_that_reader` used to count the objects that the keeper read before it reported, and allowed two. It now holds the keeper at its first segment, and asks the tally there.
`w15_nor_once_any_read_has_met_damage_or_a_missing_archive`, `w5_new_segments_get_their_runs_while_old_runs_are_copied_back`, and the planted bug `whole-until-the-keeper-looks`.

**Cost.** One more thread, and "whole" comes up to a tenth of a second later.

**Second review.** The tally still took the keeper's word that history had been fetched for a missing archive. If the archive came back, took those copies and went again during one long step, "whole" stood.
That word now holds for one loss only: `w15_history_is_not_whole_from_the_moment_that_the_archive_goes_missing_again`, which failed before, and the planted bug `whole-by-an-earlier-salvage`.
The changed test is stricter than the old one, since it allows no object to be read before the report.
