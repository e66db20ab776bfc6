//! What was reported durable survives a crash at any point, and of the rest a prefix does.

use std::sync::Arc;

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::Height;
use tidewater_storage::{Error, Store};

use crate::fixtures::*;
use crate::script::Script;

/// Runs until the disk fails at its `point`th operation. Says whether it got that far.
fn crash_at(disk: &MemoryDisk, script: &mut Script, steps: usize, point: u64) -> bool {
    disk.fail_after(Some(point));
    let store = Store::open(Arc::new(disk.clone()), IDENTITY, options());
    let outcome = store.and_then(|store| script.run(&store, steps));
    disk.fail_after(None);
    outcome.inspect_err(|error| assert!(error.is_fatal(), "{error}")).is_err()
}

#[test]
fn power_may_be_lost_before_any_operation() {
    let mut torn_tails = 0;
    for (seed, alignment_bytes) in [(1, 1), (2, 512), (3, 1)] {
        for point in 0.. {
            let disk = MemoryDisk::new(seed).with_alignment(alignment_bytes);
            let mut script = Script::new(seed);
            if !crash_at(&disk, &mut script, 160, point) {
                assert!(files(&disk, "segment-").len() > 16, "the script closes many segments");
                break;
            }
            disk.power_loss(seed << 32 | point);
            let store = open(&disk);
            torn_tails += u32::from(store.recovery().torn_bytes > 0);
            script.check_survivors(&store);
        }
    }
    assert!(torn_tails > 20, "only {torn_tails} crashes tore a write");
}

#[test]
fn crashes_may_follow_one_another_and_strike_during_recovery() {
    for seed in 0..60 {
        let disk = MemoryDisk::new(seed).with_alignment(1 << (seed % 10));
        let mut script = Script::new(seed);
        for round in 0..12 {
            crash_at(&disk, &mut script, 40, (seed * 7 + round * 13) % 50);
            // Every other crash only kills the process, and leaves its writes unsynced.
            if round % 2 == 0 {
                disk.power_loss(seed << 32 | round);
            }
            crash_at(&disk, &mut script, 0, round);
            script.check_survivors(&open(&disk));
            // Whatever a restart has shown must be durable from then on.
            disk.power_loss(round);
            script.check_survivors(&open(&disk));
        }
    }
}

#[test]
fn a_checkpoint_that_a_restart_has_shown_survives_a_later_power_loss() {
    for (point, seed) in (0..8).flat_map(|point| (0..8).map(move |seed| (point, seed))) {
        let disk = MemoryDisk::new(0);
        let store = open(&disk);
        disk.fail_after(Some(point));
        let finished = store.save_checkpoint(Height(1), &1);
        disk.fail_after(None);

        let shown = open(&disk).checkpoints().unwrap();
        assert!(finished.is_err() || shown == [Height(1)]);
        disk.power_loss(seed);
        assert_eq!(open(&disk).checkpoints().unwrap(), shown);
    }
}

#[test]
fn after_a_failed_sync_nothing_is_reported_durable() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    let (mut votes, _) = store.open_voting_log().unwrap();
    let stored = fill(&store, 1);

    disk.fail_after(Some(1));
    assert!(matches!(store.write_batches(&[batch(1)]), Err(Error::Io { operation: "sync", .. })));
    disk.fail_after(None);

    assert!(matches!(store.write_batches(&[batch(1)]), Err(Error::Stopped)));
    assert!(matches!(votes.append(vec![vote(1)]), Err(Error::Stopped)));
    assert!(!store.has_batch(batch(1).digest()).unwrap());
    assert_holds(&store, &stored);
}
