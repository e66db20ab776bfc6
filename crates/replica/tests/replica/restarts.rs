//! Starting again after a power loss.

use std::sync::Arc;
use std::time::Duration;

use tidewater_lab_disk::{Health, MemoryArchive, MemoryDisk};
use tidewater_protocol::Height;
use tidewater_replica::Replica;
use tidewater_storage::{Disk, Options};
use tidewater_validator::{
    Assignment, Execution, HistoryRequest, Loaded, Read, VotingRecord, Write,
};

use crate::history::{BLOCKS, History};
use crate::rig::{CONFIG, Rig};

#[test]
fn a_power_loss_at_any_height_costs_a_short_replay_and_changes_no_answer() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    for height in (1..BLOCKS).step_by(9) {
        let mut rig = Rig::at(&history, height).after_power_loss(height);
        let restored = rig.replica.restored.clone();
        assert!(height - restored.executed_height.0 <= 30, "the last snapshot is used");

        let blocks: Vec<_> = restored.blocks().cloned().collect();
        assert_eq!(blocks, history.blocks[blocks[0].height().0 as usize - 1..height as usize]);
        let lifetime = history.network.committee.parameters().max_batch_lifetime();
        let reaches_back = blocks[0].timestamp() + lifetime < restored.executed_timestamp;
        assert!(blocks[0].height() == Height(1) || reaches_back);

        let unexecuted = blocks.iter().filter(|block| block.height() > restored.executed_height);
        let batch_count: usize = unexecuted.clone().map(|block| block.certificates().len()).sum();
        assert_eq!(restored.unexecuted_batches.len(), batch_count);
        for block in unexecuted {
            assert!(rig.execute_and_certify(block.height()).is_certified);
        }

        rig.run_to(BLOCKS);
        assert!(rig.answers_like(&peer) && !rig.supply(&peer));
        assert_eq!(rig.ask(HistoryRequest::Offers), peer.ask(HistoryRequest::Offers), "E13");
    }
}

#[test]
fn a_passing_read_error_at_a_start_deletes_no_snapshot() {
    let history = History::new();
    let rig = Rig::at(&history, 50);
    let snapshots = rig.store.snapshots().unwrap();
    let (committee, opening) = (&history.network.committee, &history.network.opening_balances);
    let mut fallbacks = 0;
    for read in 0..12 {
        rig.disk.fail_one_read(read);
        let opened = Replica::open(rig.store.clone(), committee.clone(), opening, CONFIG);
        fallbacks += u32::from(opened.is_ok_and(|it| it.restored.executed_height == snapshots[0]));
        assert_eq!(rig.store.snapshots().unwrap(), snapshots);
    }
    assert!(fallbacks > 0, "no failed read was of a snapshot");
}

#[test]
fn a_snapshot_waits_for_its_block_to_be_written() {
    let history = History::new();
    let mut rig = Rig::open(&history, MemoryDisk::new(0));
    for block in &history.blocks[..40] {
        rig.write(history.batches_of(block).into_iter().map(Write::Batch));
        rig.execute_and_certify(block.height());
        rig.keep();
    }
    assert_eq!(rig.store.snapshots().unwrap(), []);

    rig.write([Write::Commit(history.network.commit(&history.blocks[..40]))]);
    rig.keep();
    let restored = rig.after_power_loss(0).replica.restored;
    assert!(restored.executed_height > Height(0));
    assert!(restored.blocks().eq(&history.blocks[..40]));
}

#[test]
fn voting_records_last_until_their_height_is_committed() {
    let history = History::new();
    let mut rig = Rig::at(&history, 10);
    let body = |sequence| vec![sequence as u8; 4_000];
    for sequence in 1..=20 {
        let record = VotingRecord {
            sequence,
            keep_until: Height(sequence),
            body: body(sequence),
            ..VotingRecord::default()
        };
        assert_eq!(rig.replica.votes.persist(vec![record]).unwrap(), Some(sequence));
    }
    let kept = rig.after_power_loss(0).replica.restored.voting_records;
    assert!(kept.ends_with(&Vec::from_iter((11..=20).map(body))) && kept.len() < 20);
}

