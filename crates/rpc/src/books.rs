//! The questions about a wallet's book, and their answers.

use std::ops::Range;

use tidewater_protocol::{BookEntry, BookStatus, EpochShare, Head, Height, Position, WalletId};

/// Asks for the head of a wallet's book.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BookQuery {
    /// Whose.
    pub wallet: WalletId,
    /// A recent height, or `None` for the latest.
    pub height: Option<Height>,
    /// Whether the validator is to sign its answer.
    pub signed: bool,
}

/// One validator's word on a book. One that is not open yet is shown as it would open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BookAnswer {
    /// Its head and its count, and at which height.
    pub status: BookStatus,
    /// The validator's signature on that, if it was asked for.
    pub share: Option<EpochShare>,
}

/// Where a reader has the end of its page from. That tells a validator where to look.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// It is the book's count at this height.
    Height(Height),
    /// It is the number of an entry with this position, which is no opening entry.
    Position(Position),
}

/// Asks for the last of the entries numbered `from..end`. A book's first entry has the number 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BookEntriesQuery {
    /// Whose.
    pub wallet: WalletId,
    /// How many the reader has already.
    pub from: u64,
    /// One more than the number of the newest that is wanted.
    pub end: u64,
    /// Where `end` comes from.
    pub origin: Origin,
    /// The most that are wanted, or 0 for a full page. The opening entries all come together.
    pub limit: usize,
}

impl BookEntriesQuery {
    /// The numbers that the page is taken from.
    pub fn numbers(&self) -> Range<u64> {
        self.from..self.end
    }
}

/// Consecutive entries of a book.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BookPage {
    /// The head before the first.
    pub head_before: Head,
    /// Oldest first. There is at least one.
    pub entries: Vec<BookEntry>,
}

impl BookPage {
    /// The entries back to back, as they travel.
    pub fn packed_entries(&self) -> Vec<u8> {
        Vec::from_iter(self.entries.iter().map(|entry| entry.0)).into_flattened()
    }
}

/// Asks for transfers that a wallet has signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordsQuery {
    /// Which wallet.
    pub wallet: WalletId,
    /// Where they are in the log, in any order. The answer has the first few.
    pub positions: Vec<Position>,
    /// Whether each is to come with its receipt.
    pub proofs: bool,
}
