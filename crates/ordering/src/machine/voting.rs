//! Voting for the leader's blocks, one after another, without waiting for their QCs.
//!
//! Whether a vote is safe is for [`crate::safety`] to say. Here it is decided
//! whether the block is valid (V1 to V4). Voting never waits for payloads.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_protocol::{Block, Timestamp, Vote};

use super::Ordering;
use super::leading::MAX_UNPROVEN;
use crate::chain::{BatchKey, parent_of};
use crate::{Action, VotingRecord};

/// We vote no further ahead of our commits than this. A lying leader could otherwise have us cast
/// more votes than our peers keep, and our vote in the recovery would be dropped.
const MAX_VOTED_AHEAD: u64 = MAX_UNPROVEN * 3 / 2;

impl Ordering {
    pub(super) fn vote(&mut self) {
        while self.follow(self.tip().block).is_ok()
            && let Some(block) = self.next_to_vote_for()
            && let Some(record) = self.safety.vote(&block, self.now)
        {
            self.on_voted(&block, record);
        }
    }

    pub(super) fn on_voted(&mut self, block: &Arc<Block>, record: VotingRecord) {
        self.actions.extend([Action::Persist(record), Action::Voted(block.clone())]);
        self.turn.awaiting_commit.push_back((block.height(), self.now));
        self.turn.authors.extend(block.certificates().iter().map(|it| it.statement.author));
        self.greeting.has_ordered |= !block.certificates().is_empty();
        self.note_progress(block.timestamp());
    }

    /// The tip's child, if it is here, valid and due. The branch must end at the tip.
    fn next_to_vote_for(&mut self) -> Option<Arc<Block>> {
        let tip = self.tip();
        if tip.next_round() != self.turn.round || !self.safety.takes_part_in(self.turn.round) {
            return None;
        }
        let (&height, slot) = self.turn.slots.range(tip.block.height.next()..).next()?;
        let block = slot.block.clone();
        if height > tip.block.height.next() {
            self.want(parent_of(&block), Some(block.header().proposer));
            return None;
        }
        let is_far_ahead =
            height > self.safety.standing().committed_rank().height + MAX_VOTED_AHEAD;
        if is_far_ahead || !slot.is_sound() || !block.is_child_of(&tip.block) {
            return None;
        }
        if !self.is_valid_child(&block, &tip) {
            self.suspect(block.header().proposer);
            self.turn.slots.get_mut(&height)?.is_rejected = true;
            return None;
        }
        // L6: only a commit ends a recovery. A QC could be one that liars made in private.
        let closes_too_soon = block.header().successor.is_some()
            && (self.is_recovering() || !self.is_due(self.recovery_closes_from()));
        (!closes_too_soon && self.is_due(self.earliest_vote_for(&block))).then_some(block)
    }

    /// V2: nobody votes for a block that is dated too far ahead of its own clock.
    pub(super) fn earliest_vote_for(&self, block: &Block) -> Timestamp {
        block.timestamp() - self.committee.parameters().max_clock_skew()
    }

    /// V1 and V3, for a child of the end of the branch.
    fn is_valid_child(&self, block: &Block, parent: &Vote) -> bool {
        let header = block.header();
        let mut named = BTreeSet::new();
        header.proposer == parent.next_proposer
            && header.draw == parent.draw
            && header.timestamp > parent.timestamp
            && header.successor.is_none_or(|successor| self.committee.contains(successor))
            && block.certificates().iter().all(|certificate| {
                let batch = BatchKey::of(&certificate.statement);
                certificate.statement.is_in_force_at(header.timestamp)
                    && !self.chain.names(&batch)
                    && named.insert(batch)
            })
    }
}
