//! The Reed-Solomon code itself. Test vectors pin its bytes, since stored pieces are never coded anew.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use reed_solomon_simd::ReedSolomonEncoder;
use tidewater_protocol::{Digest, PIECE_COUNT, PIECES_NEEDED};
use tidewater_storage::Error;

use super::object::in_memory;
use super::stripe::{PIECE_LEVELS, climb, root, row_levels};
use super::{Object, PAGE, ROW_BYTES, Stripe};
use crate::{FileId, Pages, page_hashes};

const CHECK_PIECES: usize = PIECE_COUNT - PIECES_NEEDED;
const SUPPORTED: &str = "the library supports these counts and sizes";

/// The piece that has the page at `column` of each extended row. The first 20 columns are the chunk's
/// own pages. They move on with each cut, so all members share the small reads.
pub(super) fn piece_at(chunk: FileId, column: usize) -> u8 {
    let first = (chunk.number.0 % PIECE_COUNT as u64) as usize * PIECES_NEEDED;
    ((first + column) % PIECE_COUNT) as u8
}

pub(super) fn column_of(chunk: FileId, piece: u8) -> usize {
    (usize::from(piece) + PIECE_COUNT - usize::from(piece_at(chunk, 0))) % PIECE_COUNT
}

/// What one pass over a chunk gives.
pub(crate) struct Coded {
    pub root: Digest,
    /// The stored form of each piece that was asked for.
    pub objects: Vec<Vec<u8>>,
}

impl Coded {
    /// Codes and hashes all pieces, and keeps only `pieces` in memory.
    pub fn of(copy: &Pages, pieces: &[u8]) -> Result<Self, Error> {
        Self::of_bytes(copy.id(), |range| copy.read(range), pieces)
    }

    fn of_bytes<E>(
        chunk: FileId,
        read: impl Fn(Range<u64>) -> Result<Bytes, E>,
        pieces: &[u8],
    ) -> Result<Self, E> {
        let sample = Object { chunk, piece: 0 };
        let mut encoder =
            ReedSolomonEncoder::new(PIECES_NEEDED, CHECK_PIECES, PAGE).expect(SUPPORTED);
        let empty = |_| Vec::with_capacity(sample.size_bytes() as usize);
        let mut objects = Vec::from_iter(pieces.iter().map(empty));
        let (mut nodes, mut row) = (vec![Vec::new(); PIECE_COUNT], Vec::new());
        for stripe in Stripe::covering(chunk, Stripe::MAX_LEVEL, 0..chunk.size_bytes) {
            let stored_bytes = (ROW_BYTES << Stripe::STORED_LEVEL) as usize;
            for rows in read(stripe.range())?.chunks(stored_bytes) {
                objects.iter_mut().for_each(|it| it.resize(it.len() + sample.header_bytes(), 0));
                let mut leaves = vec![Vec::new(); PIECE_COUNT];
                for plain in rows.chunks(ROW_BYTES as usize) {
                    extend(&mut encoder, plain, &mut row);
                    for (column, hash) in page_hashes::of(&row).enumerate() {
                        leaves[usize::from(piece_at(chunk, column))].push(hash);
                    }
                    for (&piece, object) in pieces.iter().zip(&mut objects) {
                        object.extend_from_slice(&row[column_of(chunk, piece) * PAGE..][..PAGE]);
                    }
                }
                for (nodes, leaves) in nodes.iter_mut().zip(leaves) {
                    nodes.push(climb(leaves, Stripe::STORED_LEVEL, 0).0);
                }
            }
        }

        let levels = row_levels(chunk) - Stripe::STORED_LEVEL;
        let tops = Vec::from_iter(nodes.iter().map(|it| climb(it.clone(), levels, 0).0));
        let root = root(chunk, climb(tops.clone(), PIECE_LEVELS, 0).0);
        for (piece, object) in pieces.iter().map(|&it| usize::from(it)).zip(&mut objects) {
            let (_, upper) = climb(tops.clone(), PIECE_LEVELS, piece);
            for (index, record) in object.chunks_mut(sample.record_bytes()).enumerate() {
                let (_, lower) = climb(nodes[piece].clone(), levels, index);
                let header = [&root.0[..], &lower, &upper].concat();
                record[..sample.header_bytes()].copy_from_slice(&header);
            }
        }
        Ok(Self { root, objects })
    }
}

