//! Where a message goes, and by which way.

use crate::ValidatorIndex;

/// The kinds of traffic between two validators. Each has its own connection,
/// so that none waits behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Small and urgent: shares, certificates, proposals, votes and requests.
    Control,
    /// Live transfers.
    Batches,
    /// Answers to a validator that is fetching or catching up.
    Repair,
}

impl Lane {
    /// A control lane is read at least this fast, in any committee. A leader's blocks must keep below it.
    pub const LEAST_CONTROL_BYTES_PER_S: usize = 2 << 20;

    /// Every lane, most urgent first.
    pub const ALL: [Self; 3] = [Self::Control, Self::Batches, Self::Repair];

    /// The largest message that the lane carries.
    pub const fn max_message_bytes(self) -> usize {
        match self {
            Self::Control => 1 << 20,
            Self::Batches => 4 << 20,
            Self::Repair => 16 << 20,
        }
    }
}

/// Who gets a message. A validator never sends to itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Recipients {
    /// Every other validator.
    All,
    /// One other validator.
    One(ValidatorIndex),
    /// Several other validators.
    Some(Vec<ValidatorIndex>),
}

impl Recipients {
    /// The validators meant, when `sender` sends in a committee of `size`.
    pub fn resolve(&self, sender: ValidatorIndex, size: usize) -> Vec<ValidatorIndex> {
        let mut peers = match self {
            Self::All => (0..).map(ValidatorIndex).take(size).collect(),
            Self::One(peer) => vec![*peer],
            Self::Some(peers) => peers.clone(),
        };
        peers.retain(|&peer| peer != sender);
        peers
    }
}
