//! Verifying the certificates in the leader's blocks, which is most of ordering's work (V4).
//!
//! It is enough that one honest voter of every possible QC has verified each
//! certificate. So each validator is excused a third of every block, and all of
//! a block that is certified before it gets to it.

use std::sync::Arc;

use tidewater_protocol::{Block, BlockRef, Certificate, Committee, Height, ValidatorIndex};

use super::Ordering;
use crate::Action;
use crate::job::Task;

/// Fewer certificates than this in one check would waste its fixed cost.
const MIN_PART: usize = 12;
const MAX_PARTS: usize = 4;
/// No block is begun while this many parts are being checked, so a slow validator skips blocks.
const MAX_RUNNING_PARTS: usize = 6;

/// A block of the leader's, on its way to a vote.
#[derive(Debug)]
pub(super) struct Slot {
    pub block: Arc<Block>,
    /// Tells this slot from an earlier one for the same block, whose checks may still be running.
    number: u64,
    /// How many checks are still running, once they have begun.
    running_parts: Option<usize>,
    pub is_rejected: bool,
}

impl Slot {
    pub fn new(block: Arc<Block>, number: u64) -> Self {
        Self { block, number, running_parts: None, is_rejected: false }
    }

    pub fn is_sound(&self) -> bool {
        self.running_parts == Some(0) && !self.is_rejected
    }
}

/// Whether `voter` must verify the certificate at `index` in a block of this height.
/// So few are excused that with f liars they are still one short of a quorum.
fn must_verify(committee: &Committee, voter: ValidatorIndex, height: Height, index: usize) -> bool {
    let (size, excused) = (committee.size(), committee.quorum() - committee.one_honest());
    let turn = (height.0 % size as u64) as usize + index;
    (voter.as_usize() + turn * excused) % size >= excused
}

impl Ordering {
    /// The certificates of `block` that this validator must verify, and those that it need not.
    fn split_duty(&self, block: &Block) -> (Vec<Certificate>, Vec<Certificate>) {
        let (mut ours, mut others) = (Vec::new(), Vec::new());
        for (index, certificate) in block.certificates().iter().enumerate() {
            let is_ours = must_verify(&self.committee, self.me, block.height(), index);
            if is_ours { &mut ours } else { &mut others }.push(certificate.clone());
        }
        (ours, others)
    }

    /// Begins the checks of the lowest blocks that are not certified yet.
    pub(super) fn check_blocks(&mut self) {
        let above = self.safety.standing().certified_rank().height.next();
        while self.running_parts < MAX_RUNNING_PARTS
            && let Some((_, slot)) =
                self.turn.slots.range(above..).find(|(_, slot)| slot.running_parts.is_none())
        {
            let (block, number) = (slot.block.clone(), slot.number);
            let (mut unknown, _) = self.split_duty(&block);
            unknown.retain(|certificate| self.pool.get(certificate) != Some(certificate));
            let count = (unknown.len() / MIN_PART).clamp(1, MAX_PARTS);
            let parts = unknown.chunks(unknown.len().div_ceil(count).max(1));
            self.running_parts += parts.len();
            let running = parts.len();
            for part in parts {
                let (from, certificates) = (block.header().proposer, part.to_vec());
                self.run(Task::BlockPart { from, slot: number, certificates });
            }
            self.update_slot(number, |slot| slot.running_parts = Some(running));
        }
    }

    pub(super) fn on_part_checked(&mut self, number: u64, is_sound: bool) {
        self.running_parts -= 1;
        self.update_slot(number, |slot| {
            slot.running_parts = slot.running_parts.map(|running| running - 1);
            slot.is_rejected |= !is_sound;
        });
    }

    fn update_slot(&mut self, number: u64, change: impl FnOnce(&mut Slot)) {
        let Some(slot) = self.turn.slots.values_mut().find(|slot| slot.number == number) else {
            return;
        };
        change(slot);
        if slot.is_sound() {
            let block = slot.block.clone();
            let (verified, _) = self.split_duty(&block);
            self.actions.extend([Action::Seen(block), Action::Named(verified)]);
        }
    }

    /// A QC vouches for the certificates that this validator did not verify itself.
    pub(super) fn on_block_vouched_for(&mut self, block: BlockRef) {
        let slot =
            self.turn.slots.get(&block.height).filter(|slot| slot.block.reference() == block);
        let Some(slot) = slot else { return };
        let (block, was_checked) = (slot.block.clone(), slot.is_sound());
        let unnamed =
            if was_checked { self.split_duty(&block).1 } else { block.certificates().to_vec() };
        self.actions.push(Action::Named(unnamed));
    }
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
