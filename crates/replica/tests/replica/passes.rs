//! W12, A2: a new chunk is read back once, and no copy goes before another has been read in full.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tidewater_archive::ArchiveConfig;
use tidewater_history::{Archive, Archiver, Caching, FileId, Work};
use tidewater_lab_disk::{Controls, FaultyDisk, MemoryDisk};
use tidewater_protocol::{Block, Cut, Epoch, Height};
use tidewater_replica::Replica;
use tidewater_storage::disk::Folder;
use tidewater_storage::{Identity, Options, Store};
use tidewater_testkit::TestNetwork;
use tidewater_validator::Write;

use crate::history::{BLOCKS, History};
use crate::rig::Rig;

/// In a batch that no sample reads.
pub const HIDDEN_BYTE: usize = 300_000;

/// A cut has about 700 kB, and takes 35 s.
pub fn heavy() -> History {
    History::of(TestNetwork::with_cuts(4, 700)).made_heavy()
}

fn keeping_its_chunks(history: &History) -> Rig<'_> {
    let options = Options { cache_bytes: 64 << 20, kept_segments: 1, ..Options::tiny() };
    let mut rig = Rig::open_archiving(history, MemoryDisk::new(0), options, Some(Arc::default()));
    let chunks = rig.reader().history().clone();
    rig.archiver = Some(Archiver::new(rig.archive().into(), chunks, rig.store.clone(), u64::MAX));
    rig
}

fn run_to_next_cut(rig: &mut Rig) -> Cut {
    let count = rig.cuts().len();
    while rig.cuts().len() == count {
        rig.run_to(rig.reader().head().height.0 + 1);
    }
    rig.seal();
    rig.cuts()[count]
}

#[test]
fn w12_the_archivers_read_of_a_new_chunk_is_the_only_one() {
    let history = heavy();
    let mut rig = keeping_its_chunks(&history);
    rig.tend();
    let before = rig.disk.read_bytes();
    rig.run_sealed_to(100);
    let size_bytes: u64 = rig.cuts().iter().map(|cut| cut.chunk_size_bytes).sum();
    let passes = (rig.disk.read_bytes() - before) as f64 / size_bytes as f64;
    assert!((1.0..1.5).contains(&passes), "{passes}");
    assert!(rig.store.first_block_from(Height(0)) > Some(Height(70)));
}

#[test]
fn w12_trimming_reads_a_chunk_itself_once_the_archiver_is_a_minute_late_or_the_disk_is_short() {
    let history = heavy();
    for is_short in [false, true] {
        let mut rig = keeping_its_chunks(&history);
        let [first, _] = [(); 2].map(|()| run_to_next_cut(&mut rig));
        rig.keep();
        assert!(rig.store.holds_block(Height(1)));
        match is_short {
            true => rig.disk.set_capacity(Some(rig.disk.used_bytes() + (512 << 10))),
            false => rig.run_to(first.last_height.0 + 12),
        }
        rig.keep();
        assert!(!rig.store.holds_block(Height(1)));
    }
}

#[test]
fn w12_the_log_stays_no_further_behind_than_a_late_archiver_is() {
    let history = History::new();
    let mut rig = keeping_its_chunks(&history);
    let cuts = [(); 9].map(|()| run_to_next_cut(&mut rig));
    rig.keep();
    let (archiver, archive) = (rig.archiver.take().unwrap(), rig.archive());
    while archive.list_chunks(0).unwrap().len() < 5 {
        archiver.step(Duration::ZERO).unwrap();
    }
    rig.keep();
    assert!(!rig.store.holds_block(cuts[2].last_height));
    assert!(rig.store.holds_block(cuts[5].first_height));
}

#[test]
fn w17_a_chunk_whose_only_read_comes_late_and_fails_is_made_again_without_peers() {
    // Its cuts come every 3.5 s, so many pass during the archiver's turn.
    let history = History::new();
    let (peer, nobody) = (Rig::at(&history, BLOCKS), Rig::at(&history, 0));
    let mut rig = keeping_its_chunks(&history);
    rig.run_sealed_to(30);
    let cut = run_to_next_cut(&mut rig);
    rig.disk.tamper(&FileId::chunk(&cut).name(), |it| it[5_000] ^= 1).unwrap();
    rig.run_to(BLOCKS);
    rig.seal();
    rig.keep();
    (0..90).for_each(|_| _ = rig.supply(&nobody));
    assert!(rig.is_restartable && rig.store.holds_block(cut.first_height));

    let mut rig = rig.after_power_loss(0);
    rig.mend(&nobody);
    assert_eq!(rig.cuts(), peer.cuts());
    rig.assert_stands_alone();
}

