//! The head of each open book, and what a block has added to them (B1 to B6).
//!
//! The entries themselves go to history. Books are numbered as they open, alike on every validator,
//! and are never closed.

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use tidewater_protocol::{BookEntry, Head, Position, Reference, Rejection, Timestamp};

use crate::Ledger;
use crate::prefetch::prefetch;
use crate::table::{self, RowNumber, Table};
use crate::undo_log::UndoLog;
use crate::wallet_hash::WalletHash;
use crate::window::{Row, Window};

/// A book's place among all that have opened.
pub type BookNumber = RowNumber;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
#[repr(C)]
pub(crate) struct Book {
    wallet: WalletHash,
    pub head: Head,
    pub count: u64,
    /// One past the position of the latest transfer that opened it or added to it, or zero.
    pub changes_end: Position,
    /// Its place among the [`Addition`]s of that transfer's block.
    #[borsh(skip)]
    pub addition: u32,
    /// Whether its wallet had no account when it opened.
    opened_without_account: bool,
}

impl table::Row for Book {
    type Key = WalletHash;

    fn key(&self) -> &WalletHash {
        &self.wallet
    }
}

/// What one block has added to one book, and how it found that.
#[derive(Clone)]
pub(crate) struct Addition {
    pub number: BookNumber,
    pub before: Book,
    pub entries: SmallVec<[BookEntry; 1]>,
}

#[derive(Clone, Default)]
pub(crate) struct Books {
    pub table: Table<Book, 256>,
    pub window: Window,
    /// How many have opened without an account.
    pub without_account_count: u32,
    /// The entries that no head covers yet, in the order of the log.
    pub unhashed: Vec<(BookNumber, BookEntry)>,
}

impl Books {
    /// With an empty window.
    pub fn from_rows(rows: Vec<Book>) -> Self {
        let without_account_count =
            rows.iter().filter(|it| it.opened_without_account).count() as u32;
        Self { table: Table::of(rows), without_account_count, ..Self::default() }
    }

    /// The wallet's book, if it is open.
    #[inline]
    pub fn find(&self, wallet: WalletHash) -> Option<BookNumber> {
        (self.table.len() > 0).then(|| self.table.find(&wallet, |_| true))?
    }

    /// Opens a book at the latest position (B6). The head that it then has can be claimed at once.
    pub fn open(
        &mut self,
        wallet: WalletHash,
        first: Head,
        entries: Vec<BookEntry>,
        opened_without_account: bool,
        undo_log: &mut UndoLog,
    ) -> BookNumber {
        let before = Book {
            wallet,
            head: first,
            count: 0,
            changes_end: Position(0),
            addition: 0,
            opened_without_account,
        };
        let (head, count) = (first.after(&entries), entries.len() as u64);
        let (changes_end, addition) = (undo_log.next_position(), undo_log.books.len() as u32);
        let number = self.table.push(Book { head, count, changes_end, addition, ..before });
        self.without_account_count += u32::from(opened_without_account);
        undo_log.books.push(Addition { number, before, entries: entries.into() });
        self.window.add(Row::head(number, &head));
        number
    }

    /// Whether a search that found no `key` up to `head` proves that the book lacks it (B3).
    #[inline]
    pub fn check(
        &self,
        number: BookNumber,
        head: &Head,
        key: Reference,
        undo_log: &UndoLog,
    ) -> Result<(), Rejection> {
        let book = &self.table[number];
        let is_present = book.head == *head && book.changes_end <= undo_log.first_position;
        if !is_present && !self.window.has(&Row::head(number, head)) {
            Err(Rejection::StaleBook)
        } else if self.window.has(&Row::key(number, key)) {
            Err(Rejection::DuplicateReference)
        } else {
            Ok(())
        }
    }

    /// Enters a key that has passed [`Self::check`], at the latest position (B4, B5).
    #[inline]
    pub fn enter_new(
        &mut self,
        number: BookNumber,
        key: Reference,
        is_paid: bool,
        undo_log: &mut UndoLog,
    ) {
        self.append(number, key, is_paid, undo_log);
        self.window.add(Row::key(number, key));
    }

    /// The same for the reference of an applied transfer that has no claims.
    #[inline]
    pub fn enter_unchecked(&mut self, number: BookNumber, key: Reference, undo_log: &mut UndoLog) {
        // A head from before a key's first row ends with that row, and a search up to a later one finds
        // the key. So a client that repeats one reference needs no second row, and crowds no index.
        match self.window.has(&Row::key(number, key)) {
            true => self.append(number, key, true, undo_log),
            false => self.enter_new(number, key, true, undo_log),
        }
    }

    #[inline]
    fn append(
        &mut self,
        number: BookNumber,
        key: Reference,
        is_paid: bool,
        undo_log: &mut UndoLog,
    ) {
        let (book, end) = (&mut self.table[number], undo_log.next_position());
        if book.changes_end <= undo_log.first_position {
            self.window.add(Row::head(number, &book.head));
            undo_log.books.push(Addition { number, before: *book, entries: SmallVec::new() });
            book.addition = undo_log.books.len() as u32 - 1;
        }
        let entry = BookEntry::new(key, end - 1, is_paid);
        undo_log.books[book.addition as usize].entries.push(entry);
        (book.count, book.changes_end) = (book.count + 1, end);
        self.unhashed.push((number, entry));
    }

    /// Brings the heads up to date. No rule reads the head of a book that its own block has changed,
    /// so they can wait until a batch is applied, and be hashed side by side.
    pub fn hash_heads(&mut self) {
        let step = |&(number, entry): &(BookNumber, _)| (self.table[number].head, entry);
        let steps = Vec::from_iter(self.unhashed.iter().map(step));
        for (((number, entry), (before, _)), after) in
            self.unhashed.drain(..).zip(&steps).zip(Head::next_of_each(&steps))
        {
            // A book that has several entries goes on from the last.
            let head = &mut self.table[number].head;
            *head = if head == before { after } else { head.next(&entry) };
        }
    }

    /// Takes back a block that found `len` books, but not its rows in the window.
    pub fn undo(&mut self, additions: Vec<Addition>, len: BookNumber) {
        additions.into_iter().for_each(|it| self.table[it.number] = it.before);
        let opened = (len..self.table.len()).filter(|&it| self.table[it].opened_without_account);
        self.without_account_count -= opened.count() as u32;
        self.table.pop_while(|number, _| number >= len);
    }

    /// Brings into the cache what it takes to check and enter these keys, with these heads if any.
    pub fn warm<'a>(
        &self,
        keys: impl Iterator<Item = (WalletHash, Reference, Option<&'a Head>)>,
        began: Timestamp,
    ) {
        if self.table.len() == 0 {
            return;
        }
        let mut all = Vec::with_capacity(Ledger::WARMED_AT_ONCE);
        keys.for_each(|key| all.push(key));
        let numbers = self.table.guess_all(all.iter().map(|(wallet, ..)| wallet));
        for book in numbers.iter().flatten().map(|&number| &self.table[number]) {
            // A book may lie across two lines of the cache.
            prefetch(&book.wallet);
            prefetch(&book.addition);
        }
        let mut rows = Vec::with_capacity(2 * all.len());
        for (&(_, key, head), number) in all.iter().zip(numbers) {
            if let Some(number) = number {
                rows.push(Row::key(number, key));
                rows.extend(head.map(|it| Row::head(number, &it.in_epoch(began))));
            }
        }
        self.window.warm(&rows);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sizes_are_those_that_the_memory_plan_counts_on() {
        assert_eq!([size_of::<Row>(), size_of::<Book>(), size_of::<Addition>()], [25, 64, 112]);
    }
}
