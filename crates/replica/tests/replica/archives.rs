//! An archive that is called complete can rebuild its validator (A1, A3, A6).

use std::sync::Arc;
use std::time::Duration;

use tidewater_audit::{ArchivedHistory, Audit, Finding, Source};
use tidewater_history::{Archiver, Caching, GROUP_CUTS};
use tidewater_lab_disk::{MemoryDisk, MemoryObjects};
use tidewater_ordering::SyncInfo;
use tidewater_protocol::{Block, Cut, CutNumber, Epoch, Height, Round, codec};
use tidewater_replica::{take_up, take_up_all};
use tidewater_storage::{Disk, Identity, Options, Store};
use tidewater_validator::{VotingRecord, Write};

use crate::handovers::{self, LAST, enter, execute_the_last, seal_and_go_on};
use crate::history::{BLOCKS, History};
use crate::rig::Rig;

/// Three blocks beyond a cut.
pub const HEIGHT: u64 = 24;

/// Whether a stop is clean.
pub fn stops(rig: &Rig) -> bool {
    let (history, store) = (rig.reader().history().clone(), rig.store.clone());
    let archiver = Archiver::for_a_stop(rig.archive().into(), history, store);
    (0..500).any(|second| {
        _ = archiver.step(Duration::from_secs(second));
        !archiver.is_behind()
    })
}

pub fn open(rig: &Rig, disk: &MemoryDisk) -> (Store, Arc<tidewater_history::History>) {
    let identity = Identity { network: rig.history.network.committee.network(), owner: 0 };
    let store = Store::open(Arc::new(disk.clone()), identity, Options::tiny()).unwrap();
    (store.clone(), tidewater_history::History::beside(&store, None))
}

/// A start on `disk`, with a copy of the archive and no peer.
fn started<'a>(rig: &Rig<'a>, disk: MemoryDisk) -> Rig<'a> {
    let (store, history) = open(rig, &disk);
    take_up(&store, history.table(), &rig.archive(), rig.history.network.committee.clone(), None)
        .unwrap();
    let objects = rig.objects().objects.lock().clone().into();
    let objects = Arc::new(MemoryObjects { objects, ..MemoryObjects::default() });
    Rig::open_archiving(rig.history, disk, rig.store.options().clone(), Some(objects))
}

/// A validator on an empty folder, once it has executed all that its archive has given it.
pub fn rebuild<'a>(rig: &Rig<'a>) -> Rig<'a> {
    let mut rebuilt = started(rig, MemoryDisk::new(0));
    for height in (rebuilt.reader().head().height.0 + 1..=rig.reader().head().height.0).map(Height)
    {
        let block = rig.history.block(height);
        let has_batches = block.batches().iter().all(|it| rebuilt.store.holds_batch(it.digest()));
        if !rebuilt.store.holds_block(height) || !has_batches {
            break;
        }
        rebuilt.execute_and_certify(height);
        rebuilt.keep();
    }
    rebuilt
}

pub fn rebuilds(rig: &Rig) -> bool {
    let rebuilt = rebuild(rig);
    rebuilt.reader().head() == rig.reader().head()
        && rebuilt.store.epoch() == rig.store.epoch()
        && rebuilt.store.votes().unwrap().last() == rig.store.votes().unwrap().last()
}

fn vote(rig: &mut Rig) {
    let round = rig.reader().head().height.0;
    persist(rig, round, None);
}

/// A record that has the certificate of `round`, and a vote for `block`.
pub fn persist(rig: &mut Rig, round: u64, block: Option<Arc<Block>>) {
    let mut vote = rig.history.blocks[0].vote();
    vote.block.round = Round(round);
    let certified = Some(rig.history.network.certify(vote).into_inner());
    let (sequence, sync_info) = (round, SyncInfo { certified, ..SyncInfo::default() }.into());
    let record =
        tidewater_ordering::VotingRecord { sequence, rules: Default::default(), sync_info, block };
    let (epoch, keep_until, body) =
        (rig.store.epoch(), record.keep_until(), codec::encode(&record));
    rig.replica.votes.persist(vec![VotingRecord { epoch, keep_until, sequence, body }]).unwrap();
}

