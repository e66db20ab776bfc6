//! Why a governance entry is rejected, in more detail than a receipt can hold.

use crate::{Digest, PublicKey, Rejection};

/// Why a governance entry changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum GovernanceError {
    #[error("it has the signatures of {signed} members, and needs {needed}")]
    ShortOfSignatures { signed: usize, needed: usize },
    #[error(
        "it has number {found}, but the next is {expected}: it was submitted before, or another came first"
    )]
    WrongNumber { found: u64, expected: u64 },
    #[error("it builds on amendment {found}, but the last to take effect is {expected}")]
    WrongPrevious { found: Digest, expected: Digest },
    #[error("its expiry has passed")]
    Lapsed,
    #[error("a key of {0} is in use, or has been used before")]
    KeyReused(String),
    #[error("the network could not work with it: {0}")]
    Unworkable(String),
    #[error("nothing is waiting for it: what it names is not pending, or it was submitted before")]
    NotAwaited,
    #[error("{0} is not a member's key")]
    NotAMember(PublicKey),
}

impl From<GovernanceError> for Rejection {
    fn from(error: GovernanceError) -> Self {
        match error {
            GovernanceError::ShortOfSignatures { .. } => Self::ShortOfSignatures,
            GovernanceError::WrongNumber { .. } | GovernanceError::WrongPrevious { .. } => {
                Self::WrongSequence
            }
            GovernanceError::Lapsed => Self::Lapsed,
            GovernanceError::KeyReused(_) => Self::KeyReused,
            GovernanceError::Unworkable(_) => Self::Unworkable,
            GovernanceError::NotAwaited => Self::NotAwaited,
            GovernanceError::NotAMember(_) => Self::NotAMember,
        }
    }
}

pub(super) fn unworkable(reason: impl Into<String>) -> GovernanceError {
    GovernanceError::Unworkable(reason.into())
}