#[test]
fn a_stretch_of_lost_signatures_is_asked_for_all_at_once() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, 40), Rig::at(&history, 3));
    for height in (4..=20).map(Height) {
        rig.store_block(height);
        rig.execute(height);
    }
    rig.run_to(40);
    assert_eq!(rig.whole_log().len(), 3 * 4);
    rig.supply(&peer);
    assert_eq!(rig.whole_log(), peer.whole_log());
}

fn archiving(history: &History) -> (Arc<MemoryArchive>, Rig<'_>) {
    let archive = Arc::new(MemoryArchive::default());
    let options = Options { archive: Some(archive.clone()), local_segments: 1, ..Options::tiny() };
    (archive, Rig::open_with(history, MemoryDisk::new(0), options))
}

#[test]
fn w12_a_start_needs_no_archive_however_little_stays_in_the_data_folder() {
    let history = History::new();
    for height in (10..BLOCKS).step_by(9) {
        let (archive, mut rig) = archiving(&history);
        for reached in 1..=height {
            rig.run_to(reached);
            while rig.store.archive_one_segment().unwrap() {}
        }
        assert!(height < 20 || archive.objects.lock().len() > 1, "segments do leave");
        rig.disk.sync_names().unwrap();
        *archive.health.lock() = Health::Unreachable;
        let mut rig = rig.after_power_loss(0);
        let restored = rig.replica.restored.clone();
        let unexecuted = restored.blocks().filter(|it| it.height() > restored.executed_height);
        let batch_count: usize = unexecuted.map(|block| block.certificates().len()).sum();
        assert_eq!(restored.unexecuted_batches.len(), batch_count);
        for replayed in restored.executed_height.0 + 1..=height {
            assert!(restored.blocks().any(|block| block.height().0 == replayed));
            rig.execute_and_certify(Height(replayed));
        }
    }
}

/// The older segments have gone, and something else has taken their room.
fn full_with_only_its_replay(
    history: &History,
    height: u64,
    free_bytes: u64,
) -> (Arc<MemoryArchive>, Rig<'_>) {
    let (archive, mut rig) = archiving(history);
    rig.run_to(height);
    for _ in 0..3 {
        rig.disk.set_capacity(Some(rig.disk.used_bytes() + free_bytes));
        while rig.store.archive_one_segment().unwrap() {}
    }
    (archive, rig)
}

#[track_caller]
fn assert_starts_without(archive: &MemoryArchive, rig: Rig) {
    let head = rig.reader().head();
    rig.disk.set_capacity(None);
    rig.disk.sync_names().unwrap();
    *archive.health.lock() = Health::Unreachable;
    let mut rig = rig.after_power_loss(0);
    let restored = rig.replica.restored.clone();
    assert!(restored.blocks().any(|it| it.height() == head.height), "the replay is in the archive");
    assert!(!restored.is_partial);
    for height in restored.executed_height.0 + 1..=head.height.0 {
        rig.execute_and_certify(Height(height));
    }
    assert_eq!(rig.reader().head(), head);
}

#[test]
fn w12_a_start_needs_no_archive_just_after_the_disk_was_full() {
    let (history, reserve_bytes) = (History::new(), Options::tiny().reserve_bytes);
    for free_bytes in [0, reserve_bytes / 2, reserve_bytes - 1] {
        for (steps, later) in [(0, 0), (0, 1), (400, 0)] {
            let (archive, mut rig) = full_with_only_its_replay(&history, 33, free_bytes);
            for _ in 0..steps {
                rig.keep();
                rig.store.archive_one_segment().unwrap();
            }
            rig.disk.set_capacity(None);
            while rig.store.archive_one_segment().unwrap() {}
            rig.run_to(33 + later);
            assert_starts_without(&archive, rig);
        }
    }
}

/// No block is executed meanwhile, since its batches would be refused.
#[test]
fn w12_a_disk_that_its_replay_keeps_full_makes_room_with_a_snapshot() {
    let (history, reserve_bytes) = (History::new(), Options::tiny().reserve_bytes);
    let peer = Rig::at(&history, BLOCKS);
    for height in [13, 33, 53] {
        let (archive, mut rig) = full_with_only_its_replay(&history, height, reserve_bytes - 1);
        assert!(rig.store.is_full());
        for _ in 0..100 {
            rig.keep();
            while rig.store.archive_one_segment().unwrap() {}
        }
        assert!(!rig.store.is_full(), "at {height}");
        rig.disk.set_capacity(None);
        rig = rig.after_power_loss(0);
        rig.run_to(BLOCKS);
        assert_eq!(rig.ask(HistoryRequest::Offers), peer.ask(HistoryRequest::Offers), "E13");
        assert!(rig.answers_like(&peer));
        assert_starts_without(&archive, rig);
    }
}

