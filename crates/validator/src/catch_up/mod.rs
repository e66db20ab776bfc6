//! Getting committed blocks that ordering missed, or that the disk has damaged.
//!
//! No peer is believed (C3). A height to catch up to comes only from a verified
//! certificate, and blocks are taken only under a quorum's commit votes. The
//! batches that they name are fetched afterwards, by dissemination.

mod requester;
mod server;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Commit, Committee, Height, ValidatorIndex, Verified};

pub(crate) use requester::Requester;
pub(crate) use server::Server;

/// What validators say to catch up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CatchUpMessage {
    /// Send me commits, starting with the one that holds this height.
    Request(Height),
    /// Consecutive commits, as many as I care to send.
    Reply(Vec<Commit>),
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

/// The most commits in a reply, since each costs the asker a signature check.
const MAX_REPLY_COMMITS: usize = 512;

#[cfg(test)]
mod tests;
