//! A chunk gives back what execution made, for the price of a few small reads.

use std::sync::Arc;
use std::time::Duration;

use tidewater_history::{
    Archive, BatchRecord, BlockRecord, Caching, Chunk, ChunkWriter, FileId, FileKind, History,
    PageWriter, Pages, Place, Shelf,
};
use tidewater_lab_disk::{MemoryDisk, MemoryObjects, ObjectRequests};
use tidewater_ledger::{Bucket, ExecutedBatch, ExecutedBlock, Instruction, Ledger, fingerprint};
use tidewater_protocol::{Batch, BatchDigest, Cut, CutNumber, Epoch, Position, TransferOrder};
use tidewater_storage::Identity;
use tidewater_storage::disk::Objects;
use tidewater_testkit::{START, TestNetwork};

/// A first cut, and what it was made from.
pub struct Sample {
    pub cut: Cut,
    pub bytes: Vec<u8>,
    pub blocks: Vec<(BlockRecord, ExecutedBlock, Vec<Batch>)>,
}

impl Sample {
    /// Takes the sizes of each block's batches. Blocks are 100 ms apart, and deadlines 2 s ahead.
    /// Every fifth transfer is a repeat, and every seventh is rejected.
    pub fn of(sizes: &[&[u64]], memo_bytes: usize) -> Self {
        let network = TestNetwork::new(4);
        let mut ledger = Ledger::new(&network.committee, &network.opening_balances);
        let mut writer = ChunkWriter::new(CutNumber(0), ledger.head());
        let (mut parent, mut serial) = (network.committee.root(), 0);
        let (mut bytes, mut blocks, mut sealed) = (Vec::new(), Vec::new(), Vec::new());
        for (sizes, number) in sizes.iter().zip(1..) {
            let now = START + Duration::from_millis(100 * number);
            let mut transfer = |index: u64| {
                serial += u64::from(index % 5 != 4);
                let amount = if serial % 7 == 0 { u64::MAX - serial } else { 100 + serial };
                let (deadline, memo) = (now + Duration::from_secs(2), vec![0; memo_bytes]);
                network
                    .sign(serial % 5, &TransferOrder { deadline, memo, ..network.order(9, amount) })
            };
            let batch =
                |&size| network.batch(0, now, &Vec::from_iter((0..size).map(&mut transfer)));
            let batches: Vec<_> = sizes.iter().map(batch).collect();
            let block = network.block(parent, now, &batches);
            ledger.begin_block(&block);
            let first_position = ledger.tip().next_position();
            let (mut position, mut parts, mut records) = (first_position, Vec::new(), Vec::new());
            for batch in &batches {
                let lines = ledger.apply(&Instruction::all_of(batch));
                let part =
                    ExecutedBatch::new(position, batch.transfers().map(|it| it.id()), &lines);
                position = position + part.entries().len() as u64;
                records.push(BatchRecord::new(&part, &lines));
                writer.add_batch(batch, &records[parts.len()]);
                parts.push(part);
            }
            let executed = ExecutedBlock::new(&block, first_position, parts);
            ledger.finish_block(*executed.results());
            sealed.extend(ledger.sealed_by(&block));
            ledger.finalize();
            parent = block.reference();
            let record = BlockRecord {
                block,
                results: *executed.results(),
                batches: records,
                books: Default::default(),
            };
            writer.add_block(&record);
            bytes.extend(writer.take());
            blocks.push((record, executed, batches));
        }
        sealed.into_iter().for_each(|ids| writer.add_ids(ids.bucket, ids.sorted()));
        let (cut, rest) = writer.finish(Epoch(0));
        Self { cut, bytes: [bytes, rest].concat(), blocks }
    }

    fn open(&self) -> Chunk {
        Chunk::open(Pages::new(FileId::chunk(&self.cut), self.bytes.clone())).unwrap()
    }
}