/// It archives every checkpoint.
pub fn voter(history: &History, height: u64) -> Rig<'_> {
    let options =
        Options { cache_bytes: 0, kept_segments: 1, history_per_checkpoint: 0, ..Options::tiny() };
    let mut rig = Rig::open_archiving(history, MemoryDisk::new(0), options, Some(Arc::default()));
    rig.run_sealed_to(height);
    vote(&mut rig);
    rig
}

/// Its archiver has yet to see the handover.
fn handed_over(rig: Rig<'_>) -> Rig<'_> {
    let (mut rig, handover) = execute_the_last(rig);
    enter(&mut rig, &handover);
    seal_and_go_on(&mut rig);
    vote(&mut rig);
    rig
}

fn in_a_new_epoch(history: &History) -> Rig<'_> {
    let mut rig = handed_over(voter(history, LAST.0 - 1));
    (0..3).for_each(|_| rig.tend());
    rig
}

pub fn harm(rig: &Rig, name: &str, is_lost: bool) {
    rig.objects().tamper(name, |bytes| bytes[90] ^= 1);
    rig.objects().objects.lock().retain(|it, _| !is_lost || !it.contains(name));
}

#[test]
fn a1_a_stop_is_clean_only_if_it_has_archived_all_whichever_read_fails() {
    let history = History::new();
    let rig = voter(&history, HEIGHT);
    let before = rig.objects().objects.lock().clone();
    for reads in 0.. {
        *rig.objects().objects.lock() = before.clone();
        let disk = MemoryDisk::new(0);
        disk.restore(&rig.disk.image());
        let mut copy = started(&rig, disk);
        copy.run_to(HEIGHT);
        copy.disk.fail_one_read(reads);
        let is_clean = stops(&copy);
        if copy.disk.cancel_read_failure() {
            return assert!(reads > 10 && is_clean && rebuilds(&copy));
        }
        assert!(!is_clean || rebuilds(&copy), "read {reads}");
    }
}

#[test]
fn a1_a_stop_is_not_clean_if_an_executed_batch_is_spoiled_even_after_a_start() {
    let history = History::new();
    let mut rig = voter(&history, HEIGHT);
    let batch = history.batches_of(&history.block(Height(HEIGHT - 1))).remove(0);
    spoil_in_the_log(&rig, batch.payload());
    assert!(!stops(&rig));
    rig = rig.after_power_loss(0);
    assert!(!stops(&rig));
    rig.run_to(HEIGHT);
    assert!(stops(&rig) && rebuilds(&rig));
}

fn spoil_in_the_log(rig: &Rig, wanted: &[u8]) {
    for name in rig.files("segment-") {
        let spoil = |bytes: &mut Vec<u8>| {
            let found = bytes.windows(wanted.len()).position(|it| it == wanted);
            found.into_iter().for_each(|at| bytes[at] ^= 1);
        };
        rig.disk.tamper(&name, spoil).unwrap();
    }
}

#[test]
fn w10_the_last_sealed_block_is_written_again_from_its_chunk() {
    let history = History::new();
    let mut rig = voter(&history, HEIGHT);
    let sealed = rig.store.newest_seal().unwrap().statement.seal.height;
    spoil_in_the_log(&rig, &tidewater_protocol::codec::encode(&history.block(sealed)));
    assert!(!stops(&rig));
    (0..20).for_each(|_| rig.tend());
    assert!(stops(&rig) && rebuilds(&rig));
}

/// As when the archive has gone away between the blocks of an ending and their batches.
pub fn with_bare_commits(rig: &mut Rig) {
    let blocks = &rig.history.blocks[rig.reader().head().height.0 as usize..HEIGHT as usize];
    assert!(rig.write([Write::Commit(rig.history.network.commit(blocks))]));
}

