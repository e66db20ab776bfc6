//! Damage may delay an answer, and never changes one.

use std::collections::HashSet;
use std::mem::discriminant;

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::Height;
use tidewater_storage::Disk;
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