/// The reserve is untouched, and stays so, since what would go into it is refused.
#[test]
fn w12_so_does_one_that_only_lacks_room_for_the_next_batches() {
    let (history, reserve_bytes) = (History::new(), Options::tiny().reserve_bytes);
    let (archive, mut rig) = full_with_only_its_replay(&history, 33, reserve_bytes + 1);
    let batches = history.batches_of(&history.block(Height(34)));
    let refusals = (0..100).position(|_| {
        rig.keep();
        while rig.store.archive_one_segment().unwrap() {}
        rig.write(batches.iter().cloned().map(Write::Batch))
    });
    assert!(refusals.is_some_and(|it| it > 0), "it takes batches after {refusals:?} refusals");
    assert_starts_without(&archive, rig);
}

/// Execution waits for a large batch, while nearly idle authors go on sending small ones.
#[test]
fn w12_even_if_smaller_batches_still_fit_between_the_refusals() {
    let (history, reserve_bytes) = (History::new(), Options::tiny().reserve_bytes);
    let (_, mut rig) = full_with_only_its_replay(&history, 33, reserve_bytes + 30_000);
    let (now, transfer) = (history.block(Height(34)).timestamp(), &history.logged[0]);
    let batch = |count| Write::Batch(history.network.batch(1, now, &vec![transfer.clone(); count]));
    assert!(!rig.write([batch(400)]) && rig.write([batch(1)]));
    assert!(rig.store.is_full(), "it makes no room for the large one");

    rig.disk.set_capacity(None);
    assert!(!rig.store.is_full());
    rig.disk.set_capacity(Some(rig.disk.used_bytes() + reserve_bytes + 30_000));
    assert!(!rig.store.is_full(), "a refusal is forgotten once there has been room");
}

/// Each try at a snapshot takes the room of the small ones too, until it fails.
#[test]
fn w12_or_if_those_are_refused_for_a_moment_as_well() {
    let (history, reserve_bytes) = (History::new(), Options::tiny().reserve_bytes);
    let (_, mut rig) = full_with_only_its_replay(&history, 33, reserve_bytes + 30_000);
    let (now, transfer) = (history.block(Height(34)).timestamp(), &history.logged[0]);
    let batch = |count| Write::Batch(history.network.batch(1, now, &vec![transfer.clone(); count]));
    assert!(!rig.write([batch(400)]));
    let mut snapshot = rig.store.write_snapshot(Height(33)).unwrap();
    snapshot.write_chunk(vec![1; 60_000]).unwrap();
    assert!(!rig.write([batch(1)]));
    drop(snapshot);
    assert!(rig.store.is_full(), "it makes no room for the large one");
}

/// After a start all old segments stay until the next snapshot, which is too large for the room left.
#[test]
fn w12_the_replay_to_fall_back_on_does_not_keep_out_the_next_snapshot() {
    let (history, reserve_bytes) = (History::new(), Options::tiny().reserve_bytes);
    let (archive, mut rig) = archiving(&history);
    rig.run_to(BLOCKS);
    let rig = rig.after_power_loss(0);
    rig.disk.set_capacity(Some(rig.disk.used_bytes() + 2 * reserve_bytes + 1));
    let refusals = (0..10).position(|_| {
        while rig.store.archive_one_segment().unwrap() {}
        let mut snapshot = rig.store.write_snapshot(Height(BLOCKS + 1)).unwrap();
        snapshot.write_chunk(vec![1; reserve_bytes as usize * 8 / 5]).is_ok()
    });
    assert_eq!(refusals, Some(1));
    assert_starts_without(&archive, rig);
}

