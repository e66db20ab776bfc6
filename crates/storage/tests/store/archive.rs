//! Old segments leave the disk only once the archive really has them, and stay readable.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Barrier};

use tidewater_lab_disk::{Health, MemoryArchive, MemoryDisk};
use tidewater_storage::{Archive, Disk, Error, Options, Store};

use crate::fixtures::*;

fn open_archiving(disk: &MemoryDisk, archive: &Arc<MemoryArchive>) -> Store {
    open_with(disk, Options { archive: Some(archive.clone()), local_segments: 2, ..options() })
}

fn archive_all(store: &Store) -> Result<(), Error> {
    while store.archive_one_segment()? {}
    Ok(())
}

#[test]
fn archived_batches_are_read_through_the_same_calls_and_checked() {
    let (disk, archive) = (MemoryDisk::new(0), Arc::default());
    let store = open_archiving(&disk, &archive);
    let batches = fill(&store, 40);
    archive_all(&store).unwrap();
    assert_eq!(files(&disk, "segment-").len(), 2);
    assert_holds(&store, &batches);

    let store = open_archiving(&disk, &archive);
    archive.objects.lock().first_entry().unwrap().get_mut()[200] ^= 1;
    assert!(matches!(store.batch(batches[0].digest()), Err(Error::Damaged { .. })));
    store.write_batches(&batches[..1]).unwrap();
    assert_holds(&store, &batches);
}

#[test]
fn an_archive_that_is_down_or_careless_loses_nothing_and_stops_nothing() {
    let (disk, archive) = (MemoryDisk::new(0), Arc::<MemoryArchive>::default());
    let store = open_archiving(&disk, &archive);
    let batches = fill(&store, 40);
    for health in [Health::Unreachable, Health::Careless] {
        *archive.health.lock() = health;
        assert!(matches!(archive_all(&store), Err(Error::Unavailable(_))));
        assert_eq!(files(&disk, "segment-").len(), 10);
    }
    *archive.health.lock() = Health::Sound;
    archive_all(&store).unwrap();

    *archive.health.lock() = Health::Unreachable;
    let store = open_archiving(&disk, &archive);
    assert!(matches!(store.batch(batches[0].digest()), Err(Error::Unavailable(_))));
    store.write_batches(&[batch(99)]).unwrap();
    *archive.health.lock() = Health::Sound;
    assert_holds(&store, &batches);
}

#[test]
fn reading_on_through_the_archive_takes_few_requests_and_keeps_no_garbled_bytes() {
    let (disk, archive) = (MemoryDisk::new(0), Arc::<MemoryArchive>::default());
    let archiving =
        Options { archive: Some(archive.clone()), local_segments: 1, ..Options::default() };
    let options = Options { segment_bytes: 3 << 20, ..archiving };
    let store = open_with(&disk, options.clone());
    let batches: Vec<_> = (0..3000).map(batch).collect();
    store.write_batches(&batches).unwrap();
    store.write_batches(&[batch(3000)]).unwrap();
    settle(&store);
    archive_all(&store).unwrap();

    let store = open_with(&disk, options);
    let garble = || archive.objects.lock().first_entry().unwrap().get_mut()[200] ^= 1;
    garble();
    assert!(matches!(store.batch(batches[0].digest()), Err(Error::Damaged { .. })));
    garble();
    assert_holds(&store, &batches);
    assert_eq!(*archive.range_requests.lock(), 1 + 4);
}

#[test]
fn a_lost_index_is_rebuilt_from_the_archive() {
    let (disk, archive) = (MemoryDisk::new(0), Arc::default());
    let store = open_archiving(&disk, &archive);
    let batches = fill(&store, 40);
    archive_all(&store).unwrap();
    files(&disk, "index-").iter().for_each(|run| disk.remove(run).unwrap());

    let store = open_archiving(&disk, &archive);
    assert!(matches!(store.batch(batches[0].digest()), Err(Error::Unavailable(_))));
    settle(&store);
    assert_holds(&store, &batches);
}

#[test]
fn a_disk_that_is_nearly_full_sends_off_all_but_its_newest_segment() {
    let (disk, archive) = (MemoryDisk::new(0), Arc::default());
    let store = open_archiving(&disk, &archive);
    let batches = fill(&store, 8);
    assert!(!store.archive_one_segment().unwrap());

    disk.set_capacity(Some(disk.used_bytes()));
    archive_all(&store).unwrap();
    assert_eq!(files(&disk, "segment-"), ["segment-0000000001"]);
    assert_holds(&store, &batches);
}

#[test]
fn a_wiped_validator_does_not_overwrite_what_it_archived_before() {
    let (disk, archive) = (MemoryDisk::new(0), Arc::default());
    let mut lives = Vec::new();
    for count in [20, 24] {
        disk.restore(&Default::default());
        let store = open_archiving(&disk, &archive);
        let batches = fill(&store, count);
        archive_all(&store).unwrap();
        lives.push((disk.image(), batches));
    }
    for (image, batches) in lives {
        disk.restore(&image);
        assert_holds(&open_archiving(&disk, &archive), &batches);
    }
}

/// Takes no object until four are being put at once.
struct Gathering(MemoryArchive, Barrier);

impl Archive for Gathering {
    fn put(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        self.1.wait();
        self.0.put(name, bytes)
    }

    fn create(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        self.1.wait();
        self.0.create(name, bytes)
    }

    fn get(&self, name: &str) -> io::Result<Vec<u8>> {
        self.0.get(name)
    }

    fn get_range(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.0.get_range(name, range)
    }

    fn close(&self) {}
}

#[test]
fn threads_that_archive_at_once_each_move_another_segment() {
    let disk = MemoryDisk::new(0);
    let archive = Arc::new(Gathering(MemoryArchive::default(), Barrier::new(4)));
    let store = open_with(&disk, Options { archive: Some(archive), ..options() });
    let batches = fill(&store, 40);
    let before = files(&disk, "segment-");
    std::thread::scope(|scope| {
        (0..4).for_each(|_| _ = scope.spawn(|| assert!(store.archive_one_segment().unwrap())));
    });
    assert_eq!(files(&disk, "segment-"), before[4..]);
    assert_holds(&store, &batches);
}

/// A validator that forgot them all would sign a second window of each author's batches.
#[test]
fn uncommitted_batches_that_are_out_of_reach_do_not_hide_those_in_the_data_folder() {
    let (disk, archive) = (MemoryDisk::new(0), Arc::<MemoryArchive>::default());
    let store = open_archiving(&disk, &archive);
    fill(&store, 40);
    archive_all(&store).unwrap();
    for (health, expected) in [(Health::Sound, (40, true)), (Health::Unreachable, (8, false))] {
        *archive.health.lock() = health;
        let found = store.uncommitted_batches(&[], Default::default()).unwrap();
        assert_eq!((found.headers.len(), found.is_complete), expected);
    }

    disk.remove(&files(&disk, "index-")[0]).unwrap();
    let found = open_archiving(&disk, &archive).uncommitted_batches(&[], Default::default());
    assert!(found.is_ok_and(|it| it.headers.len() == 8 && !it.is_complete), "nor does a lost run");
}
