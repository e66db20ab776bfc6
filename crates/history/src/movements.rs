//! Which accounts each entry of one cut has moved, and which books the cut added to:
//! the stuff of [`Signposts`](crate::Signposts).

use tidewater_ledger::BookNumber;
use tidewater_protocol::{
    Batch, BlockResults, Currency, Height, Leg, Outcome, Position, Timestamp, WalletId,
};
use tidewater_storage::Error;
use twox_hash::XxHash3_64;

use crate::{BatchRecord, Chunk, sorting};

/// Of a movement's 64 bits, so many are its place in the cut. The rest is of its account's hash.
const OFFSET_BITS: u32 = 24;
/// Twice a full cut's. Those of a larger one are left out, which only makes statements slower.
const MOST_MOVEMENTS: usize = 1 << 21;

/// An account's hash, and the position of one of its movements.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Signpost(u128);

impl Signpost {
    pub fn new(account: u64, position: Position) -> Self {
        Self(u128::from(account) << 64 | u128::from(position.0))
    }

    pub fn account(self) -> u64 {
        (self.0 >> 64) as u64
    }

    pub fn position(self) -> Position {
        Position(self.0 as u64)
    }
}

/// Whoever makes a collision can slow a statement, but no more than by paying the account itself.
pub(crate) fn hash_of((wallet, currency): (WalletId, Currency)) -> u64 {
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot_with_seed(0, &currency.code()), &wallet.0)
        >> OFFSET_BITS
}

/// A book has one signpost in each cut that added to it, at the cut's first position.
pub(crate) fn hash_of_book(book: BookNumber) -> u64 {
    XxHash3_64::oneshot_with_seed(0, &book.to_le_bytes()) >> OFFSET_BITS
}

/// The earliest date and the latest timestamp, of the blocks that are dated before their timestamps (T2).
pub(crate) type Setback = (Timestamp, Timestamp);

pub(crate) fn widest(setbacks: impl IntoIterator<Item = Setback>) -> Setback {
    let none = (Timestamp::NEVER, Timestamp(0));
    setbacks.into_iter().fold(none, |all, it| (all.0.min(it.0), all.1.max(it.1)))
}

/// It is gathered while the chunk is written, since reading that again would cost ten times as much.
pub struct Movements {
    pub(crate) start: Position,
    pub(crate) setback: Setback,
    entry_count: u64,
    packed: Vec<u64>,
}

impl Movements {
    /// For the cut whose first entry is at `start`.
    pub fn new(start: Position) -> Self {
        Self { start, setback: widest([]), entry_count: 0, packed: Vec::new() }
    }

    /// Adds the next batch.
    pub fn add_batch(&mut self, batch: &Batch, record: &BatchRecord) {
        let mut unapplied = record.unapplied.iter().peekable();
        for (number, transfer) in (0..).zip(batch.views()) {
            match unapplied.next_if(|it| it.0 == number) {
                Some(&(_, has_entry)) => self.entry_count += u64::from(has_entry),
                None => self.add_entry(Outcome::Applied, transfer.legs()),
            }
        }
    }

    /// Notes a block's date.
    pub fn add_block(&mut self, results: &BlockResults) {
        let own = results.date.map(|date| (date, results.timestamp));
        self.setback = widest(own.into_iter().chain([self.setback]));
    }

    /// Notes that the cut adds to these books.
    pub fn add_books(&mut self, books: impl IntoIterator<Item = BookNumber>) {
        self.packed.extend(books.into_iter().map(|book| hash_of_book(book) << OFFSET_BITS));
    }

    fn add_entry(&mut self, outcome: Outcome, legs: impl Iterator<Item = Leg>) {
        let has_room = self.packed.len() < MOST_MOVEMENTS && self.entry_count >> OFFSET_BITS == 0;
        for Leg { from, to, currency, .. } in
            legs.filter(|_| has_room && outcome == Outcome::Applied)
        {
            let pack = |wallet| hash_of((wallet, currency)) << OFFSET_BITS | self.entry_count;
            self.packed.extend([from, to].map(pack));
        }
        self.entry_count += 1;
    }

    pub(crate) fn read(chunk: &Chunk, start: Position) -> Result<Self, Error> {
        let mut all = Self::new(start);
        for height in chunk.heights().start().0..=chunk.heights().end().0 {
            let results = chunk.results(Height(height))?;
            while start + all.entry_count < results.next_position() {
                let run = chunk.run(start + all.entry_count, usize::MAX)?;
                (0..run.count())
                    .for_each(|it| all.add_entry(run.entry(it).outcome, run.transfer(it).legs()));
            }
            all.add_block(&results);
        }
        all.add_books(chunk.books()?);
        Ok(all)
    }

    pub(crate) fn sorted(&mut self) -> impl Iterator<Item = Signpost> {
        sorting::sort(&mut self.packed, |it| *it);
        self.packed.dedup();
        let start = self.start;
        self.packed
            .iter()
            .map(move |it| Signpost::new(it >> OFFSET_BITS, start + it % (1 << OFFSET_BITS)))
    }
}
