//! Damage may delay an answer, and never changes one.

use std::collections::HashSet;
use std::mem::discriminant;
use std::sync::Arc;

use tidewater_lab_disk::{MemoryArchive, MemoryDisk};
use tidewater_protocol::{Height, codec};
use tidewater_storage::disk::WriteMode;
use tidewater_storage::{Disk, Options};
use tidewater_validator::{Execution, Write};

use crate::history::{BLOCKS, History};
use crate::joining::join;
use crate::rig::Rig;

#[test]
fn random_damage_gives_no_wrong_answer_and_is_mended() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    let mut kinds_mended = HashSet::new();
    for seed in 0..24 {
        let mut rig = Rig::at(&history, BLOCKS);
        rig.disk.corrupt(seed, 40);
        if seed % 2 == 0 {
            rig = rig.after_power_loss(seed);
            rig.run_to(BLOCKS);
        }
        let is_mended = (0..50).any(|_| {
            rig.supply(&peer);
            rig.answers_like(&peer)
        });
        assert!(is_mended, "seed {seed}");
        kinds_mended.extend(rig.asked.iter().map(discriminant));
    }
    assert_eq!(kinds_mended.len(), 4, "batches, blocks, signatures and records");
}

#[test]
fn a_damaged_snapshot_gives_way_to_the_one_before_and_then_to_genesis() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, BLOCKS), Rig::at(&history, BLOCKS));
    let [older, newer] = rig.store.snapshots().unwrap()[..] else { panic!("two are kept") };
    for (damaged, fallback) in [(newer, older), (older, Height(0))] {
        rig.disk.tamper(&format!("snapshot-{:020}", damaged.0), |bytes| bytes[200] ^= 1).unwrap();
        rig = rig.after_power_loss(0);
        assert_eq!(rig.replica.restored.executed_height, fallback);
    }
    rig.run_to(BLOCKS);
    assert!(rig.answers_like(&peer));
}

#[test]
fn p4_a_block_stops_at_a_missing_batch_until_it_is_there() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, 1), Rig::open(&history, MemoryDisk::new(0)));
    let block = history.block(Height(1));
    let mut batches = history.batches_of(&block).into_iter().map(Write::Batch);
    for stored in 1..3 {
        rig.write(batches.next());
        let Some(Execution::Blocked { lost, .. }) = rig.execute(Height(1)) else {
            panic!("a batch is missing")
        };
        assert_eq!(lost, block.certificates()[stored..]);
        assert_eq!(rig.reader().head().height, Height(0));
    }
    rig.write(batches);
    assert_eq!(rig.execute_and_certify(Height(1)).results, peer.reader().head());
}

/// Restarts a replica after `harm` to its first segment, whose index is lost too.
fn harmed(rig: Rig<'_>, harm: fn(&MemoryDisk, &str)) -> Rig<'_> {
    harm(&rig.disk, "segment-0000000000");
    let runs = rig.disk.list().unwrap().into_iter().filter(|it| it.starts_with("index-"));
    runs.for_each(|run| rig.disk.remove(&run).unwrap());
    rig.disk.sync_names().unwrap();
    rig.after_power_loss(0)
}

fn spoil_first_header(disk: &MemoryDisk, segment: &str) {
    disk.tamper(segment, |bytes| bytes[5] ^= 1).unwrap();
}

/// Supplies what the keeper asks for until it calls the history whole. No client reads meanwhile.
fn assert_is_whole_when_it_says_so(mut rig: Rig<'_>, peer: &Rig<'_>) {
    let says_whole = (0..100).any(|_| {
        rig.supply(peer);
        rig.replica.keeper.take_refill() == Some(0)
    });
    assert!(says_whole);
    let rig = rig.after_power_loss(0);
    assert!((1..=BLOCKS).all(|height| matches!(rig.store.block(Height(height)), Ok(Some(_)))));
    let mut digests = rig.history.batches.keys();
    assert!(digests.all(|&digest| matches!(rig.store.batch(digest), Ok(Some(_)))));
}

#[test]
fn w10_a_restart_does_not_forget_records_that_were_stepped_over() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    for harm in [spoil_first_header, |disk: &MemoryDisk, name: &str| disk.remove(name).unwrap()] {
        for steps in [0, 1] {
            let mut rig = harmed(Rig::at(&history, BLOCKS), harm);
            (0..steps).for_each(|_| rig.keep());
            assert_is_whole_when_it_says_so(rig.after_power_loss(0), &peer);
        }
    }
}

