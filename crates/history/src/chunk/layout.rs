//! What lies where in a chunk.
//!
//! For each block come its batches, its [`Outline`] and the block itself. A batch is its groups, its
//! lines and then its own encoding. After the last block come the indexes, the books and the roots of
//! the runs of blocks. The [`Contents`] end the last page.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::{Bucket, Fingerprint};
use tidewater_protocol::{BatchDigest, BlockResults, Digest, Height, Position};

use super::index::{Index, Row, row_sizes};
use crate::run::{Group, Tally};

pub(super) const FORMAT: u32 = 1;
/// Of a cut that added to a book. Its [`Books`](super::books::Books) come just before the [`Contents`].
pub(super) const FORMAT_WITH_BOOKS: u32 = 2;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Contents {
    pub first_height: Height,
    /// The seconds that its blocks closed. `ids` has every id in the log with such a deadline.
    pub closed: Range<Bucket>,
    pub ids: Index,
    pub batches: Index,
    pub blocks: Index,
    /// Where the root over the leaves of each 128 blocks is listed.
    pub roots_offset: u64,
    /// It comes last, so that a later format may change all the rest.
    pub format: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Outline {
    pub results: BlockResults,
    /// One for each of the block's certificates.
    pub batches: Vec<BatchOutline>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct BatchOutline {
    pub tally: Tally,
    pub groups_offset: u64,
    pub payload_offset: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct BlockRow {
    pub next_position: Position,
    /// Of its results.
    pub leaf: Digest,
    /// The block begins where this ends.
    pub outline: Range<u64>,
    pub block_end: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct BatchRow {
    pub digest: BatchDigest,
    pub bytes: Range<u64>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct IdRow {
    pub key: (Bucket, Fingerprint),
    pub position: Position,
}

row_sizes!(Contents: 72, BlockRow: 64, BatchRow: 56, IdRow: 32, Group: 40, Digest: 32);
