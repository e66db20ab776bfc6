//! A real folder, whose mount comes and goes, and whose writer is killed.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;

use tempfile::TempDir;
use tidewater_archive::{ArchiveConfig, MARKER};
use tidewater_storage::disk::{Caching, Objects};

struct Mount {
    config: ArchiveConfig,
    store: Arc<dyn Objects>,
    home: TempDir,
}

impl Mount {
    /// It is mounted and marked, and holds `own/object`.
    fn new() -> Self {
        let home = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let mut config = ArchiveConfig::default();
        config.resolve_paths(home.path());
        let mount = Self { store: config.objects().unwrap(), config, home };
        for folder in ["archive", "other"] {
            fs::create_dir(mount.path(folder)).unwrap();
        }
        fs::write(mount.path("archive").join(MARKER), "").unwrap();
        mount.put("own/object").unwrap();
        mount
    }

    fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    fn put(&self, name: &str) -> io::Result<()> {
        self.store.put(name, &mut [Ok("abc".into())].into_iter())
    }

    /// Unmounts it, or mounts it again.
    fn flip(&self) {
        for (from, to) in [("archive", "moving"), ("other", "archive"), ("moving", "other")] {
            fs::rename(self.path(from), self.path(to)).unwrap();
        }
    }
}

fn read(store: &dyn Objects, name: &str) -> Result<Vec<u8>, ErrorKind> {
    store.get(name, 0..3, Caching::Bypassed).map(Vec::from).map_err(|error| error.kind())
}

#[test]
fn a_bare_mount_point_takes_nothing_and_calls_nothing_lost() {
    let mount = Mount::new();
    mount.flip();
    assert!(mount.put("own/next").unwrap_err().to_string().contains(MARKER));
    assert_eq!(read(&*mount.store, "own/object"), Err(ErrorKind::Other));
    mount.store.list("own", "").unwrap_err();
    assert!(mount.store.clone().pin().is_err());
    assert_eq!(fs::read_dir(mount.path("archive")).unwrap().count(), 0);

    fs::remove_dir(mount.path("archive")).unwrap();
    assert_eq!(read(&*mount.store, "own/object"), Err(ErrorKind::Other));
}

#[test]
fn a_pinned_folder_never_shows_what_went_under_the_mount_point() {
    let mount = Mount::new();
    let pinned = mount.store.clone().pin().unwrap();
    mount.flip();
    mount.config.begin("own").unwrap();
    mount.put("own/hidden").unwrap();
    assert!(mount.store.clone().pin().is_err(), "a first start does not mark it");

    assert_eq!(read(&*pinned, "own/hidden"), Err(ErrorKind::NotFound));
    assert_eq!(read(&*pinned, "own/object").unwrap(), b"abc");
}

#[test]
fn what_a_killed_process_was_writing_goes_with_the_next_put() {
    let mount = Mount::new();
    fs::write(mount.path("archive/own/drafts/0123-4567"), "half").unwrap();
    fs::create_dir(mount.path("archive/earlier")).unwrap();
    fs::write(mount.path("archive/earlier/segment-0000000000"), "old").unwrap();
    mount.put("own/next").unwrap();
    assert_eq!(fs::read_dir(mount.path("archive/own/drafts")).unwrap().count(), 0);
    assert_eq!(fs::read(mount.path("archive/earlier/segment-0000000000")).unwrap(), b"old");
}

#[test]
#[cfg(target_os = "linux")]
fn a_check_reaches_the_device_although_the_object_is_in_the_page_cache() {
    const SIZE_BYTES: u64 = 1 << 20;
    let from_the_device = || {
        let counts = fs::read_to_string("/proc/self/io").unwrap();
        let count = counts.lines().find_map(|line| line.strip_prefix("read_bytes: "));
        count.unwrap().parse::<u64>().unwrap()
    };
    let mount = Mount::new();
    mount
        .store
        .put("own/large", &mut [Ok(vec![7; SIZE_BYTES as usize].into())].into_iter())
        .unwrap();
    for _ in 0..3 {
        mount.store.get("own/large", 0..SIZE_BYTES, Caching::Allowed).unwrap();
        let before = from_the_device();
        mount.store.get("own/large", 0..SIZE_BYTES, Caching::Bypassed).unwrap();
        assert!(from_the_device() >= before + SIZE_BYTES);
    }
}

#[test]
fn many_reads_at_once_are_answered_each_in_its_place() {
    let mount = Mount::new();
    let name = |at: u64| if at == 20 { "own/absent" } else { "own/object" };
    let parts = Vec::from_iter((0..40).map(|at| (name(at).to_owned(), at % 3..3)));
    for (at, answer) in mount.store.get_all(&parts).into_iter().enumerate() {
        let expected = if at == 20 { Err(ErrorKind::NotFound) } else { Ok(&b"abc"[at % 3..]) };
        assert_eq!(answer.as_deref().map_err(io::Error::kind), expected);
    }
}
