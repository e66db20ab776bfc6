//! Copy early, delete late, with a store that fails in every way that it can.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use tidewater_history::{
    Archive, Archiver, BlockRecord, Caching, Chunk, ChunkWriter, FileId, GROUP_CUTS, History, Item,
    Shelf, Work,
};
use tidewater_lab_disk::{MemoryDisk, MemoryObjects, ObjectFaults};
use tidewater_ledger::{ExecutedBlock, Ledger};
use tidewater_protocol::{BlockRef, BlockResults, Cut, CutNumber, Epoch, Height, Position, Seal};
use tidewater_storage::{Identity, Options, Store};
use tidewater_testkit::{START, TestNetwork};

struct Validator {
    network: TestNetwork,
    disk: MemoryDisk,
    objects: Arc<MemoryObjects>,
    archive: Arc<Archive>,
    store: Store,
    history: Arc<History>,
    tip: (BlockRef, BlockResults),
    now: Cell<Duration>,
}

impl Validator {
    fn new(objects: Arc<MemoryObjects>) -> Self {
        let (network, disk) = (TestNetwork::new(4), MemoryDisk::new(0));
        let identity = Identity { network: network.committee.network(), owner: 0 };
        let store = Store::open(Arc::new(disk.clone()), identity, Options::tiny()).unwrap();
        let archive = Arc::new(Archive::new(objects.clone(), identity, [1; 32]));
        let shelf = Shelf::new(Arc::new(disk.clone()), 0);
        let history = Arc::new(History::open(shelf, Some(archive.clone())));
        let genesis = *Ledger::new(&network.committee, &network.opening_balances).head();
        let tip = (network.committee.root(), genesis);
        Self { network, disk, objects, archive, store, history, tip, now: Cell::default() }
    }

    fn with_cuts<const COUNT: usize>() -> (Self, [FileId; COUNT]) {
        let mut validator = Self::new(Arc::default());
        let chunks = [(); COUNT].map(|()| validator.cut());
        (validator, chunks)
    }

    fn commit(&mut self) -> BlockRecord {
        let block = self.network.block(
            self.tip.0,
            START + Duration::from_secs(self.tip.0.height.0 + 1),
            &[],
        );
        self.store.put_commit(&self.network.commit(std::slice::from_ref(&block))).unwrap();
        let results = *ExecutedBlock::new(&block, Position(0), Vec::new()).results();
        self.tip = (block.reference(), results);
        BlockRecord { block, results, batches: Vec::new(), books: Default::default() }
    }

    /// Adds a sealed cut of one empty block.
    fn cut(&mut self) -> FileId {
        let (chunk, seal) = self.unsealed_cut();
        self.store.put_seal(&self.network.certify(seal.vote(Epoch(0)))).unwrap();
        chunk
    }

    fn unsealed_cut(&mut self) -> (FileId, Seal) {
        let history = self.history.clone();
        let mut writer = ChunkWriter::new(CutNumber(history.table().count()), &self.tip.1);
        writer.add_block(&self.commit());
        let (cut, bytes) = writer.finish(Epoch(0));
        let mut draft = history.shelf().draft("chunk").unwrap();
        draft.append(&bytes).and_then(|()| draft.publish(FileId::chunk(&cut))).unwrap();
        history.table().append([cut]).unwrap();
        (FileId::chunk(&cut), history.table().seal(cut.number).unwrap().unwrap())
    }

    fn archiver(&self, local_bytes: u64) -> Archiver {
        Archiver::new(self.archive.clone(), self.history.clone(), self.store.clone(), local_bytes)
    }

    /// Returns how many steps failed.
    fn run(&self, archiver: &Archiver, seconds: u32) -> usize {
        let mut failures = 0;
        for _ in 0..seconds {
            self.now.set(self.now.get() + Duration::from_secs(1));
            let steps = std::iter::repeat_with(|| archiver.step(self.now.get()));
            let errors =
                steps.take_while(|it| !matches!(it, Ok(Work::None))).filter_map(Result::err);
            failures += errors.inspect(|error| assert!(!error.is_fatal(), "{error}")).count();
        }
        failures
    }

    fn is_local(&self, id: FileId) -> bool {
        self.history.shelf().has(id)
    }

    fn is_archived(&self, id: FileId) -> bool {
        self.archive.pages(id, Caching::Bypassed).check().is_ok()
    }

    fn newest_seal(&self) -> Option<u64> {
        self.archive.seals().unwrap().next().map(|it| it.unwrap().0.0)
    }
}

#[test]
fn a1_a_chunk_is_copied_at_its_cut_and_stays_until_its_room_is_needed() {
    let (validator, chunks) = Validator::with_cuts::<5>();
    assert_eq!(validator.run(&validator.archiver(u64::MAX), 1), 0);
    assert!(chunks.iter().all(|id| validator.is_archived(*id) && validator.is_local(*id)));
    assert_eq!(validator.newest_seal(), Some(4));

    let puts = validator.objects.requests.lock().puts;
    validator.run(&validator.archiver(2 * chunks[0].size_bytes), 1);
    assert_eq!(chunks.map(|id| validator.is_local(id)), [false, false, false, true, true]);
    assert_eq!(validator.objects.requests.lock().puts, puts, "a start stores nothing again");
    validator.history.read(chunks[0], Caching::Allowed, Chunk::check).unwrap();
}

