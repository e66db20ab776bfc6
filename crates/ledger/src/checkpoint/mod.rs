//! Rolling checkpoints: the ledger at one height, as files that are the same on every validator (E13).
//!
//! A checkpoint keeps most files of the one before it. It adds what is new since then, and the next
//! *slices* of each table. A file leaves once all that it holds has been written again, or has expired.
//! So what a checkpoint writes grows with the traffic, and not with the state.
//!
//! 1. [`Ledger::pin`](crate::Ledger::pin) marks the height, and copies nothing.
//! 2. [`Writing`] reads the new files through the undo logs, while later blocks execute.
//! 3. [`Layout`] lists the files, and [`Ledger::load`](crate::Ledger::load) reads them on all cores.

mod capture;
mod load;
mod roll;
mod write;

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{BlockResults, Governance, Handover, Position, Timestamp};

pub use self::capture::Capture;
pub(crate) use self::capture::Changed;
pub use self::load::Malformed;
use self::roll::{Mark, Roll, Rolls};
pub use self::write::{Progress, Writing};
use crate::cuts::Cuts;
use crate::epochs::handover_after;
use crate::rows::AccountKey;
use crate::table::RowNumber;
use crate::{Bucket, Fingerprint, varint};

/// A checkpoint's files, each under a name `F` that the caller has given it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Layout<F> {
    summary: Summary,
    rolls: Rolls,
    /// Oldest first.
    files: Vec<(Content, F)>,
}

/// The part of the state that is small enough to be written every time.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Summary {
    head: BlockResults,
    governance: Arc<Governance>,
    cuts: Cuts,
    opening_count: RowNumber,
}

/// What a file holds, and until when it is needed. Zeros may follow its end.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Content {
    /// The keys of these accounts, which never change. The last such file is replaced as it grows.
    Keys(Range<RowNumber>),
    /// These rows, without keys.
    Slice { table: TableName, rows: Range<RowNumber>, until: Mark },
    /// So many rows, ascending, each after its number.
    Changes { table: TableName, count: u32, until: Mark },
    /// Each `Some` [`IdRun`], and then `None`.
    Ids { until: Timestamp },
    /// Each `Some` list of claims, and then `None`.
    Claims { until: Timestamp },
    /// Each `Some` list of the window's rows, and then `None`.
    Window { until: Timestamp },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum TableName {
    Accounts,
    Controls,
    Holds,
    Books,
}

/// Ids of one bucket, ascending by position.
type IdRun = (Bucket, Vec<PackedId>);

#[derive(BorshSerialize)]
struct PackedId {
    fingerprint: Fingerprint,
    /// From the position of the id before it in the run, or from 0.
    #[borsh(serialize_with = "varint::write")]
    gap: u64,
}

impl<F> Layout<F> {
    /// The block whose state it holds.
    pub fn head(&self) -> &BlockResults {
        &self.summary.head
    }

    /// What is in force and what is pending, after that block.
    pub fn governance(&self) -> &Arc<Governance> {
        &self.summary.governance
    }

    /// The handover, if that block is the last of its epoch.
    pub fn handover(&self) -> Option<Handover> {
        let Summary { head, governance, cuts, .. } = &self.summary;
        handover_after(head, governance, cuts)
    }

    /// The names of its files, oldest first.
    pub fn files(&self) -> impl Iterator<Item = &F> {
        self.files.iter().map(|(_, name)| name)
    }

    /// The least that its different files must hold. A load takes the memory for all rows before it
    /// reads any, so whoever doubts a layout must first see that so much exists.
    pub fn least_bytes(&self) -> u64 {
        let Rolls { accounts, controls, holds, books } = self.rolls;
        u64::from(accounts.len) * size_of::<AccountKey>() as u64
            + [controls, holds, books].iter().map(|it| u64::from(it.len)).sum::<u64>()
                * size_of::<Position>() as u64
    }

    fn roll(&self, table: TableName) -> Roll {
        match table {
            TableName::Accounts => self.rolls.accounts,
            TableName::Controls => self.rolls.controls,
            TableName::Holds => self.rolls.holds,
            TableName::Books => self.rolls.books,
        }
    }
}

impl TableName {
    /// The most rows in a file, which keeps it near 10 MB.
    fn file_rows(self) -> RowNumber {
        match self {
            Self::Accounts => 1 << 19,
            Self::Books => 1 << 17,
            Self::Controls | Self::Holds => 1 << 16,
        }
    }

    /// The most rows to read under one hold of the ledger's lock, which is then under a millisecond.
    fn piece_rows(self) -> usize {
        self.file_rows() as usize / 32
    }
}
