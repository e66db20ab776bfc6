//! Which rows of a table a checkpoint writes again, so that old files can go.

use std::io::{self, Read, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::table::RowNumber;

/// For each changed row, so many are written in slices. The changes that a load must read are then
/// half as many as the rows.
const SLICED_PER_CHANGED: RowNumber = 2;
/// A turn takes at most so many of the checkpoints that change anything. That bounds the files.
const LONGEST_TURN: RowNumber = 1_024;

/// How far the slices have come: so many times round the table, and then up to a row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Mark {
    turn: u64,
    row: RowNumber,
}

impl Mark {
    /// Once the slices are there, they have written every row since they were here.
    pub fn a_turn_later(self) -> Self {
        Self { turn: self.turn + 1, ..self }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Roll {
    pub len: RowNumber,
    pub mark: Mark,
}

impl Roll {
    /// Grows to `len`, and gives the next slices, each with the mark at which it has been replaced.
    /// `changed` counts the new rows too.
    pub fn advance(
        &mut self,
        len: RowNumber,
        changed: RowNumber,
        file_rows: RowNumber,
    ) -> Vec<(Range<RowNumber>, Mark)> {
        self.len = len;
        let least = if changed == 0 { 0 } else { len.div_ceil(LONGEST_TURN) };
        let mut left = changed.saturating_mul(SLICED_PER_CHANGED).clamp(least, len);
        let mut slices = Vec::new();
        while left > 0 {
            let Mark { turn, row } = self.mark;
            let end = Mark { turn, row: row + left.min(file_rows).min(len - row) };
            slices.push((row..end.row, end.a_turn_later()));
            left -= end.row - row;
            self.mark = if end.row == len { Mark { turn: turn + 1, row: 0 } } else { end };
        }
        slices
    }
}

/// One for each table. Until a hold has been placed or a book opened, their bytes are those of version 3.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Rolls {
    pub accounts: Roll,
    pub controls: Roll,
    pub holds: Roll,
    pub books: Roll,
}

/// Announces the roll of the holds. No table has it, since a mark lies within its table.
const HOLDS_FOLLOW: Roll = Roll { len: 0, mark: Mark { turn: 0, row: 1 } };
/// The same for that of the books, which comes first.
const BOOKS_FOLLOW: Roll = Roll { len: 0, mark: Mark { turn: 0, row: 2 } };

impl BorshSerialize for Rolls {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.books.len > 0 {
            (BOOKS_FOLLOW, self.books).serialize(writer)?;
        }
        if self.holds.len > 0 {
            (HOLDS_FOLLOW, self.holds).serialize(writer)?;
        }
        (self.accounts, self.controls).serialize(writer)
    }
}

impl BorshDeserialize for Rolls {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut next = || Roll::deserialize_reader(reader);
        let (books, first) = match next()? {
            BOOKS_FOLLOW => (next()?, next()?),
            first => (Roll::default(), first),
        };
        let (holds, accounts) = match first {
            HOLDS_FOLLOW => (next()?, next()?),
            accounts => (Roll::default(), accounts),
        };
        Ok(Self { accounts, controls: next()?, holds, books })
    }
}
