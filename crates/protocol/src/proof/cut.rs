//! Where the log is cut, and what validators sign about each cut.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::proof::merkle::CUT_PREFIX;
use crate::{
    AddedParameter, Block, BlockDigest, Certified, CutNumber, Digest, Epoch, Height, Kind,
    Parameters, Peaks, Position, Statement, Timestamp, codec,
};

/// A block and a batch cost memory and time to replay, however little they hold.
const BLOCK_WEIGHT: u64 = 64;
const BATCH_WEIGHT: u64 = 16;

/// Measures the blocks since the last cut, and so decides the next (Z1).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutMeter {
    size_bytes: u64,
    weight: u64,
    first_timestamp: Option<Timestamp>,
}

impl CutMeter {
    /// One whose cut ends with the next block.
    pub const FULL: Self = Self { size_bytes: 0, weight: u64::MAX / 2, first_timestamp: None };

    /// What a block adds to the weight of its cut.
    pub fn weight_of(block: &Block) -> u64 {
        let batches = block.batches().iter().map(|it| BATCH_WEIGHT + u64::from(it.weight));
        BLOCK_WEIGHT + batches.sum::<u64>()
    }

    /// Counts the next block, and says whether it is the last of its cut. `parameters` are those of
    /// the block's own epoch.
    #[must_use]
    pub fn add(&mut self, block: &Block, parameters: &Parameters, ends_epoch: bool) -> bool {
        self.size_bytes += codec::encoded_size(block) as u64;
        self.size_bytes += block.batches().iter().map(|it| u64::from(it.size_bytes)).sum::<u64>();
        self.weight += Self::weight_of(block);
        let time = block.timestamp();
        let elapsed = time.since(*self.first_timestamp.get_or_insert(time));
        let is_last = ends_epoch
            || self.size_bytes >= parameters.get(AddedParameter::CutBytes)
            || self.weight >= parameters.get(AddedParameter::CutWeight)
            || elapsed >= Duration::from_millis(parameters.get(AddedParameter::CutIntervalMs));
        if is_last {
            *self = Self::default();
        }
        is_last
    }
}

/// The summary of one cut. It is the same on every validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Cut {
    /// Which cut. This is its leaf's place under both roots.
    pub number: CutNumber,
    /// The epoch of its blocks.
    pub epoch: Epoch,
    /// The height of its first block.
    pub first_height: Height,
    /// The length of the log before its first block.
    pub first_position: Position,
    /// The timestamp of its first block.
    pub first_timestamp: Timestamp,
    /// The height of its last block.
    pub last_height: Height,
    /// The name of its last block.
    pub last_block: BlockDigest,
    /// The length of the log after its last block.
    pub next_position: Position,
    /// The timestamp of its last block.
    pub last_timestamp: Timestamp,
    /// The root of the tree over the [leaf](crate::BlockResults::leaf) of each of its blocks, empty or not.
    pub results: Digest,
    /// The hash of its chunk.
    pub chunk: Digest,
    /// The size of its chunk.
    pub chunk_size_bytes: u64,
    /// The hash of the newest checkpoint, which is its own or an earlier cut's.
    pub checkpoint: Digest,
}

impl Cut {
    /// The size of every cut's encoding.
    pub const SIZE_BYTES: usize = 196;

    /// Its hash under the history root.
    pub fn leaf(&self) -> Digest {
        Digest::sha256(&codec::encode(&(CUT_PREFIX, self)))
    }
}

/// The two ranges over all cuts so far.
///
/// A cut names its checkpoint. So a checkpoint holds the ranges as they were *before* its own cut.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CutRanges {
    /// Over each [`Cut::leaf`].
    pub history: Peaks,
    /// Over each [`Cut::results`].
    pub results: Peaks,
}

impl CutRanges {
    /// The number of the next cut.
    pub fn next_cut(&self) -> CutNumber {
        CutNumber(self.history.leaf_count())
    }

    /// Adds the next cut, and returns its seal.
    pub fn push(&mut self, cut: &Cut) -> Seal {
        self.history.push(cut.leaf());
        self.results.push(cut.results);
        self.seal(cut)
    }

    /// The seal of `newest`, which is the last cut that was added.
    pub fn seal(&self, newest: &Cut) -> Seal {
        Seal {
            cut: newest.number,
            height: newest.last_height,
            checkpoint: newest.checkpoint,
            history_root: self.history.root(),
            results_root: self.results.root(),
        }
    }
}

/// Fixes the state after one cut, and all history and results up to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Seal {
    /// The newest cut that it covers.
    pub cut: CutNumber,
    /// The height of that cut's last block.
    pub height: Height,
    /// The checkpoint that this cut names.
    pub checkpoint: Digest,
    /// The root of [`CutRanges::history`].
    pub history_root: Digest,
    /// The root of [`CutRanges::results`].
    pub results_root: Digest,
}

impl Seal {
    /// The statement that a validator of `epoch` signs about it.
    pub fn vote(self, epoch: Epoch) -> SealVote {
        SealVote { seal: self, epoch }
    }
}

/// "This cut is final, and synced to my disk."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SealVote {
    /// What is sealed.
    #[serde(flatten)]
    pub seal: Seal,
    /// The signer's epoch. For an epoch's last cut it is a later one than the cut's.
    pub epoch: Epoch,
}

impl Statement for SealVote {
    const KIND: Kind = Kind::Seal;
}

/// A seal, signed by a quorum.
pub type CertifiedSeal = Certified<SealVote>;
