//! Finding things in a chunk. Bytes that make no sense give an error, even under the right hash.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use tidewater_ledger::{BookNumber, BookPage, Bucket, Fingerprint};
use tidewater_protocol::{
    Batch, BatchDigest, Block, BlockResults, Height, MerklePath, MerkleTree, Position,
};
use tidewater_storage::Error;

use super::books::Books;
use super::index::{FAN_OUT, Row, read_rows};
use super::layout::{BatchRow, BlockRow, Contents, FORMAT, FORMAT_WITH_BOOKS, IdRow, Outline};
use crate::run::{GROUP_ENTRIES, Group, Run, Spot};
use crate::{PAGE_BYTES, Pages};

/// An open chunk. To ask it for a height, a position or a second that it does not cover is an error.
pub struct Chunk {
    pages: Pages,
    contents: Contents,
    books: Books,
}

impl Chunk {
    /// Reads its table of contents.
    pub fn open(pages: Pages) -> Result<Self, Error> {
        let end = pages.content_bytes();
        let start = end.saturating_sub(Contents::SIZE_BYTES);
        let contents: Contents = pages.decode(start..end)?;
        let books = match (contents.format, contents.blocks.count) {
            (FORMAT, 1..) => Books::default(),
            (FORMAT_WITH_BOOKS, 1..) => {
                pages.decode(start.saturating_sub(Books::SIZE_BYTES)..start)?
            }
            _ => return Err(pages.id().damaged_at(end)),
        };
        Ok(Self { pages, contents, books })
    }

    /// Its bytes.
    pub fn pages(&self) -> &Pages {
        &self.pages
    }

    /// The heights of its blocks.
    pub fn heights(&self) -> RangeInclusive<Height> {
        self.contents.first_height..=self.contents.first_height + (self.block_count() - 1)
    }

    /// The block at `height`.
    pub fn block(&self, height: Height) -> Result<Arc<Block>, Error> {
        let row = self.block_row(height)?;
        self.pages.decode(row.outline.end..row.block_end)
    }

    /// What executing the block at `height` gave.
    pub fn results(&self, height: Height) -> Result<BlockResults, Error> {
        Ok(self.pages.decode::<Outline>(self.block_row(height)?.outline)?.results)
    }

    /// The path from the leaf of those results to the cut's root over all of them.
    pub fn results_path(&self, height: Height) -> Result<MerklePath, Error> {
        let (number, count) = (self.number_of(height)?, self.block_count());
        let first = number / FAN_OUT * FAN_OUT;
        let near = self.block_rows(first..count.min(first + FAN_OUT))?;
        let near = MerkleTree::new(near.iter().map(|row| row.leaf).collect());
        let roots = read_rows(&self.pages, self.contents.roots_offset, 0..count.div_ceil(FAN_OUT))?;
        let mut path = near.path((number - first) as usize);
        MerkleTree::new(roots).extend_path(&mut path, (number / FAN_OUT) as usize);
        Ok(path)
    }

    /// The batch, if one of its blocks names it.
    pub fn batch(&self, digest: BatchDigest) -> Result<Option<Batch>, Error> {
        let row = self.contents.batches.first(&self.pages, |it: &BatchRow| it.digest >= digest)?;
        row.filter(|row| row.digest == digest).map(|row| self.pages.decode(row.bytes)).transpose()
    }

    /// Up to `limit` entries from `position` on, or fewer if their batch ends.
    pub fn run(&self, position: Position, limit: usize) -> Result<Run, Error> {
        let holds = |row: &BlockRow| row.next_position > position;
        let row = self.require(self.contents.blocks.first(&self.pages, holds)?)?;
        let Outline { results, batches } = self.pages.decode(row.outline)?;
        let spot =
            self.require(Spot::find(results, batches.iter().map(|it| it.tally), position))?;
        let batch = batches[spot.index];
        let group_count = u64::from(batch.tally.entry_count).div_ceil(GROUP_ENTRIES as u64);
        let groups = read_rows(&self.pages, batch.groups_offset, 0..group_count)?;
        let wanted = self.require(spot.select(&groups, limit))?;
        let part = |offset: u64, part: &Range<usize>| {
            let [start, end] = [part.start, part.end].map(|it| offset.saturating_add(it as u64));
            start..end
        };
        let lines = part(batch.groups_offset + group_count * Group::SIZE_BYTES, &wanted.lines);
        let payload = part(batch.payload_offset, &wanted.payload);
        self.pages.source.expect(
            payload.start..payload.end.saturating_add(PAGE_BYTES - 1) / PAGE_BYTES * PAGE_BYTES,
        );
        let lines = self.pages.read(lines)?;
        self.require(wanted.prove(self.pages.read(payload)?, &lines, None))
    }

