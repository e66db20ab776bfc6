//! Sets of piece numbers.

use std::ops::BitOr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::PIECE_COUNT;

/// Some of the numbers below [`PIECE_COUNT`].
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(from = "Vec<u8>", into = "Vec<u8>")]
pub struct PieceSet(u128);

impl PieceSet {
    /// Whether it has this piece.
    pub fn contains(self, piece: u8) -> bool {
        usize::from(piece) < PIECE_COUNT && self.0 >> piece & 1 == 1
    }

    /// Whether it has all of these.
    pub fn covers(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    /// Its pieces, ascending.
    pub fn iter(self) -> impl Iterator<Item = u8> {
        (0..PIECE_COUNT as u8).filter(move |&piece| self.contains(piece))
    }

    /// How many pieces it has.
    pub fn len(self) -> usize {
        (self.0 % (1 << PIECE_COUNT)).count_ones() as usize
    }

    /// Whether it has none.
    pub fn is_empty(self) -> bool {
        self.len() == 0
    }
}

/// Numbers that no piece has are left out.
impl FromIterator<u8> for PieceSet {
    fn from_iter<I: IntoIterator<Item = u8>>(pieces: I) -> Self {
        let pieces = pieces.into_iter().filter(|&piece| usize::from(piece) < PIECE_COUNT);
        Self(pieces.fold(0, |bits, piece| bits | 1 << piece))
    }
}

impl From<Vec<u8>> for PieceSet {
    fn from(pieces: Vec<u8>) -> Self {
        pieces.into_iter().collect()
    }
}

impl From<PieceSet> for Vec<u8> {
    fn from(pieces: PieceSet) -> Self {
        pieces.iter().collect()
    }
}

impl BitOr for PieceSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl std::fmt::Debug for PieceSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}
