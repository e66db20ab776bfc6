# outages-2, limits-2: a start needed the object store, if the disk had been short of space

**Seen** with 900 MiB free and then a restart of all while the bucket was down: no receipt until it was back. A lone validator never came back.

**Cause.** When space was short every segment but the newest moved, also those that a start replays. A start then took "unavailable" for the end of the log, and
never looked again. It also read two batch lifetimes of blocks below the snapshot, to tell which batches were committed.

**Fix (W12).**

- A segment stays while it has a block above the newest snapshot, or a batch that such a block could name. If that holds one back, the validator takes a local snapshot (limits-9).
- Which batches are committed now comes from the snapshot's own blocks.
- A batch or a part of the index that is out of reach no longer hides the other uncommitted batches from a start. The simulator found that, with damage during an outage:
  the validator forgot its own window, and signed a second.
- A start that could not load all its blocks reads them from its own log later, until it reaches the end.
- A validator without peers lets the executor try an unreadable batch again. It used to wait for a fetch, for ever.

Below the reserve those segments go anyway, but only if that gives room for snapshots again. A local snapshot follows as soon as there is room.
A start in between still has to wait for the store, or for a peer. That is in the known issues: keeping the segments would leave the disk full for good.

**Tests:** `w12_a_start_needs_no_archive_however_little_stays_in_the_data_folder`, `w5_a_lone_validator_without_a_snapshot_replays_its_archive_once_that_is_there`.

**Cost:** with a small `local_segments`, or little space, a snapshot as often as every 3 s. An uncommitted batch that expired before the snapshot, and
whose release was lost, now keeps its space.

**Review of the changed tests.** `wait_until_archived` still waits for every segment that was closed at the call, and `wiped_with_archive` asserts what it did. Both are as strict.
