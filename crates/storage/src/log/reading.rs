//! Looking records up: among the staged ones first, then through the index.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::Log;
use crate::Error;
use crate::index::Entry;
use crate::record::{HEADER_BYTES, Key, Location, Record};

/// How many segments a reader that meets a damaged index run scans itself. Any more are left
/// to upkeep, and the reader is told to come back.
const MAX_SEGMENTS_REBUILT_BY_READER: usize = 16;

impl Log {
    /// The newest record under `key`.
    pub fn get(&self, key: Key) -> Result<Option<Arc<Record>>, Error> {
        self.last_in(key..=key)
    }

    /// The newest record under the greatest key in `keys`.
    pub fn last_in(&self, keys: RangeInclusive<Key>) -> Result<Option<Arc<Record>>, Error> {
        let staged = self.last_staged(&keys);
        if staged.as_ref().is_some_and(|record| record.key == *keys.end()) {
            return Ok(staged);
        }
        match self.last_entry(&keys)? {
            Some(entry) if staged.as_ref().is_none_or(|record| record.key < entry.key) => entry
                .location
                .map(|location| self.segments.read(location).map(Arc::new))
                .transpose(),
            _ => Ok(staged),
        }
    }

    /// The greatest key in `keys` that has a record, be it damaged or not.
    pub fn last_key(&self, keys: RangeInclusive<Key>) -> Result<Option<Key>, Error> {
        let staged = self.last_staged(&keys).map(|record| record.key);
        Ok(staged.max(self.last_entry(&keys)?.map(|entry| entry.key)))
    }

    /// Where the durable record under `key` lies.
    pub fn locate(&self, key: Key) -> Result<Option<Location>, Error> {
        Ok(self.last_entry(&(key..=key))?.and_then(|entry| entry.location))
    }

    /// The index's entries for `keys`, in order.
    pub fn entries(&self, keys: RangeInclusive<Key>) -> Result<Vec<Entry>, Error> {
        self.healing(|| {
            let view = self.state.read().index.view_of_all(&keys);
            view.all()
        })
    }

    /// The start of a record's body, for a caller that has its own way to check it.
    pub fn read_unchecked_prefix(
        &self,
        location: Location,
        most_bytes: u32,
    ) -> Result<Vec<u8>, Error> {
        let Location { segment, extent } = location;
        let body_bytes = extent.size_bytes.saturating_sub(HEADER_BYTES as u32);
        let offset = extent.offset + HEADER_BYTES as u64;
        self.segments.read_bytes(segment, offset, body_bytes.min(most_bytes).into())
    }

    /// Ask this before the index: a record that is synced in between is then seen twice,
    /// rather than not at all.
    fn last_staged(&self, keys: &RangeInclusive<Key>) -> Option<Arc<Record>> {
        let state = self.state.read();
        let candidates = state.staged.iter().filter(|record| keys.contains(&record.key));
        candidates.max_by_key(|record| record.key).cloned()
    }

    fn last_entry(&self, keys: &RangeInclusive<Key>) -> Result<Option<Entry>, Error> {
        self.healing(|| {
            let view = self.state.read().index.view_of_last(keys);
            view.last()
        })
    }

    /// Runs a query of the index, rebuilding from the log whatever it finds damaged there.
    fn healing<T>(&self, query: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
        loop {
            match query() {
                Err(Error::Damaged { file, .. }) => {
                    let mut upkeep = self.upkeep.lock();
                    self.drop_run(&mut upkeep, &file)?;
                    for _ in 0..MAX_SEGMENTS_REBUILT_BY_READER {
                        self.rebuild_one_segment(&mut upkeep)?;
                    }
                }
                outcome => return outcome,
            }
        }
    }
}
