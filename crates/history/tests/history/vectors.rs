//! The bytes of a chunk and of a sheet, which every validator must make alike, for ever.

use tidewater_history::{
    BatchRecord, BlockRecord, Chunk, ChunkWriter, FileId, FileKind, Pages, Tail,
};
use tidewater_ledger::{Bucket, ExecutedBatch, Line, fingerprint};
use tidewater_protocol::{
    Batch, BlockResults, Cut, CutNumber, Epoch, Height, Position, Timestamp, codec,
};

const CHUNK: &[u8] = include_bytes!("../chunk.bin");
const CHUNK_HASH: &str = "3b031de9c56f1b8da88765387dcc62b37323287f00ad8fa480005a638a4834cb";
const SHEET_NAME: &str =
    "sheet-000000001023-54e22a2331be46a11cb9877dddaae523c602ecc32d866fbcdc6f18781cd3a0cc";

/// What became of each transfer in a batch whose entries begin at `position`.
fn lines(chunk: &Chunk, batch: &Batch, position: Position) -> Vec<Line> {
    let run = chunk.run(position, usize::MAX).unwrap();
    let mut logged = (0..run.count()).peekable();
    let found = batch.transfers().map(|it| logged.next_if(|&index| run.transfer(index) == it));
    found.map(|index| index.map_or(Line::Skipped, |index| run.line(index).clone())).collect()
}

#[test]
fn a_stored_chunk_can_be_read_and_is_written_again_byte_for_byte() {
    let (number, hash) = (CutNumber(0), CHUNK_HASH.parse().unwrap());
    let id = FileId { kind: FileKind::Chunk, number, hash, size_bytes: CHUNK.len() as u64 };
    let chunk = Chunk::open(Pages::new(id, CHUNK.to_vec())).unwrap();
    let genesis = BlockResults { timestamp: Timestamp(0), ..chunk.results(Height(1)).unwrap() };
    let (mut writer, mut ids, last) = (ChunkWriter::new(number, &genesis), Vec::new(), Height(32));
    for height in (1..=last.0).map(Height) {
        let (block, results) = (chunk.block(height).unwrap(), chunk.results(height).unwrap());
        let mut batches = Vec::new();
        for header in block.batches() {
            let batch = chunk.batch(header.digest()).unwrap().unwrap();
            let position = Position(ids.len() as u64);
            let lines = lines(&chunk, &batch, position);
            let executed =
                ExecutedBatch::new(position, batch.transfers().map(|it| it.id()), &lines);
            for entry in executed.entries() {
                ids.push((
                    Bucket::at(entry.id.deadline()),
                    (fingerprint(&entry.id), entry.position),
                ));
            }
            batches.push(BatchRecord::new(&executed, &lines));
            writer.add_batch(&batch, batches.last().unwrap());
        }
        writer.add_block(&BlockRecord { block, results, batches, books: Default::default() });
    }
    ids.sort_unstable();
    ids.retain(|(bucket, _)| bucket.end() <= chunk.results(last).unwrap().timestamp);
    assert!(ids.len() > 32);
    ids.into_iter().for_each(|(bucket, id)| writer.add_ids(bucket, [id]));
    let (cut, bytes) = writer.finish(Epoch(0));
    assert!(bytes == CHUNK && FileId::chunk(&cut) == id);
}

#[test]
fn a_sheet_keeps_its_bytes() {
    let model: Cut = codec::decode(&Vec::from_iter(0..Cut::SIZE_BYTES as u8)).unwrap();
    let mut tail = Tail::default();
    let sheets = (0..1_024).flat_map(|it| tail.push(Cut { number: CutNumber(it), ..model }));
    assert_eq!(Vec::from_iter(sheets.map(|sheet| sheet.id().name())), [SHEET_NAME]);
}
