//! What validators say to each other about the order of blocks.
//!
//! Links are authenticated, so only what may have to convince a third party is signed.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    BatchHeader, Block, BlockDigest, Bundle, BundleCertificate, CommitVote, Committee, Height,
    Lane, Round, Row, Share, Signature, Signed, Signer, StorageStatement, Timestamp,
    ValidatorIndex, Vote, codec,
};

use crate::landmarks::Landmarks;
use crate::{Claim, DoubleProposal, Proposed, SyncInfo, Timeout};

/// A message of the ordering protocol.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A new block.
    Proposal(Proposal),
    /// A vote for a block.
    Vote(Signed<Vote>),
    /// A vote to commit a certified block.
    CommitVote(Signed<CommitVote>),
    /// "The leader of this round is late." Binds the sender to nothing, and lapses unless repeated.
    Complaint(Round),
    /// "I will sign nothing more for this round."
    Timeout {
        /// The promise.
        timeout: Signed<Timeout>,
        /// Proves the round, and the rank that the timeout reports.
        sync_info: Arc<SyncInfo>,
    },
    /// Sent in place of a vote that a certificate has made needless.
    SyncInfo(Arc<SyncInfo>),
    /// Bundles that wait for a block: from their author to all, or from anyone to the leader.
    Bundles(#[borsh(deserialize_with = "codec::read_list")] Vec<BundleCertificate>),
    /// To the leader: "I vouch for these batches."
    Statement {
        /// Signed by the sender.
        statement: StorageStatement,
        /// The headers of those that are the sender's own.
        #[borsh(deserialize_with = "codec::read_list")]
        own: Vec<BatchHeader>,
    },
    /// Asks for a [`Pong`], and says when by the sender's clock.
    Ping(Timestamp),
    /// Answers a ping.
    Pong(Pong),
    /// Asks for a block that is not known to be committed, and its ancestors.
    Fetch(Fetch),
    /// Answers a fetch: newest first.
    Blocks(#[borsh(deserialize_with = "codec::read_list")] Vec<Arc<Block>>),
    /// Answers a vote: "The leader signed this other block for the same rank."
    Rival(Signed<Proposed>),
    /// Proof that the leader has equivocated.
    DoubleProposal(Box<DoubleProposal>),
    /// "I sit out this round, and may not sign a timeout to say so" (S8). Binds the sender to
    /// nothing, and only asks that the round be closed (L8).
    Abstention(Round),
    /// The sender takes this many microseconds to vouch for a batch (L11).
    Delay(u32),
    /// In place of a [`Self::Pong`]: "I have accepted a loss, and the lost blocks may have led here" (S14).
    PongAfterLoss(Pong, Claim),
}

/// A block, and the proofs that entitle its sender to propose it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The block.
    pub block: Arc<Block>,
    /// The proposer's signature on it, as [`Proposed`].
    pub signature: Signature,
    /// What the proposer knew.
    pub sync_info: Arc<SyncInfo>,
    /// The proposer's signature on a [`crate::Ticket`], if the block is a candidate.
    pub ticket: Option<Signature>,
}

impl Proposal {
    /// Signs a proposal without a ticket.
    pub fn new(
        block: Arc<Block>,
        sync_info: Arc<SyncInfo>,
        signer: &dyn Signer,
        committee: &Committee,
    ) -> Self {
        let signature = signer.share(committee, &Proposed(block.reference())).signature;
        Self { block, signature, sync_info, ticket: None }
    }

    /// The part that binds the proposer. Unverified.
    pub fn signed(&self) -> Signed<Proposed> {
        let share = Share { signer: self.block.header().proposer, signature: self.signature };
        Signed { statement: Proposed(self.block.reference()), share }
    }
}

