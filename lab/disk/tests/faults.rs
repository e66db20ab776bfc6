//! The faults really happen: tests that rely on these disks could not fail otherwise.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_lab_disk::{Controls, FaultyDisk, MemoryDisk, corrupt_folder};
use tidewater_storage::disk::{Disk, Folder, WriteMode};

fn contents(disk: &dyn Disk, name: &str) -> Option<Vec<u8>> {
    let file = disk.open(name).ok()?;
    let mut bytes = vec![0; file.size_bytes().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    Some(bytes)
}

/// A file of 500 synced ones and 500 unsynced twos, after a power loss.
fn survivor(seed: u64, is_name_synced: bool) -> Option<Vec<u8>> {
    let disk = MemoryDisk::new(0);
    let file = disk.create("log", WriteMode::Buffered).unwrap();
    file.append(&[1; 500]).unwrap();
    file.sync().unwrap();
    if is_name_synced {
        disk.sync_names().unwrap();
    }
    file.append(&[2; 500]).unwrap();
    disk.power_loss(seed);
    contents(&disk, "log")
}

#[test]
fn a_power_loss_keeps_what_was_synced_and_does_anything_to_the_rest() {
    let fate = |seed| {
        let bytes = survivor(seed, true).unwrap();
        assert_eq!(Some(&bytes), survivor(seed, true).as_ref(), "one seed, one outcome");
        assert_eq!(bytes[..500], [1; 500]);
        match bytes.len() {
            500 => "lost",
            ..1000 => "cut",
            _ if bytes[500..] == [2; 500] => "kept",
            _ => "torn",
        }
    };
    assert_eq!((0..50).map(fate).collect::<BTreeSet<_>>().len(), 4);
    assert!((0..10).any(|seed| survivor(seed, false).is_none()), "an unsynced name can be lost");
}

#[test]
fn an_image_is_untouched_by_what_happens_later() {
    let disk = MemoryDisk::new(0);
    let file = disk.create("log", WriteMode::Buffered).unwrap();
    file.append(b"old").unwrap();
    let image = disk.image();
    assert_eq!(disk.corrupt(1, 1), 1);
    assert_ne!(contents(&disk, "log").unwrap(), b"old");

    disk.restore(&image);
    file.append(b", from a handle of the former life").unwrap();
    assert_eq!(contents(&disk, "log").unwrap(), b"old");
}

#[test]
fn the_wrapper_holds_back_slows_and_refuses_real_writes() {
    let folder = tempfile::tempdir().unwrap();
    let controls = Controls::default();
    let disk = FaultyDisk::new(Arc::new(Folder::open(folder.path()).unwrap()), &controls);
    let on_disk = || std::fs::read(folder.path().join("log")).unwrap();
    controls.hold_unsynced_writes();
    controls.set_sync_delay(Duration::from_millis(30));
    controls.set_space_left(Some(5));

    let file = disk.create("log", WriteMode::Buffered).unwrap();
    file.append(b"abc").unwrap();
    assert_eq!(on_disk(), b"");
    let start = Instant::now();
    file.sync().unwrap();
    assert!(start.elapsed() >= Duration::from_millis(30));
    assert_eq!(on_disk(), b"abc");

    assert_eq!(disk.available_bytes().unwrap(), 2);
    assert_eq!(file.append(b"def").unwrap_err().kind(), ErrorKind::StorageFull);
    assert_eq!((controls.effects().held_writes, controls.effects().delayed_syncs), (1, 1));

    assert_eq!(corrupt_folder(folder.path(), 0, 1).unwrap(), 1);
    assert_ne!(on_disk(), b"abc");
}
