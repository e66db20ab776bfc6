//! Losses that an archive's own listings do not show (A3, A6).

use std::sync::Arc;
use std::time::Duration;

use tidewater_audit::{ArchivedHistory, Source};
use tidewater_history::FileId;
use tidewater_lab_disk::{MemoryDisk, MemoryObjects};
use tidewater_protocol::Height;

use crate::archives::{HEIGHT, harm, open, rebuilds, stops, voter};
use crate::history::History;
use crate::rig::Rig;

/// All of its chunks stay in the data folder.
fn with_local_chunks(history: &History) -> Rig<'_> {
    let mut rig = voter(history, HEIGHT);
    rig.archiver = None;
    for chunk in rig.cuts().iter().map(FileId::chunk) {
        let copy = rig.archive().pages(chunk, tidewater_history::Caching::Bypassed);
        rig.reader().history().shelf().copy_from(&copy).unwrap();
    }
    rig
}

#[test]
fn a3_chunks_that_lead_to_an_ending_need_no_seal() {
    let history = History::new();
    let rig = voter(&history, HEIGHT);
    assert!(stops(&rig));
    for seal in Vec::from_iter(rig.archive().seals().unwrap()) {
        harm(&rig, &seal.unwrap().1, true);
        assert!(rebuilds(&rig));
    }
}

#[test]
fn a3_a_further_ending_of_an_undone_log_costs_neither_the_votes_nor_the_audit() {
    let (history, mut other) = (History::new(), History::new());
    other.set_date_back(Height(9), other.block(Height(9)).timestamp() - Duration::from_millis(1));
    let (rig, undone) = (voter(&history, HEIGHT), voter(&other, 2 * HEIGHT));
    assert!(stops(&undone) && stops(&rig));
    let mut left = undone.objects().objects.lock().clone();
    left.retain(|name, _| name.contains("/endings/") || name.contains("/chunks/"));
    rig.objects().objects.lock().extend(left);
    assert!(rebuilds(&rig));
    assert_eq!(ArchivedHistory::open(rig.archive()).unwrap().height().unwrap(), Height(HEIGHT));
}

#[test]
fn a6_a_start_with_an_empty_archive_is_not_whole_until_that_is_filled() {
    let history = History::new();
    let mut rig = with_local_chunks(&history);
    rig.objects = Some(Arc::new(MemoryObjects::default()));
    let mut rig = rig.after_power_loss(0);
    rig.run_to(HEIGHT);
    let archiver = rig.archiver.take();
    assert!(!rig.stays());
    rig.archiver = archiver;
    (0..3).for_each(|_| rig.tend());
    assert!(rig.is_whole() && rebuilds(&rig));
}

#[test]
fn a6_one_list_that_cannot_be_read_is_no_outage() {
    let history = History::new();
    let rig = voter(&history, HEIGHT);
    let (_, list) = rig.archive().checkpoints().unwrap().next().unwrap().unwrap();
    rig.objects().faults.lock().unreadable = Some(list);
    assert!(stops(&rig));
    let (store, chunks) = open(&rig, &MemoryDisk::new(0));
    let founders = history.network.committee.clone();
    tidewater_replica::take_up(&store, chunks.table(), &rig.archive(), founders, None).unwrap();
    assert!(store.holds_block(Height(HEIGHT)));
}

#[test]
fn a6_a_review_and_a_stop_read_the_archived_copy_of_an_old_local_chunk() {
    let history = History::new();
    for is_reviewed in [true, false] {
        let mut rig = with_local_chunks(&history);
        harm(&rig, &rig.chunk_name(0), false);
        assert!(!is_reviewed || !rig.stays());
        assert!(stops(&rig) && rig.archive().gives_back(FileId::chunk(&rig.cuts()[0])).unwrap());
    }
}

/// The undone log had more cuts, so its last seal passes for the newest.
#[test]
fn a6_an_archive_with_a_further_seal_of_an_undone_log_is_not_complete() {
    let other = History::of(tidewater_testkit::TestNetwork::with_cuts(4, 200));
    let (history, undone) = (History::new(), voter(&other, HEIGHT / 2));
    let mut rig = voter(&history, HEIGHT);
    assert!(stops(&undone) && stops(&rig));
    let store = rig.objects();
    let mut objects = store.objects.lock();
    let prefix = objects.keys().next().unwrap().split_once('/').unwrap().0.to_owned();
    for (name, object) in undone.objects().objects.lock().clone() {
        objects.entry(format!("{prefix}/{}", name.split_once('/').unwrap().1)).or_insert(object);
    }
    drop(objects);
    assert!(!rig.stays() && !stops(&rig));
    assert!(rig.reader().history().standing().holds_undone_blocks());
}

#[test]
fn a6_a_spoiled_chunk_that_peers_have_supplied_is_lacking_until_it_is_archived_again() {
    let history = History::new();
    let (peer, mut rig) = (Rig::aged(&history), Rig::aged(&history));
    let archiver = rig.archiver.take();
    harm(&rig, &rig.chunk_name(3), false);
    assert!(!rig.stays());
    assert!((0..9).all(|_| rig.supply(&peer)), "it is whole, and its archive could not rebuild it");
    rig.archiver = archiver;
    rig.mend(&peer);
    assert!(rig.archive().gives_back(FileId::chunk(&rig.cuts()[3])).unwrap());
}

#[test]
fn a6_an_archive_with_one_spoiled_file_is_not_whole_until_the_others_are_read() {
    let history = History::heavy();
    let mut rig = Rig::aged(&history);
    let (_, files) = rig.archive().inventory().unwrap().base.unwrap();
    files.iter().for_each(|it| rig.objects().tamper(&it.name(), |bytes| bytes[9] ^= 1));
    // So the sweep does, which stops at the first.
    let standing = rig.reader().history().standing();
    standing.note([tidewater_history::Lack::File(files[0])]);
    let is_mended = |second| {
        _ = rig.archiver.as_ref().unwrap().step(rig.now + std::time::Duration::from_secs(second));
        !standing.lacks_more_than_copies()
    };
    assert!((1..50).any(is_mended) && !rig.is_whole());

    rig.now += std::time::Duration::from_secs(50);
    rig.mend(&Rig::at(&history, 0));
    let (_, files) = rig.archive().inventory().unwrap().base.unwrap();
    assert!(files.into_iter().all(|it| rig.archive().gives_back(it).unwrap()));
}