#[test]
fn every_block_batch_receipt_and_id_reads_back_as_it_was_executed() {
    let sample = Sample::of(&[&[1, 40, 41][..], &[], &[200], &[5], &[]].repeat(60), 0);
    let (chunk, open_second) = (sample.open(), Bucket::at(sample.cut.last_timestamp));
    chunk.check().unwrap();
    assert_eq!(chunk.heights(), sample.cut.first_height..=sample.cut.last_height);
    for (record, executed, batches) in &sample.blocks {
        let height = record.results.height;
        assert_eq!(chunk.block(height).unwrap(), record.block);
        assert_eq!(chunk.results(height).unwrap(), record.results);
        let root = chunk.results_path(height).unwrap().root_from(record.results.leaf());
        assert_eq!(root, Some(sample.cut.results));
        assert!(batches.iter().all(|it| chunk.batch(it.digest()).unwrap().as_ref() == Some(it)));
        for entry in executed.entries() {
            let (bucket, position) = (Bucket::at(entry.id.deadline()), entry.position);
            let found = chunk.find_id(bucket, &fingerprint(&entry.id)).ok();
            assert_eq!(found, (bucket < open_second).then_some(Some(position)));
            let limit = [1, 2, 33, usize::MAX][position.0 as usize % 4];
            let fresh = Some(executed).filter(|_| position.0 % 3 == 0);
            let recent = record.run(position, limit, fresh, |it| chunk.batch(it.digest()).unwrap());
            for run in [chunk.run(position, limit).unwrap(), recent.unwrap()] {
                let last = run.count() - 1;
                assert!(last < limit && run.entry(0) == *entry && run.transfer(0).id() == entry.id);
                assert_eq!(Some(run.inclusion(last)), executed.inclusion(position + last as u64));
            }
        }
    }
    assert_eq!(chunk.batch(BatchDigest::MIN).unwrap(), None);
    assert!(chunk.run(sample.cut.next_position, 1).is_err());
    assert!(chunk.block(sample.cut.last_height.next()).is_err());
}

#[test]
fn e10_a_chunk_proves_absence_only_in_the_seconds_that_it_closed() {
    let sample = Sample::of(&[&[3][..]; 45], 0);
    let (chunk, open_second) = (sample.open(), Bucket::at(sample.cut.last_timestamp));
    for second in [0, open_second.0 - 3, open_second.0 - 1] {
        assert_eq!(chunk.find_id(Bucket(second), &[0x80; 16]).unwrap(), None);
    }
    assert!(chunk.find_id(open_second, &[0x80; 16]).is_err());
}

/// An archive that has these bytes for the sample's chunk, and has had no request.
fn archive_of(sample: &Sample, bytes: &[u8]) -> (Arc<Archive>, Arc<MemoryObjects>) {
    let identity = Identity { network: TestNetwork::new(1).committee.network(), owner: 0 };
    let (objects, id) = (Arc::<MemoryObjects>::default(), FileId::chunk(&sample.cut));
    let name = format!("{}/chunks/000000000/{}", Archive::prefix_of(identity), id.name());
    objects.put(&name, &mut [Ok(bytes.to_vec().into())].into_iter()).unwrap();
    (Arc::new(Archive::new(objects.clone(), identity, [0; 32])), objects)
}

