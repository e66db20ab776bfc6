//! A block's results tree, from which its receipts are made.
//!
//! The tree has two levels: one subtree for each batch that added any entry, and a tree over
//! their roots (E9). A receipt for an old transfer therefore needs only that transfer's batch and
//! the other batches' roots, however large the block was.

use tidewater_protocol::{
    Block, BlockResults, Digest, Inclusion, LogEntry, MerkleTree, Position, TransferId,
};

use crate::Line;

/// The entries that one batch added to the log, and the tree over them.
#[derive(Clone, Debug)]
pub struct ExecutedBatch {
    entries: Vec<LogEntry>,
    tree: MerkleTree,
}

impl ExecutedBatch {
    /// Joins a batch's ids with what became of each. Its entries start at `first_position`.
    pub fn new(
        first_position: Position,
        ids: impl IntoIterator<Item = TransferId>,
        lines: &[Line],
    ) -> Self {
        Self::of(Self::entries_of(first_position, ids, lines))
    }

    /// The first half of [`Self::new`], which hashes nothing.
    pub fn entries_of(
        first_position: Position,
        ids: impl IntoIterator<Item = TransferId>,
        lines: &[Line],
    ) -> Vec<LogEntry> {
        let mut entries = Vec::with_capacity(lines.len());
        for (id, line) in ids.into_iter().zip(lines) {
            let position = first_position + entries.len() as u64;
            entries.extend(line.outcome().map(|outcome| LogEntry { id, position, outcome }));
        }
        entries
    }

    /// The second half.
    pub fn of(entries: Vec<LogEntry>) -> Self {
        let tree = MerkleTree::new(LogEntry::leaves(&entries));
        Self { entries, tree }
    }

    /// Its entries, ascending by position.
    pub fn entries(&self) -> &[LogEntry] {
        &self.entries
    }

    /// Its subtree.
    pub fn tree(&self) -> &MerkleTree {
        &self.tree
    }

    /// The root of its subtree.
    pub fn root(&self) -> Digest {
        self.tree.root()
    }

    /// Proves the entry at `offset` in this batch, whose root is leaf number `leaf` of `top`.
    pub fn inclusion(&self, offset: usize, top: &MerkleTree, leaf: usize) -> Inclusion {
        let mut path = self.tree.path(offset);
        top.extend_path(&mut path, leaf);
        Inclusion { entry: self.entries[offset], path }
    }
}

/// A block's results, with all that it takes to prove any of its entries.
#[derive(Clone, Debug)]
pub struct ExecutedBlock {
    results: BlockResults,
    /// Those that added any entry.
    batches: Vec<ExecutedBatch>,
    top: MerkleTree,
}

impl ExecutedBlock {
    /// Joins the batches of `block`, in order. Its entries start at `first_position`.
    pub fn new(block: &Block, first_position: Position, mut batches: Vec<ExecutedBatch>) -> Self {
        batches.retain(|batch| !batch.entries.is_empty());
        let top = MerkleTree::new(batches.iter().map(ExecutedBatch::root).collect());
        let entry_count: usize = batches.iter().map(|batch| batch.entries.len()).sum();
        let results = BlockResults {
            height: block.height(),
            block: block.digest(),
            timestamp: block.timestamp(),
            date: block.header().date,
            first_position,
            entry_count: entry_count.try_into().expect("genesis caps blocks and batches"),
            root: top.root(),
        };
        Self { results, batches, top }
    }

    /// The batches that added any entry, which are the leaves of its tree.
    pub fn batches(&self) -> &[ExecutedBatch] {
        &self.batches
    }

    /// What validators sign.
    pub fn results(&self) -> &BlockResults {
        &self.results
    }

    /// Its entries, ascending by position.
    pub fn entries(&self) -> impl Iterator<Item = &LogEntry> {
        self.batches.iter().flat_map(|batch| &batch.entries)
    }

    /// Proves the entry at `position`, if this block holds it.
    pub fn inclusion(&self, position: Position) -> Option<Inclusion> {
        let begun = self.batches.partition_point(|batch| batch.entries[0].position <= position);
        let leaf = begun.checked_sub(1)?;
        let batch = &self.batches[leaf];
        let offset = usize::try_from(position.0 - batch.entries[0].position.0).ok()?;
        (offset < batch.entries.len()).then(|| batch.inclusion(offset, &self.top, leaf))
    }
}