/// The keeper begins it between two assignments, and the blocks on top are never committed.
#[test]
fn w12_a_snapshot_that_makes_room_holds_nothing_of_tentative_blocks() {
    let (history, reserve_bytes) = (History::new(), Options::tiny().reserve_bytes);
    let peer = Rig::at(&history, BLOCKS);
    for height in (9..BLOCKS - 3).step_by(20) {
        let (_, mut rig) = archiving(&history);
        rig.run_to(height);
        let mut parent = history.block(Height(height));
        for later in [3, 2] {
            let batches = history.batches_of(&history.block(Height(height + later)));
            rig.write(batches.iter().cloned().map(Write::Batch));
            let time = parent.timestamp() + Duration::from_secs(3);
            parent = history.network.block(parent.reference(), time, &batches);
            let rival = rig.reader().prepare(Assignment::Tentative(parent.clone()));
            let outcome = rig.replica.executor.execute(rival).unwrap();
            assert!(matches!(outcome, Some(Execution::Tentative(Some(_)))));
        }
        for _ in 0..40 {
            rig.disk.set_capacity(Some(rig.disk.used_bytes() + reserve_bytes - 1));
            while rig.store.archive_one_segment().unwrap() {}
            rig.keep();
        }
        rig.disk.set_capacity(None);
        rig = rig.after_power_loss(height);
        assert_eq!(rig.reader().head().height.0, height);
        rig.run_to(BLOCKS);
        assert!(rig.whole_log() == peer.whole_log() && rig.answers_like(&peer), "at {height}");
    }
}

/// What fills the disk lies above the last executed block, so no snapshot lets it go.
fn full_and_far_behind(history: &History) -> (Arc<MemoryArchive>, Rig<'_>) {
    let (archive, mut rig) = archiving(history);
    rig.run_to(33);
    (34..=90).for_each(|height| assert!(rig.store_block(Height(height))));
    let reserve_bytes = rig.store.options().reserve_bytes;
    for _ in 0..100 {
        rig.disk.set_capacity(Some(rig.disk.used_bytes() + reserve_bytes * 3 / 4));
        rig.keep();
        while rig.store.archive_one_segment().unwrap() {}
    }
    assert!(rig.store.is_full() && rig.store.snapshots().unwrap() == [Height(33)]);
    for _ in 0..300 {
        rig.keep();
        while rig.store.archive_one_segment().unwrap() {}
    }
    (archive, rig)
}

/// The damaged segment waits for a scrub, the scrub for execution, and execution for room.
#[test]
fn w12_a_damaged_segment_does_not_keep_such_a_disk_full() {
    let history = History::new();
    for is_run_lost in [false, true] {
        let (_, mut rig) = archiving(&history);
        rig.run_to(33);
        (34..=90).for_each(|height| assert!(rig.store_block(Height(height))));
        let batch = history.batches_of(&history.block(Height(2))).remove(2);
        let spoil_its_header = |bytes: &mut Vec<u8>| {
            let at = bytes.windows(batch.payload().len()).position(|it| it == batch.payload());
            bytes[at.unwrap() - 200..][..200].fill(0);
        };
        rig.disk.tamper("segment-0000000000", spoil_its_header).unwrap();
        if is_run_lost {
            let runs = rig.disk.list().unwrap().into_iter().filter(|it| it.starts_with("index-"));
            rig.disk.remove(&runs.min().unwrap()).unwrap();
            rig.disk.sync_names().unwrap();
            rig = rig.after_power_loss(0);
        }
        let reserve_bytes = rig.store.options().reserve_bytes;
        for step in 0..500 {
            if step < 100 {
                rig.disk.set_capacity(Some(rig.disk.used_bytes() + reserve_bytes * 3 / 4));
            }
            rig.keep();
            while rig.store.archive_one_segment().unwrap_or(true) {}
        }
        assert!(!rig.store.is_full(), "the disk stays full");
        assert!(rig.disk.open("segment-0000000000").is_ok() && !rig.store.damage().is_empty());
    }
}

#[test]
fn w12_a_full_disk_that_gave_up_its_replay_takes_a_snapshot_as_soon_as_it_has_room() {
    let history = History::new();
    let (archive, mut rig) = full_and_far_behind(&history);
    assert!(!rig.store.is_full());
    for height in (34..=90).map(Height) {
        rig.execute_and_certify(height);
        rig.keep();
        assert!(height.0 < 36 || rig.store.snapshots().unwrap().last() > Some(&Height(33)));
    }
    // Only a snapshot above all that has gone ends the need for the archive.
    rig.disk.set_capacity(None);
    rig.run_to(BLOCKS);
    assert_starts_without(&archive, rig);
}

