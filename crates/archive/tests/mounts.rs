//! W6, W9 and W11 with a real folder, whose mount comes and goes between any two calls.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;
use tempfile::TempDir;
use tidewater_archive::ArchiveConfig;
use tidewater_protocol::{Digest, Height};
use tidewater_storage::{ARCHIVE_MARKER, Archive, Checkpoint, Folder, Identity, Options, Store};
use tidewater_testkit::TestNetwork;

/// Puts another folder in the archive's place for some calls.
struct Mount {
    archive: Arc<dyn Archive>,
    home: TempDir,
    /// For each of the next calls, whether it finds only the mount point.
    unmounted: Mutex<VecDeque<bool>>,
}

impl Mount {
    fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    fn call<T>(&self, call: impl FnOnce(&dyn Archive) -> T) -> T {
        if self.unmounted.lock().pop_front() != Some(true) {
            return call(self.archive.as_ref());
        }
        let rename = |(from, to)| fs::rename(self.path(from), self.path(to)).unwrap();
        [("archive", "away"), ("hidden", "archive")].into_iter().for_each(rename);
        let outcome = call(self.archive.as_ref());
        [("archive", "hidden"), ("away", "archive")].into_iter().for_each(rename);
        outcome
    }
}

impl Archive for Mount {
    fn put(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        self.call(|archive| archive.put(name, bytes))
    }

    fn create(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        self.call(|archive| archive.create(name, bytes))
    }

    fn get(&self, name: &str) -> io::Result<Vec<u8>> {
        self.call(|archive| archive.get(name))
    }

    fn get_beside(&self, name: &str, witness: &str) -> io::Result<Vec<u8>> {
        self.call(|archive| archive.get_beside(name, witness))
    }

    fn get_range(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.call(|archive| archive.get_range(name, range))
    }

    fn close(&self) {}
}

const BLOCKS: u64 = 3;

struct Validator {
    mount: Arc<Mount>,
    options: Options,
}

impl Validator {
    fn new() -> Self {
        let home = tempfile::tempdir().unwrap();
        let mut config = ArchiveConfig { segment_kib: 1, local_segments: 1, ..Default::default() };
        config.resolve_paths(home.path());
        let mut options = Options { cache_bytes: 0, ..config.store_options().unwrap() };
        let archive = options.archive.take().unwrap();
        let mount = Arc::new(Mount { archive, home, unmounted: Mutex::default() });
        fs::create_dir(mount.path("hidden")).unwrap();
        fs::write(mount.path("archive").join(ARCHIVE_MARKER), "").unwrap();
        options.archive = Some(mount.clone());
        Self { mount, options }
    }

    fn start(&self) -> Store {
        let identity = Identity { network: TestNetwork::new(1).committee.network(), owner: 0 };
        let folder = Arc::new(Folder::open(self.mount.path("data")).unwrap());
        Store::open(folder, identity, self.options.clone()).unwrap()
    }

    /// Each block fills a segment, and none has moved yet.
    fn start_and_write(&self) -> Store {
        let store = self.start();
        store.archive_index().unwrap();
        for height in (1..=BLOCKS).map(Height) {
            store.put_checkpoint(Checkpoint { height, record: Digest::default() }).unwrap();
            store.put_execution(height, vec![1; 2_000]).unwrap();
            store.sync().unwrap();
        }
        while store.maintain().unwrap() {}
        store
    }

    fn archive_and_stop(&self) {
        let store = self.start_and_write();
        while store.archive_one_segment().unwrap() | store.archive_index().unwrap() {}
    }

    /// Repeats a step while the mount is away for every other call, after so many that find it.
    fn flap<T>(&self, mounted_calls: usize, step: impl Fn() -> T) {
        let calls = [vec![false; mounted_calls], vec![true, false, true]];
        *self.mount.unmounted.lock() = calls.concat().into();
        (0..10).for_each(|_| _ = step());
        self.mount.unmounted.lock().clear();
    }
}

fn is_whole(store: &Store) -> bool {
    (1..=BLOCKS).all(|height| matches!(store.execution(Height(height)), Ok(Some(_))))
}

#[test]
fn w6_no_segment_leaves_for_a_mount_that_is_away_for_just_its_put_and_its_read() {
    for calls in 0..9 {
        let validator = Validator::new();
        let store = validator.start_and_write();
        validator.flap(calls, || store.archive_one_segment());
        assert!(!validator.mount.path("data/segment-0000000000").exists());
        assert!(is_whole(&store), "a segment is under the mount point after {calls} calls");
    }
}

#[test]
fn w11_nor_is_such_a_mount_point_stamped() {
    for calls in 0..3 {
        let validator = Validator::new();
        let store = validator.start();
        validator.flap(calls, || store.archive_index());
        assert!(store.archive_index().is_ok(), "the archive has no stamp after {calls} calls");
    }
}

#[test]
fn w11_nor_is_a_segment_given_up_that_such_a_mount_has_denied_twice() {
    for calls in 0..4 {
        let validator = Validator::new();
        validator.archive_and_stop();
        fs::remove_file(validator.mount.path("data/index-0000000000-0000000001")).unwrap();
        let store = validator.start();
        validator.flap(calls, || store.maintain());
        assert!(is_whole(&store), "a segment is given up after {calls} calls");
    }
}

#[test]
fn w9_nor_does_such_a_mount_hide_the_catalog() {
    for calls in 0..9 {
        let validator = Validator::new();
        validator.archive_and_stop();
        fs::remove_dir_all(validator.mount.path("data")).unwrap();
        let store = validator.start();
        validator.flap(calls, || store.archive_index());
        assert!(store.earlier_archive().is_some(), "nothing is offered after {calls} calls");
    }
}