#[test]
fn w10_a_restart_does_not_forget_damage_that_a_reader_met() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, BLOCKS), Rig::at(&history, BLOCKS));
    rig.disk.tamper("segment-0000000000", |bytes| bytes[200] ^= 1).unwrap();
    assert!(!rig.answers_like(&peer));
    rig.keep();
    assert_is_whole_when_it_says_so(rig.after_power_loss(0), &peer);
}

#[test]
fn w10_damage_below_the_blocks_that_a_join_jumped_over_is_repaired() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    let mut rig = join(Rig::at(&history, 33), &peer);
    // Its snapshot still names the gap, so the next start passes over it again.
    assert!((0..20).any(|_| !rig.supply(&peer)));
    assert_is_whole_when_it_says_so(harmed(rig, spoil_first_header), &peer);
}

fn toggle_error(disk: &MemoryDisk, snapshot: Height) {
    disk.tamper(&format!("snapshot-{:020}", snapshot.0), |bytes| bytes[200] ^= 1).unwrap();
}

/// Removes the segment that holds this block, and the index.
fn lose_segment_of(rig: &Rig, height: Height) {
    let lost = codec::encode(&rig.history.block(height));
    for name in rig.disk.list().unwrap() {
        let mut is_lost = name.starts_with("index-");
        if name.starts_with("segment-") {
            let look =
                |bytes: &mut Vec<u8>| is_lost = bytes.windows(lost.len()).any(|it| it == lost);
            rig.disk.tamper(&name, look).unwrap();
        }
        if is_lost {
            rig.disk.remove(&name).unwrap();
        }
    }
    rig.disk.sync_names().unwrap();
}

fn has_left_blocks_unchecked(rig: &Rig) -> bool {
    rig.disk.list().unwrap().iter().any(|name| name.starts_with("unchecked-below-"))
}

/// The start in between stops at the gap. The one after it begins above the gap, and never meets it.
#[test]
fn w10_a_gap_below_a_snapshot_that_failed_to_load_once_is_not_forgotten() {
    let history = History::new();
    let (peer, rig) = (Rig::at(&history, BLOCKS), Rig::at(&history, BLOCKS));
    let [older, newer] = rig.store.snapshots().unwrap()[..] else { panic!("two are kept") };
    toggle_error(&rig.disk, newer);
    lose_segment_of(&rig, older + 10);
    let mut rig = rig.after_power_loss(0);
    assert_eq!(rig.replica.restored.executed_height, older);
    (0..20).for_each(|_| _ = rig.supply(&peer));
    rig.disk.sync_names().unwrap();
    let between = rig.disk.image();

    rig.run_to(newer.0);
    (0..20).for_each(|_| _ = rig.supply(&peer));
    assert!(rig.store.damage().is_empty(), "the check ends once execution has passed the gap");

    rig.disk.restore(&between);
    toggle_error(&rig.disk, newer);
    let rig = rig.after_power_loss(0);
    assert_eq!(rig.replica.restored.executed_height, newer);
    assert!(rig.store.block(older + 10).unwrap().is_none());
    assert!(!rig.store.damage().is_empty(), "the loss is forgotten");
    assert_is_whole_when_it_says_so(rig, &peer);
}

#[test]
fn w10_a_join_fills_a_gap_below_a_snapshot_that_never_loads() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    let joined = peer.store.snapshots().unwrap()[0];
    // Its own newest snapshot is below the peer's, the same one, or above it.
    for own_height in [joined.0 - 1, joined.0 + 1, BLOCKS] {
        let rig = Rig::at(&history, own_height);
        let snapshots = rig.store.snapshots().unwrap();
        snapshots.into_iter().for_each(|it| toggle_error(&rig.disk, it));
        lose_segment_of(&rig, Height(50));
        let mut rig = rig.after_power_loss(0);
        assert!(!rig.store.damage().is_empty());
        rig.run_to(30);
        assert!(has_left_blocks_unchecked(&rig), "the loss is forgotten");
        assert_is_whole_when_it_says_so(join(rig, &peer), &peer);
    }
}

