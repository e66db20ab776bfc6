//! Reading a wallet's book, and the records that its entries name.
//!
//! The ledger knows where each book last grew. What a block or a chunk added to a book names the
//! place where it grew before that. So a book is read backwards, from the history that every
//! validator keeps alike, and no index of its own can be lost or out of date.

use std::ops::Range;

use tidewater_history::{Chunk, Signposts};
use tidewater_ledger::{BookEntries, BookNumber, BookPage};
use tidewater_protocol::{
    BlockResults, BookEntry, BookStatus, Head, Height, Position, SurveyStatus, WalletId,
    WalletSummary,
};

use super::entries::Present;
use super::{ReadError, Reader};

/// Records that are this near to each other are read together. They mostly share their hashing.
const NEAR_POSITIONS: u64 = 32;
/// So many records are fetched from the archive at once. Each takes about 60 kB.
const RECORDS_AHEAD: usize = 128;
/// A page of records ends once its transfers add up to this.
const RECORDS_PAGE_BYTES: usize = 1 << 20;

/// Which entries of a book to read: the last `limit` of `numbers`.
#[derive(Clone, Debug)]
pub struct BookRead {
    /// Whose book.
    pub wallet: WalletId,
    /// A book's first entry has the number 0.
    pub numbers: Range<u64>,
    /// Opening entries all come together, whatever this is.
    pub limit: usize,
    /// Where to begin looking.
    pub origin: BookOrigin,
}

/// A place in the log by which the book had all the entries that are wanted.
#[derive(Clone, Copy, Debug)]
pub enum BookOrigin {
    /// The end of this block.
    Height(Height),
    /// A record that added to the book.
    Position(Position),
}

/// Consecutive entries of a book, oldest first, after the head before them.
pub type BookPart = (Head, Vec<BookEntry>);

impl Reader {
    /// A wallet's book at the head, or at a height in the last few seconds before it (E11).
    pub fn book(&self, wallet: WalletId, height: Option<Height>) -> Result<BookStatus, ReadError> {
        self.recently(height, |ledger, height| Some(ledger.book(wallet, height)?.status))
    }

    /// The summaries of these wallets at the head, or at a recent height.
    pub fn survey(
        &self,
        wallets: &[WalletId],
        height: Option<Height>,
    ) -> Result<(SurveyStatus, Vec<WalletSummary>), ReadError> {
        let block = self.recently(height, |ledger, height| ledger.results_at(height).copied())?;
        let (BlockResults { height, timestamp, .. }, mut summaries) = (block, Vec::new());
        // Execution waits for each hold of the lock, so that is short.
        for some in wallets.chunks(tidewater_ledger::Ledger::WARMED_AT_ONCE) {
            summaries.append(&mut self.recently(Some(height), |ledger, height| {
                some.iter().map(|&it| ledger.summary(it, height)).collect()
            })?);
        }
        let (digest, log_length) = (SurveyStatus::digest_of(&summaries), block.next_position());
        Ok((SurveyStatus { digest, height, timestamp, log_length }, summaries))
    }

    /// The newest of the entries that are wanted: at least one. It reads no further back once
    /// `has_time` says no, or history cannot be read.
    pub fn book_entries(
        &self,
        BookRead { wallet, numbers, limit, origin }: BookRead,
        signposts: Option<&Signposts>,
        has_time: impl Fn() -> bool,
    ) -> Result<BookPart, ReadError> {
        let ledger = self.shared.ledger.read();
        let (asked, is_executed) = match origin {
            BookOrigin::Height(height) => (height, true),
            BookOrigin::Position(at) => (ledger.head().height, at < ledger.head().next_position()),
        };
        let view = ledger.book(wallet, asked.max(ledger.horizon())).filter(|_| is_executed);
        drop(ledger);
        let view = view.ok_or(ReadError::Behind)?;
        if numbers.is_empty() || numbers.end > view.status.count {
            return Err(ReadError::NotInBook);
        }
        let start = numbers.start.max(numbers.end.saturating_sub(limit.max(1) as u64));
        let (count_before, (head, entries)) = match (view.entries, origin) {
            (BookEntries::Unopened(_), BookOrigin::Position(_)) => {
                return Err(ReadError::NotInBook);
            }
            (BookEntries::Unopened(mut opening), _) => {
                opening.truncate(numbers.end as usize);
                (0, (Head::first(self.shared.durable.epochs().newest().network(), wallet), opening))
            }
            (BookEntries::Open { book, latest }, origin) => {
                let place = match origin {
                    BookOrigin::Height(_) => latest,
                    BookOrigin::Position(position) => Some(position),
                };
                self.read_back(book, start..numbers.end, place, signposts, has_time)?
            }
        };
        let is_opening = |entry: Option<&BookEntry>| entry.is_some_and(|it| it.key().is_none());
        // Until the book opened, each debit changed these.
        if view.status.height != asked && is_opening(entries.last()) {
            return Err(self.why_unreadable(asked));
        }
        // The next page could not be found from an opening entry.
        let mut skipped = start.saturating_sub(count_before) as usize;
        if is_opening(entries.get(skipped)) {
            skipped = numbers.start.saturating_sub(count_before) as usize;
        }
        let (earlier, wanted) = entries.split_at(skipped);
        Ok((head.after(earlier), wanted.to_vec()))
    }

