//! What a validator may sign when its disk holds less than it has signed (S7, S8).
//!
//! A timeout reports the signer's highest QC, and a pong its round. Both would be lies from a
//! validator that has forgotten. So it keeps silent until they would be true again, and thus never
//! signs what a validator with its memory could not.

use tidewater_protocol::{Rank, Round};

use crate::Reach;

/// What a validator knows of its own signatures, from a source other than its data folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Past {
    /// It had come no further than this when it last signed.
    Within(Reach),
    /// It has signed nothing since it accepted a loss, and then had a certificate of this rank (S11).
    Accepted(Rank),
    /// It has signed in a later epoch, so this one is over.
    Ended,
    /// It may have signed anything.
    Unknown,
    /// Its signer is away, and nobody else can tell.
    Untold,
}

impl Default for Past {
    /// It has signed nothing.
    fn default() -> Self {
        Self::Within(Reach::default())
    }
}

impl Past {
    /// Whether a validator that holds proofs up to `reach` knows all that it once knew.
    pub fn is_regained(self, reach: Reach, fence: Option<Round>) -> bool {
        match self {
            // S7
            Self::Within(signed) => reach.covers(signed),
            // No signature rests on that certificate, and it may be one of a commit, which no reach shows.
            Self::Accepted(_) => true,
            Self::Ended => false,
            Self::Untold => false,
            // S8: it signed nothing above the fence, so this QC outranks all that it has forgotten.
            Self::Unknown => fence.is_some_and(|fence| reach.certified.round > fence),
        }
    }

    /// Whether its own `reach` may stand for one answer in its handshake (S6).
    pub fn counts_itself(self, reach: Reach) -> bool {
        self.is_regained(reach, None)
    }
}
