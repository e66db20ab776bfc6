//! Upkeep leaves the disk and the log's lock to the syncs that payments wait for, and loses nothing by it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use tidewater_history::{Caching, FileId, Work};
use tidewater_protocol::Height;

use crate::history::History;
use crate::passes::{HIDDEN_BYTE, InFolders, heavy};
use crate::rig::Rig;

/// Three chunks wait for the archiver. If it `is_late`, each is over a quarter of what may wait.
fn with_a_backlog(history: &History, is_marked: bool, is_late: bool) -> (InFolders, Vec<FileId>) {
    let mut own = InFolders::new(&history.network, u64::MAX, is_marked);
    let ids = Vec::from_iter(history.blocks.iter().filter_map(|it| own.run(history, it)).take(3));
    let plenty_bytes = 4 * own.store.options().reserve_bytes;
    own.controls.set_space_left(is_late.then_some(plenty_bytes + 6 * ids[0].size_bytes));
    (own, ids)
}

fn archive(own: &InFolders, second: u64) {
    while own.archiver.step(Duration::from_secs(second)).ok() != Some(Work::None) {}
}

#[test]
fn a2_only_a_late_archiver_moves_chunks_that_have_local_room_and_never_the_newest() {
    let history = heavy();
    for (is_marked, is_late) in [(true, true), (true, false), (false, true)] {
        let (own, ids) = with_a_backlog(&history, is_marked, is_late);
        archive(&own, 0);
        assert!(!own.archiver.is_behind());
        for (&id, is_newest) in ids.iter().zip([false, false, true]) {
            let names = fs::metadata(own.path_of(id)).ok().map(|it| it.nlink());
            assert_eq!(names, (is_newest || !is_marked || !is_late).then_some(1));
        }
        fs::remove_dir_all(own.root.path().join("data")).unwrap();
        ids.iter().for_each(|&id| own.archive.pages(id, Caching::Bypassed).check().unwrap());
    }
}

#[test]
fn w12_a_late_archiver_keeps_a_chunk_with_a_bad_page_and_so_the_write_log_stays() {
    let history = heavy();
    let (mut own, ids) = with_a_backlog(&history, true, true);
    let mut bytes = fs::read(own.path_of(ids[0])).unwrap();
    bytes[HIDDEN_BYTE] ^= 1;
    fs::write(own.path_of(ids[0]), bytes).unwrap();
    (0..20).for_each(|second| archive(&own, second));
    while own.replica.keeper.step().unwrap() {}
    assert!(own.archiver.is_behind() && own.chunks.shelf().has(ids[0]));
    assert!(own.store.holds_block(Height(1)));
}

#[test]
fn a2_a_link_that_has_been_replaced_is_read_in_full_before_the_local_chunk_goes() {
    let history = heavy();
    let mut own = InFolders::new(&history.network, 0, true);
    let mut blocks = history.blocks.iter();
    let id = blocks.find_map(|it| own.run(&history, it)).unwrap();
    archive(&own, 0);
    let mut folders = fs::read_dir(own.root.path().join("archive")).unwrap().flatten();
    let in_folder = |it: fs::DirEntry| it.path().join("chunks/000000000").join(id.name());
    let link = folders.by_ref().map(in_folder).find(|it| it.exists()).unwrap();
    let mut bytes = fs::read(&link).unwrap();
    bytes[HIDDEN_BYTE] ^= 1;
    fs::remove_file(&link).and_then(|()| fs::write(&link, bytes)).unwrap();

    blocks.find_map(|it| own.run(&history, it)).unwrap();
    (2..20).for_each(|second| archive(&own, second));
    assert!(!own.chunks.shelf().has(id));
    own.archive.pages(id, Caching::Bypassed).check().unwrap();
}

#[test]
fn w12_the_keeper_leaves_syncs_to_a_busy_writer_and_trims_on_no_seal_that_is_only_staged() {
    let history = History::new();
    let mut rig = Rig::at(&history, 60);
    let keep_at = |rig: &mut Rig, ms| {
        while rig.replica.keeper.step_beside_writer(Duration::from_millis(ms)).unwrap() {}
    };
    rig.store.sync().unwrap();
    let seal = rig.reader().history().table().seal(rig.cuts().last().unwrap().number);
    let seal = history.network.certify(seal.unwrap().unwrap().vote(rig.store.epoch()));
    rig.store.put_seal(&seal).unwrap();
    let written_bytes = rig.disk.written_bytes();
    keep_at(&mut rig, 1_000);
    assert!(rig.disk.written_bytes() == written_bytes && rig.store.holds_block(Height(1)));
    keep_at(&mut rig, 1_100);
    assert!(!rig.store.has_staged_seal() && !rig.store.holds_block(Height(1)));
}