/// How far the sender has come, and how well it could lead.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pong {
    /// The time in the ping.
    pub pinged_at: Timestamp,
    /// The best proofs that the sender holds.
    pub sync_info: Arc<SyncInfo>,
    /// The sender's round trip to a quorum, if it is fit to lead.
    pub quorum_round_trip_us: Option<u32>,
    /// Its round trip to the leader, from which authors tell when to seal (L10).
    pub leader_round_trip_us: Option<u32>,
    /// Whether anyone has told the sender that it gives up the round of `sync_info` (L8).
    pub asks_for_closing: bool,
}

/// A request for a stretch of chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fetch {
    /// The height of the newest block wanted.
    pub height: Height,
    /// Its name.
    pub digest: BlockDigest,
    /// Ancestors are wanted down to, but not including, this height.
    pub above: Height,
}

impl Message {
    /// The connection that it travels on. Every one of these can hold up a commit.
    pub fn lane(&self) -> Lane {
        Lane::Control
    }

    /// Whether an honest `sender` could have sent it, as far as shows without checking a signature.
    pub(crate) fn is_well_formed(&self, sender: ValidatorIndex, committee: &Committee) -> bool {
        match self {
            Self::Proposal(Proposal { block, sync_info, ticket, .. }) => {
                block.header().proposer == sender
                    && may_be_proposed(block, committee)
                    && block.header().round == sync_info.round()
                    && ticket.is_some() == sync_info.timed_out.is_some()
                    && sync_info.is_coherent()
            }
            Self::Vote(Signed { share, .. }) | Self::CommitVote(Signed { share, .. }) => {
                share.signer == sender
            }
            Self::Timeout { timeout, sync_info } => {
                timeout.share.signer == sender && sync_info.is_coherent()
            }
            Self::SyncInfo(sync_info) | Self::Pong(Pong { sync_info, .. }) => {
                sync_info.is_coherent()
            }
            Self::PongAfterLoss(Pong { sync_info, .. }, claim) => {
                sync_info.is_coherent() && claim.landmarks.len() <= Landmarks::MOST_SHOWN
            }
            Self::Bundles(certificates) => {
                let is_sound = |Bundle { author, batches, .. }: &Bundle| {
                    committee.contains(*author) && batches.len() <= Bundle::MAX_BATCHES
                };
                certificates.len() <= committee.size()
                    && certificates.iter().all(|certificate| is_sound(&certificate.statement))
            }
            Self::Statement { statement, own } => {
                statement.is_well_formed(committee)
                    && own.len() <= Row::MAX_BATCHES
                    && own.iter().all(|header| header.author == sender)
            }
            _ => true,
        }
    }

    /// The newest block that the sender says it has voted for or seen certified. Unverified,
    /// and so only for showing to operators.
    pub fn reached(&self) -> Option<&Vote> {
        match self {
            Self::Vote(vote) => Some(&vote.statement),
            Self::SyncInfo(sync_info)
            | Self::Pong(Pong { sync_info, .. })
            | Self::PongAfterLoss(Pong { sync_info, .. }, _) => {
                sync_info.certified.as_ref().map(|qc| &qc.statement)
            }
            _ => None,
        }
    }

    /// A name for metrics and traces.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Proposal(_) => "proposal",
            Self::Vote(_) => "vote",
            Self::CommitVote(_) => "commit-vote",
            Self::Complaint(_) => "complaint",
            Self::Timeout { .. } => "timeout",
            Self::SyncInfo(_) => "sync-info",
            Self::Bundles(_) => "bundles",
            Self::Statement { .. } => "statement",
            Self::Ping(_) => "ping",
            Self::Pong(_) => "pong",
            Self::Fetch(_) => "fetch-blocks",
            Self::Blocks(_) => "blocks",
            Self::Rival(_) => "rival",
            Self::DoubleProposal(_) => "double-proposal",
            Self::Abstention(_) => "abstention",
            Self::Delay(_) => "delay",
            Self::PongAfterLoss(..) => "pong-after-loss",
        }
    }
}

/// Whether a block keeps to its limits, and has the form of this version.
pub(crate) fn may_be_proposed(block: &Block, committee: &Committee) -> bool {
    block.certificates().is_empty() && block.fits(committee)
}

#[cfg(test)]
mod tests;
