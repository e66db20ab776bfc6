# limits-11: a validator was whole although history that nothing had read was damaged

**Seen** by reading. The slow scrub of storage-3 read 8 MiB a second, and a round ended only at the newest block. Above about 15,000 transfers a second it never ended, so old history was never read twice.
"Whole" did not depend on it at all.

**Fix (W15).**

- A round covers only the blocks that were there when it began. Its start, its end and its place are in a file's name, so a restart goes on with it.
- History is whole only if the last finished round began within `scrub.max_age_s`. Turns (C10), moves (G13) and readiness all follow from "whole". The age is in block time, so a stop counts. A folder without that file has an endless age.
- The scrub paces itself to finish in a third of that age, with several threads if it must. If the machine cannot, the validator stops being whole.
- A start reads 256 evenly spread blocks before it is whole. Maintenance is where the same mistake is made on one copy after another.
- A round drops the open files and the caches of the archive first. A small history was read from those, so a lost file was never missed.
- The notes of what the scrub has found are saved before its place is.

**What no design can close.** Take two runs that differ only in that a record is destroyed after the validator's last read of it. The validator has seen the same in both, so it answers the same.
Either it is never whole, or it is once whole without that record. Reading on demand moves the last read closer, but no closer than one pass, which is days for a large history.
We did not make a turn wait for such a pass: every restart would take that long, and any member could keep all disks busy by asking. An operator who wants a shorter window lowers `max_age_s`.

Nor does a turn ask for a fresh sample. Its 256 blocks are all that a bearable read could cover, and [such a sample is now read every 20 minutes anyway](storage-24-sample-was-never-repeated.md), at a pace that no member can raise.
A sample cannot find one lost segment among a million. But history is lost only if every copy of it goes, and causes that strike all copies alike, such as a rule that expires old objects, take long stretches.

**Tests:** `w15_history_that_was_not_read_lately_is_not_whole_until_it_is_read_and_repaired`, `w15_the_slow_scrub_keeps_up_with_a_fast_log_through_restarts` and the other `w15_` tests.
Expected to fail: `c7_a_validator_is_not_whole_while_it_lacks_what_nothing_has_read_yet`, in which the loss now comes right after a round.

**Cost:** reading grows with history: 1.2 MB/s for each TB by default. At the target rate that is 3 GB/s after a year, so operators must add readers or allow a greater age, or else their validators stop being whole and
handovers wait. We have not measured how fast the readers are. A start is whole later, by 256 reads of old blocks. A round follows the last after a minute, and not an hour. Three more threads mostly sleep.

**Review.** We read the rounds against joins, several readers, restarts, and block time that jumps or stands still, and found no false "whole" there. A test of the sample found storage-24. The changed tests are as strict.

**A second review** ran the rounds with four readers that overtake each other and give up halfway, through power losses, older snapshots and joins.
No block was last read earlier than they say: `w15_no_block_was_last_read_earlier_than_the_rounds_say`. It fails if a round looks at its last stretch in place of its first.

**Ended** by [a new design](../one-repair-loop.md). Damage after the last read is [an assumption](../../docs/spec/promises.md#what-all-of-them-assume).