/// It has all the batches, and executes a block each second.
#[test]
fn w12_a_full_disk_keeps_its_replay_while_execution_is_catching_up() {
    let history = History::new();
    let (archive, mut rig) = archiving(&history);
    rig.run_to(33);
    (34..=BLOCKS).for_each(|height| assert!(rig.store_block(Height(height))));
    for height in (34..=BLOCKS).map(Height) {
        for _ in 0..10 {
            // There is room for what execution writes, and then for no snapshot.
            rig.disk.set_capacity(Some(rig.disk.used_bytes()));
            rig.keep();
            while rig.store.archive_one_segment().unwrap() {}
        }
        rig.disk.set_capacity(None);
        rig.execute_and_certify(height);
    }
    assert_starts_without(&archive, rig);
}

/// All are in this state if a whole quorum's disks are full: nobody is behind, so the replay stays.
#[test]
fn w12_a_disk_on_which_no_snapshot_fits_goes_on_by_itself_once_it_has_room() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    for is_restarted in [false, true] {
        let (archive, mut rig) = full_with_only_its_replay(&history, 33, 0);
        for step in 0..1_000 {
            rig.keep();
            assert!(!rig.store.archive_one_segment().unwrap() && rig.store.is_full());
            if step == 500 && is_restarted {
                rig = rig.after_power_loss(0);
            }
        }
        rig.disk.set_capacity(None);
        for height in rig.reader().head().height.0 + 1..=BLOCKS {
            rig.run_to(height);
            while rig.store.archive_one_segment().unwrap() {}
        }
        assert_eq!(rig.ask(HistoryRequest::Offers), peer.ask(HistoryRequest::Offers), "E13");
        assert!(rig.answers_like(&peer));
        assert_starts_without(&archive, rig);
    }
}

#[test]
fn w12_nor_does_a_start_need_the_archive_if_no_snapshot_could_make_room() {
    tidewater_testkit::expect_failure("outages-2", "the replay is in the archive", || {
        let history = History::new();
        let (archive, rig) = full_and_far_behind(&history);
        rig.disk.sync_names().unwrap();
        *archive.health.lock() = Health::Unreachable;
        let restored = rig.after_power_loss(0).replica.restored;
        assert!(restored.blocks().any(|it| it.height().0 == 90), "the replay is in the archive");
    });
}

/// It is restarted after each of these heights, and in the end its newest snapshots are lost.
fn assert_starts_without_archive_or_snapshots(heights: &[u64], lost_count: usize) {
    let history = History::new();
    let (archive, mut rig) = archiving(&history);
    for &height in heights {
        rig = rig.after_power_loss(0);
        while rig.store.archive_one_segment().unwrap() {}
        for reached in rig.reader().head().height.0 + 1..=height {
            rig.run_to(reached);
            while rig.store.archive_one_segment().unwrap() {}
        }
    }
    assert!(rig.reader().head().height.0 < 50 || archive.objects.lock().len() > 1, "none leave");
    for lost in rig.store.snapshots().unwrap().into_iter().rev().take(lost_count) {
        rig.store.remove_snapshot(lost).unwrap();
    }
    assert_starts_without(&archive, rig);
}

/// A snapshot can be made again, so its loss should make nobody wait for an archive.
#[test]
fn w12_a_start_that_has_lost_its_newest_snapshot_needs_no_archive() {
    assert_starts_without_archive_or_snapshots(&[BLOCKS], 0);
    for height in (30..=BLOCKS).rev().step_by(7) {
        assert_starts_without_archive_or_snapshots(&[height], 1);
        assert_starts_without_archive_or_snapshots(&[height - 1, height], 1);
    }
}

#[test]
fn w12_nor_does_one_that_has_lost_the_snapshot_before_it_too() {
    tidewater_testkit::expect_failure("limits-39", "the replay is in the archive", || {
        assert_starts_without_archive_or_snapshots(&[BLOCKS], 2);
    });
}

