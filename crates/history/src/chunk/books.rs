//! What a cut added to the wallets' books.
//!
//! The entries lie book by book, so a busy wallet's are read in one piece, and a quiet wallet's without
//! any of the log. An index divides them into *stretches*, and has the head before each.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::{BookNumber, BookPage};
use tidewater_protocol::{BookEntry, Head, Position};
use tidewater_storage::Error;

use super::index::{Index, Row, read_rows, row_sizes};
use crate::{PageWriter, Pages};

/// A stretch ends with the block that brings it to this many entries. A reader who begins inside one
/// must read and hash its earlier entries too.
const STRETCH_ENTRIES: u32 = 1_024;

/// Where the books lie in their chunk.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Books {
    entries_offset: u64,
    stretches: Index,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Stretch {
    book: BookNumber,
    count_before: u64,
    count: u32,
    head_before: Head,
    /// The last record of an earlier cut that added to the book, or `u64::MAX`.
    previous: u64,
    /// How many entries of any book lie before it in this chunk.
    place: u32,
}

impl Stretch {
    fn end(&self) -> u64 {
        self.count_before.saturating_add(self.count.into())
    }
}

row_sizes!(Books: 20, Stretch: 48, BookEntry: 24);

impl Books {
    /// The most that one block's page adds to a chunk.
    pub fn size_bytes_of(page: &BookPage) -> u64 {
        Stretch::SIZE_BYTES + BookEntry::SIZE_BYTES * page.entries.len() as u64
    }

    /// Writes the pages of a cut's blocks, which come oldest first. Without any it writes nothing.
    pub fn write<'a>(
        out: &mut PageWriter,
        pages: impl Iterator<Item = &'a BookPage>,
    ) -> Option<Self> {
        let mut pages = Vec::from_iter(pages.map(|page| (page.book, page)));
        pages.sort_by_key(|(book, _)| *book);
        let (entries_offset, mut stretches, mut place) = (out.offset(), Vec::<Stretch>::new(), 0);
        for pages in pages.chunk_by(|one, next| one.0 == next.0) {
            let previous = pages[0].1.previous.map_or(u64::MAX, |position| position.0);
            for &(book, page @ &BookPage { count_before, head_before, .. }) in pages {
                let count = u32::try_from(page.entries.len()).expect("blocks are small");
                match stretches.last_mut() {
                    Some(last) if last.book == book && last.count < STRETCH_ENTRIES => {
                        assert_eq!(last.end(), count_before, "a book's pages follow each other");
                        last.count += count;
                    }
                    _ => stretches.push(Stretch {
                        book,
                        count_before,
                        count,
                        head_before,
                        previous,
                        place,
                    }),
                }
                page.entries.iter().for_each(|entry| out.write(&entry.0));
                place = place.checked_add(count).expect("cuts are small");
            }
        }
        (place > 0).then(|| Self { entries_offset, stretches: Index::write(out, stretches) })
    }

    /// See [`Chunk::book_page`](super::Chunk::book_page).
    pub fn page(
        self,
        pages: &Pages,
        book: BookNumber,
        numbers: Range<u64>,
    ) -> Result<Option<BookPage>, Error> {
        let reaching = |end| self.reaching(pages, book, end);
        let Some(first) = reaching(numbers.start.saturating_add(1))? else { return Ok(None) };
        if first.end() < numbers.end && reaching(numbers.end)?.is_none() {
            return Ok(None);
        }
        let (start, count) =
            (u64::from(first.place), numbers.end.saturating_sub(first.count_before));
        let entries =
            read_rows::<BookEntry>(pages, self.entries_offset, start..start.saturating_add(count))?;
        Ok(Some(BookPage {
            book,
            head_before: first.head_before,
            count_before: first.count_before,
            previous: Some(Position(first.previous)).filter(|it| it.0 != u64::MAX),
            entries: entries.into(),
        }))
    }

    /// The book's first stretch that ends at `end` or later.
    fn reaching(self, pages: &Pages, book: BookNumber, end: u64) -> Result<Option<Stretch>, Error> {
        let found =
            self.stretches.first(pages, |it: &Stretch| (it.book, it.end()) >= (book, end))?;
        Ok(found.filter(|it| it.book == book))
    }

    /// Reads the book's first stretch that has an entry numbered `start` or later.
    pub fn rehearse(self, pages: &Pages, book: BookNumber, start: u64) -> Result<(), Error> {
        let first = self.reaching(pages, book, start.saturating_add(1))?;
        first.map_or(Ok(()), |first| self.page(pages, book, start..first.end()).map(drop))
    }

    /// The book of each stretch.
    pub fn numbers(self, pages: &Pages) -> Result<Vec<BookNumber>, Error> {
        let all =
            read_rows::<Stretch>(pages, self.stretches.offset, 0..self.stretches.count.into())?;
        Ok(all.iter().map(|stretch| stretch.book).collect())
    }
}
