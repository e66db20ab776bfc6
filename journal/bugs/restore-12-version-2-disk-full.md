# restore-12: a network of version 2 with a long history cannot be upgraded

**Found by** a test of restores from outside.

**How it showed.** With 60 MB of history, or with one lost chunk, `tidewater upgrade` and `tidewater node` said "the disk is full". 45 GiB were free.

**Cause.** Blocks from old chunks have no proof of commit. The cutter finished a cut of the open epoch only with a later proof at hand, for ordering to start from, and execution may be only two cuts ahead.
The stored samples are so small that their first group of writes reached the old write log's proofs.

**Fix.** A cut of a former version gets its checkpoint without a proof. A conversion loads such a checkpoint. A running validator passes over it until it has the handover, after which none needs a proof.

| rejected | why |
|---|---|
| write all blocks up to the first proof beforehand | each checkpoint would hold all of those blocks |
| finish the cut without a checkpoint, like one that the table knows | the write log is trimmed only up to a checkpoint, and a run that was cut short would begin the epoch again |

**Tests.** `old_chunks_of_the_open_epoch_convert_and_a_run_carries_on_from_any_of_their_cuts` in `crates/upgrade`, with small groups and power losses, and `upgrade_verdicts::a_lost_chunk_of_the_open_epoch_is_a_gap_that_peers_fill`.

The first of these passed without the fix while the sample kept its write log, so it deletes that.

**Cost.** None in format: the proof was optional already.
