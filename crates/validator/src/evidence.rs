//! Lies that can be proven to anyone who has genesis.

use serde::{Deserialize, Serialize};
use tidewater_ordering::{DoubleVote, DoubleVoteError};
use tidewater_protocol::{
    Basis, CertifiedResults, CertifiedSeal, Committee, ResultsVote, SealVote, SignatureError,
    Signed, ValidatorIndex,
};

/// Signatures that no honest validator makes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    /// Two votes where the rules allow one.
    DoubleVote(DoubleVote),
    /// A signature on results other than the true ones.
    WrongResults {
        /// What the accused signed.
        signed: Signed<ResultsVote>,
        /// The true results at the same height.
        certified: CertifiedResults,
    },
    /// A signature on another seal than the true one.
    WrongSeal {
        /// What the accused signed.
        signed: Signed<SealVote>,
        /// The true seal of the same cut.
        certified: CertifiedSeal,
    },
}

/// Why some [`Evidence`] proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    /// The votes are forged, or allowed.
    #[error(transparent)]
    DoubleVote(#[from] DoubleVoteError),
    /// The results agree, or are about different blocks.
    #[error("the two results do not contradict each other")]
    NoConflict,
    /// A signature on results is forged.
    #[error(transparent)]
    Signature(#[from] SignatureError),
}

impl Evidence {
    /// Who is accused.
    pub fn culprit(&self) -> ValidatorIndex {
        match self {
            Self::DoubleVote(votes) => votes.culprit(),
            Self::WrongResults { signed, .. } => signed.share.signer,
            Self::WrongSeal { signed, .. } => signed.share.signer,
        }
    }

    /// Checks the accusation.
    pub fn check(&self, committee: &Committee) -> Result<(), EvidenceError> {
        match self {
            Self::DoubleVote(votes) => Ok(votes.verify(committee).map(drop)?),
            Self::WrongResults { signed, certified } => {
                if !contradicts(&signed.statement, certified) {
                    return Err(EvidenceError::NoConflict);
                }
                Ok(signed.check(committee).and_then(|()| certified.check(committee))?)
            }
            Self::WrongSeal { signed, certified } => {
                if !contradicts_seal(&signed.statement, certified) {
                    return Err(EvidenceError::NoConflict);
                }
                Ok(signed.check(committee).and_then(|()| certified.check(committee))?)
            }
        }
    }
}

/// An honest validator may vote to commit a block that never becomes final, and sign its results.
pub(crate) fn contradicts(vote: &ResultsVote, certified: &CertifiedResults) -> bool {
    let truth = certified.statement.results;
    let is_about_the_final_block = match vote.basis {
        Basis::Committed => vote.height == truth.height,
        Basis::CommitVoted => vote.block == truth.block,
    };
    is_about_the_final_block && vote.results != truth
}

pub(crate) fn contradicts_seal(vote: &SealVote, certified: &CertifiedSeal) -> bool {
    let truth = certified.statement.seal;
    vote.seal.cut == truth.cut && vote.seal != truth
}
