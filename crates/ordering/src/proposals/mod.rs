//! Other validators' proposals, from their arrival until this validator can vote.

mod slots;

use std::collections::{BTreeMap, VecDeque};

use tidewater_protocol::ValidatorIndex;

pub(crate) use self::slots::Slots;
use crate::Proposal;

const MAX_EARLY_PER_PEER: usize = 4;

/// Proposals that cannot be placed until the certificates beside them are verified.
#[derive(Debug, Default)]
pub(crate) struct ProposalInbox {
    early: BTreeMap<ValidatorIndex, VecDeque<Proposal>>,
}

impl ProposalInbox {
    /// Keeps the newest few of each proposer.
    pub fn push(&mut self, proposal: Proposal) {
        let early = self.early.entry(proposal.block.header().proposer).or_default();
        if early.len() == MAX_EARLY_PER_PEER {
            early.pop_front();
        }
        early.push_back(proposal);
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Proposal> + use<> {
        std::mem::take(&mut self.early).into_values().flatten()
    }

    pub fn forget(&mut self, peer: ValidatorIndex) {
        self.early.remove(&peer);
    }
}
