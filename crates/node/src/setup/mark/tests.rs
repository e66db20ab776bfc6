use std::time::Duration;

use tidewater_protocol::{Epoch, Round};
use tidewater_testkit::TestNetwork;

use super::*;

fn at(epoch: u32) -> Mark {
    Mark::entering(Epoch(epoch))
}

fn in_round(round: u64) -> Mark {
    let Mark::At(epoch, mut reach) = at(0) else { unreachable!() };
    reach.round = Round(round);
    Mark::At(epoch, reach)
}

/// Fresh keys, and where their mark is.
fn fresh(folder: &Path) -> (ValidatorKeys, PathBuf) {
    let keys = ValidatorKeys::generate();
    keys.write(&folder.join("validator.key")).unwrap();
    (keys, folder.join("validator.mark"))
}

#[test]
fn s7_one_spoiled_slot_leaves_the_mark_as_it_was_and_anything_worse_is_a_lost_mark() {
    let (folder, network) = (tempfile::tempdir().unwrap(), TestNetwork::new(1).committee.network());
    let (keys, path) = fresh(folder.path());
    let open = |keys| MarkFile::open(&path, keys, network, false).unwrap();
    assert_eq!(open(&keys).get(), Mark::default());
    (1..=3).for_each(|epoch| open(&keys).set(at(epoch)).unwrap());
    let (successor, stranger) = (keys.successor(), ValidatorKeys::generate());
    assert_eq!([&successor, &stranger].map(|it| open(it).get()), [at(3), Mark::Lost]);

    for (slots, left) in [(0..1, at(3)), (1..2, at(3)), (0..2, Mark::Lost)] {
        let mut bytes = fs::read(&path).unwrap();
        slots.for_each(|slot| bytes[slot * SLOT_BYTES + 34] ^= 9);
        fs::write(&path, bytes).unwrap();
        assert_eq!(open(&keys).get(), left);
    }
    fs::remove_file(&path).unwrap();
    assert_eq!([&keys; 2].map(|it| open(it).get()), [Mark::Lost; 2]);
}

/// A power loss can undo the copy, which is not synced.
#[test]
fn s7_of_two_sound_slots_the_later_counts() {
    let (folder, network) = (tempfile::tempdir().unwrap(), TestNetwork::new(1).committee.network());
    let (keys, path) = fresh(folder.path());
    let open = || MarkFile::open(&path, &keys, network, false).unwrap();
    for (round, copy) in [(1, SLOT_BYTES..2 * SLOT_BYTES), (2, 0..SLOT_BYTES)] {
        let mark = open();
        let before = fs::read(&path).unwrap();
        mark.set(in_round(round)).unwrap();
        assert_eq!((mark.newest.lock().sequence as usize + 1) % 2 * SLOT_BYTES, copy.start);
        drop(mark);
        let mut bytes = fs::read(&path).unwrap();
        bytes[copy.clone()].copy_from_slice(&before[copy]);
        fs::write(&path, bytes).unwrap();
        assert_eq!(open().get(), in_round(round));
    }
}

#[test]
fn s7_a_mark_serves_one_process_at_a_time_and_waits_for_a_full_disk() {
    let folder = tempfile::tempdir().unwrap();
    let (keys, path) = fresh(folder.path());
    let open =
        |size| MarkFile::open(&path, &keys, TestNetwork::new(size).committee.network(), false);
    let mut mark = open(1).unwrap();
    assert_eq!(open(2).err().map(|error| error.problem).as_deref(), Some(IN_USE));

    let full = OpenOptions::new().write(true).open("/dev/full").unwrap();
    let roomy = std::mem::replace(mark.file.get_mut(), full);
    assert_eq!((mark.set_unless_full(in_round(1)).unwrap(), mark.get()), (false, at(0)));
    *mark.file.get_mut() = roomy;
    assert_eq!((mark.set_unless_full(in_round(1)).unwrap(), mark.get()), (true, in_round(1)));
    mark.set(at(1)).unwrap();
    assert_eq!(open(2).err().map(|error| error.problem).as_deref(), Some(IN_USE));
}

#[test]
fn s7_keys_may_found_another_network_but_have_forgotten_if_they_go_back() {
    let folder = tempfile::tempdir().unwrap();
    let (keys, path) = fresh(folder.path());
    let [first, second, third] = [1, 2, 3].map(|it| TestNetwork::new(it).committee.network());
    let open = |network| MarkFile::open(&path, &keys, network, false).unwrap();
    let marks = || [first, second, third].map(|network| open(network).get());
    open(first).set(at(5)).unwrap();
    assert_eq!(marks(), [at(5), at(0), at(0)]);
    open(second).set(at(1)).unwrap();
    assert_eq!(marks(), [Mark::Lost, at(1), at(0)]);

    fs::remove_file(&path).unwrap();
    open(third).set(at(2)).unwrap();
    assert_eq!(marks(), [Mark::Lost, Mark::Lost, at(2)]);
}

/// Files that are created within one tick of the kernel's clock have the same time.
fn let_a_tick_pass() {
    std::thread::sleep(Duration::from_millis(30));
}

/// What a start finds after a backup, more signatures up to `later`, and a restore.
fn restored(later: Mark, restore: fn(&Path, &Path)) -> Mark {
    let (folder, network) = (tempfile::tempdir().unwrap(), TestNetwork::new(1).committee.network());
    let ((keys, path), backup) = (fresh(folder.path()), folder.path().join("backup"));
    let open = || MarkFile::open(&path, &keys, network, false).unwrap();
    let mark = open();
    mark.set(in_round(1)).unwrap();
    let_a_tick_pass();
    fs::copy(&path, &backup).unwrap();
    mark.set(later).unwrap();
    drop(mark);
    restore(&backup, &path);
    let found = open().get();
    assert_eq!(open().get(), found);
    found
}

#[test]
fn s10_a_mark_that_is_restored_from_a_backup_is_lost() {
    assert_eq!(restored(in_round(2), |_, _| ()), in_round(2));
    assert_eq!(restored(in_round(2), |from, to| fs::rename(from, to).unwrap()), Mark::Lost);
    assert_eq!(restored(at(1), |from, to| _ = fs::copy(from, to).unwrap()), Mark::Lost);
}

#[test]
fn s10_so_is_one_that_is_written_over_the_file_in_the_run_and_the_epoch_of_its_backup() {
    tidewater_testkit::expect_failure("epochs-1", "the old mark counts", || {
        let found = restored(in_round(2), |from, to| _ = fs::copy(from, to).unwrap());
        assert!(found == Mark::Lost, "the old mark counts");
    });
}

#[test]
fn s10_a_mark_outlasts_a_rename_a_symbolic_link_and_a_place_that_takes_no_new_file() {
    let (folder, network) = (tempfile::tempdir().unwrap(), TestNetwork::new(1).committee.network());
    let ((keys, path), [moved, hard]) =
        (fresh(folder.path()), ["moved", "hard"].map(|it| folder.path().join(it)));
    let open = |path| MarkFile::open(path, &keys, network, false).unwrap();
    open(&path).set(at(1)).unwrap();
    fs::rename(&path, &moved).unwrap();
    fs::hard_link(&moved, &hard).unwrap();
    std::os::unix::fs::symlink(&moved, &path).unwrap();
    open(&path).set(at(2)).unwrap();
    assert_eq!([&moved, &hard].map(|it| open(it).get()), [at(2), Mark::Lost]);

    fs::create_dir(folder.path().join("moved.new")).unwrap();
    open(&path).set(at(3)).unwrap();
    assert_eq!(open(&path).get(), at(3));
}
