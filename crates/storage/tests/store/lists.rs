//! A closed segment ends with the list of its records, which a quick start reads in place of them (W5).

use std::sync::Arc;

use tidewater_lab_disk::MemoryDisk;
use tidewater_storage::{Disk, Error, Options, Store};
use tidewater_testkit::START;

use crate::fixtures::*;
use crate::script::Script;

const FIRST_SEGMENT: &str = "segment-0000000000";

fn quickly() -> Options {
    Options { reads_whole_log: false, ..options() }
}

fn size_of_first(disk: &MemoryDisk) -> usize {
    disk.open(FIRST_SEGMENT).unwrap().size_bytes().unwrap() as usize
}

#[test]
fn w5_a_start_reads_only_the_segment_that_a_crash_has_left_open() {
    for alignment_bytes in [1, 512] {
        let disk = MemoryDisk::new(0).with_alignment(alignment_bytes);
        let store = open(&disk);
        let batches = fill(&store, 22);
        let count = store.segments().len() as u64;
        let read = || {
            let store = open_with(&disk, quickly());
            assert_holds(&store, &batches);
            (store.recovery().scanned_segments, store.recovery().listed_segments)
        };
        assert_eq!(read(), (1, count - 1));
        store.sync_for_a_stop().unwrap();
        assert_eq!(read(), (0, count));
        assert_eq!(open(&disk).recovery().damaged_places, 0);
    }
}

#[test]
fn w1_lists_show_what_the_records_do_wherever_power_is_lost() {
    for (seed, alignment_bytes) in [(1, 1), (2, 512)] {
        for point in 0.. {
            let disk = MemoryDisk::new(seed).with_alignment(alignment_bytes);
            let mut script = Script::new(seed);
            disk.fail_after(Some(point));
            let outcome = Store::open(Arc::new(disk.clone()), IDENTITY, quickly())
                .and_then(|store| script.run(&store, 80).and_then(|()| store.sync_for_a_stop()));
            disk.fail_after(None);
            if outcome.is_ok() {
                assert!(open_with(&disk, quickly()).recovery().listed_segments > 8);
                break;
            }
            // After a mere kill, what a start has shown must be durable too.
            if point % 2 == 0 {
                script.check_survivors(&open_with(&disk, quickly()));
            }
            disk.power_loss(seed << 32 | point);
            script.check_survivors(&open_with(&disk, quickly()));
        }
    }
}

#[test]
fn w2_no_changed_byte_of_a_listed_segment_is_read_as_data_or_costs_another_record() {
    let disk = MemoryDisk::new(0);
    let batches = fill(&open(&disk), 10);
    let mut fallbacks = 0;
    for offset in 0..size_of_first(&disk) {
        flip(&disk, FIRST_SEGMENT, offset);
        let store = open_with(&disk, quickly());
        fallbacks += store.recovery().scanned_segments - 1;
        store.check_segment(0).unwrap();
        let (sound, lost): (Vec<_>, Vec<_>) =
            batches.iter().cloned().partition(|it| store.holds_batch(it.digest()));
        assert_holds(&store, &sound);
        match &lost[..] {
            [] => assert_eq!(store.recovery().scanned_segments, 2, "byte {offset} is of the list"),
            [one] => assert!(matches!(store.batch(one.digest()), Err(Error::Damaged { .. }))),
            _ => panic!("byte {offset} has cost {} batches", lost.len()),
        }
        flip(&disk, FIRST_SEGMENT, offset);
    }
    assert!(fallbacks > 100);
}

#[test]
fn d7_a_segment_that_was_cut_short_claims_no_batch_that_it_has_lost() {
    let disk = MemoryDisk::new(0);
    fill(&open(&disk), 10);
    let found = |store: Store| store.uncommitted_batches(&[], START).unwrap().headers;
    for size_bytes in (0..size_of_first(&disk)).rev().step_by(7) {
        disk.tamper(FIRST_SEGMENT, |bytes| bytes.truncate(size_bytes)).unwrap();
        assert_eq!(found(open_with(&disk, quickly())), found(open(&disk)), "{size_bytes} bytes");
    }
    assert!(found(open_with(&disk, quickly())).len() < 10);
}

#[test]
fn d7_a_list_claims_no_batch_that_reading_its_segment_would_not() {
    let disk = MemoryDisk::new(0);
    fill(&open(&disk), 10);
    let found = |store: Store| store.uncommitted_batches(&[], START).unwrap().headers;
    for offset in 0..200 {
        flip(&disk, FIRST_SEGMENT, offset);
        assert_eq!(found(open_with(&disk, quickly())), found(open(&disk)), "byte {offset}");
        flip(&disk, FIRST_SEGMENT, offset);
    }
}

#[test]
fn w5_a_start_takes_the_headers_of_committed_batches_from_their_blocks() {
    let disk = MemoryDisk::new(0);
    let batches = fill(&open(&disk), 3);
    let later = [NETWORK.block(NETWORK.committee.root(), START, &batches[..2])];
    let store = open_with(&disk, quickly());
    let all = store.uncommitted_batches(&[], START).unwrap().headers;
    // Only a read could notice this.
    flip(&disk, FIRST_SEGMENT, 70);
    assert_eq!(store.uncommitted_batches(&[], START).unwrap().headers.len(), 2);
    assert_eq!(store.unexecuted_batches(&[], later.iter(), START).unwrap().headers, all);
}
