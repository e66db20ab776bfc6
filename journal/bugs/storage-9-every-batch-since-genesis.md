# storage-9: a start without a snapshot took every batch since genesis for uncommitted

**Seen** with both snapshots damaged: the start read the header of every batch, from the archive too, and kept them all.

**Cause.** The list of unexecuted batches began at the snapshot, or else at genesis, and had no end.

**Fix.** Without a snapshot it lists only the batches that were in force at the last executed block. The validator then reads its own log a stretch at a time,
as execution makes room, and the index says which batches of each stretch are stored. So it needs no peer, and also goes on beyond the 200,000 blocks and certificates that a start loads.

**Tests:** `w5_a_start_without_a_snapshot_lists_only_the_newest_batches_and_reads_the_rest_later`, `w5_a_lone_validator_without_a_snapshot_replays_its_archive_once_that_is_there`.

**Cost:** during such a replay, peers may be asked for a batch just before it is found on the disk.

**Review of the changed test.** `uncommitted_batches_leave_out_…` lost the case of a missing head block. The blocks now come from the snapshot, so that cannot happen. It is as strict.