#[test]
fn a3_an_ending_without_batches_or_votes_hides_none_that_has_them() {
    let history = History::new();
    let rig = voter(&history, HEIGHT);
    assert!(stops(&rig));
    let mut unfinished = Rig::archiving(&history, rig.objects());
    unfinished.run_sealed_to(HEIGHT - 2);
    with_bare_commits(&mut unfinished);
    assert!(stops(&unfinished) && rig.archive().endings().unwrap().len() == 2);
    assert!(rebuilds(&rig));
    assert_eq!(ArchivedHistory::open(rig.archive()).unwrap().height().unwrap(), Height(HEIGHT));
}

#[test]
fn a3_a_restored_folder_that_has_taken_up_only_the_commits_gets_the_rest_next_time() {
    let history = History::new();
    let (rig, mut restored) = (voter(&history, HEIGHT), voter(&history, HEIGHT - 2));
    assert!(stops(&rig));
    with_bare_commits(&mut restored);
    let (store, chunks) = open(&rig, &restored.disk);
    take_up_all(&store, chunks.table(), &rig.archive(), history.network.committee.clone(), None)
        .unwrap();
    assert!(
        history.block(Height(HEIGHT)).batches().iter().all(|it| store.holds_batch(it.digest()))
    );
    assert_eq!(store.votes().unwrap().last(), rig.store.votes().unwrap().last());
}

#[test]
fn a3_an_ending_of_an_epoch_that_was_undone_hides_no_later_one() {
    let history = handovers::history();
    let (_, handover) = execute_the_last(Rig::at(&history, LAST.0 - 1));
    let mut trusting = voter(&history, 3);
    enter(&mut trusting, &handover);
    vote(&mut trusting);
    let is_clean = stops(&trusting);
    let mut rig = Rig::archiving(&history, trusting.objects());
    rig.run_sealed_to(HEIGHT);
    vote(&mut rig);
    assert!(stops(&rig) && rig.archive().endings().unwrap()[0].0 == Height(3));
    assert!(rebuilds(&rig) && !is_clean);
    assert_eq!(ArchivedHistory::open(rig.archive()).unwrap().height().unwrap(), Height(HEIGHT));
}

#[test]
fn a1_a_start_does_not_begin_the_ten_minutes_anew() {
    let history = History::new();
    let mut rig = voter(&history, HEIGHT).after_power_loss(0);
    rig.run_to(HEIGHT);
    rig.tend();
    assert!(rebuilds(&rig));
    let mut rig = rig.after_power_loss(0);
    rig.tend();
    assert_eq!(rig.archive().endings().unwrap().len(), 1);
}

#[test]
fn a6_whichever_object_is_lost_or_spoiled_a_member_that_is_whole_can_be_rebuilt() {
    let history = handovers::history();
    let peer = in_a_new_epoch(&history);
    let names = Vec::from_iter(peer.objects().objects.lock().keys().cloned());
    for kind in ["/handovers/", "/seals/", "/checkpoints/", "/state/", "/chunks/"] {
        assert!(names.iter().any(|it| it.contains(kind)), "{kind}");
    }
    for (name, is_lost) in names.iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut rig = in_a_new_epoch(&history);
        harm(&rig, name, is_lost);
        let archiver = rig.archiver.take();
        assert!(!rig.stays() || rebuild(&rig).reader().head().height == LAST, "{name}");
        rig.archiver = archiver;
        rig.mend(&peer);
        let rebuilt = rebuild(&rig);
        assert_eq!((rebuilt.store.epoch(), rebuilt.reader().head().height), (Epoch(1), LAST));
        assert!(stops(&rig) && rebuilds(&rig), "{name}");
    }
}

#[test]
fn a6_a_replaced_archive_gets_its_handovers_and_no_key_is_erased_meanwhile() {
    let history = handovers::history();
    let [mut rig, peer] = [(); 2].map(|()| in_a_new_epoch(&history));
    let archiver = rig.archiver.take().unwrap();
    rig.objects().objects.lock().clear();
    assert!(!rig.stays());
    assert_eq!(archiver.archived_epoch(), Epoch(0));
    rig.archiver = Some(archiver);
    rig.mend(&peer);
    assert_eq!(rig.archiver.as_ref().unwrap().archived_epoch(), Epoch(1));
    assert_eq!(rebuild(&rig).store.epoch(), Epoch(1));
}

