//! The leader's blocks on their way to a vote, and the checks of V1 to V4.
//!
//! Verifying certificates is most of ordering's work. It is enough that one honest voter of every
//! possible QC has verified each. So each validator is excused a third of every block, and all of
//! a block that is certified before it gets to it. Voting never waits for a batch itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_protocol::{
    Block, BlockRef, Certificate, Committee, Height, Signed, ValidatorIndex, Vote,
};

use crate::blocks::{BlockStore, Chain, key_of, parent_of};
use crate::context::{Outbox, View};
use crate::job::Task;
use crate::pool::Pool;
use crate::proposer::{MAX_UNCERTIFIED, MAX_UNPROVEN};
use crate::votes::VoteCollector;
use crate::{Action, Proposal, Proposed};

/// Fewer certificates than this in one check would waste its fixed cost.
const MIN_PART: usize = 12;
const MAX_PARTS: usize = 4;
/// No block is begun while this many parts are being checked, so a slow validator skips blocks.
const MAX_RUNNING_PARTS: usize = 6;
/// We vote no further ahead of our commits than this. A lying leader could otherwise have us cast
/// more votes than our peers keep, and our vote in the election would be dropped.
const MAX_VOTED_AHEAD: u64 = MAX_UNPROVEN * 3 / 2;

#[derive(Debug)]
struct Slot {
    block: Arc<Block>,
    /// The leader's signature. A block that we took on the word of f+1 voters comes without.
    proposed: Option<Signed<Proposed>>,
    /// Tells this slot from an earlier one for the same height, whose checks may still be running.
    number: u64,
    /// How many checks are still running, once they have begun.
    running_parts: Option<usize>,
    is_rejected: bool,
}

impl Slot {
    fn is_sound(&self) -> bool {
        self.running_parts == Some(0) && !self.is_rejected
    }
}

/// At most one block of this round's leader for each height.
#[derive(Debug, Default)]
pub(crate) struct Slots {
    slots: BTreeMap<Height, Slot>,
    opened: u64,
    running_parts: usize,
}

impl Slots {
    /// Takes a proposal, if it is the leader's first for its height.
    pub fn on_proposal(&mut self, proposal: &Proposal, blocks: &mut BlockStore, view: &View) {
        if is_leaders(&proposal.block, view) && !self.slots.contains_key(&proposal.block.height()) {
            self.open(proposal.block.clone(), Some(proposal.signed()), blocks, view);
        }
    }

    /// L7: takes a block that f+1 have voted for, and its ancestors, in place of whatever the leader
    /// has shown us. So a leader cannot cost a block our vote by sending us nothing, or rubbish.
    pub fn take_backed(&mut self, votes: &VoteCollector, blocks: &mut BlockStore, view: &View) {
        let mut taken_from = Height(u64::MAX);
        for (backed, voters) in votes.backed_blocks(view) {
            let mut key = (backed.height, backed.digest);
            while key.0 < taken_from && key.0 > view.tip().block.height {
                let Some(block) = blocks.chain().get(key).cloned() else {
                    blocks.want(key, voters, view);
                    break;
                };
                // A block that was rejected with a signature may be sound without it.
                let is_here = self.slots.get(&key.0).is_some_and(|slot| {
                    key_of(&slot.block) == key && !(slot.is_rejected && slot.proposed.is_some())
                });
                (taken_from, key) = (key.0, parent_of(&block));
                if !is_here && is_leaders(&block, view) {
                    self.open(block, None, blocks, view);
                }
            }
        }
    }

    fn open(
        &mut self,
        block: Arc<Block>,
        proposed: Option<Signed<Proposed>>,
        blocks: &mut BlockStore,
        view: &View,
    ) {
        self.opened += 1;
        let slot = Slot {
            block: block.clone(),
            proposed,
            number: self.opened,
            running_parts: None,
            is_rejected: false,
        };
        if let Some(replaced) = self.slots.insert(block.height(), slot) {
            blocks.discard(&replaced.block, view);
        }
        blocks.insert(&block);
        let certified = view.sync_info().certified_rank().height;
        self.slots = self.slots.split_off(&(certified - MAX_UNCERTIFIED));
    }

    pub fn on_new_round(&mut self, blocks: &mut BlockStore, view: &View) {
        std::mem::take(&mut self.slots).values().for_each(|slot| blocks.discard(&slot.block, view));
    }

    /// The leader's verified signature on another block of the same rank, if we hold one.
    pub fn rival_of(&self, block: BlockRef) -> Option<Signed<Proposed>> {
        let proposed = self.slots.get(&block.height).filter(|slot| slot.is_sound())?.proposed?;
        let ours = proposed.statement.0;
        (ours.rank() == block.rank() && ours != block).then_some(proposed)
    }

    /// Whether the leader is known to have proposed an invalid block which others have voted for.
    /// Its commit will never come, however long we wait.
    pub fn has_invalid_backed_block(&self) -> bool {
        self.slots.values().any(|slot| slot.is_rejected && slot.proposed.is_none())
    }

    /// Whether the next block waits only for this validator's clock, and an honest voter's has let it pass.
    pub fn is_clock_behind(&self, votes: &VoteCollector, view: &View) -> bool {
        self.slots.get(&view.tip().block.height.next()).is_some_and(|Slot { block, .. }| {
            view.earliest_vote_for(block) > view.now
                && votes.support(&block.vote()) >= view.committee.one_honest()
        })
    }

