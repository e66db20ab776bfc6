//! Writing a chunk in one pass, with little of it in memory.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_ledger::{BookPage, Bucket, Fingerprint};
use tidewater_protocol::{
    Batch, BlockResults, Cut, CutNumber, Digest, Epoch, MerkleTree, Position,
};

use super::books::Books;
use super::index::{FAN_OUT, Index, IndexWriter, Row};
use super::layout::{
    BatchOutline, BatchRow, BlockRow, Contents, FORMAT, FORMAT_WITH_BOOKS, IdRow, Outline,
};
use crate::{BatchRecord, BlockRecord, FileKind, PAGE_BYTES, PageWriter, Sums};

/// Makes the bytes of one chunk. Give it each block's batches and then that block, and after the
/// last block the ids. Take the bytes at any time.
#[derive(Default)]
pub struct ChunkWriter {
    out: PageWriter,
    number: CutNumber,
    first_closed: Bucket,
    /// The first block and the latest.
    ends: Option<(BlockResults, BlockResults)>,
    /// Of the block that comes next.
    outlines: Vec<BatchOutline>,
    blocks: Vec<BlockRow>,
    batches: Vec<BatchRow>,
    books: Vec<Arc<[BookPage]>>,
    books_bytes: u64,
    ids: Option<IndexWriter<IdRow>>,
    last_id: Option<(Bucket, Fingerprint)>,
}

impl ChunkWriter {
    /// Begins the chunk of cut `number`, which follows the block with the results `before`.
    pub fn new(number: CutNumber, before: &BlockResults) -> Self {
        Self { number, first_closed: Bucket::at(before.timestamp), ..Self::default() }
    }

    /// Adds the next batch of the next block.
    pub fn add_batch(&mut self, batch: &Batch, record: &BatchRecord) {
        let groups_offset = self.out.offset();
        record.groups(batch).iter().for_each(|group| _ = self.out.encode(group));
        self.out.write(&record.lines);
        let bytes = self.out.encode(batch);
        let payload_offset = bytes.end - batch.payload().len() as u64;
        self.outlines.push(BatchOutline { tally: record.tally, groups_offset, payload_offset });
        self.batches.push(BatchRow { digest: batch.digest(), bytes });
    }

    /// Adds the next block, after all of its batches.
    pub fn add_block(&mut self, record: &BlockRecord) {
        assert!(self.ids.is_none(), "ids come after the last block");
        assert_eq!(self.outlines.len(), record.batches.len(), "a block comes after its batches");
        let (results, batches) = (record.results, std::mem::take(&mut self.outlines));
        self.blocks.push(BlockRow {
            next_position: results.next_position(),
            leaf: results.leaf(),
            outline: self.out.encode(&Outline { results, batches }),
            block_end: self.out.encode(&record.block).end,
        });
        self.books.push(record.books.clone());
        self.books_bytes += record.books.iter().map(Books::size_bytes_of).sum::<u64>();
        self.ends = Some((self.ends.map_or(results, |(first, _)| first), results));
    }

    /// Adds ids of a bucket that the blocks sealed. All ids come in order, by bucket and then by
    /// fingerprint.
    pub fn add_ids(
        &mut self,
        bucket: Bucket,
        ids: impl IntoIterator<Item = (Fingerprint, Position)>,
    ) {
        let index = self.ids.get_or_insert_with(|| IndexWriter::new(&self.out));
        for (fingerprint, position) in ids {
            let key = (bucket, fingerprint);
            assert!(self.last_id.replace(key) < Some(key), "ids come in order");
            index.push(&mut self.out, IdRow { key, position });
        }
    }

    /// About how much [`Self::take`] would give.
    pub fn buffered_bytes(&self) -> usize {
        self.out.buffered_bytes()
    }

    /// The most that the books of its blocks will take. They are written last.
    pub fn books_bytes(&self) -> u64 {
        self.books_bytes
    }

    /// Those of the chunk so far.
    pub fn sums(&self) -> Sums {
        self.out.sums()
    }

    /// The chunk's next pages.
    pub fn take(&mut self) -> Bytes {
        self.out.take()
    }

    /// Returns the cut, and the rest of the chunk. The caller fills in the cut's checkpoint.
    ///
    /// # Panics
    /// If there was no block.
    pub fn finish(self, epoch: Epoch) -> (Cut, Vec<u8>) {
        let Self { mut out, number, first_closed, ends, blocks, mut batches, books, ids, .. } =
            self;
        let (first, last) = ends.expect("a cut has a block");
        let results = MerkleTree::new(blocks.iter().map(|row| row.leaf).collect());
        batches.sort_by_key(|row| row.digest);
        let ids = ids.unwrap_or_else(|| IndexWriter::new(&out)).finish(&mut out);
        let books = Books::write(&mut out, books.iter().flat_map(|pages| pages.iter()));
        let contents = Contents {
            first_height: first.height,
            closed: first_closed..Bucket::at(last.timestamp),
            ids,
            batches: Index::write(&mut out, batches),
            blocks: Index::write(&mut out, blocks),
            roots_offset: out.offset(),
            format: books.map_or(FORMAT, |_| FORMAT_WITH_BOOKS),
        };
        results.level(FAN_OUT.ilog2()).iter().for_each(|root| out.write(&root.0));
        let end = out.offset() + books.map_or(0, |_| Books::SIZE_BYTES) + Contents::SIZE_BYTES;
        out.write(&vec![0; (end.next_multiple_of(PAGE_BYTES) - end) as usize]);
        books.iter().for_each(|books| _ = out.encode(books));
        out.encode(&contents);
        let (id, rest) = out.finish(FileKind::Chunk, number);
        let cut = Cut {
            number,
            epoch,
            first_height: first.height,
            first_position: first.first_position,
            first_timestamp: first.timestamp,
            last_height: last.height,
            last_block: last.block,
            next_position: last.next_position(),
            last_timestamp: last.timestamp,
            results: results.root(),
            chunk: id.hash,
            chunk_size_bytes: id.size_bytes,
            checkpoint: Digest::default(),
        };
        (cut, rest)
    }
}
