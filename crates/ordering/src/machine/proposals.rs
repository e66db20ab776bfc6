//! Taking in the leader's blocks, and verifying their certificates.
//!
//! The checks of several blocks, and of the parts of one, run side by side.

use std::sync::Arc;

use tidewater_protocol::{Block, ValidatorIndex};

use super::Ordering;
use super::leading::MAX_UNCERTIFIED;
use crate::job::Task;
use crate::{Action, Proposal};

const MAX_EARLY_PER_PEER: usize = 4;
/// Fewer certificates than this in one check would waste its fixed cost.
const MIN_PART: usize = 8;
const MAX_PARTS: usize = 4;

/// A block of the leader's, on its way to a vote.
#[derive(Debug)]
pub(super) struct Slot {
    pub block: Arc<Block>,
    /// Tells this slot from an earlier one for the same block, whose checks may still be running.
    pub number: u64,
    pub unchecked_parts: usize,
    pub is_rejected: bool,
}

impl Slot {
    pub fn is_sound(&self) -> bool {
        self.unchecked_parts == 0 && !self.is_rejected
    }
}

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
        let certificates = block.certificates().iter();
        let unknown = certificates.filter(|&named| self.pool.get(named) != Some(named));
        let unknown: Vec<_> = unknown.cloned().collect();
        let parts = unknown.chunks(unknown.len().div_ceil(MAX_PARTS).max(MIN_PART));
        self.slots_opened += 1;
        let number = self.slots_opened;
        let slot =
            Slot { block: block.clone(), number, unchecked_parts: parts.len(), is_rejected: false };
        for part in parts {
            let (from, certificates) = (block.header().proposer, part.to_vec());
            self.run(Task::BlockPart { from, slot: number, certificates });
        }
        if slot.is_sound() {
            self.actions.push(Action::Seen(block.clone()));
        }
        self.turn.slots.insert(block.height(), slot);
        // A validator that lags commits nothing, so nothing else would clear its slots.
        let certified = self.safety.standing().certified_rank().height;
        self.turn.slots = self.turn.slots.split_off(&(certified - MAX_UNCERTIFIED));
    }

    pub(super) fn on_part_checked(&mut self, number: u64, is_sound: bool) {
        let slot = self.turn.slots.values_mut().find(|slot| slot.number == number);
        let Some(slot) = slot else { return };
        slot.unchecked_parts -= 1;
        slot.is_rejected |= !is_sound;
        if slot.is_sound() {
            self.actions.push(Action::Seen(slot.block.clone()));
        }
    }
}
