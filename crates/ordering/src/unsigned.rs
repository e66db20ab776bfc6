//! What ordering asks the signer to sign.

use std::sync::Arc;

use tidewater_protocol::{Block, Committee, Round, Signature};

use crate::{Held, Proposed, SyncInfo, Ticket};

/// A statement, with what is needed to go on once it is signed.
#[derive(Clone, Debug)]
pub enum Unsigned {
    /// A vote, commit vote or timeout whose record is synced.
    Pledge(Box<Held>),
    /// A block of our own, with its ticket if it is a candidate. That needs no record: nothing in S1
    /// to S4 rests on it, and a proposer that restarts sits out the rest of its round (S6).
    Proposal(Arc<Block>, Arc<SyncInfo>, Option<Signature>),
    /// Our ticket for the election of a round. It promises nothing.
    Ticket(Round, Ticket),
}

impl Unsigned {
    /// The bytes to sign, if there are any.
    pub fn message(&self, committee: &Committee) -> Option<Vec<u8>> {
        Some(match self {
            Self::Pledge(held) => held.pledge?.message(committee.network(), committee.epoch()),
            Self::Proposal(block, ..) => committee.message(&Proposed(block.reference())),
            Self::Ticket(_, ticket) => committee.message(ticket),
        })
    }
}
