//! Damage may delay an answer, and never changes one.

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::Height;
use tidewater_validator::{Execution, Write};

use crate::history::{BLOCKS, History};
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
        assert_eq!(lost, block.batches()[stored..]);
        assert_eq!(rig.reader().head().height, Height(0));
    }
    rig.write(batches);
    assert_eq!(rig.execute_and_certify(Height(1)).results, peer.reader().head());
}
