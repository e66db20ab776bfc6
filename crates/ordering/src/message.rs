//! What validators say to each other about the order of blocks.
//!
//! Links are authenticated, so only what may have to convince a third party is signed.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    Block, BlockDigest, Certificate, CommitVote, Height, Lane, Pace, Round, Signature, Signed,
    Timestamp, Vote,
};

use crate::{Standing, Timeout};

/// A message of the ordering protocol.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A new block.
    Proposal(Proposal),
    /// A vote for a block. Sent to everyone, or to the leader alone (L8).
    Vote(Signed<Vote>),
    /// A vote to commit a certified block. Sent likewise.
    CommitVote(Signed<CommitVote>),
    /// "The leader is late." Binds the sender to nothing, and lapses unless repeated.
    Complaint {
        /// The leader's round.
        round: Round,
        /// A certificate that the leader has left out, for everyone to watch.
        overdue: Option<Certificate>,
    },
    /// "I will sign nothing more for this round."
    Timeout {
        /// The promise.
        timeout: Signed<Timeout>,
        /// Proves the round, and the rank that the timeout reports.
        standing: Arc<Standing>,
    },
    /// Sent in place of a vote that a certificate has made needless, and by a leader that
    /// has made a certificate of votes which others may not have had.
    Standing(Arc<Standing>),
    /// Certificates that wait for a block.
    Certificates(Vec<Certificate>),
    /// A new certificate for everyone to watch, since the leader has left out another.
    Waiting(Certificate),
    /// Asks for a [`Pong`], and says when by the sender's clock.
    Ping(Timestamp),
    /// Answers a ping.
    Pong(Pong),
    /// Asks for a block that is not known to be committed, and its ancestors.
    Fetch(Fetch),
    /// Answers a fetch: newest first.
    Blocks(Vec<Arc<Block>>),
}

/// A block, and the proofs that entitle its sender to propose it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The block.
    pub block: Arc<Block>,
    /// What the proposer knew.
    pub standing: Arc<Standing>,
    /// The proposer's signature on a [`crate::Ticket`], if this opens a recovery round.
    pub ticket: Option<Signature>,
}

/// How far the sender has come, and how well it could lead.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pong {
    /// The time in the ping.
    pub pinged_at: Timestamp,
    /// The best proofs that the sender holds.
    pub standing: Arc<Standing>,
    /// The sender's round trip to a quorum, if it is fit to lead.
    pub reach_us: Option<u32>,
    /// By how much the sender's machine asks to stretch intervals, in hundredths.
    pub pace_percent: u16,
    /// Whether anyone has told the sender that it gives up the round of `standing` (L9).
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

impl Pong {
    pub(crate) fn pace(&self) -> Pace {
        Pace::stretched_by(f64::from(self.pace_percent) / 100.0)
    }

    pub(crate) fn reach(&self) -> Option<Duration> {
        self.reach_us.map(|reach_us| Duration::from_micros(reach_us.into()))
    }
}

impl Message {
    /// The connection that it travels on. Every one of these can hold up a commit.
    pub fn lane(&self) -> Lane {
        Lane::Control
    }

    /// The newest block that the sender says it has voted for or seen certified. Unverified,
    /// and so only for showing to operators.
    pub fn reached(&self) -> Option<&Vote> {
        match self {
            Self::Vote(vote) => Some(&vote.statement),
            Self::Standing(standing) | Self::Pong(Pong { standing, .. }) => {
                standing.certified.as_ref().map(|qc| &qc.statement)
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
            Self::Complaint { .. } => "complaint",
            Self::Timeout { .. } => "timeout",
            Self::Standing(_) => "standing",
            Self::Certificates(_) => "certificates",
            Self::Waiting(_) => "waiting",
            Self::Ping(_) => "ping",
            Self::Pong(_) => "pong",
            Self::Fetch(_) => "fetch-blocks",
            Self::Blocks(_) => "blocks",
        }
    }
}