    /// Follows an open book back from `place`. Gives the number of the first entry that it has read,
    /// which may be before or after the start of `numbers`, and all from there to their end.
    fn read_back(
        &self,
        book: BookNumber,
        mut numbers: Range<u64>,
        mut place: Option<Position>,
        signposts: Option<&Signposts>,
        has_time: impl Fn() -> bool,
    ) -> Result<(u64, BookPart), ReadError> {
        let (mut pages, mut failure) = (Vec::new(), ReadError::NotInBook);
        let mut guide = signposts.map(|it| it.guide_to_book(book, numbers.start));
        while let Some(position) = place {
            let page = match self.book_page(book, position, numbers.clone()) {
                Ok(page) => page,
                Err(error) => {
                    failure = error;
                    break;
                }
            };
            numbers.end = numbers.end.min(page.count_before);
            place = page.previous.filter(|&it| it < position && !numbers.is_empty());
            if let Some(position) = place {
                if !has_time() {
                    (place, failure) = (None, ReadError::TooOld);
                } else if let Some(guide) = guide.as_mut().filter(|_| !page.entries.is_empty()) {
                    let left = (numbers.end - numbers.start) as usize;
                    guide(position, left.div_ceil(page.entries.len()));
                }
            }
            pages.extend(Some(page).filter(|it| !it.entries.is_empty()));
        }
        let oldest = pages.last().ok_or(failure)?;
        let entries = pages.iter().rev().flat_map(|page| page.entries.iter().copied());
        Ok((oldest.count_before, (oldest.head_before, entries.collect())))
    }

    /// What the block or the chunk of `position` added to the book, up to the end of `numbers`.
    /// It has no entries if they all came later.
    fn book_page(
        &self,
        book: BookNumber,
        position: Position,
        numbers: Range<u64>,
    ) -> Result<BookPage, ReadError> {
        let Some(record) = self.shared.uncut.read().holding(position) else {
            let cut = self.shared.history.table().by_position(position);
            let page = self.shared.in_chunk(cut, |chunk| chunk.book_page(book, numbers.clone()))?;
            return page.ok_or(ReadError::NotInBook);
        };
        let page =
            record.books.iter().find(|page| page.book == book).ok_or(ReadError::NotInBook)?;
        let count = usize::try_from(numbers.end.saturating_sub(page.count_before)).ok();
        let entries = count.and_then(|count| page.entries.get(..count));
        Ok(BookPage { entries: entries.ok_or(ReadError::NotInBook)?.into(), ..*page })
    }

    /// The entries at the first few of `positions`, which the wallet must have signed. There is at
    /// least one, and no more are read once `has_time` says no.
    pub fn records<E: Clone>(
        &self,
        wallet: WalletId,
        positions: &[Position],
        has_time: impl Fn() -> bool,
        present: impl Present<E>,
    ) -> Result<Vec<E>, ReadError> {
        let (mut page, mut size_bytes, mut fetched) = (Vec::new(), 0, 0);
        let mut read_on = |page: &mut Vec<E>| {
            let left = &positions[page.len()..];
            if fetched <= page.len() {
                let ahead = &left[..left.len().min(RECORDS_AHEAD)];
                fetched = page.len()
                    + self.history().fetch_together(ahead, &|| true, Chunk::rehearse_receipt);
            }
            let is_near = |pair: &&[Position]| pair[1].0.wrapping_sub(pair[0].0) <= NEAR_POSITIONS;
            let near = left.windows(2).take_while(|it| it[0] <= it[1] && is_near(it)).count();
            let offset = |position: &Position| (position.0 - left[0].0) as usize;
            let run = self.shared.run(left[0], offset(&left[near]) + 1)?;
            let entries = present(self, &run, false)?;
            for index in left[..=near].iter().map(offset).take_while(|&it| it < run.count()) {
                let transfer = run.transfer(index);
                if !transfer.signers().any(|signer| signer.wallet == wallet) {
                    return Err(ReadError::NotSigned);
                }
                size_bytes += transfer.bytes().len();
                page.push(entries[index].clone());
            }
            Ok(size_bytes < RECORDS_PAGE_BYTES && has_time())
        };
        while page.len() < positions.len() {
            match read_on(&mut page) {
                Err(error) if page.is_empty() => return Err(error),
                Ok(true) => {}
                _ => break,
            }
        }
        Ok(page)
    }
}
