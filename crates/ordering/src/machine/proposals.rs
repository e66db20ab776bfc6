//! Taking in proposals, which may come too early, too late, or from the wrong validator.

use std::sync::Arc;

use tidewater_protocol::{Block, ValidatorIndex};

use super::Ordering;
use super::checking::Slot;
use super::leading::MAX_UNCERTIFIED;
use crate::Proposal;

const MAX_EARLY_PER_PEER: usize = 4;

impl Ordering {
    /// The most certificates in a block. Room for four from every author drains a
    /// backlog soon, yet keeps each block quick to verify.
    pub(super) fn block_capacity(&self) -> usize {
        let limit = self.committee.parameters().max_block_certificates as usize;
        limit.min((4 * self.committee.size()).max(256))
    }

    pub(super) fn on_proposal(&mut self, from: ValidatorIndex, proposal: Proposal) {
        let block = &proposal.block;
        let is_well_formed = block.header().proposer == from
            && block.certificates().len() <= self.block_capacity()
            && block.header().round == proposal.standing.round()
            && proposal.ticket.is_some() == proposal.standing.timed_out.is_some();
        if !is_well_formed {
            return self.suspect(from);
        }
        let standing = proposal.standing.clone();
        let early = self.early.entry(from).or_default();
        if early.len() == MAX_EARLY_PER_PEER {
            early.pop_front();
        }
        early.push_back(proposal);
        self.on_standing(from, standing);
    }

    pub(super) fn place_proposals(&mut self) {
        for (from, proposals) in std::mem::take(&mut self.early) {
            for proposal in proposals {
                if let Some(early) = self.place(proposal) {
                    self.early.entry(from).or_default().push_back(early);
                }
            }
        }
    }

    /// Puts a proposal where it belongs, or returns it if that cannot be told yet.
    fn place(&mut self, proposal: Proposal) -> Option<Proposal> {
        let header = *proposal.block.header();
        let certified = self.safety.standing().certified_rank();
        if proposal.block.reference().rank() <= certified {
            // Its votes outran it. One block for each height is kept on the chance that it fits.
            let is_useful = header.height > self.chain.committed().height
                && header.height <= certified.height
                && !self.chain.has_any_at(header.height);
            if is_useful || self.is_wanted(&proposal.block) {
                self.chain.insert(&proposal.block);
            }
            return None;
        }
        if header.round != self.turn.round {
            return (header.round > self.turn.round).then_some(proposal);
        }
        if proposal.ticket.is_some() {
            return self.enter_candidate(proposal);
        }
        if self.turn.leader.is_none() || header.height > certified.height + 2 * MAX_UNCERTIFIED {
            return Some(proposal);
        }
        if self.is_leaders_next(&proposal.block) {
            self.chain.insert(&proposal.block);
            self.open_slot(proposal.block);
        }
        None
    }

    /// Whether the block is by this round's leader, for a height that still lacks one.
    pub(super) fn is_leaders_next(&self, block: &Block) -> bool {
        let header = block.header();
        header.round == self.turn.round
            && Some(header.proposer) == self.turn.leader
            && header.height > self.safety.standing().certified_rank().height
            && block.certificates().len() <= self.block_capacity()
            && !self.turn.slots.contains_key(&header.height)
    }

    pub(super) fn open_slot(&mut self, block: Arc<Block>) {
        self.slots_opened += 1;
        self.turn.slots.insert(block.height(), Slot::new(block, self.slots_opened));
        // A validator that lags commits nothing, so nothing else would clear its slots.
        let certified = self.safety.standing().certified_rank().height;
        self.turn.slots = self.turn.slots.split_off(&(certified - MAX_UNCERTIFIED));
    }
}
