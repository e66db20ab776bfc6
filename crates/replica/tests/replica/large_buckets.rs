//! So many deadlines in one second that the cutter needs many steps to file them.

use std::time::Duration;

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{Batch, Height, Reference, Transfer, TransferOrder};
use tidewater_replica::Lookup;
use tidewater_storage::Options;
use tidewater_testkit::{START, TestNetwork};

use crate::history::History;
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
    let network = TestNetwork::with_cuts(4, 2 * PER_BATCH);
    let batch = |number| {
        let serials = number * PER_BATCH..(number + 1) * PER_BATCH;
        network.batch(0, START, &serials.map(|it| transfer(&network, it)).collect::<Vec<_>>())
    };
    let batches: Vec<Batch> = (0..BATCHES + 2).map(batch).collect();
    // The last two come too late, and are only weight enough for a second cut.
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

fn assert_true_answers(rig: &Rig) {
    let look_up = |transfer: &Transfer| rig.reader().transfer(transfer.id());
    assert!(rig.history.logged.iter().all(|it| matches!(look_up(it), Ok(Lookup::Settled(_)))));
    assert!(rig.history.late.iter().all(|it| matches!(look_up(it), Ok(Lookup::Expired(_)))));
}

#[test]
fn e10_the_answers_are_true_before_and_after_a_large_bucket_is_filed() {
    let history = history();
    let mut rig = Rig::open_with(&history, MemoryDisk::new(0), Options::default());
    rig.run_to(1);
    assert!(rig.replica.cutter.finish_due_cuts().unwrap());
    for height in (2..=LAST.0).map(Height) {
        assert!(rig.store_block(height));
        rig.execute_and_certify(height);
    }
    assert_true_answers(&rig);

    (0..6).for_each(|_| assert!(rig.replica.cutter.step().unwrap()));
    rig.store.sync().unwrap();
    assert_eq!(rig.cuts().len(), 1, "the cutter has not kept to short steps");
    assert_true_answers(&rig);

    let mut rig = rig.after_power_loss(0);
    (rig.reader().head().height.0 + 1..=LAST.0).for_each(|it| _ = rig.execute(Height(it)));
    assert_true_answers(&rig);
    assert!(rig.replica.cutter.finish_due_cuts().unwrap() && rig.cuts().len() == 2);
    assert_true_answers(&rig);
}

#[test]
fn w15_the_scrub_spreads_a_large_chunk_over_time_and_finds_damage_in_its_middle() {
    let history = history();
    let mut rig = Rig::open_with(&history, MemoryDisk::new(0), Options::default());
    rig.run_to(1);
    assert!(rig.replica.cutter.finish_due_cuts().unwrap());
    (0..9).for_each(|_| rig.tend());
    let mut scrubber = rig.replica.keeper.scrubber(1);
    let mut busy_seconds = |seconds: std::ops::Range<u64>| {
        let steps = |&second: &u64| {
            let step = || scrubber.step(Duration::from_secs(second)).unwrap().then_some(());
            std::iter::from_fn(step).count() > 0
        };
        seconds.filter(steps).count() as u64
    };
    assert!(busy_seconds(0..100) >= rig.cuts()[0].chunk_size_bytes / (16 << 20));
    assert!(rig.is_whole());

    rig.disk.tamper(&rig.chunk_name(0), |it| it[21 << 20] ^= 1).unwrap();
    busy_seconds(100..200);
    assert!(!rig.is_whole());
}
