//! Damage is reported or repaired, and never read as data.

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
    store.put_execution(Height(1), b"forged".to_vec()).unwrap();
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
    assert_eq!(store.execution(Height(1)).unwrap(), None);
    assert_holds(&store, &[batch(1)]);
}

#[test]
fn the_index_is_rebuilt_if_it_is_removed() {
    let disk = MemoryDisk::new(0);
    let mut script = Script::new(5);
    script.run(&open(&disk), 300).unwrap();
    files(&disk, "index-").iter().for_each(|run| disk.remove(run).unwrap());

    let store = open(&disk);
    assert_eq!(store.recovery().scanned_segments, files(&disk, "segment-").len() as u64);
    script.check_survivors(&store);
}

#[test]
fn while_a_large_run_is_rebuilt_nothing_is_said_to_be_absent() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    let batches = fill(&store, 260);
    let run = "index-0000000000-0000000064";
    disk.tamper(run, |bytes| bytes.iter_mut().step_by(100).for_each(|byte| *byte ^= 1)).unwrap();

    assert!(matches!(store.batch(batches[0].digest()), Err(Error::Unavailable(_))));
    assert!(matches!(store.has_batch(batch(999).digest()), Err(Error::Unavailable(_))));
    assert_holds(&store, &batches[200..]);

    settle(&store);
    assert_holds(&store, &batches);
    assert!(files(&disk, "index-").contains(&run.to_owned()));
}

#[test]
fn a_merge_that_meets_damage_rebuilds_its_input() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    fill(&store, 12);
    flip(&disk, "index-0000000001-0000000002", 100);
    (12..40).for_each(|number| store.write_batches(&[batch(number)]).unwrap());
    settle(&store);
    assert_eq!(files(&disk, "index-")[0], "index-0000000000-0000000004");
    assert_holds(&store, &(0..40).map(batch).collect::<Vec<_>>());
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
fn every_changed_byte_of_a_snapshot_is_noticed() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    let mut writer = store.write_snapshot(Height(4)).unwrap();
    (0..2).for_each(|byte| writer.write_chunk(vec![byte; 30]).unwrap());
    writer.finish().unwrap();
    let read_all = || {
        let snapshot = store.snapshot(Height(4))?.unwrap();
        (0..snapshot.chunk_count())
            .map(|index| snapshot.chunk(index))
            .collect::<Result<Vec<_>, _>>()
    };
    assert_eq!(read_all().unwrap(), [Some(vec![0; 30]), Some(vec![1; 30])]);

    let file = &files(&disk, "snapshot-")[0];
    for offset in 0..disk.open(file).unwrap().size_bytes().unwrap() as usize {
        flip(&disk, file, offset);
        assert!(matches!(read_all(), Err(Error::Damaged { .. })), "byte {offset}");
        flip(&disk, file, offset);
    }
}

#[test]
fn w10_damage_to_the_last_synced_write_is_noted() {
    let disk = MemoryDisk::new(0);
    let batch = fill(&open(&disk), 1).remove(0);
    flip(&disk, FIRST_SEGMENT, 500);
    for _ in 0..2 {
        let store = open(&disk);
        let is_gone = matches!(store.batch(batch.digest()), Ok(None));
        assert!(!is_gone || !store.damage().is_empty(), "a synced batch is gone without a note");
        disk.power_loss(0);
    }
}

const OLD: Height = Height(50_000);
const SNAPSHOT: Height = Height(100_000);

/// Whether a scrub would read the block at `height`.
fn is_noted(store: &Store, height: Height) -> bool {
    store.damage().blocks_below(height.next()) > store.damage().blocks_below(height)
}

fn take_snapshot(store: &Store) {
    store.write_snapshot(SNAPSHOT).unwrap().finish().unwrap();
}

/// A disk whose last write holds the record of an old block, and on which `rely` has come after it.
fn ending_with_an_old_record(rely: fn(&Store)) -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    let store = open(&disk);
    store.put_execution(SNAPSHOT, vec![1; 8]).unwrap();
    take_snapshot(&store);
    store.damage().add(OLD);
    store.damage().begin_check(SNAPSHOT);
    store.put_execution(OLD, vec![2; 8]).unwrap();
    rely(&store);
    disk.sync_names().unwrap();
    disk
}

#[test]
fn w14_no_harm_to_the_end_of_the_log_hides_the_loss_of_a_repair() {
    let harms: [fn(&mut Vec<u8>, usize); 3] =
        [|file, at| file[at] ^= 1, |file, at| file[at..].fill(0), |file, at| file.truncate(at)];
    for (harm, at) in harms.into_iter().flat_map(|harm| (0..144).map(move |at| (harm, at))) {
        let disk = ending_with_an_old_record(|store| store.end_check().unwrap());
        disk.tamper(FIRST_SEGMENT, |file| harm(file, at)).unwrap();
        for _ in 0..2 {
            let store = open(&disk);
            assert!(is_noted(&store, OLD) || matches!(store.execution(OLD), Ok(Some(_))), "{at}");
            disk.power_loss(0);
        }
    }
}

#[test]
fn w14_nor_does_the_loss_of_the_last_segment_and_its_successor_starts_afresh() {
    let disk = ending_with_an_old_record(|store| store.end_check().unwrap());
    disk.remove(FIRST_SEGMENT).unwrap();
    let store = open(&disk);
    assert!(is_noted(&store, OLD));
    while store.damage().begin_check(SNAPSHOT).is_some() {
        store.end_check().unwrap();
    }
    assert!(open(&disk).damage().is_empty());
}

#[test]
fn w14_nothing_that_a_snapshot_rests_on_is_cut_off() {
    let disk = ending_with_an_old_record(take_snapshot);
    flip(&disk, FIRST_SEGMENT, 140);
    let store = open(&disk);
    assert_eq!(store.recovery().torn_bytes, 0);
    assert!(matches!(store.execution(OLD), Err(Error::Damaged { .. })));
}

#[test]
fn w14_a_torn_write_costs_no_scrub_of_old_history() {
    let disk = ending_with_an_old_record(|store| store.end_check().unwrap());
    disk.tamper(FIRST_SEGMENT, |file| file.extend([7; 100])).unwrap();
    let store = open(&disk);
    assert_eq!(store.recovery().torn_bytes, 100);
    assert!(is_noted(&store, SNAPSHOT.next()));
    assert_eq!(store.damage().blocks_below(SNAPSHOT.next()), 0);
}
