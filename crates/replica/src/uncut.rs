//! What has been executed since the last finished cut. It is only in memory: a start executes it
//! again. The executor adds to it, and the cutter takes away what a chunk holds.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tidewater_history::BlockRecord;
use tidewater_ledger::{Bucket, Capture, Fingerprint, SealedIds};
use tidewater_protocol::{
    Block, BlockResults, CutMeter, CutNumber, Epoch, Height, MerkleTree, Position,
};

/// A cutter that is later may hang, and execution would then soon stop.
pub(crate) const LONGEST_CUT: Duration = Duration::from_secs(10);

pub(crate) struct Uncut {
    /// The number of the first cut that is not finished.
    pub next_cut: CutNumber,
    /// The last block before it.
    pub before: BlockResults,
    /// Every final block after it.
    pub blocks: VecDeque<Arc<BlockRecord>>,
    /// Every bucket that they sealed, unless it was empty.
    pub ids: BTreeMap<Bucket, SealedIds>,
    /// The cuts among them, oldest first.
    pub due: VecDeque<DueCut>,
    /// The last block whose chunk is written. Its cut may still wait for a checkpoint.
    pub chunked: Height,
    /// Whether execution waits for the cutter.
    pub is_awaited: bool,
}

/// A cut whose last block has been executed.
#[derive(Clone)]
pub(crate) struct DueCut {
    pub last: BlockResults,
    /// The epoch of its blocks, and the longest life of a batch in that epoch.
    pub epoch: Epoch,
    pub lifetime: Duration,
    /// The ledger is pinned until the cut is finished.
    pub capture: Arc<Capture>,
    /// Over the results of its blocks, once a reader has needed it.
    pub tree: Arc<OnceLock<MerkleTree>>,
}

impl Uncut {
    pub fn after(next_cut: CutNumber, before: BlockResults) -> Self {
        let (blocks, ids, due, is_awaited) = Default::default();
        Self { next_cut, before, blocks, ids, due, chunked: before.height, is_awaited }
    }

    /// Whether another cut may come due: a chunk waits for the chunk before it, and checkpoints may be
    /// one cut behind, unless all weighs under `unfinished_weight` (E13). That bounds what is held here.
    pub fn has_room_for_cut(&self, last: &Block, unfinished_weight: u64) -> bool {
        let blocks = self.blocks.iter().map(|it| &*it.block).chain([last]);
        (self.due.len() < 2 && self.due.iter().all(|cut| cut.last.height <= self.chunked))
            || blocks.map(CutMeter::weight_of).sum::<u64>() < unfinished_weight
    }

    /// For how long the oldest cut has been due, by the blocks' time.
    pub fn cutters_lag(&self) -> Duration {
        let ends = self.due.front().zip(self.blocks.back());
        ends.map_or(Duration::ZERO, |(due, newest)| {
            newest.results.timestamp.since(due.last.timestamp)
        })
    }

    /// Whether execution waits for the cutter, or checkpoints are a cut behind the chunks.
    pub fn is_cutter_late(&self) -> bool {
        self.is_awaited || self.due.get(1).is_some_and(|it| it.last.height <= self.chunked)
    }

    pub fn at_height(&self, height: Height) -> Option<Arc<BlockRecord>> {
        let offset = height.0.checked_sub(self.before.height.next().0)?;
        self.blocks.get(usize::try_from(offset).ok()?).cloned()
    }

    pub fn results_at(&self, height: Height) -> Option<BlockResults> {
        let before = Some(self.before).filter(|it| it.height == height && height > Height(0));
        before.or_else(|| self.at_height(height).map(|record| record.results))
    }

    pub fn holding(&self, position: Position) -> Option<Arc<BlockRecord>> {
        let index = self.blocks.partition_point(|it| it.results.next_position() <= position);
        self.blocks.get(index).filter(|it| it.results.first_position <= position).cloned()
    }

    /// Looks in a sealed bucket, unless a chunk has it. `Some(None)` is proof of absence (E10).
    pub fn find_id(&self, bucket: Bucket, fingerprint: &Fingerprint) -> Option<Option<Position>> {
        let find = || self.ids.get(&bucket)?.find(fingerprint);
        (bucket >= Bucket::at(self.before.timestamp)).then(find)
    }

    /// The first height and the tree of results of each due cut, up to the one that ends at `last`.
    pub fn trees_up_to(&self, last: Height) -> Option<Vec<(Height, &MerkleTree)>> {
        let (count, mut first) =
            (self.due.iter().position(|it| it.last.height == last)? + 1, self.before.height.next());
        let trees = self.due.iter().take(count).map(|due| {
            let heights = std::mem::replace(&mut first, due.last.height.next())..=due.last.height;
            let blocks = self.blocks.iter().filter(|it| heights.contains(&it.results.height));
            let make = || MerkleTree::new(blocks.map(|it| it.results.leaf()).collect());
            (*heights.start(), due.tree.get_or_init(make))
        });
        Some(trees.collect())
    }

    /// Forgets the oldest due cut. What it returns should be dropped outside the lock.
    pub fn finish_oldest(&mut self) -> impl Sized + use<> {
        let last = self.due.pop_front().expect("a cut is due").last;
        let count = (last.height.0 - std::mem::replace(&mut self.before, last).height.0) as usize;
        self.next_cut = self.next_cut.next();
        let open = self.ids.split_off(&Bucket::at(last.timestamp));
        (Vec::from_iter(self.blocks.drain(..count)), std::mem::replace(&mut self.ids, open))
    }
}
