//! What an audit can find wrong.

use tidewater_protocol::{
    BatchDigest, BatchError, CommitError, Epoch, HandoverError, Height, SignatureError,
};

use crate::SourceError;

/// Why an audit stopped. Everything below `height` has replayed soundly.
#[derive(Debug, thiserror::Error)]
#[error("at block {height}: {finding}")]
pub struct AuditError {
    /// The block that it stopped at.
    pub height: Height,
    /// What it met there.
    pub finding: Finding,
}

/// A flaw in a history, or a part of it that could not be had.
#[derive(Debug, thiserror::Error)]
pub enum Finding {
    /// The source failed.
    #[error("{0}")]
    Unreadable(SourceError),
    /// The source lacks the block, or a proof for it.
    #[error("the block is missing")]
    MissingBlock,
    /// The source lacks a batch that the block names.
    #[error("batch {0} is missing")]
    MissingBatch(BatchDigest),
    /// Replay has ended an epoch, or a later committee has signed, and the source lacks the next handover.
    #[error("the handover to epoch {0} is missing")]
    MissingHandover(Epoch),
    /// The source is behind, or its chain is a fork.
    #[error("its handovers do not include the trusted one")]
    MissingTrustedHandover,
    /// A handover is not signed by a quorum of the committee that it ends.
    #[error("a handover is false: {0}")]
    HandoverSignature(#[from] HandoverError),
    /// A quorum signed a handover that replay does not give.
    #[error("the blocks do not lead to the handover that begins epoch {0}")]
    Handover(Epoch),
    /// Nothing proves that the block is final.
    #[error("the block is not proven final: {0}")]
    Unproven(#[from] CommitError),
    /// The seal is not a quorum's, or does not cover the cut.
    #[error("the seal of the block's cut is bad: {0}")]
    Seal(SignatureError),
    /// The block does not extend the one before it.
    #[error("the block is not the child of the block before it")]
    Fork,
    /// Time stands still or goes back.
    #[error("the block is not later than the block before it")]
    Timestamp,
    /// The block is over its epoch's limit.
    #[error("the block is larger than its epoch allows")]
    Oversized,
    /// The statements or certificates in the block are not a quorum's.
    #[error("the block does not prove that a quorum has stored its batches: {0}")]
    Certificate(SignatureError),
    /// The block names a batch too early or too late.
    #[error("batch {0} is not in force at the block's timestamp")]
    OutOfForce(BatchDigest),
    /// The chain names a batch for the second time.
    #[error("batch {0} is ordered twice")]
    Repeated(BatchDigest),
    /// A batch holds something that no honest validator signs.
    #[error("batch {0} should never have been certified: {1}")]
    Batch(BatchDigest, BatchError),
    /// The results that the source hands out with receipts are not f+1 validators'.
    #[error("the signature on the block's results is bad: {0}")]
    ResultsSignature(SignatureError),
    /// Replay disagrees with the signed results.
    #[error("executing the block does not give the results that were signed")]
    Results,
}

impl Finding {
    /// Whether it shows that the history is false. Otherwise the audit is only incomplete.
    pub fn is_proof_of_forgery(&self) -> bool {
        !matches!(
            self,
            Self::Unreadable(_)
                | Self::MissingBlock
                | Self::MissingBatch(_)
                | Self::MissingHandover(_)
                | Self::MissingTrustedHandover
        )
    }
}
