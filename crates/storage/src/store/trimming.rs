//! What the write log may forget, once a chunk and a checkpoint hold it.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_protocol::{Block, BlockResults, CommitCertificate, Height, Timestamp};

use super::{Store, batches, decode};
use crate::Error;
use crate::record::{Key, Kind, Record};

/// At the target rate these reach back for a quarter of an hour.
const MAX_TRIMMED_PROOFS: usize = 1_024;
/// So many trimmed segments may wait to be overwritten: those of two full cuts.
const MAX_SPARE_SEGMENTS: u64 = 8;

/// A block up to which the write log is no longer needed.
pub struct TrimPoint {
    height: Height,
    timestamp: Timestamp,
    /// Batches that have not expired there, and that a block up to there has committed.
    spent: BTreeSet<Key>,
}

impl TrimPoint {
    /// At the block of `head`. `recent` are blocks up to that one. The fewer there are, the longer
    /// committed batches stay.
    pub fn new(head: &BlockResults, recent: &[Arc<Block>]) -> Self {
        let BlockResults { height, timestamp, .. } = *head;
        let keys = recent.iter().flat_map(|block| batches::keys_in(block));
        let spent = keys.filter(|key| key.number() >= timestamp.0).collect();
        Self { height, timestamp, spent }
    }

    /// The height of that block.
    pub fn height(&self) -> Height {
        self.height
    }

    /// A later block may name any batch that is in force and not spent. The block itself stays, with
    /// its proof, because ordering starts from it.
    fn needs(&self, key: &Key) -> bool {
        match key.kind {
            Kind::Batch => key.number() >= self.timestamp.0 && !self.spent.contains(key),
            _ => key.number() >= self.height.0,
        }
    }
}

impl Store {
    /// Removes the oldest segment if `point` allows it, and says whether it did. A few batches that
    /// are still in force are copied to the end of the log first.
    pub fn trim(&self, point: &TrimPoint) -> Result<bool, Error> {
        let kept_segments = if self.is_short_of_space() { 0 } else { self.options().kept_segments };
        let keep_proof = |record: Record| {
            let mut proofs = self.trimmed_proofs.lock();
            proofs.insert(record.key, record);
            if proofs.len() > MAX_TRIMMED_PROOFS {
                proofs.pop_first();
            }
        };
        self.log.trim(
            (kept_segments, self.most_spare_segments()),
            |key| point.needs(key),
            keep_proof,
        )
    }

    /// They go before the disk is short of space.
    pub(super) fn most_spare_segments(&self) -> usize {
        let count = self.spare_bytes() / self.options().segment_bytes.max(1);
        if self.is_full() { 0 } else { count.min(MAX_SPARE_SEGMENTS) as usize }
    }

    /// The lowest block in the write log from `height` on.
    pub fn first_block_from(&self, height: Height) -> Option<Height> {
        let keys = Key::numbered(Kind::Block, height.0)..=Key::last_of(Kind::Block);
        self.log.first_key(keys).map(|key| Height(key.number()))
    }

    /// The lowest proof of a commit from `height` on, of those that trimming has kept in memory.
    /// With the blocks from their chunks, it lets a peer catch up without a join.
    pub fn trimmed_proof_from(&self, height: Height) -> Option<CommitCertificate> {
        let first = self.key_in_log(Kind::CommitProof, height);
        let proofs = self.trimmed_proofs.lock();
        let (_, record) = proofs.range(first..).find(|(key, _)| key.epoch() == first.epoch())?;
        decode(record).ok()
    }
}
