//! Damage is reported or repaired, and never read as data.

use std::sync::Arc;

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{Height, TransferOrder};
use tidewater_storage::{Disk, Error, Store};
use tidewater_testkit::START;

use crate::fixtures::*;
use crate::script::{Item, Script};

const FIRST_SEGMENT: &str = "segment-0000000000";

#[test]
fn a_damaged_batch_is_reported_and_repaired_by_writing_it_again() {
    let disk = MemoryDisk::new(0);
    let batches = fill(&open(&disk), 3);
    flip(&disk, FIRST_SEGMENT, 500);

    let store = open(&disk);
    assert_eq!(store.recovery().torn_bytes, 0, "damage before a later sync is not a torn tail");
    assert!(matches!(store.batch(batches[0].digest()), Err(Error::Damaged { offset: 0, .. })));
    assert_holds(&store, &batches[1..]);

    store.write_batches(&batches[..1]).unwrap();
    assert_holds(&store, &batches);
    (100..200).for_each(|number| store.write_batches(&[batch(number)]).unwrap());
    settle(&store);
    assert_holds(&open(&disk), &batches);
}

#[test]
fn a_scan_finds_its_way_past_a_damaged_header() {
    let disk = MemoryDisk::new(0);
    let batches = fill(&open(&disk), 3);
    flip(&disk, FIRST_SEGMENT, 37);

    let store = open(&disk);
    assert_eq!(store.batch(batches[0].digest()).unwrap(), None);
    assert_holds(&store, &batches[1..]);
}

#[test]
fn a_record_inside_a_memo_is_not_taken_for_one() {
    // The forger even has this folder's salt: only the place of its record is wrong.
    let forger = MemoryDisk::new(0);
    let store = open(&forger);
    store.put_blocks(&[block(1, 0, 0)]).unwrap();
    store.sync().unwrap();
    let mut memo = Vec::new();
    forger.tamper(FIRST_SEGMENT, |bytes| memo.clone_from(bytes)).unwrap();

    let disk = MemoryDisk::new(0);
    let carrier = NETWORK.sign(0, &TransferOrder { memo, ..NETWORK.order(1, 1) });
    let store = open(&disk);
    store.write_batches(&[NETWORK.batch(0, START, &[carrier])]).unwrap();
    store.write_batches(&[batch(1)]).unwrap();
    flip(&disk, FIRST_SEGMENT, 3);

    let store = open(&disk);
    assert_eq!(store.block(Height(1)).unwrap(), None);
    assert_holds(&store, &[batch(1)]);
}

#[test]
fn random_damage_to_any_file_costs_only_the_records_that_it_hits() {
    const HITS: u64 = 6;
    let mut damaged_reads = 0;
    for seed in 0..150 {
        let disk = MemoryDisk::new(seed);
        let mut script = Script::new(seed);
        let store = open(&disk);
        script.run(&store, 120).unwrap();
        // Damage to the last write loses all of it, so let that be one of no consequence.
        store.sync().unwrap();
        store.write_batches(&[batch(999)]).unwrap();
        disk.corrupt(seed, HITS);

        let store = open(&disk);
        let read = |item: &Item| item.is_in(&store);
        // The first pass shows the store which runs it has to rebuild.
        script.items.iter().map(read).for_each(drop);
        settle(&store);
        let outcomes: Vec<_> = script.items.iter().map(read).collect();
        let lost = outcomes.iter().filter(|outcome| !matches!(outcome, Ok(Some(true) | None)));
        assert!(lost.count() as u64 <= HITS, "seed {seed}");
        damaged_reads += outcomes.iter().filter(|outcome| outcome.is_err()).count();

        store.open_voting_log().unwrap();
        store.write_batches(&[batch(1000)]).unwrap();
    }
    assert!(damaged_reads > 100, "only {damaged_reads} reads met damage");
}

#[test]
fn no_changed_byte_alters_a_checkpoint_and_one_in_each_copy_is_noticed() {
    let disk = MemoryDisk::new(0);
    let (store, body) = (open(&disk), [7u8; 30]);
    store.save_checkpoint(Height(4), &body).unwrap();
    let file = &files(&disk, "checkpoint-")[0];
    let second_copy = 4_096;
    for offset in 0..disk.open(file).unwrap().size_bytes().unwrap() as usize - second_copy {
        flip(&disk, file, offset);
        assert_eq!(store.checkpoint(Height(4)).unwrap(), Some(body), "byte {offset}");
        flip(&disk, file, second_copy + offset);
        let read = store.checkpoint::<[u8; 30]>(Height(4));
        assert!(matches!(read, Err(Error::Damaged { .. })), "byte {offset}");
        [offset, second_copy + offset].into_iter().for_each(|it| flip(&disk, file, it));
    }
}

#[test]
fn a_passing_read_error_at_a_start_loses_no_record() {
    let disk = MemoryDisk::new(0);
    let batches = fill(&open(&disk), 22);
    let image = disk.image();
    for read in 0.. {
        disk.restore(&image);
        disk.fail_one_read(read);
        _ = Store::open(Arc::new(disk.clone()), IDENTITY, options());
        if disk.cancel_read_failure() {
            return assert!(read > 5);
        }
        assert_holds(&open(&disk), &batches);
    }
}
