//! A large group goes to the disk in several writes, and a fault may come between any two.

use std::io;
use std::sync::{Arc, LazyLock};

use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{Batch, TransferOrder};
use tidewater_storage::disk::{Disk, File, WriteMode};
use tidewater_storage::{Error, Store};
use tidewater_testkit::START;

use crate::fixtures::*;

/// Over 9 MB, which take three writes.
static GROUP: LazyLock<Vec<Batch>> = LazyLock::new(|| {
    let order = TransferOrder { memo: vec![0xab; 4_001], ..NETWORK.order(1, 1) };
    (100..120).map(|count| NETWORK.batch(0, START, &vec![NETWORK.sign(0, &order); count])).collect()
});

/// Claims to have room, like a disk that another writer fills just after the log has asked.
struct Overbooked(MemoryDisk);

impl Disk for Overbooked {
    fn create(&self, name: &str, mode: WriteMode) -> io::Result<Arc<dyn File>> {
        self.0.create(name, mode)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.open(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }

    fn available_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }

    fn random_salt(&self) -> u64 {
        self.0.random_salt()
    }
}

/// How many of the group it holds. They must be the first, and whole.
fn survivors(store: &Store) -> usize {
    let count = GROUP.iter().filter(|it| store.has_batch(it.digest()).unwrap()).count();
    assert_holds(store, &GROUP[..count]);
    count
}

#[test]
fn a_crash_between_the_writes_leaves_a_prefix_and_a_log_that_goes_on() {
    let mut prefixes = std::collections::BTreeSet::new();
    for (point, seed) in (0..=4).flat_map(|point| (0..8).map(move |seed| (point, seed))) {
        let disk = MemoryDisk::new(seed).with_alignment([1, 4_096][seed as usize % 2]);
        let store = open_with(&disk, Default::default());
        let earlier = fill(&store, 1);
        disk.fail_after(Some(point));
        let is_durable = store.write_batches(&GROUP).is_ok();
        assert_eq!(is_durable, point == 4, "three writes and a sync");
        disk.fail_after(None);
        // The first two only kill the process.
        if seed >= 2 {
            disk.power_loss(seed << 32 | point);
        }

        let store = open(&disk);
        let shown = survivors(&store);
        assert!(!is_durable || shown == GROUP.len());
        store.write_batches(&[batch(9)]).unwrap();
        disk.power_loss(seed);
        let store = open(&disk);
        assert_holds(&store, &[earlier, vec![batch(9)]].concat());
        assert_eq!(survivors(&store), shown);
        prefixes.insert(shown);
    }
    assert!(prefixes.len() > 4, "no crash fell inside a write: {prefixes:?}");
}

#[test]
fn a_disk_that_fills_between_the_writes_keeps_none_of_them() {
    for room_bytes in [1 << 20, 4 << 20, 6 << 20, 8 << 20] {
        for alignment_bytes in [1, 4_096] {
            let disk = MemoryDisk::new(0).with_alignment(alignment_bytes);
            let overbooked = Arc::new(Overbooked(disk.clone()));
            let store = Store::open(overbooked, IDENTITY, Default::default()).unwrap();
            let (earlier, used_bytes) = (fill(&store, 1), disk.used_bytes());
            disk.set_capacity(Some(used_bytes + room_bytes));
            assert!(matches!(store.write_batches(&GROUP), Err(Error::Full)));
            assert_eq!((survivors(&store), disk.used_bytes()), (0, used_bytes));

            disk.set_capacity(None);
            store.write_batches(&GROUP[..12]).unwrap();
            disk.power_loss(room_bytes);
            let store = open(&disk);
            assert_holds(&store, &earlier);
            assert_eq!((survivors(&store), store.recovery().torn_bytes), (12, 0));
        }
    }
}
