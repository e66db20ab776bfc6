//! The ids that have been used, in buckets by deadline.
//!
//! A transfer past its deadline is skipped whether or not it was seen, so only ids whose deadline
//! lies ahead are needed for execution. Once time has passed a bucket, nothing can be added to
//! it: it is *sealed*, handed out once as [`SealedIds`] for the disk, and later dropped whole.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use tidewater_protocol::{Position, Timestamp, TransferId};

use crate::table::{Key, Row, Table};

const BUCKET_MICROSECONDS: u64 = 1_000_000;
/// The places of this many ids are fetched from memory at once.
const IDS_AT_ONCE: usize = 32;

/// The first 128 bits of an id's hash, which covers the deadline too.
///
/// Matching somebody else's fingerprint takes about 2^128 tries, divided by the ids in one
/// bucket. A sender can make two of its own transfers collide in 2^64, and gains nothing: the
/// second is skipped as a repeat, on every validator alike, and then expires.
pub type Fingerprint = [u8; 16];

/// What stands for `id` within its bucket.
pub fn fingerprint(id: &TransferId) -> Fingerprint {
    *id.hash().first_chunk().expect("an id's hash is longer than a fingerprint")
}

/// One second of deadlines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Bucket(pub u64);

impl Bucket {
    /// The bucket that holds this moment.
    pub fn at(moment: Timestamp) -> Self {
        Self(moment.0 / BUCKET_MICROSECONDS)
    }

    /// The first block that is this late, or later, seals the bucket.
    pub fn end(self) -> Timestamp {
        Timestamp(self.0.saturating_add(1).saturating_mul(BUCKET_MICROSECONDS))
    }
}

pub(crate) type SeenId = (Fingerprint, Position);

impl Key for Fingerprint {
    fn numbers(&self) -> impl Hash {
        u128::from_le_bytes(*self)
    }
}

impl Row for SeenId {
    type Key = Fingerprint;

    fn key(&self) -> &Fingerprint {
        &self.0
    }
}

/// One bucket's ids, ascending by position.
pub(crate) type BucketIds = Table<SeenId, 16>;

/// A sealed bucket. It shares the ledger's own table, so it costs nothing to hand out.
#[derive(Clone)]
pub struct SealedIds {
    /// Which bucket.
    pub bucket: Bucket,
    ids: Arc<BucketIds>,
}

impl SealedIds {
    /// How many ids it holds, which is at least one.
    pub fn count(&self) -> u32 {
        self.ids.len()
    }

    /// The position of the entry with this fingerprint.
    pub fn find(&self, fingerprint: &Fingerprint) -> Option<Position> {
        self.ids.find(fingerprint, |_| true).map(|row| self.ids[row].1)
    }

    /// Its ids, ascending by fingerprint. Sorting takes a third of their memory.
    pub fn sorted(self) -> impl Iterator<Item = (Fingerprint, Position)> + Send {
        let prefix = |row| (u128::from_be_bytes(self.ids[row].0) >> 96) as u32;
        let mut order: Vec<_> = (0..self.count()).map(|row| (prefix(row), row)).collect();
        order.sort_unstable();
        for alike in order.chunk_by_mut(|one, next| one.0 == next.0) {
            alike.sort_unstable_by_key(|&(_, row)| self.ids[row].0);
        }
        order.into_iter().map(move |(_, row)| self.ids[row])
    }
}

#[derive(Clone, Default)]
pub(crate) struct SeenIds {
    pub buckets: BTreeMap<Bucket, Arc<BucketIds>>,
}

impl SeenIds {
    /// From each bucket's runs of ids, in the order of the log.
    pub fn of(buckets: BTreeMap<Bucket, Vec<Vec<SeenId>>>) -> Self {
        let index =
            |(bucket, runs): (_, Vec<_>)| (bucket, Arc::new(Table::of(runs.into_iter().flatten())));
        Self { buckets: buckets.into_par_iter().map(index).collect() }
    }

    pub fn find(&self, id: &TransferId) -> Option<Position> {
        let ids = self.buckets.get(&Bucket::at(id.deadline()))?;
        ids.find(&fingerprint(id), |_| true).map(|row| ids[row].1)
    }

    /// Uses up each id that is not used yet, with the positions from `position` on, and says which
    /// those were. Neighbours mostly share a bucket, which is then looked up once.
    pub fn claim_all(&mut self, ids: &[&TransferId], mut position: Position) -> Vec<bool> {
        let mut are_new = Vec::with_capacity(ids.len());
        for group in ids.chunks(IDS_AT_ONCE) {
            self.warm(group);
            for run in runs(group) {
                let table = self.bucket_mut(bucket_of(run[0]));
                for id in run {
                    let is_new = table.push_if_new((fingerprint(id), position));
                    position = position + u64::from(is_new);
                    are_new.push(is_new);
                }
            }
        }
        are_new
    }

    /// Asks for the places of these ids.
    pub fn warm(&self, ids: &[&TransferId]) {
        for run in runs(ids) {
            if let Some(table) = self.buckets.get(&bucket_of(run[0])) {
                table.warm_slots(run.iter().map(|id| fingerprint(id)));
            }
        }
    }

    pub fn bucket_mut(&mut self, bucket: Bucket) -> &mut BucketIds {
        Arc::make_mut(self.buckets.entry(bucket).or_default())
    }

    /// Those of `buckets` that hold any id.
    pub fn sealed(&self, buckets: Range<Bucket>) -> Vec<SealedIds> {
        let share = |(&bucket, ids): (_, &Arc<_>)| SealedIds { bucket, ids: Arc::clone(ids) };
        self.buckets.range(buckets).map(share).collect()
    }

    /// Forgets the ids at `position` and after it.
    pub fn truncate(&mut self, position: Position) {
        self.buckets.retain(|_, ids| {
            // A sealed bucket may be shared, and must not be copied for nothing.
            if ids.len().checked_sub(1).is_some_and(|last| ids[last].1 >= position) {
                Arc::make_mut(ids).pop_while(|_, &(_, claimed_at)| claimed_at >= position);
            }
            ids.len() > 0
        });
    }

    pub fn drop_before(&mut self, bucket: Bucket) {
        while let Some(oldest) = self.buckets.first_entry().filter(|entry| *entry.key() < bucket) {
            oldest.remove();
        }
    }
}

fn bucket_of(id: &TransferId) -> Bucket {
    Bucket::at(id.deadline())
}

/// Neighbours that share a bucket.
fn runs<'a>(ids: &'a [&'a TransferId]) -> impl Iterator<Item = &'a [&'a TransferId]> {
    ids.chunk_by(|one, next| bucket_of(one) == bucket_of(next))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_buckets_before_the_one_named_are_dropped() {
        let mut seen = SeenIds::default();
        (1..5).for_each(|second| _ = seen.bucket_mut(Bucket(second)));
        seen.drop_before(Bucket(3));
        assert!(seen.buckets.into_keys().eq([3, 4].map(Bucket)));
    }
}
