//! Blocks, stripped down to their place in the tree.

use std::fmt;

use tidewater_protocol::{
    BlockDigest, BlockRef, Height, Rank, Round, Timestamp, ValidatorIndex, Vote,
};

/// The path from genesis, a byte for each block: its round, then a bit that tells
/// twins apart, then a bit for whether it closes its round.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Block(u64);

impl Block {
    pub const GENESIS: Self = Self(0);
    pub const MAX_HEIGHT: u32 = 7;

    pub fn child(self, round: Round, is_twin: bool, closes_round: bool) -> Self {
        Self(self.0 << 8 | round.0 << 2 | u64::from(is_twin) << 1 | u64::from(closes_round))
    }

    pub fn parent(self) -> Self {
        Self(self.0 >> 8)
    }

    pub fn height(self) -> u32 {
        (u64::BITS - self.0.leading_zeros()).div_ceil(8)
    }

    pub fn round(self) -> Round {
        Round((self.0 & 0xff) >> 2)
    }

    pub fn closes_round(self) -> bool {
        self == Self::GENESIS || self.0 & 1 == 1
    }

    pub fn rank(self) -> Rank {
        Rank { round: self.round(), height: Height(self.height().into()) }
    }

    /// Whether it is `ancestor` or descends from it.
    pub fn extends(self, ancestor: Self) -> bool {
        let depth = self.height().checked_sub(ancestor.height());
        depth.is_some_and(|depth| self.0 >> (8 * depth) == ancestor.0)
    }

    pub fn digest(self) -> BlockDigest {
        let mut digest = [0; 32];
        digest[..8].copy_from_slice(&self.0.to_le_bytes());
        BlockDigest(digest)
    }

    pub fn vote(self) -> Vote {
        let Rank { round, height } = self.rank();
        Vote {
            block: BlockRef { round, height, digest: self.digest() },
            timestamp: Timestamp(0),
            date: None,
            next_proposer: ValidatorIndex(0),
            closes_round: self.closes_round(),
            draw: 0,
        }
    }
}

/// Reads like `genesis/1/1'./2`: each block's round, `'` for a twin, `.` if it closes.
impl fmt::Debug for Block {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self == Self::GENESIS {
            return write!(formatter, "genesis");
        }
        let twin = if self.0 & 2 == 0 { "" } else { "'" };
        let closes = if self.closes_round() { "." } else { "" };
        write!(formatter, "{:?}/{}{twin}{closes}", self.parent(), self.round())
    }
}
