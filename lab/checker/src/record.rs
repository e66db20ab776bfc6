//! All that the checker is allowed to see.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    Balance, BookStatus, Height, HoldStatus, LogEntry, Outcome, Position, Settings, Supply,
    Timestamp, Transfer, TransferId,
};

/// What clients sent, got back, and asked honest validators afterwards.
#[derive(Clone, Debug, Default)]
pub struct Record {
    /// Whether members have accepted a loss, so that an empty block may end an epoch (G15).
    pub has_accepted_loss: bool,
    /// In any order. A transfer that got several answers may appear once for each.
    pub submissions: Vec<Submission>,
    /// What honest validators said about transfers, once they had caught up.
    pub lookups: Vec<Lookup>,
    /// Balances, each from the honest validator named beside it.
    pub balances: Vec<(u16, Balance)>,
    /// Wallets' settings, in the same way.
    pub settings: Vec<(u16, Settings)>,
    /// Currencies' supplies.
    pub supplies: Vec<(u16, Supply)>,
    /// Whether holds were open.
    pub holds: Vec<(u16, HoldStatus)>,
    /// The heads of wallets' books.
    pub books: Vec<(u16, BookStatus)>,
}

/// A transfer that its sender really signed, and how that ended for the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    /// Which transfer.
    pub id: TransferId,
    /// The validator beside which the client sits.
    pub home: u16,
    /// When it was meant to be sent.
    pub sent_at: Timestamp,
    /// When the client had verified its answer, or gave up.
    pub ended_at: Timestamp,
    /// What the client then believed.
    pub ending: Ending,
}

/// The last word on a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ending {
    /// Acked, by a receipt that the client accepted.
    Settled {
        /// Where the receipt says that it is.
        position: Position,
        /// What the receipt says that it did.
        outcome: Outcome,
    },
    /// Said never to take effect, so that the client would sign it anew.
    Expired,
    /// Explicitly not taken. That is not final: another copy may be in the log.
    Refused,
    /// No answer.
    Unanswered,
}

/// One validator's answer when asked for a transfer by its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lookup {
    /// Who was asked.
    pub validator: u16,
    /// About what.
    pub id: TransferId,
    /// What it said. "Pending" and "behind" are [`Ending::Unanswered`].
    pub answer: Ending,
}

/// One line of a validator's log, as a client reads it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Where it is.
    pub position: Position,
    /// The height of its block.
    pub height: Height,
    /// The timestamp of its block.
    pub timestamp: Timestamp,
    /// That block's date, if it differs.
    pub date: Option<Timestamp>,
    /// The transfer's own bytes.
    pub transfer: Transfer,
    /// What it is said to have done.
    pub outcome: Outcome,
}

impl From<&LogEntry> for Ending {
    /// What a receipt with this entry says.
    fn from(entry: &LogEntry) -> Self {
        Self::Settled { position: entry.position, outcome: entry.outcome }
    }
}

impl Submission {
    /// Where its receipt puts it, if it has one.
    pub fn position(&self) -> Option<Position> {
        match self.ending {
            Ending::Settled { position, .. } => Some(position),
            _ => None,
        }
    }

    /// Whether its client was still waiting at its deadline, and never got a receipt.
    pub fn has_expired(&self) -> bool {
        self.position().is_none() && self.ended_at >= self.id.deadline()
    }
}

impl Record {
    /// How long a log must be to hold every acked transfer.
    pub fn acked_length(&self) -> u64 {
        let positions = self.submissions.iter().filter_map(Submission::position);
        positions.max().map_or(0, |last| last.next().0)
    }
}
