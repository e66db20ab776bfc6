//! What became of a transfer, and the proof of it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::proof::merkle::{LEAF_PREFIX, RESULTS_PREFIX};
use crate::time::dated;
use crate::{
    BlockDigest, Certified, Committee, Digest, Epoch, Height, Kind, MerklePath, Outcome, Position,
    ProvenResults, SignatureError, Statement, Threshold, Timestamp, TransferId, Verified, codec,
};

/// One line of the log, and a leaf of its block's results tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct LogEntry {
    /// Which transfer.
    pub id: TransferId,
    /// Where in the log.
    pub position: Position,
    /// What it did.
    pub outcome: Outcome,
}

impl LogEntry {
    /// The entry's hash in the results tree.
    pub fn leaf(&self) -> Digest {
        Digest::sha256(&self.leaf_bytes())
    }

    /// The [`Self::leaf`] of each, hashed side by side.
    pub fn leaves(entries: &[Self]) -> Vec<Digest> {
        Digest::sha256_of_each(&entries.iter().map(Self::leaf_bytes).collect::<Vec<_>>())
    }

    fn leaf_bytes(&self) -> [u8; 42] {
        let mut bytes = [LEAF_PREFIX; 42];
        bytes[1..33].copy_from_slice(&self.id.0);
        bytes[33..41].copy_from_slice(&self.position.0.to_le_bytes());
        bytes[41] = self.outcome.code();
        bytes
    }
}

/// What came of executing a block after all of its ancestors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(Serialize, Deserialize)]
pub struct BlockResults {
    /// The block's height.
    pub height: Height,
    /// The block's name.
    pub block: BlockDigest,
    /// The block's timestamp.
    pub timestamp: Timestamp,
    /// The block's date, if the ledger's time was ahead of the clocks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub date: Option<Timestamp>,
    /// The length of the log before the block.
    pub first_position: Position,
    /// How many entries the block added. Repeats and late transfers add none.
    pub entry_count: u32,
    /// The root of the tree over those entries.
    pub root: Digest,
}

dated!(BlockResults, [height, block], [first_position, entry_count, root]);

impl BlockResults {
    /// The length of the log after the block.
    pub fn next_position(&self) -> Position {
        self.first_position + u64::from(self.entry_count)
    }

    /// Their hash in the tree over their cut's blocks.
    pub fn leaf(&self) -> Digest {
        Digest::sha256(&codec::encode(&(RESULTS_PREFIX, self)))
    }

    /// The statement that a validator of `epoch` signs about them.
    pub fn vote(self, basis: Basis, epoch: Epoch) -> ResultsVote {
        ResultsVote { results: self, basis, epoch }
    }
}

/// What a validator knows about a block when it signs the block's results.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Basis {
    /// "The block is final." One honest signer proves that, so f+1 signers are enough.
    Committed,
    /// "I have voted to commit the block, or it is final." It takes a quorum of these to prove that
    /// the block is final, but they can be signed one message delay sooner.
    CommitVoted,
}

/// "Executing this block gives these results."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, derive_more::Deref)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ResultsVote {
    /// The block and its results.
    #[serde(flatten)]
    #[deref]
    pub results: BlockResults,
    /// What the signer knows about the block.
    pub basis: Basis,
    /// The signer's epoch.
    pub epoch: Epoch,
}

impl Statement for ResultsVote {
    const KIND: Kind = Kind::Results;

    fn threshold(&self) -> Threshold {
        match self.basis {
            Basis::Committed => Threshold::OneHonest,
            Basis::CommitVoted => Threshold::Quorum,
        }
    }
}

/// A block's results, signed by enough validators to prove that it is final.
pub type CertifiedResults = Certified<ResultsVote>;

/// The part of a receipt that differs between the transfers of one block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Inclusion {
    /// What is proven.
    pub entry: LogEntry,
    /// From the entry to the results root.
    pub path: MerklePath,
}

impl Inclusion {
    /// Checks that the entry is among `results`.
    pub fn check(&self, results: &BlockResults) -> Result<(), ReceiptError> {
        let in_range =
            (results.first_position..results.next_position()).contains(&self.entry.position);
        if in_range && self.path.root_from(self.entry.leaf()) == Some(results.root) {
            Ok(())
        } else {
            Err(ReceiptError::NotIncluded)
        }
    }
}

/// Proof of a transfer's final outcome, which anyone with genesis and the handovers can check.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Receipt {
    /// The transfer's entry, and its path to the results root.
    pub inclusion: Inclusion,
    /// The results, and who vouches for them.
    pub results: ProvenResults,
}

/// Why a receipt proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    /// The outcome's code means nothing.
    #[error("unknown outcome code")]
    UnknownOutcome,
    /// It is about some other transfer.
    #[error("the receipt is for another transfer")]
    OtherTransfer,
    /// The path does not lead from the entry to the signed root.
    #[error("the entry is not among the signed results")]
    NotIncluded,
    /// The anchor does not lead from the results to the root of a seal or a handover.
    #[error("the results are not under the root of the seal or the handover")]
    NotAnchored,
    /// It may be genuine, but its signers have handed over since, and their keys may have leaked.
    #[error(
        "it is signed in epoch {0}, which has ended, and retired keys prove nothing; \
         renew it with `tidewater receipt renew`, or with the client's `resolve`"
    )]
    NeedsRenewal(Epoch),
    /// The handovers that lead to its signers are not known.
    #[error("it is signed in epoch {0}, and the handovers up to that epoch are missing")]
    UnknownEpoch(Epoch),
    /// Its signers have handed over since. Their keys may have leaked.
    #[error("it is signed in epoch {0}, which has ended")]
    EndedEpoch(Epoch),
    /// The results are not signed by enough validators of this network.
    #[error(transparent)]
    Signature(#[from] SignatureError),
}

impl Receipt {
    /// What it proves.
    pub fn entry(&self) -> &LogEntry {
        &self.inclusion.entry
    }

    /// Checks that this is the final outcome of the transfer `id`.
    pub fn verify(
        self,
        id: TransferId,
        committee: &Committee,
    ) -> Result<Verified<Self>, ReceiptError> {
        if self.entry().id != id {
            return Err(ReceiptError::OtherTransfer);
        }
        self.inclusion.check(&self.results.statement)?;
        self.results.check(committee)?;
        Ok(Verified::assume(self))
    }
}
