//! Looking records up: among the staged ones first, then through the index.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::Log;
use crate::Error;
use crate::index::{Entry, Hit, Outcome, Search};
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
            Some(Hit { entry, folder })
                if staged.as_ref().is_none_or(|record| record.key < entry.key) =>
            {
                let read = |location| self.segments.read(folder, entry.key, location);
                Ok(entry.location.map(read).transpose()?.map(Arc::new))
            }
            _ => Ok(staged),
        }
    }

    /// The greatest key in `keys` that has a record, be it damaged or not.
    pub fn last_key(&self, keys: RangeInclusive<Key>) -> Result<Option<Key>, Error> {
        let staged = self.last_staged(&keys).map(|record| record.key);
        Ok(staged.max(self.last_entry(&keys)?.map(|hit| hit.entry.key)))
    }

    /// Whether there is a durable record under `key`.
    pub fn holds(&self, key: Key) -> Result<bool, Error> {
        Ok(self.last_entry(&(key..=key))?.is_some_and(|hit| hit.entry.location.is_some()))
    }

    /// Where the durable record under `key` lies, if this data folder wrote it.
    pub fn locate_own(&self, key: Key) -> Result<Option<Location>, Error> {
        let hit = self.last_entry(&(key..=key))?;
        let own = hit.filter(|hit| hit.folder.salt == self.volume.key().salt);
        Ok(own.and_then(|hit| hit.entry.location))
    }

    /// The entries for `keys` that this data folder wrote, in order.
    pub fn own_entries(&self, keys: RangeInclusive<Key>) -> Result<Vec<Entry>, Error> {
        self.search(|| self.state.read().index.search_all_own(&keys))?.all()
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
        let size_bytes = body_bytes.min(most_bytes).into();
        self.segments.read_bytes(self.volume.key(), segment, offset, size_bytes)
    }

    /// Ask this before the index: a record that is synced in between is then seen twice,
    /// rather than not at all.
    fn last_staged(&self, keys: &RangeInclusive<Key>) -> Option<Arc<Record>> {
        let state = self.state.read();
        let candidates = state.staged.iter().filter(|record| keys.contains(&record.key));
        candidates.max_by_key(|record| record.key).cloned()
    }

    fn last_entry(&self, keys: &RangeInclusive<Key>) -> Result<Option<Hit>, Error> {
        self.search(|| self.state.read().index.search_last(keys))?.last()
    }

    /// Runs a search, rebuilding from the log whatever local run it finds damaged.
    pub(super) fn search(&self, begin: impl Fn() -> Search) -> Result<Outcome, Error> {
        loop {
            match begin().run(&self.archived_runs) {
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
