//! From a key to the place of its newest durable record.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use crate::record::{Key, Kind, Location};

#[derive(Default)]
pub struct Index {
    places: BTreeMap<Key, Location>,
    /// Each segment in the data folder, with the keys that were written to it.
    segments: BTreeMap<u64, Vec<Key>>,
    /// Batches whose release is durable and whose space is still to be given back.
    released: Vec<Location>,
    /// The records that have failed a read, and have not been written again.
    damaged: BTreeSet<Key>,
    /// How many have, since the start.
    pub damage_count: u64,
    /// The segments in which any has.
    pub flawed_segments: BTreeSet<u64>,
    /// How many records it has taken in.
    pub inserted_count: u64,
}

impl Index {
    pub fn add_segment(&mut self, segment: u64) {
        self.segments.entry(segment).or_default();
    }

    /// Takes in the log's next record. A release takes its batch out.
    pub fn insert(&mut self, key: Key, location: Location) {
        self.inserted_count += 1;
        if key.kind == Kind::Release {
            let batch = Key { kind: Kind::Batch, ..key };
            self.released.extend(self.places.remove(&batch));
            self.damaged.remove(&batch);
        } else {
            self.damaged.remove(&key);
            self.places.insert(key, location);
            self.segments.entry(location.segment).or_default().push(key);
        }
    }

    /// Says whether that is news. A record that has moved on meanwhile is not damaged.
    pub fn mark_damaged(&mut self, key: Key, location: Location) -> bool {
        let is_new = self.get(&key) == Some(location) && self.damaged.insert(key);
        self.damage_count += u64::from(is_new);
        self.flawed_segments.extend(is_new.then_some(location.segment));
        is_new
    }

    pub fn holds(&self, key: &Key) -> bool {
        self.places.contains_key(key) && !self.damaged.contains(key)
    }

    pub fn get(&self, key: &Key) -> Option<Location> {
        self.places.get(key).copied()
    }

    pub fn range(
        &self,
        keys: RangeInclusive<Key>,
    ) -> impl DoubleEndedIterator<Item = (Key, Location)> {
        self.places.range(keys).map(|(&key, &location)| (key, location))
    }

    pub fn take_released(&mut self) -> Vec<Location> {
        std::mem::take(&mut self.released)
    }

    /// Oldest first.
    pub fn segments(&self) -> Vec<u64> {
        self.segments.keys().copied().collect()
    }

    /// The records in `segment` that are neither replaced nor released.
    pub fn live_in(&self, segment: u64) -> impl Iterator<Item = (Key, Location)> {
        let keys = self.segments.get(&segment).into_iter().flatten();
        keys.filter_map(move |key| Some((*key, self.get(key).filter(|it| it.segment == segment)?)))
    }

    pub fn remove_segment(&mut self, segment: u64) {
        for (key, _) in Vec::from_iter(self.live_in(segment)) {
            self.places.remove(&key);
            self.damaged.remove(&key);
        }
        self.segments.remove(&segment);
        self.flawed_segments.remove(&segment);
    }
}