#[test]
fn w12_a_power_loss_does_not_let_an_unread_chunk_pass_for_a_read_one() {
    let history = heavy();
    let mut rig = keeping_its_chunks(&history);
    let [first, _] = [(); 2].map(|()| run_to_next_cut(&mut rig));
    rig.disk.tamper(&FileId::chunk(&first).name(), |it| it[HIDDEN_BYTE] ^= 1).unwrap();
    rig.store.sync().unwrap();
    let mut rig = rig.after_power_loss(0);
    rig.run_sealed_to(50);
    assert!(rig.store.holds_block(Height(1)) && !rig.is_whole());
}

#[test]
fn a2_a_page_that_goes_bad_in_the_archive_is_found_before_the_local_one_goes() {
    let history = heavy();
    let mut rig = Rig::archiving(&history, Arc::default());
    let id = FileId::chunk(&run_to_next_cut(&mut rig));
    rig.tend();
    rig.objects().tamper(&id.name(), |it| it[HIDDEN_BYTE] ^= 1);
    run_to_next_cut(&mut rig);
    (0..5).for_each(|_| rig.tend());
    assert!(!rig.reader().history().shelf().has(id));
    rig.archive().pages(id, Caching::Bypassed).check().unwrap();
}

/// Its archiver has just stored a copy of this new chunk with a bad page, which no sample reads.
fn after_a_bad_copy(history: &History) -> (Rig<'_>, Archiver, FileId) {
    let mut rig = keeping_its_chunks(history);
    rig.tend();
    let id = FileId::chunk(&run_to_next_cut(&mut rig));
    rig.objects().faults.lock().is_careless = true;
    let (archiver, archive) = (rig.archiver.take().unwrap(), rig.archive());
    let has_failed = (10..100).map(Duration::from_secs).find_map(|now| {
        let step = archiver.step(now);
        (!archive.list_chunks(0).unwrap().is_empty()).then_some(step.is_err())
    });
    assert_eq!(has_failed, Some(true));
    rig.objects().faults.lock().is_careless = false;
    (rig, archiver, id)
}

#[test]
fn a1_a_new_copy_with_a_bad_page_that_no_sample_reads_is_stored_again() {
    let history = heavy();
    let (rig, archiver, id) = after_a_bad_copy(&history);
    (100..120).for_each(|second| _ = archiver.step(Duration::from_secs(second)));
    rig.archive().pages(id, Caching::Bypassed).check().unwrap();
}

/// Unlike that of a stop, this archiver does not also read the first 64 MiB just in case.
fn assert_that_the_next_archiver_mends(rig: &Rig, id: FileId) {
    let chunks = rig.reader().history().clone();
    let next = Archiver::new(rig.archive().into(), chunks, rig.store.clone(), u64::MAX);
    (0..20).for_each(|second| _ = next.step(Duration::from_secs(second)));
    assert!(!next.is_behind());
    rig.archive().pages(id, Caching::Bypassed).check().unwrap();
}

#[test]
fn a1_a_listing_does_not_vouch_for_a_copy_that_has_not_read_back_before_a_stop_or_a_crash() {
    let history = heavy();
    for has_crashed in [false, true] {
        let (rig, _, id) = after_a_bad_copy(&history);
        rig.store.sync().unwrap();
        let rig = if has_crashed { rig.after_power_loss(0) } else { rig };
        assert_that_the_next_archiver_mends(&rig, id);
    }
}

#[test]
fn a1_a_listing_does_not_vouch_for_a_sealed_copy_that_was_found_damaged_before_a_stop() {
    let history = heavy();
    let mut rig = keeping_its_chunks(&history);
    let [id, _] = [(); 2].map(|()| FileId::chunk(&run_to_next_cut(&mut rig)));
    rig.tend();
    rig.objects().tamper(&id.name(), |it| it[HIDDEN_BYTE] ^= 1);
    let chunks = rig.reader().history().clone();
    let deleting = Archiver::new(rig.archive().into(), chunks, rig.store.clone(), 0);
    assert!((0..50).any(|_| deleting.step(Duration::ZERO).is_err()));
    assert_that_the_next_archiver_mends(&rig, id);
}

/// A validator on a real disk, with its archive beside its data folder.
pub struct InFolders {
    pub root: tempfile::TempDir,
    pub controls: Controls,
    pub archive: Arc<Archive>,
    pub chunks: Arc<tidewater_history::History>,
    pub store: Store,
    pub archiver: Archiver,
    pub replica: Replica,
}