#[test]
fn a2_no_fault_of_the_store_costs_a_local_copy_and_none_lasts_longer_than_itself() {
    let sound = ObjectFaults::default;
    for faults in [
        ObjectFaults { is_unreachable: true, ..sound() },
        ObjectFaults { is_careless: true, ..sound() },
        ObjectFaults { is_forgetful: true, ..sound() },
        ObjectFaults { is_full: true, ..sound() },
        ObjectFaults { unreadable: Some(String::new()), ..sound() },
        ObjectFaults { unmounted: vec![true; 100_000].into(), ..sound() },
    ] {
        let (validator, [old, _]) = Validator::with_cuts();
        let archiver = validator.archiver(0);
        *validator.objects.faults.lock() = faults;
        assert!(validator.run(&archiver, 60) > 0 && validator.is_local(old));

        *validator.objects.faults.lock() = sound();
        validator.run(&archiver, 120);
        assert!(validator.is_archived(old) && !validator.is_local(old));
        assert_eq!(validator.newest_seal(), Some(1));
    }
}

#[test]
fn a2_a_mount_that_is_away_for_any_few_calls_hides_no_chunk() {
    for pattern in 0..1 << 10 {
        let (validator, [old, _]) = Validator::with_cuts();
        validator.objects.faults.lock().unmounted =
            (0..40).map(|call| pattern >> (call / 4) & 1 == 1).collect();
        validator.run(&validator.archiver(0), 100);
        validator.objects.faults.lock().unmounted.clear();
        assert!(validator.is_local(old) || validator.is_archived(old), "{pattern:b}");
    }
}

#[test]
fn a2_a_copy_that_is_spoiled_behind_the_cache_is_stored_again_before_the_local_one_goes() {
    let (mut validator, [old]) = Validator::with_cuts();
    let archiver = validator.archiver(0);
    validator.run(&archiver, 1);
    validator.objects.warm_cache();
    validator.objects.tamper(&old.name(), |bytes| bytes[9] ^= 1);
    validator.cut();
    validator.run(&archiver, 10);
    assert!(validator.is_archived(old) && !validator.is_local(old));
}

#[test]
fn a_spoiled_local_copy_goes_to_repair_and_not_to_the_archive() {
    let (validator, [id]) = Validator::with_cuts();
    validator.disk.tamper(&id.name(), |bytes| bytes[9] ^= 1).unwrap();
    validator.run(&validator.archiver(0), 3);
    assert!(validator.objects.objects.lock().is_empty(), "nor is a seal stored before its chunk");
    assert_eq!(validator.history.take_failures()[0].0, id);
}

#[test]
fn a_chunk_that_has_just_read_back_is_checked_on_its_way_to_the_archive_and_there() {
    let (validator, [id]) = Validator::with_cuts();
    let archiver = validator.archiver(u64::MAX);
    let flip = || validator.disk.tamper(&id.name(), |bytes| bytes[9] ^= 1).unwrap();
    validator.history.shelf().sample_new(id, 0).unwrap();
    flip();
    assert!(validator.run(&archiver, 3) > 0 && validator.objects.objects.lock().is_empty());

    flip();
    validator.objects.faults.lock().is_careless = true;
    assert!(validator.run(&archiver, 3) > 0 && validator.newest_seal().is_none());

    validator.objects.faults.lock().is_careless = false;
    validator.run(&archiver, 10);
    assert!(validator.is_archived(id) && validator.newest_seal() == Some(0));
}

#[test]
fn a1_the_backlog_grows_with_each_cut_and_as_the_disk_fills_although_no_thread_is_free_to_survey() {
    let (mut validator, [chunk]) = Validator::with_cuts();
    let archiver = validator.archiver(u64::MAX);
    validator.run(&archiver, 1);
    let leave = |validator: &Validator, chunks: u64| {
        let free_bytes = 4 * Options::tiny().reserve_bytes + chunks * chunk.size_bytes;
        validator.disk.set_capacity(Some(validator.disk.used_bytes() + free_bytes));
    };
    leave(&validator, 20);
    assert!(archiver.backlog() < 0.01);
    (0..5).for_each(|_| _ = validator.cut());
    leave(&validator, 20);
    assert!((0.5..0.51).contains(&archiver.backlog()));
    leave(&validator, 10);
    assert!(archiver.backlog() >= 1.0);
    validator.run(&archiver, 2);
    assert!(archiver.backlog() < 0.01);
}

#[test]
fn what_the_archive_has_lost_is_stored_again_within_an_hour() {
    let (validator, _) = Validator::with_cuts::<2>();
    let archiver = validator.archiver(u64::MAX);
    validator.run(&archiver, 1);
    let before = std::mem::take(&mut *validator.objects.objects.lock());
    validator.run(&archiver, 3_602);
    let after = validator.objects.objects.lock();
    assert!(before.iter().all(|(name, bytes)| after.get(name) == Some(bytes)));
}

