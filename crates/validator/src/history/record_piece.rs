//! An execution record that is too large for one message, in pieces that each prove themselves.
//!
//! BLAKE3 is a Merkle tree, and a piece whose size is a power of two is one of its subtrees. So the
//! hashes of the pieces lead to the hash of the whole record, which the asker knows already. Any
//! peer can supply any piece, and no liar can make the asker keep a false byte.

use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Digest, codec};

/// A record's size is 32 bits on the disk.
const MAX_PIECES: usize = (u32::MAX as usize).div_ceil(RecordPiece::BYTES);

/// One piece of a record that has at least two.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordPiece {
    /// Which piece, from 0.
    pub index: u32,
    /// The subtree hash of every piece.
    #[borsh(deserialize_with = "codec::read_list")]
    pub hashes: Vec<[u8; 32]>,
    /// The piece itself.
    #[borsh(deserialize_with = "codec::read_bytes")]
    pub bytes: Vec<u8>,
}

impl RecordPiece {
    /// The size of every piece but the last: half of what a message can hold.
    pub const BYTES: usize = 8 << 20;

    /// `None` if the record has no such piece, or is small enough to travel whole.
    pub fn of(record: &[u8], index: u32) -> Option<Self> {
        let pieces = record.chunks(Self::BYTES);
        let bytes = pieces.clone().nth(index as usize).filter(|_| pieces.len() > 1)?.to_vec();
        let hashes = (0..).zip(pieces).map(|(index, piece)| hash(index, piece)).collect();
        Some(Self { index, hashes, bytes })
    }

    /// The hash of the record that this is a piece of, unless it contradicts itself.
    pub(super) fn record_hash(&self) -> Option<Digest> {
        let listed = self.hashes.get(self.index as usize)?;
        // Smaller subtrees lead to the same root, but the next piece would not fit after one.
        let sizes = if self.is_last() { 1..=Self::BYTES } else { Self::BYTES..=Self::BYTES };
        let is_sound = (2..=MAX_PIECES).contains(&self.hashes.len())
            && sizes.contains(&self.bytes.len())
            && *listed == hash(self.index, &self.bytes);
        is_sound.then(|| {
            let [left, right] = children(&self.hashes);
            Digest(merge_subtrees_root(&left, &right, Mode::Hash).into())
        })
    }

    pub(super) fn is_last(&self) -> bool {
        self.index as usize + 1 == self.hashes.len()
    }
}

fn hash(index: u32, piece: &[u8]) -> [u8; 32] {
    let offset = u64::from(index) * RecordPiece::BYTES as u64;
    blake3::Hasher::new().set_input_offset(offset).update(piece).finalize_non_root()
}

/// BLAKE3 puts the largest power of two that leaves something over on the left.
fn children(hashes: &[[u8; 32]]) -> [[u8; 32]; 2] {
    let halves: [_; 2] = hashes.split_at(hashes.len().next_power_of_two() / 2).into();
    halves.map(|half: &[[u8; 32]]| match half {
        [only] => *only,
        several => {
            let [left, right] = children(several);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    })
}
