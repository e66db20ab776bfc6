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

At first those segments went anyway below the reserve, since snapshots were refused there. So a disk that was full for a moment still made the next start depend on the store. Now:

- If nothing else can make room, a snapshot may use half of the reserve. On a full disk the older snapshots are removed first.
- The keeper begins that snapshot itself. A full disk refuses batches, so the executor, which begins all others, may be waiting for room too.
- The segments go without a snapshot only if the disk has stayed full for 30 s, and execution is over 40 blocks behind and has gained nothing in that time. A local snapshot follows as soon as there is room.

**What is left** is that last case. The disk is then full of blocks and batches that are not executed yet, or the validator is in an epoch that has ended, or one snapshot does not fit.
Execution needs room for a batch, and nothing can go that a start does not need. So either the validator stays behind until an operator adds room, or its start depends on the store or a peer until it has caught up. We chose the second.
Expected to fail: `w12_nor_does_a_start_need_the_archive_if_no_snapshot_could_make_room`.

**Tests:** `w12_a_start_needs_no_archive_just_after_the_disk_was_full`, `w12_a_disk_that_its_replay_keeps_full_makes_room_with_a_snapshot`,
`w12_a_start_needs_no_archive_however_little_stays_in_the_data_folder`, `w5_a_lone_validator_without_a_snapshot_replays_its_archive_once_that_is_there`.

**Cost:** with a small `local_segments`, or little space, a snapshot as often as every 3 s. An uncommitted batch that expired before the snapshot, and
whose release was lost, now keeps its space. A full disk may leave a validator with one snapshot, and none to offer, until the next shared one.
If something else fills the disk so far that no commit is taken, the replay no longer makes room, and the operator has to.

**Review of the changed tests.** `wait_until_archived` still waits for every segment that was closed at the call, and `wiped_with_archive` asserts what it did. Both are as strict.

**Review of the snapshot that makes room.** It found [storage-26](storage-26-full-just-above-the-reserve.md). Begun under two tentative blocks at each of 108 heights, and followed by a power loss, it changed no answer
(`w12_a_snapshot_that_makes_room_holds_nothing_of_tentative_blocks` keeps six). Networks of one and of four real nodes had all their disks filled four times. They had room again within 4 s, restarted without their archives, and lost nothing.
By reading: a shared snapshot that falls due meanwhile may be skipped. And if a whole quorum is full and no snapshot fits, nobody is behind, so the replay stays and operators must add room.
The changed tests are as strict, but for that case: no test now asks that a validator that is not behind gets room without a snapshot.

**A second attempt at what is left.** The replay also went while execution was catching up, and needed no more room. It now stays for as long as the lag shrinks: `w12_a_full_disk_keeps_its_replay_while_execution_is_catching_up`.
For the rest we found no rule that keeps both promises. The next batch needs room, and all that could go is needed by a start. The expected failure and
`w12_a_full_disk_that_gave_up_its_replay_takes_a_snapshot_as_soon_as_it_has_room` begin from the same disk, and ask for the two outcomes. We weighed, and did not build:

- Letting the batches of committed blocks use the reserve. That only moves the limit, since any number of them may be missing.
- Giving up the replay only if peers are ahead. If all are behind, the network would then halt with its object store up, which is worse.

**A whole quorum full, and no snapshot fits.** The network goes on by itself once there is room, also after a restart, so that needed no fix.
`w12_a_disk_on_which_no_snapshot_fits_goes_on_by_itself_once_it_has_room` shows it for one validator with an archive, and `a_network_whose_disks_were_all_full_goes_on_by_itself_once_there_is_room` for four real nodes.

**Review of the second attempt,** by reading. Only a new least lag restarts the 30 s, so a lag that swings cannot keep the replay for good. No older test was changed.
