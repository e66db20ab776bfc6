//! What one validator must keep, and what it may delete.

use super::PieceSet;
use crate::{Cut, CutNumber, Timestamp};

/// What a validator must keep of one chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keep {
    /// Its pieces: a quorum has declared theirs.
    Pieces,
    /// The copy, and the pieces that it makes of it: the chunk is in the next step (X2).
    Both,
    /// The copy.
    Copy,
}

/// What one validator must keep of each chunk. The default is that of a network that does not code.
///
/// It is safe to act on that of any final block, however old: no duty lets a piece go (X6).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Duty {
    /// Its pieces in this committee, and in the next if an amendment is pending.
    pub pieces: PieceSet,
    /// How many cuts are coded, from the first on.
    pub coded: u64,
    pub(super) step: Option<Step>,
}

/// The cuts that are coded next. All members make the same of it, once its first cut is old enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Step {
    /// The first cut must have ended by then. This moves on with every block.
    pub first_by: Timestamp,
    /// The others must have ended by then.
    pub others_by: Timestamp,
}

impl Duty {
    /// The most cuts in a step. A long history is then coded in many, and each frees space.
    pub const MAX_STEP_CUTS: u64 = 1_024;

    /// As the cut's number rises, this goes from [`Keep::Pieces`] to [`Keep::Copy`], and never back.
    pub fn of(&self, cut: &Cut) -> Keep {
        let due_by = match cut.number.0.checked_sub(self.coded) {
            None => return Keep::Pieces,
            Some(0) => self.step.map(|step| step.first_by),
            Some(1..Self::MAX_STEP_CUTS) => self.step.map(|step| step.others_by),
            Some(_) => None,
        };
        if due_by.is_some_and(|time| cut.last_timestamp <= time) { Keep::Both } else { Keep::Copy }
    }

    /// X4: whether the copy of a chunk may be deleted, just after these pieces of it were read back.
    /// A validator that is dealt nothing keeps what it has.
    pub fn may_drop_copy(&self, cut: CutNumber, read_back: PieceSet) -> bool {
        cut.0 < self.coded && !self.pieces.is_empty() && read_back.covers(self.pieces)
    }
}
