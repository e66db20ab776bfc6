//! What execution made of a block. With the block's batches, that is all of its history.

use std::sync::Arc;

use tidewater_ledger::{BookPage, ExecutedBatch, ExecutedBlock, Line};
use tidewater_protocol::{Batch, BatchHeader, Block, BlockResults, Digest, Position, codec};

use crate::run::{GROUP_ENTRIES, Group, Run, Spot, Tally};

/// An executed block, without its batches.
#[derive(Clone, Debug)]
pub struct BlockRecord {
    /// The block.
    pub block: Arc<Block>,
    /// What validators sign about it.
    pub results: BlockResults,
    /// One for each of its batches.
    pub batches: Vec<BatchRecord>,
    /// What it added to each book, in any order.
    pub books: Arc<[BookPage]>,
}

/// What became of each transfer in a batch.
#[derive(Clone, Debug)]
pub struct BatchRecord {
    pub(crate) tally: Tally,
    /// Each group's root, the number of its last transfer in the batch, and where its lines end.
    groups: Vec<(Digest, u32, u32)>,
    /// Encoded and back to back, which takes a fifth of the memory.
    pub(crate) lines: Vec<u8>,
    /// The transfers that were not applied, ascending: each one's number, and whether it has an entry.
    pub(crate) unapplied: Vec<(u32, bool)>,
}

/// A batch's lines as they are stored.
#[derive(Clone)]
pub struct EncodedLines {
    bytes: Vec<u8>,
    /// For each group, the number of its last transfer and where its lines end.
    group_ends: Vec<(u32, u32)>,
    unapplied: Vec<(u32, bool)>,
}

impl EncodedLines {
    /// Encodes a line for each of a batch's transfers.
    pub fn new(lines: &[Line]) -> Self {
        let has_entry = |line: &Line| !matches!(line, Line::Skipped);
        let entry_count = lines.iter().filter(|line| has_entry(line)).count();
        let mut bytes = Vec::with_capacity(size_of_val(lines) / 4);
        let (mut group_ends, mut unapplied, mut count) = (Vec::new(), Vec::new(), 0);
        for (number, line) in (0..).zip(lines) {
            codec::encode_into(line, &mut bytes);
            if !matches!(line, Line::Applied(_)) {
                unapplied.push((number, has_entry(line)));
            }
            count += usize::from(has_entry(line));
            if has_entry(line) && (count % GROUP_ENTRIES == 0 || count == entry_count) {
                group_ends.push((number, bytes.len() as u32));
            }
        }
        Self { bytes, group_ends, unapplied }
    }
}

impl BatchRecord {
    /// Records a batch, given a line for each of its transfers.
    pub fn new(executed: &ExecutedBatch, lines: &[Line]) -> Self {
        Self::of(executed, &EncodedLines::new(lines))
    }

    /// The same, from lines that are encoded already.
    pub fn of(executed: &ExecutedBatch, lines: &EncodedLines) -> Self {
        let roots = executed.tree().level(GROUP_ENTRIES.ilog2());
        let groups =
            roots.iter().zip(&lines.group_ends).map(|(&root, &(last, end))| (root, last, end));
        let entry_count = executed.entries().len().try_into().expect("batches are small");
        let tally = Tally { entry_count, root: executed.root() };
        Self {
            tally,
            groups: groups.collect(),
            lines: lines.bytes.clone(),
            unapplied: lines.unapplied.clone(),
        }
    }

    /// Where each group ends, in `batch` and in the lines.
    pub(crate) fn groups(&self, batch: &Batch) -> Vec<Group> {
        let group = |&(root, last, lines_end): &(_, u32, _)| Group {
            root,
            payload_end: batch.ends()[last as usize],
            lines_end,
        };
        self.groups.iter().map(group).collect()
    }
}

impl BlockRecord {
    /// Up to `limit` entries from `position` on, as [`Chunk::run`](crate::Chunk::run) will give
    /// them. `None` if the block does not hold that position, or `batch` finds nothing.
    ///
    /// `executed` spares it the hashing of the transfers.
    pub fn run(
        &self,
        position: Position,
        limit: usize,
        executed: Option<&ExecutedBlock>,
        batch: impl FnOnce(&BatchHeader) -> Option<Batch>,
    ) -> Option<Run> {
        let spot = Spot::find(self.results, self.batches.iter().map(|it| it.tally), position)?;
        let (record, batch) =
            (&self.batches[spot.index], batch(&self.block.batches()[spot.index])?);
        let known = executed.map(|it| it.batches()[spot.leaf].entries());
        let wanted = spot.select(&record.groups(&batch), limit)?;
        let payload = batch.payload().slice(wanted.payload.clone());
        let lines = &record.lines[wanted.lines.clone()];
        wanted.prove(payload, lines, known)
    }
}
