//! Reading wallets' books back from one honest validator, and holding them against its log.

use std::collections::BTreeSet;

use tidewater_checker::Entry;
use tidewater_protocol::{BookEntry, Head, Position, WalletId};
use tidewater_replica::{BookOrigin, BookRead, ReadError, Reader};

/// How many books are read at each validator.
const BOOKS: usize = 8;
/// Small enough for a busy wallet to have several.
const PAGE_ENTRIES: usize = 300;

/// Why a book has not passed.
pub enum Flaw {
    /// The validator says that it cannot give it now.
    Unreadable(ReadError),
    /// It has given something untrue.
    False(&'static str),
}

/// The wallets of claims that are spread over the log, so most often the busy ones.
pub fn sample(log: &[Entry]) -> Vec<WalletId> {
    let claims = Vec::from_iter(log.iter().flat_map(|it| it.transfer.claims().map(|it| it.0)));
    let spread = claims.iter().step_by(claims.len().div_ceil(BOOKS).max(1));
    Vec::from_iter(BTreeSet::from_iter(spread.copied()))
}

/// Reads the whole book as a client does. `log` begins at position 0, and may lack the newest entries.
pub fn check(reader: &Reader, wallet: WalletId, log: &[Entry]) -> Result<(), Flaw> {
    let book = read(reader, wallet)?;
    let entered = book.iter().filter(|it| it.key().is_some());
    let first = entered.clone().next().map_or(Position(u64::MAX), BookEntry::position);
    // Until a claim has opened the book, plain payments do not enter it.
    let may_enter = |it: &&Entry| it.position >= first || it.transfer.claims().next().is_some();
    let records = log.iter().filter(may_enter);
    let expected = records.flat_map(|it| it.transfer.book_entries(wallet, it.position, it.outcome));
    let known = entered.take_while(|it| it.position().0 < log.len() as u64);
    if known.copied().eq(expected) { Ok(()) } else { Err(Flaw::False("differs from the log")) }
}

fn read(reader: &Reader, wallet: WalletId) -> Result<Vec<BookEntry>, Flaw> {
    let status = reader.book(wallet, None).map_err(Flaw::Unreadable)?;
    let (mut head, mut end, mut pages) = (status.head, status.count, Vec::new());
    let mut origin = BookOrigin::Height(status.height);
    while end > 0 {
        let read = BookRead { wallet, numbers: 0..end, limit: PAGE_ENTRIES, origin };
        let (before, entries) =
            reader.book_entries(read, None, || true).map_err(Flaw::Unreadable)?;
        if before.after(&entries) != head {
            return Err(Flaw::False("has a page that does not lead to its head"));
        }
        (head, end) = (before, end - entries.len() as u64);
        origin = BookOrigin::Position(entries[0].position());
        pages.push(entries);
    }
    if head != Head::first(reader.epochs().newest().network(), wallet) {
        return Err(Flaw::False("does not begin with its first head"));
    }
    Ok(pages.into_iter().rev().flatten().collect())
}
