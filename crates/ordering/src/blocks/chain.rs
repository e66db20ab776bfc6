//! The tree of blocks around the last commit, and the one branch of it that is being extended.
//!
//! Holding a block says nothing for it. Blocks are only ever reached by digest,
//! from a certificate or from a child, so a liar's blocks lie here unused.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use tidewater_protocol::{
    BatchDigest, BatchHeader, Block, BlockDigest, BlockRef, Bundle, Digest, Height, Timestamp,
    ValidatorIndex,
};

/// Committed blocks are kept this long for peers that are slightly behind.
/// Whoever lags further turns to catch-up.
pub(crate) const KEPT_BLOCKS: u64 = 64;

/// Names a batch, and sorts batches by expiry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BatchKey(Timestamp, BatchDigest);

impl BatchKey {
    pub fn of(header: &BatchHeader) -> Self {
        Self(header.expiry, header.digest())
    }

    /// By which statements name it.
    pub fn hash(&self) -> Digest {
        self.1.hash()
    }

    /// Sorts before every batch that is still in force at `time`.
    pub fn first_at(time: Timestamp) -> Self {
        Self(time, BatchDigest::MIN)
    }
}

/// Names a block, and sorts blocks by height.
pub(crate) type BlockKey = (Height, BlockDigest);

pub(crate) fn key_of(block: &Block) -> BlockKey {
    (block.height(), block.digest())
}

pub(crate) fn parent_of(block: &Block) -> BlockKey {
    (block.height() - 1, block.header().parent)
}

fn first_key_at(height: Height) -> BlockKey {
    (height, BlockDigest([0; 32]))
}

/// Why a block cannot be reached from the last commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gap {
    /// It, or this ancestor, is not here.
    Missing(BlockKey),
    /// It does not descend from the last commit.
    OnAnotherBranch,
}

pub(crate) struct Chain {
    committed: BlockRef,
    blocks: BTreeMap<BlockKey, Arc<Block>>,
    /// From the child of the last commit up to the tip.
    branch: VecDeque<Arc<Block>>,
    /// The batches on the branch.
    proposed: BTreeSet<BatchKey>,
    /// The committed batches that have not expired.
    ordered: BTreeSet<BatchKey>,
    /// The date of each author's newest bundle that is committed, and that is on the branch.
    committed_bundles: BTreeMap<ValidatorIndex, Timestamp>,
    proposed_bundles: BTreeMap<ValidatorIndex, Timestamp>,
    /// The timestamp of the last commit.
    time: Timestamp,
}

impl Chain {
    /// A chain whose last committed blocks are `recent`, oldest first.
    pub fn new(genesis: BlockRef, recent: &[Arc<Block>]) -> Self {
        let mut chain = Self {
            committed: recent.last().map_or(genesis, |block| block.reference()),
            blocks: BTreeMap::new(),
            branch: VecDeque::new(),
            proposed: BTreeSet::new(),
            ordered: recent.iter().flat_map(|block| batches_of(block)).collect(),
            committed_bundles: BTreeMap::new(),
            proposed_bundles: BTreeMap::new(),
            time: recent.last().map_or(Timestamp(0), |block| block.timestamp()),
        };
        note_bundles(recent, &mut chain.committed_bundles);
        recent.iter().rev().take(KEPT_BLOCKS as usize).for_each(|block| chain.insert(block));
        chain
    }

    pub fn committed(&self) -> BlockRef {
        self.committed
    }

    /// From the child of the last commit up to the tip.
    pub fn branch(&self) -> impl Iterator<Item = &Arc<Block>> {
        self.branch.iter()
    }

    /// The end of the branch.
    pub fn tip(&self) -> BlockRef {
        self.branch.back().map_or(self.committed, |block| block.reference())
    }

    /// Whether a child of the tip would repeat the batch.
    pub fn names(&self, batch: &BatchKey) -> bool {
        self.proposed.contains(batch) || self.ordered.contains(batch)
    }

    /// The timestamp of the last commit.
    pub fn time(&self) -> Timestamp {
        self.time
    }

    /// Whether a bundle of the same author, and as new, is committed.
    pub fn has_committed(&self, bundle: &Bundle) -> bool {
        self.committed_bundles.get(&bundle.author) >= Some(&bundle.sealed_at)
    }

    /// Whether one is committed or on the branch.
    pub fn covers(&self, bundle: &Bundle) -> bool {
        self.has_committed(bundle)
            || self.proposed_bundles.get(&bundle.author) >= Some(&bundle.sealed_at)
    }

    /// A bit for each batch of the bundle that a child of the tip, of this timestamp, can order.
    pub fn left_to_order(&self, bundle: &Bundle, timestamp: Timestamp) -> u8 {
        let is_left =
            |it: &BatchHeader| it.is_in_force_at(timestamp) && !self.names(&BatchKey::of(it));
        let places = (0..u8::BITS).zip(&bundle.batches).filter(|(_, header)| is_left(header));
        places.fold(0, |bits, (place, _)| bits | 1 << place)
    }

