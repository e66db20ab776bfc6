//! So many deadlines in one second that the block which seals it leaves the run to the keeper.

use std::time::Duration;

use tidewater_lab_disk::MemoryDisk;
use tidewater_ledger::Bucket;
use tidewater_protocol::{Batch, Height, Reference, Transfer, TransferOrder};
use tidewater_replica::Lookup;
use tidewater_storage::Options;
use tidewater_testkit::{START, TestNetwork};

use crate::history::History;
use crate::joining::snapshot_at;
use crate::rig::Rig;

const BATCHES: u64 = 53;
const PER_BATCH: u64 = 5_000;
const DEADLINE: Duration = Duration::from_secs(2);
/// The first block fills the bucket, the second seals it, and by this one the ledger has dropped it.
const LAST: Height = Height(4);

fn transfer(network: &TestNetwork, serial: u64) -> Transfer {
    let reference = Reference(u128::from(serial).to_le_bytes());
    network.sign(0, &TransferOrder { reference, deadline: START + DEADLINE, ..network.order(1, 1) })
}

fn history() -> History {
    let network = TestNetwork::new(4);
    let batch = |number| {
        let serials = number * PER_BATCH..(number + 1) * PER_BATCH;
        network.batch(0, START, &serials.map(|it| transfer(&network, it)).collect::<Vec<_>>())
    };
    let batches: Vec<Batch> = (0..BATCHES + 2).map(batch).collect();
    // The last two come too late, and are only work enough for snapshots to be due.
    let (timely, too_late) = batches.split_at(BATCHES as usize);
    let mut blocks = vec![network.block(network.committee.root(), START, timely)];
    for (seconds, batches) in [(3, &too_late[..1]), (20, &[]), (21, &too_late[1..])] {
        let parent = blocks.last().unwrap().reference();
        blocks.push(network.block(parent, START + Duration::from_secs(seconds), batches));
    }
    let logged = (0..BATCHES).step_by(9).map(|it| transfer(&network, it * PER_BATCH)).collect();
    let late = (0..100).map(|it| transfer(&network, BATCHES * PER_BATCH + it)).collect();
    let batches = batches.into_iter().map(|batch| (batch.digest(), batch)).collect();
    History { network, blocks, batches, logged, late }
}

fn has_run(rig: &Rig) -> bool {
    rig.store.has_ids(Bucket::at(START + DEADLINE).0).unwrap()
}

fn assert_true_answers(rig: &Rig) {
    let look_up = |transfer: &Transfer| rig.reader().transfer(transfer.id());
    assert!(rig.history.logged.iter().all(|it| matches!(look_up(it), Ok(Lookup::Settled(_)))));
    assert!(rig.history.late.iter().all(|it| matches!(look_up(it), Ok(Lookup::Expired(_)))));
}

#[test]
fn e10_no_block_writes_a_large_run_and_the_answers_are_true_before_and_after_the_keeper_has() {
    let history = history();
    let mut rig = Rig::open_with(&history, MemoryDisk::new(0), Options::default());
    rig.run_to(1);
    while !rig.store.snapshots().unwrap().contains(&Height(1)) {
        rig.keep();
    }
    for height in (2..=LAST.0).map(Height) {
        assert!(rig.store_block(height));
        rig.execute_and_certify(height);
    }
    assert!(!has_run(&rig), "execution has waited for the run");
    assert_true_answers(&rig);

    (0..4).for_each(|_| assert!(rig.replica.keeper.step().unwrap()));
    rig.store.sync().unwrap();
    assert!(!has_run(&rig), "the keeper has not kept to short steps");
    assert_eq!(rig.store.snapshots().unwrap(), [Height(1)], "a start would skip the sealing");
    assert_true_answers(&rig);

    let mut rig = rig.after_power_loss(0);
    (rig.reader().head().height.0 + 1..=LAST.0).for_each(|it| _ = rig.execute(Height(it)));
    assert_true_answers(&rig);
    rig.keep();
    assert!(has_run(&rig));
    assert_true_answers(&rig);
}

/// The keeper has not come to the run when the validator jumps over the block that sealed it.
#[test]
fn e14_a_join_makes_a_late_run_again_that_was_still_unwritten() {
    let history = history();
    let open = || Rig::open_with(&history, MemoryDisk::new(0), Options::default());
    let (mut peer, mut rig) = (open(), open());
    peer.run_to(LAST.0);
    rig.run_to(1);
    assert!(rig.store_block(Height(2)));
    rig.execute_and_certify(Height(2));
    assert!(rig.write(snapshot_at(&peer, LAST)));

    let mut rig = rig.after_power_loss(0);
    assert_eq!(rig.reader().head().height, LAST);
    assert!((0..20).any(|_| !rig.supply(&peer)));
    assert_eq!(rig.replica.keeper.take_refill(), Some(0));
    assert!(has_run(&rig), "it counts as whole without the run");
    assert_true_answers(&rig);
}
