//! The leader's blocks on their way to a vote, and the checks of V1 to V5.
//!
//! A block that is certified before this validator gets to it needs no check. Voting never waits
//! for a batch itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_protocol::{Block, BlockRef, Committee, Height, Signed, ValidatorIndex, Vote};

use crate::blocks::{BlockStore, Chain, key_of, parent_of};
use crate::job::Task;
use crate::message::may_be_proposed;
use crate::outbox::Outbox;
use crate::pool::Pool;
use crate::timing::{BLOCKS_PER_STEP, MAX_UNCERTIFIED, MAX_UNPROVEN};
use crate::view::View;
use crate::votes::VoteCollector;
use crate::{Action, Proposal, Proposed};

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
    /// V5, as of when it came.
    is_back_dated: bool,
    is_begun: bool,
    is_checked: bool,
    is_rejected: bool,
}

impl Slot {
    fn is_sound(&self) -> bool {
        self.is_checked && !self.is_rejected
    }
}

/// At most one block of this round's leader for each height.
#[derive(Debug, Default)]
pub(crate) struct Slots {
    slots: BTreeMap<Height, Slot>,
    opened: u64,
    running: usize,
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
            is_back_dated: view.is_back_dated(&block),
            is_begun: false,
            is_checked: false,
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

    /// Begins the checks of the lowest blocks that are not certified yet. No more run than a step
    /// brings, so a slow validator skips blocks.
    pub fn check(&mut self, pool: &Pool, view: &View, out: &mut Outbox) {
        let above = view.sync_info().certified_rank().height.next();
        let unchecked = self.slots.range_mut(above..).filter(|(_, it)| !it.is_begun);
        for (_, slot) in unchecked.take(BLOCKS_PER_STEP as usize - self.running) {
            let unknown = pool.bundles.unknown_among(&slot.block.body().bundles);
            let (block, proposed) = (slot.block.clone(), slot.proposed);
            out.run(Task::Block { slot: slot.number, block, proposed, unknown });
            (slot.is_begun, self.running) = (true, self.running + 1);
        }
    }

    pub fn on_checked(&mut self, number: u64, is_sound: bool, out: &mut Outbox) {
        self.running -= 1;
        let Some(slot) = self.slots.values_mut().find(|slot| slot.number == number) else { return };
        (slot.is_checked, slot.is_rejected) = (true, !is_sound);
        if is_sound {
            out.push(Action::Seen(slot.block.clone()));
            out.push(Action::Named(slot.block.clone()));
        }
    }

    /// A QC vouches for a block that this validator has not verified itself.
    pub fn on_certified(&self, block: BlockRef, out: &mut Outbox) {
        let slot = self.slots.get(&block.height).filter(|slot| slot.block.reference() == block);
        if let Some(slot) = slot.filter(|slot| !slot.is_sound()) {
            out.push(Action::Named(slot.block.clone()));
        }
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
        let is_timely = !slot.is_back_dated
            && out.is_due(view.earliest_vote_for(&block))
            && view.accepts_times_of(&block, &tip);
        Ok((may_close && is_timely).then_some(block))
    }
}

/// Whether the block is by this round's leader, and above the highest QC.
fn is_leaders(block: &Block, view: &View) -> bool {
    let header = block.header();
    header.round == view.round
        && Some(header.proposer) == view.leader
        && header.height > view.sync_info().certified_rank().height
        && may_be_proposed(block, &view.committee)
}

/// V1, and the first half of V2.
fn is_in_place(block: &Block, parent: &Vote, committee: &Committee) -> bool {
    let header = block.header();
    header.proposer == parent.next_proposer
        && header.draw == parent.draw
        && header.timestamp > parent.timestamp
        && header.successor.is_none_or(|successor| committee.contains(successor))
}