#[test]
fn w5_a_start_without_a_snapshot_lists_only_the_newest_batches_and_reads_the_rest_later() {
    let history = History::new();
    let rig = Rig::at(&history, BLOCKS);
    rig.store.snapshots().unwrap().iter().for_each(|&it| rig.store.remove_snapshot(it).unwrap());
    rig.store.write_snapshot(Height(1)).unwrap().finish().unwrap();
    let rig = rig.after_power_loss(0);
    let (restored, end) = (&rig.replica.restored, history.block(Height(BLOCKS)).timestamp());
    assert!(restored.is_partial && restored.executed_height == Height(0));
    let in_force = history.batches.values().filter(|batch| batch.header().expiry >= end).count();
    assert!(restored.unexecuted_batches.len() == in_force && in_force < history.batches.len());

    let Loaded::OwnLog(Some(log)) = rig.reader().read(Read::OwnLog(Height(1))) else { panic!() };
    let named = log.blocks.iter().flat_map(|block| history.batches_of(block));
    assert!(!log.batches.is_empty() && named.map(|batch| batch.digest()).eq(log.batches.clone()));
}

#[test]
fn p6_a_slow_executor_takes_local_snapshots_that_do_not_move_the_shared_ones() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, BLOCKS), Rig::at(&history, 0));
    for height in 1..=BLOCKS {
        // It needs two thirds of the time between blocks.
        rig.replica.executor.count_time(Duration::from_millis(333));
        rig.run_to(height);
        let newest = rig.store.snapshots().unwrap().last().map_or(0, |it| it.0);
        assert!(height - newest <= 15, "a start at {height} would replay from {newest}");
        if newest == height {
            rig = rig.after_power_loss(0);
        }
    }
    assert_eq!(rig.ask(HistoryRequest::Offers), peer.ask(HistoryRequest::Offers), "E13");
    assert!(rig.store.snapshots().unwrap().len() <= 4 && rig.answers_like(&peer));
}

/// Execution is slow, and each snapshot takes as long as the time between two shared ones.
#[test]
fn e13_local_snapshots_do_not_keep_every_shared_one_from_being_taken() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, BLOCKS), Rig::open(&history, MemoryDisk::new(0)));
    for height in (1..=BLOCKS).map(Height) {
        assert!(rig.store_block(height));
        rig.replica.executor.count_time(Duration::from_secs(1));
        rig.execute_and_certify(height);
        if height.0 % 20 == 5 {
            rig.keep();
        }
    }
    rig.keep();
    let (ours, shared) = (rig.store.snapshots().unwrap(), peer.store.snapshots().unwrap());
    assert!(ours.iter().any(|height| shared.contains(height)), "{ours:?}, and not {shared:?}");
}

/// The keeper gets to each local snapshot only after the next shared one has fallen due.
#[test]
fn e13_a_slow_local_snapshot_costs_no_shared_one() {
    let history = History::new();
    let (mut peer, mut rig) = (Rig::at(&history, 0), Rig::at(&history, 0));
    let mut shared_count = 0;
    for height in (1..=BLOCKS).map(Height) {
        assert!(rig.store_block(height));
        rig.replica.executor.count_time(Duration::from_secs(1));
        rig.execute_and_certify(height);
        peer.run_to(height.0);
        if peer.store.snapshots().unwrap().contains(&height) {
            rig.keep();
            assert_eq!(rig.ask(HistoryRequest::Offers), peer.ask(HistoryRequest::Offers));
            shared_count += 1;
        }
    }
    assert!(shared_count >= 3 && rig.answers_like(&peer));
}

/// A batch that is said to be there is not fetched until execution misses it, one block at a time.
#[test]
fn w12_a_late_read_of_the_log_vouches_for_no_batch_that_is_lost_or_out_of_reach() {
    let history = History::new();
    let (archive, mut rig) = archiving(&history);
    rig.run_to(BLOCKS);
    while rig.store.archive_one_segment().unwrap() {}
    rig.store.put_commit(&history.network.commit(&[history.block(Height(1))])).unwrap();
    let is_vouched_for = |rig: &Rig| match rig.reader().read(Read::OwnLog(Height(1))) {
        Loaded::OwnLog(log) => log.map(|log| !log.batches.is_empty()),
        other => panic!("unexpected {other:?}"),
    };
    *archive.health.lock() = Health::Unreachable;
    assert_eq!(is_vouched_for(&rig), None, "it is asked again later");
    *archive.health.lock() = Health::Sound;
    let objects = std::mem::take(&mut *archive.objects.lock());
    assert_eq!(is_vouched_for(&rig), Some(false));
    *archive.objects.lock() = objects;
    assert_eq!(is_vouched_for(&rig), Some(true));
}
