//! What the ledger tells of books: their heads to readers, and their entries to history.

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use tidewater_protocol::{
    AccountSummary, Balance, Block, BookEntry, BookStatus, CurrencyRules, Head, Height, Position,
    WalletId, WalletSummary,
};

use crate::books::{Addition, Book};
use crate::wallet_hash::WalletHash;
use crate::{BookNumber, Ledger};

/// What one block has added to one book.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BookPage {
    /// Which book.
    pub book: BookNumber,
    /// Its head before the block.
    pub head_before: Head,
    /// How many entries it had then.
    pub count_before: u64,
    /// A position in the block of its previous page, if it had any entry.
    pub previous: Option<Position>,
    /// At least one, oldest first. A book's first page begins with its opening entries.
    #[borsh(serialize_with = "write_entries", deserialize_with = "read_entries")]
    pub entries: SmallVec<[BookEntry; 1]>,
}

fn write_entries(entries: &[BookEntry], writer: &mut impl std::io::Write) -> std::io::Result<()> {
    entries.serialize(writer)
}

fn read_entries(reader: &mut impl std::io::Read) -> std::io::Result<SmallVec<[BookEntry; 1]>> {
    tidewater_protocol::codec::read_list(reader).map(SmallVec::from_vec)
}

/// A wallet's book after some block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BookView {
    /// What validators sign.
    pub status: BookStatus,
    /// Where its entries are.
    pub entries: BookEntries,
}

/// Where a book's entries are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BookEntries {
    /// It is not open, and would open with these (B6).
    Unopened(Vec<BookEntry>),
    /// They are in history.
    Open {
        /// Its number.
        book: BookNumber,
        /// A position in the block of its newest page, if it has any entry.
        latest: Option<Position>,
    },
}

impl Book {
    fn latest(&self) -> Option<Position> {
        (self.count > 0).then(|| self.changes_end - 1)
    }
}

impl Ledger {
    /// What `block` adds to the books, once its batches are applied. The ledger forgets the entries
    /// soon after it is made final, so they must be stored.
    pub fn book_pages(&self, block: &Block) -> Vec<BookPage> {
        let begun = self.recent.at(block.height()).expect("the block has begun");
        let page = |Addition { number, before, entries }: &Addition| BookPage {
            book: *number,
            head_before: before.head,
            count_before: before.count,
            previous: before.latest(),
            entries: SmallVec::from_slice(entries),
        };
        begun.undo_log.books.iter().filter(|it| !it.entries.is_empty()).map(page).collect()
    }

    /// The wallet's book after the block at `height`, if that is final and recent.
    pub fn book(&self, wallet: WalletId, height: Height) -> Option<BookView> {
        let (timestamp, hash) = (self.results_at(height)?.timestamp, WalletHash::of(&wallet));
        let found = self.books.find(hash).map(|number| (number, self.book_at(number, height)));
        let (head, count, entries) = match found.filter(|it| it.1.changes_end > Position(0)) {
            Some((book, it)) => {
                (it.head, it.count, BookEntries::Open { book, latest: it.latest() })
            }
            None => {
                let entries = self.accounts.opening_entries(hash, |it| self.standing(it, height));
                let head = Head::first(self.governance.network(), wallet).after(&entries);
                (head, entries.len() as u64, BookEntries::Unopened(entries))
            }
        };
        Some(BookView { status: BookStatus { wallet, head, count, height, timestamp }, entries })
    }

    /// The ends of the wallet's book and statements after that block.
    pub fn summary(&self, wallet: WalletId, height: Height) -> Option<WalletSummary> {
        let BookStatus { head, count: entry_count, .. } = self.book(wallet, height)?.status;
        let account = |rules: &CurrencyRules| {
            let (Balance { currency, amount, count, .. }, latest) =
                self.balance(wallet, rules.currency, height)?;
            (amount > 0 || count > 0).then_some(AccountSummary { currency, amount, count, latest })
        };
        let accounts = self.governance.configuration().currencies.iter().filter_map(account);
        Some(WalletSummary { wallet, head, entry_count, accounts: accounts.collect() })
    }

    /// How a book stood after the block at `height`, which must be recent. It takes a step for each block.
    pub(crate) fn book_at(&self, number: BookNumber, height: Height) -> &Book {
        let mut book = &self.books.table[number];
        let end = self.recent.at(height.next()).map(|child| child.undo_log.first_position);
        while end.is_some_and(|end| book.changes_end > end) {
            let undo_log = self.recent.undo_log_with(book.changes_end - 1);
            book = &undo_log.books[book.addition as usize].before;
        }
        book
    }
}
