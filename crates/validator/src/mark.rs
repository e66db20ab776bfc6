//! The mark: how far a validator had come when it last signed (S7).
//!
//! It is kept outside the data folder, so that it survives a wipe or a restore, and shows it. It is
//! synced after each voting record, and before that record's signature leaves. So a crash never
//! leaves it ahead of the folder, or behind a signature.

use std::cmp::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ordering::{Past, Reach};
use tidewater_protocol::Epoch;

use crate::VotingRecord;

/// What the mark says. It only ever rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Mark {
    /// It is missing or damaged, so the validator may have signed anything (S8).
    Lost,
    /// The validator has signed nothing beyond this.
    At(Epoch, Reach),
}

impl Default for Mark {
    /// That of keys which have never signed.
    fn default() -> Self {
        Self::entering(Epoch(0))
    }
}

impl Mark {
    /// That of a validator which has signed nothing in `epoch`, and is done with all before it.
    pub fn entering(epoch: Epoch) -> Self {
        Self::At(epoch, Reach::default())
    }

    /// What the mark must say before the signature of the synced `record` leaves.
    pub fn after(self, record: &VotingRecord) -> Self {
        if self == Self::Lost && !record.is_current {
            return self;
        }
        self.max(Self::At(record.epoch, record.reach))
    }

    pub(crate) fn past_in(self, epoch: Epoch) -> Past {
        let Self::At(signed_in, reach) = self else { return Past::Unknown };
        match signed_in.cmp(&epoch) {
            Ordering::Less => Past::default(),
            Ordering::Equal => Past::Within(reach),
            Ordering::Greater => Past::Ended,
        }
    }
}

/// How far a validator has come in replacing a lost mark (S8, S9).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Renewal {
    Awaited,
    /// The new mark is synced with the voting record that has this sequence number.
    With(u64),
    /// It has a mark.
    Done,
}

impl Renewal {
    pub fn of(mark: Mark) -> Self {
        if mark == Mark::Lost { Self::Awaited } else { Self::Done }
    }

    pub fn is_done(self) -> bool {
        self == Self::Done
    }

    pub fn on_record(&mut self, record: &VotingRecord) {
        if *self == Self::Awaited && Mark::Lost.after(record) != Mark::Lost {
            *self = Self::With(record.sequence);
        }
    }

    pub fn on_persisted(&mut self, synced: u64) {
        if matches!(*self, Self::With(sequence) if sequence <= synced) {
            *self = Self::Done;
        }
    }
}
