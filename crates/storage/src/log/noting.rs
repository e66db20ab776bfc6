//! Turning damage that a read has met into a note of the blocks that it may have harmed (W10).
//!
//! Blocks, execution records and batches are noted here, whoever reads them. The other records can
//! be made again, and only the replica knows whether they have to be.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::time::Duration;

use lru::LruCache;
use parking_lot::Mutex;
use tidewater_protocol::{Height, Timestamp};

use super::{Log, file_name};
use crate::Error;
use crate::index::KeyRanges;
use crate::record::{Key, Kind, Location};

/// No epoch lets a batch live longer, so its block is at most this much older than its expiry.
pub(super) const LONGEST_LIFETIME: Duration = Duration::from_secs(300);
/// No more blocks than this come in that time.
const MOST_BLOCKS_IN_A_LIFETIME: u64 = 300_000;
const REMEMBERED: NonZeroUsize = NonZeroUsize::new(1_024).unwrap();

/// The damage that was noted, and that no read has shown to have passed since.
pub struct Noted {
    /// By file. No scrub repairs a batch that was never committed, nor a lost index page for a batch
    /// that never existed. A peer that keeps asking for one must not keep this validator from being
    /// whole.
    lately: Mutex<LruCache<(String, Part), ()>>,
    /// The segments that wait for a scrub before they move, each with its unreadable records.
    pub held: Mutex<BTreeMap<u64, BTreeSet<Key>>>,
}

#[derive(PartialEq, Eq, Hash)]
enum Part {
    /// More than one record may be lost.
    Stretch,
    /// A batch may be committed after the scrub that it caused, so it counts again once expired.
    Batch { offset: u64, has_expired: bool },
}

impl Default for Noted {
    fn default() -> Self {
        Self { lately: Mutex::new(LruCache::sparse(REMEMBERED)), held: Mutex::default() }
    }
}

impl Noted {
    fn is_new(&self, file: &str, part: Part) -> bool {
        self.lately.lock().put((file.into(), part), ()).is_none()
    }

    /// A record has been read, so no scrub will repair it. If it fails again, that is new damage.
    pub fn forget(&self, key: Key, Location { segment, extent }: Location) {
        self.held.lock().entry(segment).and_modify(|keys| _ = keys.remove(&key));
        let mut lately = self.lately.lock();
        if key.kind == Kind::Batch && !lately.is_empty() {
            for has_expired in [false, true] {
                lately
                    .pop(&(file_name(segment), Part::Batch { offset: extent.offset, has_expired }));
            }
        }
    }
}

/// What a read has run into.
pub(super) struct Loss {
    pub key: Key,
    pub is_archived: bool,
    /// Unless only the record's body is harmed: all the keys that may have gone with it.
    pub neighbours: Option<KeyRanges>,
}

impl Loss {
    /// A local run is rebuilt, so only one in the archive can be lost.
    pub fn in_the_index(key: Key, neighbours: KeyRanges) -> Self {
        Self { key, is_archived: true, neighbours: Some(neighbours) }
    }
}

impl Log {
    pub(super) fn note(&self, error: &Error, Loss { key, is_archived, neighbours }: Loss) {
        let &Error::Damaged { ref file, offset } = error else { return };
        if !matches!(key.kind, Kind::Block | Kind::Execution | Kind::Batch) {
            return;
        }
        // What a mount that is late seems to lack is not lost.
        if is_archived && neighbours.is_some() && self.stamp.turns_out_missing() {
            return;
        }
        if self.damage.is_empty() {
            tracing::warn!(%error, "found damage on the disk");
        }
        if let Some(neighbours) = neighbours.filter(|_| self.noted.is_new(file, Part::Stretch)) {
            self.note_keys(&neighbours);
        }
        let batch = || {
            let expiry = Timestamp(key.number());
            let later = self.last_mark(Kind::TimeMark, expiry.0, (expiry + LONGEST_LIFETIME).0);
            Part::Batch { offset, has_expired: matches!(later, Ok(Some(_))) }
        };
        if key.kind != Kind::Batch || self.noted.is_new(file, batch()) {
            self.note_keys(&KeyRanges::of([&key]));
        }
    }

    /// Notes the blocks that these records belong to, and says whether any of them tells.
    pub(super) fn note_keys(&self, keys: &KeyRanges) -> bool {
        let heights = keys.iter().filter_map(|(kind, first, last)| match kind {
            Kind::Block | Kind::Execution | Kind::Results => Some(Height(first)..=Height(last)),
            Kind::Batch => Some(self.blocks_of_batches(Timestamp(first), Timestamp(last))),
            _ => None,
        });
        heights.map(|heights| self.damage.add_between(heights)).count() > 0
    }

    /// The blocks that may name batches with these expiries. If no mark says, any may.
    fn blocks_of_batches(&self, first: Timestamp, last: Timestamp) -> RangeInclusive<Height> {
        let block_at = |time: Timestamp| {
            self.last_mark(Kind::TimeMark, (time - LONGEST_LIFETIME).0, time.0).ok().flatten()
        };
        let lowest = block_at(first - LONGEST_LIFETIME)
            .or_else(|| block_at(first).map(|height| height - MOST_BLOCKS_IN_A_LIFETIME));
        lowest.unwrap_or(Height(0))..=block_at(last).unwrap_or(Height(u64::MAX))
    }
}