    /// V3, for a child of the tip: its batches are in force, and none is a repeat. Its bundles are
    /// due, and it orders all that it can of each, since that pays the leader's debt.
    pub fn admits(&self, block: &Block) -> bool {
        let (timestamp, bundles) = (block.timestamp(), &block.body().bundles);
        let mut named = BTreeSet::new();
        let is_new = |header: &BatchHeader| {
            let batch = BatchKey::of(header);
            header.is_in_force_at(timestamp) && !self.names(&batch) && named.insert(batch)
        };
        block.batches().iter().all(is_new)
            && bundles.iter().map(|it| it.certificate.statement.author).is_sorted_by(|a, b| a < b)
            && bundles.iter().all(|it| {
                let bundle = &it.certificate.statement;
                bundle.sealed_at <= timestamp && it.ordered == self.left_to_order(bundle, timestamp)
            })
    }

    /// Whether the batch is committed, or has expired and never can be.
    pub fn is_settled(&self, batch: &BatchKey) -> bool {
        batch.0 < self.time || self.ordered.contains(batch)
    }

    pub fn get(&self, key: BlockKey) -> Option<&Arc<Block>> {
        self.blocks.get(&key)
    }

    pub fn has_any_at(&self, height: Height) -> bool {
        self.blocks.range(first_key_at(height)..).next().is_some_and(|(key, _)| key.0 == height)
    }

    pub fn insert(&mut self, block: &Arc<Block>) {
        self.blocks.insert(key_of(block), block.clone());
    }

    pub fn remove(&mut self, block: &Block) {
        self.blocks.remove(&key_of(block));
    }

    pub fn forget(&mut self, heights: Range<Height>) {
        let keys = first_key_at(heights.start.min(heights.end))..first_key_at(heights.end);
        self.blocks.extract_if(keys, |_, _| true).for_each(drop);
    }

    /// A block and those of its ancestors that are here, newest first.
    pub fn ancestry(&self, key: BlockKey) -> impl Iterator<Item = &Arc<Block>> {
        std::iter::successors(self.get(key), |block| self.get(parent_of(block)))
    }

    /// Whether the block is the last commit or lies on the branch.
    pub fn leads_through(&self, (height, digest): BlockKey) -> bool {
        match height.0.checked_sub(self.committed.height.0) {
            None => false,
            Some(0) => digest == self.committed.digest,
            Some(depth) => {
                self.branch.get(depth as usize - 1).is_some_and(|block| block.digest() == digest)
            }
        }
    }

    /// Makes `tip` the end of the branch. Changes nothing if it cannot be reached.
    pub fn follow(&mut self, tip: BlockRef) -> Result<(), Gap> {
        let mut joined = Vec::new();
        let mut fork = (tip.height, tip.digest);
        while !self.leads_through(fork) {
            if fork.0 <= self.committed.height {
                return Err(Gap::OnAnotherBranch);
            }
            let block = self.get(fork).ok_or(Gap::Missing(fork))?;
            fork = parent_of(block);
            joined.push(block.clone());
        }
        joined.reverse();
        let left: Vec<_> = self.branch.drain(self.depth_of(fork.0)..).collect();
        for batch in left.iter().flat_map(|block| batches_of(block)) {
            self.proposed.remove(&batch);
        }
        self.proposed.extend(joined.iter().flat_map(|block| batches_of(block)));
        if !left.is_empty() {
            self.proposed_bundles.clear();
            note_bundles(&self.branch, &mut self.proposed_bundles);
        }
        note_bundles(&joined, &mut self.proposed_bundles);
        self.branch.extend(joined);
        Ok(())
    }

    /// Commits the branch up to `height`, and returns the newly committed blocks.
    pub fn commit(&mut self, height: Height) -> Vec<Arc<Block>> {
        let blocks: Vec<_> = self.branch.drain(..self.depth_of(height)).collect();
        for batch in blocks.iter().flat_map(|block| batches_of(block)) {
            self.proposed.remove(&batch);
            self.ordered.insert(batch);
        }
        note_bundles(&blocks, &mut self.committed_bundles);
        if let Some(last) = blocks.last() {
            (self.committed, self.time) = (last.reference(), last.timestamp());
            self.ordered = self.ordered.split_off(&BatchKey::first_at(self.time));
            self.forget(Height(0)..height - KEPT_BLOCKS);
        }
        blocks
    }

    fn depth_of(&self, height: Height) -> usize {
        (height.0 - self.committed.height.0) as usize
    }
}

fn batches_of(block: &Block) -> impl Iterator<Item = BatchKey> {
    block.batches().iter().map(BatchKey::of)
}

fn note_bundles<'a>(
    blocks: impl IntoIterator<Item = &'a Arc<Block>>,
    newest: &mut BTreeMap<ValidatorIndex, Timestamp>,
) {
    for bundled in blocks.into_iter().flat_map(|block| &block.body().bundles) {
        let Bundle { author, sealed_at, .. } = bundled.certificate.statement;
        newest.entry(author).and_modify(|it| *it = sealed_at.max(*it)).or_insert(sealed_at);
    }
}

#[cfg(test)]
mod tests;