#[test]
fn a5_chunks_that_lead_to_a_handover_need_no_seal() {
    let history = handovers::history();
    for archived in [0, 20] {
        let mut rig = voter(&history, archived);
        rig.run_to(LAST.0 - 1);
        let mut rig = handed_over(rig);
        (0..3).for_each(|_| rig.tend());
        let (_, seal) = rig.archive().seals().unwrap().next().unwrap().unwrap();
        harm(&rig, &seal, true);
        assert!(rig.archive().endings().unwrap().is_empty());
        assert_eq!(rebuild(&rig).reader().head(), rig.reader().head());
    }
}

#[test]
fn an_audit_says_that_a_lost_handover_is_missing() {
    let history = handovers::history();
    let (rig, network) = (in_a_new_epoch(&history), &history.network);
    harm(&rig, "/handovers/", true);
    let mut source = ArchivedHistory::open(rig.archive()).unwrap();
    let audit = Audit::new(network.committee.clone(), &network.opening_balances);
    let finding = audit.run(&mut source, LAST, |_| {}).unwrap_err().finding;
    assert!(matches!(finding, Finding::MissingHandover(Epoch(1))), "{finding}");
}

#[test]
fn w10_a_start_takes_a_handover_that_the_folder_has_lost_from_the_archive() {
    let history = handovers::history();
    let rig = in_a_new_epoch(&history);
    rig.disk.remove(&rig.files("handover-")[0]).unwrap();
    assert_eq!(started(&rig, rig.disk.clone()).store.epoch(), Epoch(1));
}

#[test]
fn w10_a_sheet_that_no_peer_supplies_is_made_from_the_archive() {
    let history = History::new();
    let mut rig = voter(&history, HEIGHT);
    let chunks = rig.reader().history().clone();
    let (table, model) = (chunks.table(), chunks.table().newest().unwrap());
    table
        .append((table.count()..=GROUP_CUTS).map(|it| Cut { number: CutNumber(it), ..model }))
        .unwrap();
    (0..3).for_each(|_| rig.tend());
    rig.disk.remove(&rig.files("sheet-")[0]).unwrap();
    assert!(!rig.stays());
    (0..30).for_each(|_| rig.tend());
    assert!(table.missing_sheets(Caching::Bypassed).is_empty());
}

#[test]
fn w15_a_review_saves_the_identity_again_if_either_copy_is_lost() {
    let history = History::new();
    let mut rig = Rig::aged(&history);
    for spoiled in [Some(9), Some(4_096 + 9), None] {
        match spoiled {
            Some(at) => rig.disk.tamper("identity", |bytes| bytes[at] ^= 1).unwrap(),
            None => rig.disk.remove("identity").and_then(|()| rig.disk.sync_names()).unwrap(),
        }
        assert!(rig.stays());
        rig = rig.after_power_loss(0);
        rig.run_to(BLOCKS);
    }
}

#[test]
fn w15_a_review_that_cannot_go_on_ends_whole() {
    let history = History::new();
    let mut rig = Rig::aged(&history);
    rig.disk.remove("identity").unwrap();
    rig.disk.set_capacity(Some(0));
    rig.now += Duration::from_secs(600);
    (0..9).for_each(|_| rig.tend());
    assert!(!rig.is_whole());
    rig.disk.set_capacity(None);
    (0..3).for_each(|_| rig.tend());
    assert!(rig.is_whole());
    rig.assert_stands_alone();
}

/// The next start could make it again (W17).
#[test]
fn a1_a_stop_is_not_clean_while_only_the_write_log_has_a_lost_chunk() {
    let history = History::new();
    let mut rig = voter(&history, HEIGHT);
    let name = rig.chunk_name(rig.cuts().len() - 1);
    harm(&rig, &name, true);
    rig.disk.remove(&name).unwrap();
    assert!(!stops(&rig));
    assert!(!rig.stays());
    rig.mend(&voter(&history, HEIGHT));
    assert!(stops(&rig));
}