/// Makes `row` the 100 pages that begin with `plain`, which zeros fill up to 20.
fn extend(encoder: &mut ReedSolomonEncoder, plain: &[u8], row: &mut Vec<u8>) {
    row.clear();
    row.extend_from_slice(plain);
    row.resize(ROW_BYTES as usize, 0);
    row.chunks(PAGE).for_each(|page| encoder.add_original_shard(page).expect(SUPPORTED));
    encoder.encode().expect(SUPPORTED).recovery_iter().for_each(|it| row.extend_from_slice(it));
}

/// The chunk's bytes in `stripe`, from the pages of at least 20 pieces. They are not checked yet.
pub(crate) fn decode(stripe: Stripe, slices: &BTreeMap<u8, Vec<u8>>) -> Vec<u8> {
    let columns = slices.iter().map(|(&piece, pages)| (column_of(stripe.chunk, piece), pages));
    let plain = BTreeMap::from_iter(columns.clone().filter(|it| it.0 < PIECES_NEEDED));
    let checks = columns.filter_map(|(at, pages)| Some((at.checked_sub(PIECES_NEEDED)?, pages)));
    let restored = reed_solomon_simd::decode(PIECES_NEEDED, CHECK_PIECES, plain.clone(), checks);
    let restored = restored.expect("there are enough slices, all of one size");
    let mut bytes = Vec::with_capacity(stripe.slice_bytes() * PIECES_NEEDED);
    for offset in (0..stripe.slice_bytes()).step_by(PAGE) {
        for column in 0..PIECES_NEEDED {
            let pages = plain.get(&column).copied().unwrap_or_else(|| &restored[&column]);
            bytes.extend_from_slice(&pages[offset..][..PAGE]);
        }
    }
    bytes.truncate((stripe.range().end - stripe.range().start) as usize);
    bytes
}

/// All 100 pieces of a chunk, in order, as an archive stores them.
pub fn code(chunk: FileId, bytes: &[u8]) -> Vec<Vec<u8>> {
    assert_eq!(bytes.len() as u64, chunk.size_bytes, "these are the chunk's bytes");
    let all = Vec::from_iter(0..PIECE_COUNT as u8);
    Coded::of_bytes(chunk, in_memory(bytes), &all).expect("memory does not fail").objects
}

/// The chunk, if 20 different ones among these stored pieces are right.
pub fn rebuild(chunk: FileId, objects: &[(u8, &[u8])]) -> Option<Vec<u8>> {
    let mut by_root = BTreeMap::<_, BTreeMap<_, _>>::new();
    for &(piece, bytes) in objects {
        if let Some(root) = super::root_of(chunk, piece, bytes) {
            by_root.entry(root).or_default().insert(piece, bytes);
        }
    }
    by_root.values().filter(|it| it.len() >= PIECES_NEEDED).find_map(|objects| {
        let mut whole = Vec::new();
        for stripe in Stripe::covering(chunk, Stripe::MAX_LEVEL, 0..chunk.size_bytes) {
            let slices = objects.iter().take(PIECES_NEEDED).map(|(&piece, bytes)| {
                let slice = Object { chunk, piece }.slice(stripe, in_memory(bytes));
                Some((piece, slice.ok()?.pages))
            });
            whole.extend(decode(stripe, &slices.collect::<Option<_>>()?));
        }
        Pages::new(chunk, whole.clone()).check().ok().map(|()| whole)
    })
}
