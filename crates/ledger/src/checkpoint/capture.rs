//! The executor's share of a checkpoint: it notes which rows have changed, and pins a height.

use std::collections::BTreeSet;

use tidewater_protocol::Position;

use super::Summary;
use crate::Ledger;
use crate::table::RowNumber;
use crate::undo_log::{Lengths, UndoLog};

/// The rows that final blocks have changed since the last capture, each once.
#[derive(Clone, Debug, Default)]
pub(crate) struct Changed {
    /// The length of the log at that capture.
    since: Position,
    pub(super) accounts: Vec<RowNumber>,
    pub(super) controls: BTreeSet<RowNumber>,
    pub(super) holds: BTreeSet<RowNumber>,
    pub(super) books: Vec<RowNumber>,
}

impl Changed {
    pub fn since(since: Position) -> Self {
        Self { since, ..Self::default() }
    }

    pub fn add(&mut self, block: &UndoLog) {
        self.accounts.extend(block.first_changed_since(self.since));
        self.controls.extend(block.changed_controls());
        self.holds.extend(block.holds.rows.keys());
        let firsts = block.books.iter().filter(|it| it.before.changes_end <= self.since);
        self.books.extend(firsts.map(|it| it.number));
    }
}

/// A height at which the ledger is pinned.
#[derive(Clone, Debug)]
pub struct Capture {
    pub(super) summary: Summary,
    pub(super) lengths: Lengths,
    pub(super) changed: Changed,
}

impl Ledger {
    /// Begins a checkpoint of the last final block. Until [`Self::unpin`], the ledger keeps all that
    /// it needs to wind back to this block.
    pub fn pin(&mut self) -> Capture {
        self.pinned.push_back(self.head.height);
        let summary = Summary {
            head: self.head,
            governance: self.governance().clone(),
            cuts: self.final_cuts().clone(),
            opening_count: self.accounts.opening_count,
        };
        let changed =
            std::mem::replace(&mut self.changed, Changed::since(self.head.next_position()));
        Capture { summary, lengths: self.final_lengths(), changed }
    }

    /// Ends the oldest capture.
    pub fn unpin(&mut self) {
        self.pinned.pop_front().expect("the ledger is pinned");
    }
}
