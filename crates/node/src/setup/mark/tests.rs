use std::time::UNIX_EPOCH;

use tidewater_protocol::{Epoch, Round};
use tidewater_testkit::{START, TestNetwork, expect_failure, stand_in_for_creation_times};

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

fn exact_times() -> CreatedAt {
    stand_in_for_creation_times().unwrap_or(created_at)
}

fn start(
    path: &Path,
    keys: &ValidatorKeys,
    network: NetworkId,
    has_history: bool,
) -> Result<MarkFile, FileError> {
    let mark = MarkFile::open(path, keys, network, has_history, exact_times())?;
    mark.on_start(START).map(|_| mark)
}

/// A release that could not read the last one's marks would make every validator forget at once.
#[test]
fn a_slot_keeps_its_format() {
    let Mark::At(_, reach) = in_round(5) else { unreachable!() };
    let slot = Slot {
        sequence: 1,
        file_created_at: Some(Timestamp(2)),
        is_copy: false,
        turn_ends_at: Some(Timestamp(3)),
        networks: vec![codec::decode(&[9; size_of::<NetworkId>()]).unwrap()],
        lists_all: true,
        mark: Mark::At(Epoch(4), reach),
    };
    let hex: String = slot.encode(&[7; 32]).iter().map(|byte| format!("{byte:02x}")).collect();
    let checksum = "376f3ffee4bce6c79432d4a4153e9c9542b7ceb752dc44fca415223d76397101";
    let file = "0100000000000000 010200000000000000 00 010300000000000000";
    let networks = "01000000 09090909090909090909090909090909 01";
    let mark = "01 04000000 0500000000000000 00000000000000000000000000000000";
    assert_eq!(hex, [checksum, file, networks, mark].concat().replace(' ', ""));
}

#[test]
fn s7_one_spoiled_slot_leaves_the_mark_as_it_was_and_anything_worse_is_a_lost_mark() {
    let (folder, network) = (tempfile::tempdir().unwrap(), TestNetwork::new(1).committee.network());
    let (keys, path) = fresh(folder.path());
    let open = |keys| start(&path, keys, network, false).unwrap();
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
    let open = || start(&path, &keys, network, false).unwrap();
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
    let open = |size| start(&path, &keys, TestNetwork::new(size).committee.network(), false);
    let mut mark = open(1).unwrap();
    assert_eq!(open(2).err().map(|error| error.problem).as_deref(), Some(IN_USE));

    let full = OpenOptions::new().write(true).open("/dev/full").unwrap();
    let roomy = std::mem::replace(&mut mark.held.get_mut().file, full);
    assert_eq!((mark.set_unless_full(in_round(1)).unwrap(), mark.get()), (false, at(0)));
    mark.held.get_mut().file = roomy;
    assert_eq!((mark.set_unless_full(in_round(1)).unwrap(), mark.get()), (true, in_round(1)));
    mark.set(at(1)).unwrap();
    assert_eq!(open(2).err().map(|error| error.problem).as_deref(), Some(IN_USE));
}

