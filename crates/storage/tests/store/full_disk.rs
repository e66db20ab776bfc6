//! A full disk refuses batches first and votes last, and can be recovered from.

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{Batch, Height};
use tidewater_storage::{Error, Store};

use crate::fixtures::*;

fn fill_up(disk: &MemoryDisk, store: &Store) -> Vec<Batch> {
    disk.set_capacity(Some(options().reserve_bytes + 50_000));
    let fits = |batch: &Batch| match store.write_batches(std::slice::from_ref(batch)) {
        Err(Error::Full) => false,
        outcome => outcome.map(|()| true).unwrap(),
    };
    (0..).map(batch).take_while(fits).collect()
}

#[test]
fn batches_are_refused_first_then_the_rest_of_the_log_and_votes_last() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    let (mut votes, _) = store.open_voting_log().unwrap();
    let batches = fill_up(&disk, &store);
    assert!(!store.has_batch(batch(batches.len() as u64).digest()).unwrap());

    let fits = |height: &u64| {
        store.put_blocks(&[block(*height, 0, 4)]).unwrap();
        store.sync().is_ok()
    };
    let refused = (1..).take_while(fits).last().unwrap() + 1;
    assert!(store.is_full() && refused > 100);
    (0..400).for_each(|height| votes.append(vec![vote(height)]).unwrap());
    assert_holds(&store, &batches);

    disk.set_capacity(None);
    store.sync().unwrap();
    disk.power_loss(0);
    assert!(open(&disk).block(Height(refused)).unwrap().is_some(), "it had stayed staged");
}

#[test]
fn releasing_batches_makes_room_again() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    let batches = fill_up(&disk, &store);
    let (kept, released) = batches.split_at(2);
    released.iter().for_each(|batch| store.release(batch.digest()).unwrap());
    settle(&store);

    store.write_batches(&[batch(999)]).unwrap();
    for store in [store, open(&disk)] {
        assert_holds(&store, kept);
        assert!(released.iter().all(|batch| store.batch(batch.digest()).unwrap().is_none()));
    }
}

#[test]
fn space_that_a_crash_kept_from_being_reclaimed_is_reclaimed_after_it() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    store.write_batches(&[batch_with(0, tidewater_testkit::START, 4000)]).unwrap();
    store.release(batch_with(0, tidewater_testkit::START, 4000).digest()).unwrap();
    store.sync().unwrap();
    let used_before = disk.used_bytes();

    settle(&open(&disk));
    assert!(disk.used_bytes() < used_before - 1500);
}

#[test]
fn a_disk_without_a_byte_to_spare_still_starts_and_reads() {
    let disk = MemoryDisk::new(0);
    let batches = fill(&open(&disk), 10);
    disk.set_capacity(Some(0));

    let store = open(&disk);
    assert_holds(&store, &batches);
    assert!(matches!(store.save_checkpoint(Height(1), &1), Err(Error::Full)));
    assert_eq!(files(&disk, "checkpoint-"), [""; 0]);
}

#[test]
fn a_write_that_fits_only_in_part_leaves_nothing_behind() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    let (mut votes, _) = store.open_voting_log().unwrap();
    votes.append(vec![vote(1)]).unwrap();

    disk.set_capacity(Some(disk.used_bytes() + 300));
    assert!(matches!(votes.append(vec![vote(2), vote(3)]), Err(Error::Full)));
    disk.set_capacity(None);
    votes.append(vec![vote(4)]).unwrap();

    let (_, history) = open(&disk).open_voting_log().unwrap();
    assert_eq!((history.entries, history.damaged), (vec![vote(1), vote(4)], 0));
}
