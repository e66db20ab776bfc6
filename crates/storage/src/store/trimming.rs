//! What the write log may forget, once a chunk and a checkpoint hold it.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_protocol::{Block, Height, Timestamp};

use super::{Store, batches};
use crate::Error;
use crate::record::{Key, Kind};

/// A block up to which the write log is no longer needed.
pub struct TrimPoint {
    height: Height,
    timestamp: Timestamp,
    /// Batches that have not expired there, and that a block up to there has committed.
    spent: BTreeSet<Key>,
}

impl TrimPoint {
    /// At the last of `recent`, which are consecutive blocks, oldest first. The fewer there are, the
    /// longer committed batches stay.
    pub fn after(recent: &[Arc<Block>]) -> Option<Self> {
        let (height, timestamp) = recent.last().map(|last| (last.height(), last.timestamp()))?;
        let keys = recent.iter().flat_map(|block| batches::keys_in(block));
        let spent = keys.filter(|key| key.number() >= timestamp.0).collect();
        Some(Self { height, timestamp, spent })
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
        self.log.trim(kept_segments, |key| point.needs(key))
    }
}