#[test]
fn s7_keys_may_found_another_network_but_have_forgotten_if_they_go_back() {
    let folder = tempfile::tempdir().unwrap();
    let (keys, path) = fresh(folder.path());
    let [first, second, third] = [1, 2, 3].map(|it| TestNetwork::new(it).committee.network());
    let open = |network| start(&path, &keys, network, false).unwrap();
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

fn overwrite(from: &Path, to: &Path) {
    fs::copy(from, to).unwrap();
}

/// What a start finds after a backup, more signatures up to `later`, a crash and a restore.
fn restored(later: Mark, restore: fn(&Path, &Path)) -> Mark {
    restored_after(|mark| mark.set(later).unwrap(), restore, exact_times())
}

fn restored_after(
    go_on: impl Fn(&MarkFile),
    restore: fn(&Path, &Path),
    created_at: CreatedAt,
) -> Mark {
    let (folder, network) = (tempfile::tempdir().unwrap(), TestNetwork::new(1).committee.network());
    let ((keys, path), backup) = (fresh(folder.path()), folder.path().join("backup"));
    let open = || {
        let_a_tick_pass();
        let mark = MarkFile::open(&path, &keys, network, false, created_at).unwrap();
        mark.on_start(START).map(|_| mark).unwrap()
    };
    let mark = open();
    let_a_tick_pass();
    mark.set(in_round(1)).unwrap();
    let_a_tick_pass();
    fs::copy(&path, &backup).unwrap();
    go_on(&mark);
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
    assert_eq!(restored(at(1), overwrite), Mark::Lost);
}

#[test]
fn s10_so_is_one_that_is_written_over_the_file_after_a_stop_or_a_minute() {
    let stop = |mark: &MarkFile| mark.set(in_round(2)).and_then(|()| mark.on_stop()).unwrap();
    let wait = |mark: &MarkFile| {
        mark.held.lock().until -= FILE_LIFETIME;
        mark.set(in_round(2)).unwrap();
    };
    assert_eq!(restored_after(stop, overwrite, exact_times()), Mark::Lost);
    assert_eq!(restored_after(wait, overwrite, exact_times()), Mark::Lost);
}

#[test]
fn s10_so_is_one_from_just_before_a_crash() {
    let sign = |mark: &MarkFile| {
        mark.held.lock().until += Duration::from_secs(3600);
        mark.set(in_round(2)).unwrap();
    };
    let found = restored_after(sign, overwrite, exact_times());
    expect_failure("epochs-1", "the old mark counts", || {
        assert!(found == Mark::Lost, "the old mark counts");
    });
}

#[test]
fn s10_so_is_one_on_a_file_system_without_times_of_creation() {
    let found = restored_after(|mark| mark.set(at(1)).unwrap(), overwrite, |_| None);
    expect_failure("epochs-1", "the old mark counts", || {
        assert!(found == Mark::Lost, "the old mark counts");
    });
}

#[test]
fn s10_so_is_that_of_the_ceremony_beside_an_empty_folder() {
    let (folder, network) = (tempfile::tempdir().unwrap(), TestNetwork::new(1).committee.network());
    let (keys, path) = fresh(folder.path());
    let (backup, open) =
        (fs::read(&path).unwrap(), || start(&path, &keys, network, false).unwrap());
    open().set(at(1)).unwrap();
    fs::write(&path, backup).unwrap();
    expect_failure("epochs-1", "the old mark counts", || {
        assert!(open().get() == Mark::Lost, "the old mark counts");
    });
}

/// Differs after each change to the file, even where its real times count only whole seconds.
fn changed_at(file: &File) -> Option<Timestamp> {
    let modified = || file.metadata().unwrap().modified().unwrap();
    let in_1970 = |seconds| UNIX_EPOCH + Duration::from_secs(seconds);
    if modified() > in_1970(1 << 24) {
        file.set_modified(in_1970(rand::random_range(1..1 << 24))).unwrap();
    }
    Some(modified().into())
}

#[test]
fn s10_no_mark_is_lost_because_times_of_creation_are_missing_or_follow_each_write() {
    let sign = |mark: &MarkFile| mark.set(in_round(2)).unwrap();
    assert_eq!(restored_after(sign, |_, _| (), |_| None), in_round(2));
    assert_eq!(restored_after(sign, |_, _| (), changed_at), in_round(2));
}

/// A power cut leaves the old file at the path, and any part of the new one beside it.
#[test]
fn s10_a_crash_before_the_rename_loses_nothing() {
    let (folder, network) = (tempfile::tempdir().unwrap(), TestNetwork::new(1).committee.network());
    let (keys, path) = fresh(folder.path());
    let open = || start(&path, &keys, network, false).unwrap();
    for (epoch, length) in (1..).zip([0, 40, SLOT_BYTES, 2 * SLOT_BYTES]) {
        open().set(at(epoch)).unwrap();
        fs::write(path.with_added_extension("new"), &fs::read(&path).unwrap()[..length]).unwrap();
        assert_eq!(open().get(), at(epoch));
        assert!(!path.with_added_extension("new").exists());
    }
}

#[test]
fn c10_a_turn_ends_with_a_stop_a_wipe_or_its_time_but_not_with_a_crash() {
    let (folder, network) = (tempfile::tempdir().unwrap(), TestNetwork::new(1).committee.network());
    let (keys, path) = fresh(folder.path());
    let open =
        |has_history| MarkFile::open(&path, &keys, network, has_history, exact_times()).unwrap();
    let (longest, earlier) = (TIME_TO_STOP + TURN_MARGIN, START - Duration::from_secs(3600));
    open(false).on_turn(START).unwrap();
    open(true).set(at(1)).unwrap();
    for now in [START + TIME_TO_STOP, START, earlier] {
        assert_eq!(open(true).on_start(now).unwrap(), Some(now.min(START) + longest));
    }
    open(false).on_start(START).unwrap();
    assert_eq!(open(true).on_start(START).unwrap(), None);
    open(true).on_turn(START).unwrap();
    open(true).on_stop().unwrap();
    assert_eq!(open(true).on_start(START).unwrap(), None);
}

#[test]
fn s10_a_mark_outlasts_a_rename_a_symbolic_link_and_a_place_that_takes_no_new_file() {
    let (folder, network) = (tempfile::tempdir().unwrap(), TestNetwork::new(1).committee.network());
    let ((keys, path), [moved, hard]) =
        (fresh(folder.path()), ["moved", "hard"].map(|it| folder.path().join(it)));
    let open = |path| start(path, &keys, network, false).unwrap();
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