    /// The position of the id with this fingerprint, in a bucket that the chunk closed. `None` is
    /// proof that the log has no such id (E10).
    pub fn find_id(
        &self,
        bucket: Bucket,
        fingerprint: &Fingerprint,
    ) -> Result<Option<Position>, Error> {
        let key =
            self.require(self.contents.closed.contains(&bucket).then_some((bucket, *fingerprint)))?;
        let row = self.contents.ids.first(&self.pages, |row: &IdRow| row.key >= key)?;
        Ok(row.filter(|row| row.key == key).map(|row| row.position))
    }

    /// What the cut added to a book, up to the end of `numbers`. It may begin before their start.
    /// Its `previous` is in an earlier cut, and it has no entries if the cut added only later ones.
    /// `None` if the cut added nothing, or left the book shorter than that.
    pub fn book_page(
        &self,
        book: BookNumber,
        numbers: Range<u64>,
    ) -> Result<Option<BookPage>, Error> {
        self.books.page(&self.pages, book, numbers)
    }

    /// Reads what a quiet book's page from `start` on will need, for [`History::prefetch`](crate::History::prefetch).
    pub(crate) fn rehearse_book(&self, book: BookNumber, start: u64) -> Result<(), Error> {
        self.books.rehearse(&self.pages, book, start)
    }

    /// The same for the receipt at `position`.
    pub fn rehearse_receipt(&self, position: Position) -> Result<(), Error> {
        self.results_path(self.run(position, 1)?.results().height).map(drop)
    }

    /// The books that the cut added to, in order, with repeats.
    pub(crate) fn books(&self) -> Result<Vec<BookNumber>, Error> {
        self.books.numbers(&self.pages)
    }

    /// Reads every page, and then makes each call that a reader makes.
    pub fn check(&self) -> Result<(), Error> {
        self.pages.check()?;
        self.probe(0)
    }

    /// Makes each call that a reader makes, about one block, which `choice` picks.
    pub fn probe(&self, choice: u64) -> Result<(), Error> {
        let height = self.contents.first_height + choice % self.block_count();
        self.results_path(height)?;
        if let Some(header) = self.block(height)?.batches().first() {
            self.require(self.batch(header.digest())?)?;
        }
        let results = self.results(height)?;
        if results.entry_count > 0 {
            self.run(results.first_position + choice % u64::from(results.entry_count), 1)?;
        }
        if !self.contents.closed.is_empty() {
            self.find_id(self.contents.closed.start, &Fingerprint::default())?;
        }
        self.book_page(choice as BookNumber, 0..1).map(drop)
    }

    fn block_count(&self) -> u64 {
        self.contents.blocks.count.into()
    }

    fn number_of(&self, height: Height) -> Result<u64, Error> {
        let number = height.0.checked_sub(self.contents.first_height.0);
        self.require(number.filter(|&number| number < self.block_count()))
    }

    fn block_rows(&self, numbers: Range<u64>) -> Result<Vec<BlockRow>, Error> {
        read_rows(&self.pages, self.contents.blocks.offset, numbers)
    }

    fn block_row(&self, height: Height) -> Result<BlockRow, Error> {
        let number = self.number_of(height)?;
        self.require(self.block_rows(number..number + 1)?.pop())
    }

    fn require<T>(&self, found: Option<T>) -> Result<T, Error> {
        found.ok_or_else(|| self.pages.id().damaged_at(0))
    }
}