#[test]
fn an_old_receipt_takes_a_few_small_reads_of_a_large_chunk_among_32_million() {
    let sample = Sample::of(&[&[1_900, 1_900][..]; 32], 350);
    let (archive, objects) = archive_of(&sample, &sample.bytes);
    let disk = MemoryDisk::new(0);
    let history = History::open(Shelf::new(Arc::new(disk.clone()), 0), Some(archive.clone()));
    let (entry, table) = (sample.blocks[3].1.entries().nth(2_000).unwrap(), history.table());
    crate::table::mock_ten_years_from(sample.cut, &history);
    let before_bytes = disk.read_bytes();
    let cut = table.by_time(Bucket::at(entry.id.deadline()).end()).unwrap().unwrap();
    assert_eq!([Some(cut), table.by_position(entry.position).unwrap()], [Some(sample.cut); 2]);
    table.results_path(Default::default(), cut.number, table.newest().unwrap().number).unwrap();
    let table_bytes = disk.read_bytes() - before_bytes;
    assert!(table.count() > 32_000_000 && table_bytes < 400_000, "{table_bytes}");
    let read = |chunk: &Chunk| {
        let position = chunk.find_id(Bucket::at(entry.id.deadline()), &fingerprint(&entry.id))?;
        let run = chunk.run(position.unwrap(), 1)?;
        chunk.results_path(run.results().height).map(|_| run.entry(0))
    };
    assert_eq!(history.read(FileId::chunk(&sample.cut), Caching::Allowed, read).unwrap(), *entry);
    let ObjectRequests { gets, got_bytes, .. } = *objects.requests.lock();
    assert!(gets <= 16 && got_bytes <= 128 << 10, "{gets} reads of {got_bytes} bytes");
    assert_eq!(history.take_failures(), []);
}

#[test]
fn a_peer_that_catches_up_from_the_archive_costs_requests_by_the_bytes_and_not_by_the_batches() {
    let sample = Sample::of(&[&[20, 20][..]; 200], 350);
    let (archive, objects) = archive_of(&sample, &sample.bytes);
    let history = History::open(Shelf::new(Arc::new(MemoryDisk::new(0)), 0), Some(archive.clone()));
    let id = FileId::chunk(&sample.cut);
    for height in (1..=200).map(tidewater_protocol::Height) {
        for header in
            history.read_on(id, Caching::Allowed, |chunk| chunk.block(height)).unwrap().batches()
        {
            let batch = history.read_on(id, Caching::Allowed, |chunk| chunk.batch(header.digest()));
            assert_eq!(batch.unwrap().unwrap().header(), header);
        }
    }
    assert!(id.size_bytes > 2 << 20);
    assert_eq!(objects.requests.lock().gets as u64, id.size_bytes.div_ceil(2 << 20));
}

#[test]
fn a_damaged_local_copy_is_noted_and_the_archive_answers() {
    let (sample, disk) = (Sample::of(&[&[40][..]; 10], 0), MemoryDisk::new(0));
    let (id, shelf) = (FileId::chunk(&sample.cut), Shelf::new(Arc::new(disk.clone()), 0));
    shelf.copy_from(sample.open().pages()).unwrap();
    for (archived, failures) in [(&sample.bytes[..], 1), (&[], 2)] {
        let history = History::open(shelf.clone(), Some(archive_of(&sample, archived).0));
        let read = |caching| history.read(id, caching, |chunk| chunk.run(Position(0), 1)).is_ok();
        let flip = || disk.tamper(&id.name(), |bytes| bytes[500] ^= 1).unwrap();
        assert!(read(Caching::Allowed));
        flip();
        assert_eq!(read(Caching::Bypassed), failures == 1);
        assert_eq!(history.take_failures(), [(id, Place::Shelf), (id, Place::Archive)][..failures]);
        flip();
    }
}

#[test]
fn nonsense_under_the_right_hash_gives_an_error_and_no_panic() {
    let sample = Sample::of(&[&[2, 5], &[], &[1]], 0);
    assert_eq!(sample.bytes.len(), 4_096);
    let is_refused = |(at, byte): (usize, u8)| {
        let (mut contents, mut writer) = (sample.bytes.clone(), PageWriter::default());
        contents[at] = byte;
        writer.write(&contents);
        let (id, bytes) = writer.finish(FileKind::Chunk, CutNumber(0));
        let probe = |chunk: Chunk| (0..6).try_for_each(|choice| chunk.probe(choice));
        Chunk::open(Pages::new(id, bytes)).and_then(probe).is_err()
    };
    let changes = (0..4_096).flat_map(|at| [(at, 0), (at, 1), (at, 0xff)]);
    assert!(changes.filter(|&change| is_refused(change)).count() > 1_000);
}