impl InFolders {
    pub fn new(network: &TestNetwork, local_bytes: u64, is_marked: bool) -> Self {
        let root = tempfile::tempdir().unwrap();
        let identity = Identity { network: network.committee.network(), owner: 0 };
        let mut config = ArchiveConfig { needs_marker: !is_marked, ..ArchiveConfig::default() };
        config.resolve_paths(root.path());
        config.begin(&Archive::prefix_of(identity)).unwrap();
        let archive = Arc::new(Archive::new(config.objects().unwrap(), identity, [0; 32]));
        let data = Arc::new(Folder::open(root.path().join("data")).unwrap());
        let controls = Controls::default();
        let data = Arc::new(FaultyDisk::new(data, &controls));
        let store = Store::open(data, identity, Options::tiny()).unwrap();
        let chunks = tidewater_history::History::beside(&store, Some(archive.clone()));
        let archiver = Archiver::new(archive.clone(), chunks.clone(), store.clone(), local_bytes);
        let (committee, opening) = (network.committee.clone(), &network.opening_balances);
        let replica = Replica::open(store.clone(), chunks.clone(), committee, opening).unwrap();
        Self { root, controls, archive, chunks, store, archiver, replica }
    }

    /// Gives the chunk, if the block ends a cut.
    pub fn run(&mut self, history: &History, block: &Arc<Block>) -> Option<FileId> {
        let (network, replica) = (&history.network, &mut self.replica);
        let mut writes = Vec::from_iter(history.batches_of(block).into_iter().map(Write::Batch));
        writes.push(Write::Commit(network.commit(std::slice::from_ref(block))));
        replica.writer.write(writes).unwrap();
        replica.executor.execute(block.clone()).unwrap();
        replica.cutter.finish_due_cuts().unwrap();
        let seal = replica.cutter.take_seal()?;
        replica.writer.write(vec![Write::Seal(network.certify(seal.vote(Epoch(0))))]).unwrap();
        Some(FileId::chunk(&self.chunks.table().newest().unwrap()))
    }

    pub fn path_of(&self, id: FileId) -> PathBuf {
        self.root.path().join("data").join(id.name())
    }
}

#[test]
fn a2_only_a_chunk_without_local_room_is_moved_and_only_to_a_marked_folder() {
    let history = heavy();
    for (local_bytes, is_marked) in [(0, true), (0, false), (u64::MAX, true)] {
        let mut own = InFolders::new(&history.network, local_bytes, is_marked);
        let mut ids = Vec::new();
        for block in &history.blocks[..20] {
            let Some(id) = own.run(&history, block) else { continue };
            let now = Duration::from_secs(10 * block.height().0);
            while own.archiver.step(now).is_ok_and(|work| work != Work::None) {}
            ids.push(id);
            let names = fs::metadata(own.path_of(id)).unwrap().nlink();
            assert_eq!(names == 2, is_marked && local_bytes == 0);
        }
        assert_eq!(own.chunks.shelf().has(ids[0]), !is_marked || local_bytes > 0);
        fs::remove_dir_all(own.root.path().join("data")).unwrap();
        own.archive.pages(ids[0], Caching::Bypassed).check().unwrap();
    }
}

#[test]
fn a1_no_stop_is_clean_while_a_moved_chunk_has_a_bad_page_that_no_sample_reads() {
    let history = heavy();
    for (is_spoiled, has_crashed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut own = InFolders::new(&history.network, 0, true);
        let id = history.blocks.iter().find_map(|block| own.run(&history, block)).unwrap();
        let mut bytes = fs::read(own.path_of(id)).unwrap();
        bytes[HIDDEN_BYTE] ^= u8::from(is_spoiled);
        fs::write(own.path_of(id), bytes).unwrap();
        while own.archiver.step(Duration::ZERO).ok() != Some(Work::None) {}
        assert_eq!(fs::metadata(own.path_of(id)).unwrap().nlink(), 2);

        // A crash leaves nothing of the history's memory.
        let afresh = tidewater_history::History::beside(&own.store, Some(own.archive.clone()));
        let chunks = if has_crashed { afresh } else { own.chunks };
        // A stop has an archiver of its own. That also spot-checks files as small as this, so a plain one stands in.
        let next = Archiver::new(own.archive, chunks, own.store, u64::MAX);
        (0..60).for_each(|second| _ = next.step(Duration::from_secs(second)));
        assert_eq!(next.is_behind(), is_spoiled);
    }
}

#[test]
fn e13_the_chunker_may_rest_until_it_is_five_seconds_behind_and_holds_up_no_block() {
    let history = History::new();
    let options = Options { reserve_bytes: 0, ..Options::default() };
    let mut rig = Rig::open_with(&history, MemoryDisk::new(0), options);
    let mut chunker = rig.replica.cutter.take_chunker();
    for height in (1..=BLOCKS).map(Height) {
        assert!(rig.store_block(height));
        rig.execute_and_certify(height);
        assert_eq!(chunker.backlog() >= 1.0, height > Height(10), "{height}");
    }
    while chunker.step().unwrap() {}
    assert!(chunker.backlog() < 0.01);
    rig.keep();
    rig.assert_has_cuts_of(&Rig::at(&history, BLOCKS));
}
