//! What is watched within one epoch: its votes, its batches, its blocks and its end.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_ordering::Proposal;
use tidewater_protocol::{Block, BlockDigest, Handover, SignerSet, ValidatorIndex};
use tidewater_storage::Store;

use super::ballots::Ballots;
use super::pledges::Pledges;
use crate::roster::Roster;

pub struct EpochWatch {
    pub roster: Roster,
    ballots: BTreeMap<ValidatorIndex, Ballots>,
    /// Blocks proposed on a QC lower than their TC demands, and blocks proposed on one that is not.
    below_lock: BTreeSet<BlockDigest>,
    well_grounded: BTreeSet<BlockDigest>,
    pub pledges: Pledges,
    /// The first block that any honest validator committed at each height above the root. Some
    /// may lie beyond the epoch's last.
    pub blocks: Vec<Arc<Block>>,
    /// The blocks whose results an honest validator has signed.
    pub signed: BTreeSet<BlockDigest>,
    /// Known once an honest validator has executed the last block.
    pub handover: Option<Handover>,
    handover_signers: SignerSet,
}

impl EpochWatch {
    pub fn new(roster: Roster) -> Self {
        Self {
            pledges: Pledges::new(&roster.committee),
            roster,
            ballots: BTreeMap::new(),
            below_lock: BTreeSet::new(),
            well_grounded: BTreeSet::new(),
            blocks: Vec::new(),
            signed: BTreeSet::new(),
            handover: None,
            handover_signers: SignerSet::default(),
        }
    }

    pub fn ballots(&mut self, validator: ValidatorIndex) -> &mut Ballots {
        self.ballots.entry(validator).or_default()
    }

    pub fn forget(&mut self, validator: ValidatorIndex) {
        self.ballots(validator).forget();
        self.pledges.forget(validator);
        self.handover_signers.remove(validator);
    }

    pub fn on_proposal(&mut self, proposal: &Proposal) {
        self.pledges.on_proposed(&proposal.block, &self.roster.committee);
        let sync_info = &proposal.sync_info;
        // Worked out here, since the validators' own way of finding it is under test.
        let groups = sync_info.timed_out.iter().flat_map(|tc| &tc.groups);
        let lock = groups.map(|group| group.statement.highest).max();
        if lock.is_some_and(|lock| lock > sync_info.certified_rank()) {
            self.below_lock.insert(proposal.block.digest());
        } else if let Some(qc) = &sync_info.certified
            && proposal.block.is_child_of(&qc.statement.block)
        {
            self.well_grounded.insert(proposal.block.digest());
        }
    }

    pub fn ignores_its_lock(&self, block: BlockDigest) -> bool {
        self.below_lock.contains(&block) && !self.well_grounded.contains(&block)
    }

    /// The place in [`Self::blocks`] for a block above the root.
    pub fn place_of(&self, block: &Block) -> Option<usize> {
        let depth = block.height().0.checked_sub(self.roster.committee.root().height.0 + 1);
        depth.map(|depth| depth as usize)
    }

    /// Checks that an honest validator's commit agrees with all others, and says whether it is new.
    pub fn on_committed(&mut self, place: usize, block: &Arc<Block>) -> Result<bool, String> {
        if let Some(first) = self.blocks.get(place) {
            return agree(first, block).map(|()| false);
        }
        let committee = &self.roster.committee;
        let tip = self.blocks.last().map_or(committee.root(), |tip| tip.reference());
        if !block.is_child_of(&tip) {
            return Err(format!("broke the chain at {}", block.height()));
        }
        self.blocks.push(block.clone());
        Ok(true)
    }

    /// H1: a block that was ordered beyond the last has no results.
    pub fn check_surplus(&self) -> Result<(), String> {
        let Some(last) = self.handover.as_ref().map(|it| it.last.height) else { return Ok(()) };
        let mut surplus = self.blocks.iter().rev().take_while(|block| block.height() > last);
        match surplus.find(|block| self.signed.contains(&block.digest())) {
            Some(block) => Err(format!(
                "block {} lies beyond the last, and has signed results",
                block.height()
            )),
            None => Ok(()),
        }
    }

    pub fn on_handover_share(&mut self, signer: ValidatorIndex) -> Result<(), String> {
        self.handover_signers.insert(signer);
        self.handover.as_ref().map(drop).ok_or_else(|| "signed a handover too early".into())
    }

    /// H1: whoever has signed the handover keeps the last block.
    pub fn keeps_last_block(&self, validator: ValidatorIndex, store: &Store) -> Result<(), String> {
        let signed = self.handover.as_ref().filter(|_| self.handover_signers.contains(validator));
        match signed.map(|handover| store.block(handover.last.height)) {
            Some(Ok(None)) => Err("signed the handover, and has lost its last block".into()),
            _ => Ok(()),
        }
    }
}

pub fn agree(first: &Block, block: &Block) -> Result<(), String> {
    let (height, digest) = (block.height(), block.digest());
    let complaint = || format!("committed {digest:?} at {height}, another {:?}", first.digest());
    (first.digest() == digest).then_some(()).ok_or_else(complaint)
}