/// Such a file may also be of blocks beyond the end of an epoch, or have been copied in by mistake.
fn with_a_stray_snapshot(history: &History, height: u64) -> Rig<'_> {
    let rig = Rig::at(history, 70);
    rig.disk.create(&format!("snapshot-{height:020}"), WriteMode::Buffered).unwrap();
    harmed(rig, spoil_first_header)
}

#[test]
fn w10_a_check_ends_when_the_log_passes_a_snapshot_that_never_loads() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, BLOCKS), with_a_stray_snapshot(&history, BLOCKS - 5));
    rig.run_to(BLOCKS);
    assert_is_whole_when_it_says_so(rig, &peer);
}

#[test]
fn w10_a_check_ends_although_a_snapshot_names_a_height_that_never_comes() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, BLOCKS), with_a_stray_snapshot(&history, 1 << 50));
    rig.run_to(BLOCKS);
    (0..100).for_each(|_| _ = rig.supply(&peer));
    assert!(rig.answers_like(&peer));
    assert!(rig.store.damage().is_empty(), "the check never ends");

    rig.store.remove_snapshot(Height(1 << 50)).unwrap();
    rig.disk.sync_names().unwrap();
    let mut rig = rig.after_power_loss(0);
    rig.run_to(BLOCKS);
    assert!(!has_left_blocks_unchecked(&rig), "the note outlives its snapshot");
    assert_is_whole_when_it_says_so(rig, &peer);
}

#[test]
fn w10_damaged_segments_leave_a_full_disk_that_has_a_gap_to_fetch() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    let options = Options { archive: Some(Arc::new(MemoryArchive::default())), ..Options::tiny() };
    let mut rig = Rig::open_with(&history, MemoryDisk::new(0), options);
    rig.run_to(BLOCKS);
    let [older, newer] = rig.store.snapshots().unwrap()[..] else { panic!("two are kept") };
    toggle_error(&rig.disk, newer);
    lose_segment_of(&rig, older + 10);
    let mut rig = rig.after_power_loss(0);
    (0..20).for_each(|_| _ = rig.supply(&peer));
    while rig.store.archive_index().unwrap() {}
    // These records are small, so even a full disk takes their repairs.
    for block in [5, 15, 25, 35].map(|height| codec::encode(&history.block(Height(height)))) {
        for name in rig.disk.list().unwrap().iter().filter(|it| it.starts_with("segment-")) {
            let spoil = |bytes: &mut Vec<u8>| {
                let place = bytes.windows(block.len()).position(|it| it == block);
                place.into_iter().for_each(|place| bytes[place] ^= 1);
            };
            rig.disk.tamper(name, spoil).unwrap();
        }
    }
    let tend = |rig: &mut Rig| {
        rig.supply(&peer);
        (0..100).for_each(|_| _ = rig.store.archive_one_segment());
    };
    // Something else takes whatever room the other segments leave.
    let reserve_bytes = rig.store.options().reserve_bytes;
    rig.store.give_up_replay();
    for _ in 0..3 {
        rig.disk.set_capacity(Some(rig.disk.used_bytes() + reserve_bytes - (8 << 10)));
        (0..100).for_each(|_| _ = rig.store.archive_one_segment());
    }
    assert!(rig.store.is_full());
    let has_drained = (0..400).any(|_| {
        tend(&mut rig);
        !rig.store.is_full()
    });
    assert!(has_drained, "the disk stays full");

    rig.disk.set_capacity(None);
    rig.run_to(BLOCKS);
    (0..20).for_each(|_| tend(&mut rig));
    assert!(rig.store.damage().is_empty() && rig.answers_like(&peer));
}