    /// Begins the checks of the lowest blocks that are not certified yet.
    pub fn check(&mut self, pool: &Pool, view: &View, out: &mut Outbox) {
        let above = view.sync_info().certified_rank().height.next();
        let unchecked = self.slots.range_mut(above..).filter(|(_, it)| it.running_parts.is_none());
        for (_, slot) in unchecked {
            if self.running_parts >= MAX_RUNNING_PARTS {
                return;
            }
            let (mut unknown, _) = split_duty(&slot.block, view);
            unknown.retain(|certificate| !pool.holds(certificate));
            let count = (unknown.len() / MIN_PART).clamp(1, MAX_PARTS);
            let mut parts = unknown.chunks(unknown.len().div_ceil(count).max(1));
            let (from, mut proposed) = (slot.block.header().proposer, slot.proposed);
            for _ in 0..count {
                let (certificates, proposed) =
                    (parts.next().unwrap_or(&[]).to_vec(), proposed.take());
                out.run(Task::BlockPart { from, slot: slot.number, proposed, certificates });
            }
            self.running_parts += count;
            slot.running_parts = Some(count);
        }
    }

    pub fn on_part_checked(&mut self, number: u64, is_sound: bool, view: &View, out: &mut Outbox) {
        self.running_parts -= 1;
        let Some(slot) = self.slots.values_mut().find(|slot| slot.number == number) else { return };
        slot.running_parts = slot.running_parts.map(|running| running - 1);
        slot.is_rejected |= !is_sound;
        if slot.is_sound() {
            out.push(Action::Seen(slot.block.clone()));
            out.push(Action::Named(split_duty(&slot.block, view).0));
        }
    }

    /// A QC vouches for the certificates that this validator did not verify itself.
    pub fn on_certified(&self, block: BlockRef, view: &View, out: &mut Outbox) {
        let slot = self.slots.get(&block.height).filter(|slot| slot.block.reference() == block);
        let Some(slot) = slot else { return };
        out.push(Action::Named(if slot.is_sound() {
            split_duty(&slot.block, view).1
        } else {
            slot.block.certificates().to_vec()
        }));
    }

    /// The tip's child, if it is here, valid and due. The branch must end at the tip.
    /// The error names a leader whose block is invalid.
    pub fn next_to_vote_for(
        &mut self,
        chain: &Chain,
        view: &View,
        out: &mut Outbox,
    ) -> Result<Option<Arc<Block>>, ValidatorIndex> {
        let tip = view.tip();
        let height = tip.block.height.next();
        let may_vote = tip.next_round() == view.round
            && view.takes_part()
            && height <= view.proven_height() + MAX_VOTED_AHEAD;
        let is_next = |slot: &&mut Slot| slot.is_sound() && slot.block.is_child_of(&tip.block);
        let Some(slot) = self.slots.get_mut(&height).filter(|_| may_vote).filter(is_next) else {
            return Ok(None);
        };
        let block = slot.block.clone();
        if !is_in_place(&block, &tip, &view.committee) || !chain.admits(&block) {
            slot.is_rejected = true;
            return Err(block.header().proposer);
        }
        let may_close = block.header().successor.is_none() || out.is_due(view.may_close_from());
        // A date that we refuse proves no lie: it may be our clock that is wrong.
        let is_timely = out.is_due(view.earliest_vote_for(&block))
            && view.dating(&tip).accepts(block.timestamp(), block.header().date);
        Ok((may_close && is_timely).then_some(block))
    }
}

/// Whether the block is by this round's leader, and above the highest QC.
fn is_leaders(block: &Block, view: &View) -> bool {
    let header = block.header();
    header.round == view.round
        && Some(header.proposer) == view.leader
        && header.height > view.sync_info().certified_rank().height
        && block.certificates().len() <= view.block_capacity()
}

/// V1, and the first half of V2.
fn is_in_place(block: &Block, parent: &Vote, committee: &Committee) -> bool {
    let header = block.header();
    header.proposer == parent.next_proposer
        && header.draw == parent.draw
        && header.timestamp > parent.timestamp
        && header.successor.is_none_or(|successor| committee.contains(successor))
}

/// The certificates of `block` that this validator must verify, and those that it need not.
fn split_duty(block: &Block, view: &View) -> (Vec<Certificate>, Vec<Certificate>) {
    let (mut ours, mut others) = (Vec::new(), Vec::new());
    for (index, certificate) in block.certificates().iter().enumerate() {
        let is_ours = must_verify(&view.committee, view.me, block.height(), index);
        if is_ours { &mut ours } else { &mut others }.push(certificate.clone());
    }
    (ours, others)
}

/// V4: whether `voter` must verify the certificate at `index` in a block of this height.
/// So few are excused that with f liars they are still one short of a quorum.
fn must_verify(committee: &Committee, voter: ValidatorIndex, height: Height, index: usize) -> bool {
    let (size, excused) = (committee.size(), committee.quorum() - committee.one_honest());
    let turn = (height.0 % size as u64) as usize + index;
    (voter.as_usize() + turn * excused) % size >= excused
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::TestNetwork;

    use super::*;

    #[test]
    fn v4_those_excused_and_f_liars_never_make_a_quorum() {
        for size in (1..=20).chain([100, 101, 102]) {
            let committee = TestNetwork::new(size).committee;
            for (height, index) in (0..size as u64 + 2).chain([u64::MAX]).zip((0..400).step_by(3)) {
                let is_excused =
                    |&voter: &_| !must_verify(&committee, voter, Height(height), index);
                let excused = committee.members().filter(is_excused).count();
                assert_eq!(excused + committee.max_faulty(), committee.quorum() - 1);
            }
        }
    }
}
