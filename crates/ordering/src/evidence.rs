//! Proof that a validator contradicted itself.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    BlockRef, Committee, Kind, SignatureError, Signed, Statement, ValidatorIndex, Verified, Vote,
};

/// "I propose this block, and no other of its rank."
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposed(pub BlockRef);

impl Statement for Proposed {
    const KIND: Kind = Kind::Proposal;
}

/// Two different votes by one validator for the same round and height, which S1 forbids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DoubleVote {
    /// The vote that was seen first.
    pub first: Signed<Vote>,
    /// The vote that contradicts it.
    pub second: Signed<Vote>,
}

/// Why a [`DoubleVote`] proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DoubleVoteError {
    /// An honest validator, or two, could have cast both votes.
    #[error("the two votes do not contradict each other")]
    NoConflict,
    /// The accused did not sign one of them.
    #[error(transparent)]
    Signature(#[from] SignatureError),
}

impl DoubleVote {
    /// Who is accused.
    pub fn culprit(&self) -> ValidatorIndex {
        self.first.share.signer
    }

    /// Checks the accusation. It takes nothing but genesis.
    pub fn verify(self, committee: &Committee) -> Result<Verified<Self>, DoubleVoteError> {
        let Self { first, second } = &self;
        let conflicts = first.share.signer == second.share.signer
            && first.statement.block.rank() == second.statement.block.rank()
            && first.statement != second.statement;
        if !conflicts {
            return Err(DoubleVoteError::NoConflict);
        }
        first.check(committee)?;
        second.check(committee)?;
        Ok(Verified::assume(self))
    }
}

/// Two different blocks that one proposer signed for the same round and height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DoubleProposal {
    /// One of them.
    pub first: Signed<Proposed>,
    /// The other.
    pub second: Signed<Proposed>,
}

impl DoubleProposal {
    /// Checks the accusation.
    pub fn verify(self, committee: &Committee) -> Option<Verified<Self>> {
        let Self { first, second } = &self;
        let is_true = first.share.signer == second.share.signer
            && first.statement.0.rank() == second.statement.0.rank()
            && first.statement != second.statement
            && first.check(committee).is_ok()
            && second.check(committee).is_ok();
        is_true.then(|| Verified::assume(self))
    }
}
