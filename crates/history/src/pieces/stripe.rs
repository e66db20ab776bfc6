//! What peers ask each other for, and the tree that ties it to a root.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Digest, PIECE_COUNT, PIECES_NEEDED, PieceSet, codec};

use super::{PAGE, ROW_BYTES};
use crate::{FileId, Part, page_hashes};

/// The levels of the tree above the pieces' own roots.
pub(super) const PIECE_LEVELS: u32 = PIECE_COUNT.next_power_of_two().ilog2();

/// The rows of a chunk that lie under one node of each piece's tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stripe {
    /// Of which chunk.
    pub chunk: FileId,
    /// It has two to the power of this many rows, unless the chunk ends first.
    pub level: u32,
    /// Which of the stripes of that level.
    pub index: u32,
}

impl Stripe {
    /// The longest has 256 kB of each piece.
    pub(crate) const MAX_LEVEL: u32 = 6;
    /// A stored piece has a path to the root for each stripe of this level. That adds under 1%.
    pub(crate) const STORED_LEVEL: u32 = 4;

    /// The stripes that hold these bytes of the chunk.
    pub(crate) fn covering(
        chunk: FileId,
        level: u32,
        range: Range<u64>,
    ) -> impl Iterator<Item = Self> {
        let size_bytes = ROW_BYTES << level;
        let indexes = range.start / size_bytes..range.end.div_ceil(size_bytes);
        indexes.map(move |index| Self { chunk, level, index: index as u32 })
    }

    /// The chunk's bytes in it. There are none in a stripe that a liar has made up.
    pub(crate) fn range(self) -> Range<u64> {
        let size_bytes = if self.level <= Self::MAX_LEVEL { ROW_BYTES << self.level } else { 0 };
        let offset = |index: u64| self.chunk.size_bytes.min(index * size_bytes);
        offset(self.index.into())..offset(u64::from(self.index) + 1)
    }

    /// The size of one piece's pages in it.
    pub(super) fn slice_bytes(self) -> usize {
        (self.range().end - self.range().start).div_ceil(ROW_BYTES) as usize * PAGE
    }
}

/// The levels of one piece's tree.
pub(super) fn row_levels(chunk: FileId) -> u32 {
    chunk.size_bytes.div_ceil(ROW_BYTES).next_power_of_two().ilog2().max(Stripe::MAX_LEVEL)
}

/// A request for those of some pieces that a peer has, within one stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SliceRequest {
    /// Which rows.
    pub stripe: Stripe,
    /// Which pieces.
    pub pieces: PieceSet,
}

impl SliceRequest {
    /// A peer serves one request at a time in each.
    pub const LANES: usize = 2;

    /// Clients wait for single rows, so those never queue behind longer stripes.
    pub fn lane(self) -> usize {
        (self.stripe.level > 0).into()
    }

    /// The size of the pages in a full answer.
    pub fn most_bytes(self) -> u64 {
        (self.pieces.len().min(self.most_slices()) * self.stripe.slice_bytes()) as u64
    }

    /// No answer has more slices.
    pub(crate) fn most_slices(self) -> usize {
        (Part::MAX_BYTES as usize / self.stripe.slice_bytes().max(1)).min(PIECES_NEEDED)
    }
}

/// One piece's pages of a stripe.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slice {
    /// Which piece.
    pub piece: u8,
    /// The root that it claims.
    pub root: Digest,
    /// The hashes that lead from its pages to that root, back to back.
    #[borsh(deserialize_with = "codec::read_bytes")]
    pub path: Vec<u8>,
    /// One for each row.
    #[borsh(deserialize_with = "codec::read_bytes")]
    pub pages: Vec<u8>,
}

impl Slice {
    /// Whether these are the pages of that piece and stripe, under its root.
    pub fn is_of(&self, stripe: Stripe) -> bool {
        let levels = row_levels(stripe.chunk).saturating_sub(stripe.level);
        if self.pages.is_empty()
            || self.pages.len() != stripe.slice_bytes()
            || self.path.len() != (levels + PIECE_LEVELS) as usize * size_of::<Digest>()
            || usize::from(self.piece) >= PIECE_COUNT
        {
            return false;
        }
        let place = u64::from(self.piece) << levels | u64::from(stripe.index);
        let siblings = self.path.as_chunks().0.iter().map(|&it| Digest(it)).enumerate();
        let top = siblings.fold(node_over(&self.pages, stripe.level), |node, (level, sibling)| {
            if place >> level & 1 == 0 { join(node, sibling) } else { join(sibling, node) }
        });
        self.root == root(stripe.chunk, top)
    }
}

/// The chunk's size fixes the tree's shape, so no node can pass for one of another level.
pub(super) fn root(chunk: FileId, top: Digest) -> Digest {
    Digest::of("pieces", &(chunk, top))
}

fn join(left: Digest, right: Digest) -> Digest {
    Digest::blake3([left.0, right.0].as_flattened())
}

pub(super) fn node_over(pages: &[u8], levels: u32) -> Digest {
    climb(page_hashes::of(pages).collect(), levels, 0).0
}

/// The node so many `levels` above `nodes`, and the path to it from the one at `index`. A node
/// beyond the end is all zeros.
pub(super) fn climb(mut nodes: Vec<Digest>, levels: u32, index: usize) -> (Digest, Vec<u8>) {
    let mut path = Vec::new();
    for level in 0..levels {
        nodes.resize(nodes.len().next_multiple_of(2), Digest::default());
        path.extend(nodes[index >> level ^ 1].0);
        nodes = nodes.chunks(2).map(|pair| join(pair[0], pair[1])).collect();
    }
    (nodes[0], path)
}
