//! Proving a few entries of the log, from a small part of their batch.
//!
//! A batch's entries are taken in *groups* of 32, which are subtrees of its results tree. With the
//! root of each group stored, a receipt needs only the transfers of its own group.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_ledger::{ExecutedBatch, Line};
use tidewater_protocol::{
    BlockResults, Digest, Inclusion, LogEntry, MerkleTree, Position, Transfer,
};

/// With transfers of 512 bytes, a receipt reads and hashes 16 kB, and groups add 0.25% to history.
pub(crate) const GROUP_ENTRIES: usize = 32;

/// What one batch added to the log.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tally {
    pub entry_count: u32,
    pub root: Digest,
}

/// A group begins where the one before it ends.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Group {
    pub root: Digest,
    pub payload_end: u32,
    pub lines_end: u32,
}

/// Where an entry lies in its block.
pub(crate) struct Spot {
    results: BlockResults,
    /// The tree over the batches that added any entry.
    top: MerkleTree,
    /// Its batch, among the block's certificates and among the leaves of `top`.
    pub index: usize,
    pub leaf: usize,
    position: Position,
    /// Among that batch's entries.
    offset: usize,
}

impl Spot {
    pub fn find(
        results: BlockResults,
        batches: impl Iterator<Item = Tally>,
        position: Position,
    ) -> Option<Self> {
        let (mut roots, mut found, mut first) = (Vec::new(), None, results.first_position);
        for (index, batch) in batches.enumerate().filter(|(_, batch)| batch.entry_count > 0) {
            let end = first + u64::from(batch.entry_count);
            if (first..end).contains(&position) {
                found = Some((index, roots.len(), (position.0 - first.0) as usize));
            }
            roots.push(batch.root);
            first = end;
        }
        let (index, leaf, offset) = found?;
        Some(Self { results, top: MerkleTree::new(roots), index, leaf, position, offset })
    }

    /// Picks those of the batch's groups that hold up to `limit` entries from here on.
    pub fn select(self, groups: &[Group], limit: usize) -> Option<Selection> {
        let first = self.offset / GROUP_ENTRIES;
        let end = self.offset.saturating_add(limit).div_ceil(GROUP_ENTRIES).min(groups.len());
        let last = groups.get(first..end)?.last()?;
        let before = groups[..first].last().copied().unwrap_or_default();
        Some(Selection {
            payload: before.payload_end as usize..last.payload_end as usize,
            lines: before.lines_end as usize..last.lines_end as usize,
            middle: MerkleTree::new(groups.iter().map(|group| group.root).collect()),
            spot: self,
            limit,
        })
    }
}

/// The parts of a batch that must be read.
pub(crate) struct Selection {
    pub payload: Range<usize>,
    pub lines: Range<usize>,
    /// The tree over the batch's groups.
    middle: MerkleTree,
    spot: Spot,
    limit: usize,
}

impl Selection {
    /// Makes the groups' trees again. `known` are the whole batch's entries, if they are at hand.
    /// `None` unless the bytes lead to the block's root.
    pub fn prove(
        self,
        mut payload: Bytes,
        mut encoded_lines: &[u8],
        known: Option<&[LogEntry]>,
    ) -> Option<Run> {
        let (mut transfers, mut lines) = (Vec::new(), Vec::new());
        while !payload.is_empty() {
            let transfer = Transfer::split_from(&mut payload).ok()?;
            let line = Line::deserialize(&mut encoded_lines).ok()?;
            if line != Line::Skipped {
                transfers.push(transfer);
                lines.push(line);
            }
        }
        let skipped = self.spot.offset % GROUP_ENTRIES;
        let ids = known.map_or_else(|| Transfer::ids(&transfers), |_| Vec::new());
        let id = |index: usize| match known {
            Some(entries) => entries[self.spot.offset - skipped + index].id,
            None => ids[index],
        };
        let group = |(start, lines): (usize, &[Line])| {
            let first_position = self.spot.position - skipped as u64 + start as u64;
            ExecutedBatch::new(first_position, (start..start + lines.len()).map(id), lines)
        };
        let starts = (0..).step_by(GROUP_ENTRIES);
        let groups = starts.zip(lines.chunks(GROUP_ENTRIES)).map(group).collect();
        let count = lines.len().saturating_sub(skipped).min(self.limit);
        let run = Run { selection: self, transfers, lines, groups, skipped, count };
        let is_proven = |index| run.inclusion_of(index).check(run.results()).is_ok();
        let is_sound = count > 0 && (0..run.lines.len()).step_by(GROUP_ENTRIES).all(is_proven);
        is_sound.then_some(run)
    }
}

/// Consecutive entries of one batch, numbered from 0, with all that it takes to prove them.
pub struct Run {
    selection: Selection,
    /// These three cover whole groups, of which the first `skipped` entries were not asked for.
    transfers: Vec<Transfer>,
    lines: Vec<Line>,
    groups: Vec<ExecutedBatch>,
    skipped: usize,
    count: usize,
}

impl Run {
    /// How many entries it has, which is at least one.
    pub fn count(&self) -> usize {
        self.count
    }

    /// The results of their block.
    pub fn results(&self) -> &BlockResults {
        &self.selection.spot.results
    }

    /// How much payload was read for it. An author can fill a batch with repeats, so the number of
    /// entries does not bound this.
    pub fn read_bytes(&self) -> usize {
        self.selection.payload.len()
    }

    /// A copy, so that one transfer does not keep the others in memory.
    pub fn transfer(&self, index: usize) -> Transfer {
        let bytes = self.transfers[self.skipped + index].bytes().to_vec();
        Transfer::parse(bytes.into()).expect("it was a transfer before")
    }

    /// What became of a transfer, with its links to earlier movements.
    pub fn line(&self, index: usize) -> &Line {
        &self.lines[self.skipped + index]
    }

    /// A transfer's id, position and outcome.
    pub fn entry(&self, index: usize) -> LogEntry {
        let index = self.skipped + index;
        self.groups[index / GROUP_ENTRIES].entries()[index % GROUP_ENTRIES]
    }

    /// The same, with its path to the block's root.
    pub fn inclusion(&self, index: usize) -> Inclusion {
        self.inclusion_of(self.skipped + index)
    }

    fn inclusion_of(&self, index: usize) -> Inclusion {
        let (Selection { middle, spot, .. }, group) = (&self.selection, index / GROUP_ENTRIES);
        let leaf = spot.offset / GROUP_ENTRIES + group;
        let mut inclusion = self.groups[group].inclusion(index % GROUP_ENTRIES, middle, leaf);
        spot.top.extend_path(&mut inclusion.path, spot.leaf);
        inclusion
    }
}
