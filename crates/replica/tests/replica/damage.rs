//! Damage may delay an answer, and never changes one.

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::Height;
use tidewater_validator::{Execution, Missing, Write};

use crate::handovers::{self, LAST, enter, execute_the_last, seal_and_go_on};
use crate::history::{BLOCKS, History};
use crate::joining::checkpoint_at;
use crate::rig::Rig;

#[test]
fn random_damage_gives_no_wrong_answer_and_is_mended() {
    let history = History::new();
    let peer = Rig::at(&history, BLOCKS);
    let (mut records_mended, mut chunks_mended) = (0, 0);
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
        let parts = rig
            .asked
            .iter()
            .filter(|it| matches!(it, tidewater_validator::Missing::Part(_)))
            .count();
        records_mended += rig.asked.len() - parts;
        chunks_mended += parts;
    }
    assert!(records_mended > 0 && chunks_mended > 0);
}

/// The blocks are only in the write log, or in a chunk too, or under the next committee's seal.
#[test]
fn h5_damaged_blocks_of_an_ended_epoch_are_written_again() {
    let history = handovers::history();
    let after_handover = |stage| {
        let (mut rig, handover) = execute_the_last(Rig::at(&history, LAST.0 - 1));
        enter(&mut rig, &handover);
        match stage {
            "uncut" => {}
            "cut" => rig.keep(),
            _ => seal_and_go_on(&mut rig),
        }
        rig
    };
    let peer = after_handover("sealed");
    for stage in ["uncut", "cut", "sealed"] {
        for kinds in [&["segment-"][..], &["chunk-0"], &["segment-", "chunk-0"]] {
            let mut rig = after_handover(stage);
            for file in kinds.iter().flat_map(|it| rig.files(it)) {
                rig.disk.tamper(&file, |bytes| bytes.fill(0)).unwrap();
            }
            rig.stays();
            rig.mend(&peer);
            let rig = rig.after_power_loss(0);
            rig.assert_has_cuts_of(&peer);
            assert_eq!(rig.cuts().last().unwrap().last_height, LAST);
            assert_eq!(rig.whole_log(), peer.whole_log(), "{kinds:?} when {stage}");
        }
    }
}

#[test]
fn a_damaged_checkpoint_gives_way_to_the_one_before_and_then_to_genesis() {
    let history = History::new();
    let (peer, mut rig) = (Rig::at(&history, BLOCKS), Rig::at(&history, BLOCKS));
    let heights = Vec::from_iter(rig.store.checkpoints().unwrap().into_iter().rev());
    for (&damaged, &fallback) in heights.iter().zip(heights[1..].iter().chain([&Height(0)])) {
        let root = checkpoint_at(&rig, damaged).manifest.files.pop().unwrap();
        rig.disk.tamper(&root.name(), |bytes| bytes[200] ^= 1).unwrap();
        rig = rig.after_power_loss(0);
        assert_eq!(rig.replica.restored.executed_height, fallback);
    }
    rig.run_to(BLOCKS);
    assert!(rig.answers_like(&peer));
}

/// Spoils a file that every checkpoint has. The oldest two hold the controls and the keys.
fn spoil_state(rig: &Rig, is_keys: bool) -> String {
    let heights = rig.store.checkpoints().unwrap();
    let has =
        |file: &_| heights.iter().all(|&it| checkpoint_at(rig, it).manifest.files.contains(file));
    let mut shared = checkpoint_at(rig, heights[0]).manifest.files.into_iter().filter(has);
    let name = shared.nth(is_keys.into()).unwrap().name();
    rig.disk.tamper(&name, |bytes| bytes[9] ^= 1).unwrap();
    name
}

#[test]
fn w10_a_running_validator_mends_its_checkpoint_from_a_peer_and_its_keys_from_memory() {
    let history = History::new();
    let peer = Rig::aged(&history);
    // Keys, a slice that has not changed, and the root, which memory cannot give.
    for is_keys in [Some(true), Some(false), None] {
        let mut rig = Rig::aged(&history);
        let name = is_keys.map(|it| spoil_state(&rig, it)).unwrap_or_else(|| {
            let root = checkpoint_at(&rig, Height(119)).manifest.files.pop().unwrap().name();
            rig.disk.tamper(&root, |bytes| bytes[9] ^= 1).map(|()| root).unwrap()
        });
        assert_eq!(rig.stays(), is_keys.is_some(), "{name}");
        rig.mend(&peer);
        rig.objects().faults.lock().is_unreachable = true;
        assert_eq!(rig.after_power_loss(0).reader().head().height, Height(119));
    }
}

#[test]
fn w10_an_older_checkpoint_whose_file_nobody_has_is_given_up() {
    let history = History::new();
    let mut rig = Rig::aged(&history);
    let root = checkpoint_at(&rig, rig.older_checkpoint()).manifest.files.pop().unwrap();
    rig.disk.tamper(&root.name(), |bytes| bytes[9] ^= 1).unwrap();
    assert!(!rig.stays());
    rig.mend(&Rig::at(&history, 0));
    rig.assert_stands_alone();
}

#[test]
fn w10_a_start_has_a_damaged_checkpoint_mended_by_peers_or_else_by_its_archive() {
    let history = History::new();
    let peer = Rig::aged(&history);
    for peers in [&[&peer][..], &[]] {
        let rig = Rig::aged(&history);
        let name = spoil_state(&rig, false);
        let mut rig = rig.after_power_loss_among_peers();
        assert_eq!(rig.reader().head().height, Height(0));
        assert!((0..30).any(|_| {
            rig.tend();
            rig.supply_parts(peers);
            rig.is_restartable
        }));
        assert!(
            rig.asked.iter().all(|it| matches!(it, Missing::Part(it) if it.file.name() == name))
        );
        rig.objects().faults.lock().is_unreachable = !peers.is_empty();
        let mut rig = rig.after_power_loss_among_peers();
        assert_eq!(rig.reader().head().height, Height(119));
        rig.objects().faults.lock().is_unreachable = false;
        rig.run_to(BLOCKS);
        rig.assert_stands_alone();
    }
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
        assert_eq!(lost, block.batches()[stored..]);
        assert_eq!(rig.reader().head().height, Height(0));
    }
    rig.write(batches);
    assert_eq!(rig.execute_and_certify(Height(1)).results, peer.reader().head());
}
