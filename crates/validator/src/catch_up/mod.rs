//! Getting committed blocks that ordering missed, or that the disk has damaged.
//!
//! No peer is believed (C3). A height to catch up to comes only from a verified
//! certificate, and blocks are taken only under a quorum's commit votes. The
//! batches that they name are fetched afterwards, by dissemination.
//!
//! The commit votes of an epoch that has ended prove nothing, since its keys are retired. Its blocks
//! are taken only if their hashes lead to the block that a handover names (H5).

mod ancestors;
mod own_log;
mod requester;
mod server;

use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Block, Commit, Committee, Height, ValidatorIndex, Verified, codec};

pub(crate) use ancestors::AncestorFetcher;
pub(crate) use own_log::{OwnLogReader, Purpose};
pub(crate) use requester::Requester;
pub(crate) use server::Server;

/// What validators say to catch up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CatchUpMessage {
    /// Send me commits, starting with the one that holds this height.
    Request(Height),
    /// Consecutive commits, as many as I choose to send.
    Reply(#[borsh(deserialize_with = "codec::read_list")] Vec<Commit>),
    /// Send me these blocks of ended epochs, starting with the highest.
    AncestorsRequest(RangeInclusive<Height>),
    /// Consecutive blocks, newest first, as many as I choose to send.
    Ancestors(#[borsh(deserialize_with = "codec::read_list")] Vec<Arc<Block>>),
}

/// Checks the proofs in one peer's reply.
#[derive(Clone, Debug)]
pub struct ChainCheck {
    pub(crate) peer: ValidatorIndex,
    commits: Vec<Commit>,
}

/// A checked reply: its commits, or none if any of them was false.
#[derive(Clone, Debug)]
pub struct CheckedChain {
    peer: ValidatorIndex,
    commits: Option<Vec<Verified<Commit>>>,
}

impl ChainCheck {
    pub(crate) fn run(self, committee: &Committee) -> CheckedChain {
        let commits = self.commits.into_iter().map(|commit| commit.verify(committee).ok());
        CheckedChain { peer: self.peer, commits: commits.collect() }
    }
}

/// The most damaged blocks to remember. Others are reported again by the next reader that meets
/// them.
const MAX_DAMAGED: usize = 1_024;
/// The most commits in a reply, since each costs the asker a signature check.
const MAX_REPLY_COMMITS: usize = 512;

#[cfg(test)]
mod tests;