#[test]
fn a_backup_or_a_second_process_changes_no_object() {
    let (first, _) = Validator::with_cuts::<3>();
    first.run(&first.archiver(0), 1);
    let before = first.objects.objects.lock().clone();
    let mut second = Validator::new(first.objects.clone());
    for _ in 0..4 {
        second.cut();
        second.run(&second.archiver(0), 1);
    }
    let after = first.objects.objects.lock();
    assert!(before.iter().all(|(name, bytes)| after.get(name) == Some(bytes)));
}

#[test]
fn a1_the_last_blocks_of_a_halted_network_are_archived_within_ten_minutes_and_once() {
    let (mut validator, [_]) = Validator::with_cuts();
    let archiver = validator.archiver(u64::MAX);
    let last = validator.commit().block;
    for seconds in [599, 3_600] {
        validator.run(&archiver, seconds);
        let [(Height(2), name)] = &validator.archive.endings().unwrap()[..] else { panic!() };
        let holds_it =
            |item| matches!(item, Ok(Item::Blocks(blocks, Some(_))) if blocks.contains(&last));
        assert!(validator.archive.items(name).any(holds_it));
    }
}

#[test]
fn every_cut_is_in_the_newest_seal_or_in_a_full_group() {
    let mut validator = Validator::new(Arc::default());
    let chunks: Vec<_> = (0..GROUP_CUTS + 2).map(|_| validator.cut()).collect();
    validator.run(&validator.archiver(u64::MAX), 1);
    let (_, name) = validator.archive.seals().unwrap().next().unwrap().unwrap();
    let Some(Ok(Item::Cuts(newest))) = validator.archive.items(&name).nth(1) else { panic!() };
    let cuts = [validator.archive.cuts(0).unwrap(), newest].concat();
    assert_eq!(Vec::from_iter(cuts.iter().map(FileId::chunk)), chunks);
    assert_eq!(
        Vec::from_iter((0..3).flat_map(|it| validator.archive.list_chunks(it).unwrap())),
        chunks
    );
}

#[test]
fn an_item_with_a_spoiled_length_is_refused_without_reading_on() {
    let (validator, [_]) = Validator::with_cuts();
    validator.run(&validator.archiver(0), 1);
    let (_, name) = validator.archive.seals().unwrap().next().unwrap().unwrap();
    validator.objects.tamper(&name, |bytes| *bytes = vec![0xff; 4 << 20]);
    let before = validator.objects.requests.lock().gets;
    assert!(validator.archive.items(&name).next().unwrap().is_err());
    assert_eq!(validator.objects.requests.lock().gets, before + 1);
}

#[test]
fn a_start_reads_few_objects_of_a_long_table_and_still_mends_all_in_turn() {
    let (validator, [_]) = Validator::with_cuts();
    let (table, objects) = (validator.history.table(), &validator.objects);
    let model = table.newest().unwrap();
    table.append((1..80 * GROUP_CUTS).map(|it| Cut { number: CutNumber(it), ..model })).unwrap();
    validator.run(&validator.archiver(u64::MAX), 1);

    objects.objects.lock().retain(|name, _| !name.ends_with("table/000000004"));
    objects.tamper("table/000000005", |it| it[100] ^= 1);
    let (archiver, gets) = (validator.archiver(u64::MAX), objects.requests.lock().gets);
    validator.run(&archiver, 1);
    assert!(objects.requests.lock().gets - gets < 40);
    assert!(validator.archive.cuts(4).is_ok());
    for _ in 0..4 {
        validator.now.set(validator.now.get() + Duration::from_secs(3_600));
        validator.run(&archiver, 1);
    }
    assert!(validator.archive.cuts(5).is_ok());

    // Restarts do not begin the turns anew, and an object that was cut short waits for none.
    objects.tamper("table/00000001", |it| it[100] ^= 1);
    for hour in 0..4 {
        objects.tamper("table/00000002", |it| it.truncate(4_096));
        let last_timestamp = model.last_timestamp + Duration::from_secs(3_600 * hour);
        table.append([Cut { number: CutNumber(table.count()), last_timestamp, ..model }]).unwrap();
        validator.run(&validator.archiver(u64::MAX), 1);
    }
    assert!((10..30).all(|group| validator.archive.cuts(group).is_ok()));
}

#[test]
fn a1_a_block_is_archived_within_ten_minutes_although_an_earlier_seal_comes_meanwhile() {
    let (mut validator, [_]) = Validator::with_cuts();
    let archiver = validator.archiver(u64::MAX);
    validator.run(&archiver, 1);
    let seal = validator.unsealed_cut().1;
    validator.commit();
    validator.run(&archiver, 300);
    validator.store.put_seal(&validator.network.certify(seal.vote(Epoch(0)))).unwrap();
    validator.run(&archiver, 299);
    assert_eq!(validator.newest_seal(), Some(1));
    assert!(matches!(validator.archive.endings().unwrap()[..], [(Height(3), _)]));
}
