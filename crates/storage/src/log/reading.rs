//! Looking records up: among the staged ones first, then through the index.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewater_protocol::Height;

use super::noting::Loss;
use super::{Log, segments};
use crate::Error;
use crate::index::{Entry, Hit, Outcome, Search};
use crate::record::{HEADER_BYTES, Key, Kind, Location, Record};

/// How many segments a reader that meets a damaged index run scans itself. Any more are left
/// to upkeep, and the reader is told to come back.
const MAX_SEGMENTS_REBUILT_BY_READER: usize = 16;

impl Log {
    /// The newest record under `key`.
    pub fn get(&self, key: Key) -> Result<Option<Arc<Record>>, Error> {
        self.last_in(key..=key)
    }

    /// The newest record under the greatest key in `keys`. Damage that it meets is noted.
    pub fn last_in(&self, keys: RangeInclusive<Key>) -> Result<Option<Arc<Record>>, Error> {
        let mut failed_at: Option<(Location, Error, bool)> = None;
        loop {
            let staged = self.last_staged(&keys);
            if staged.as_ref().is_some_and(|record| record.key == *keys.end()) {
                return Ok(staged);
            }
            let mut outcome = self.search(|| self.state.read().index.search_last(&keys))?;
            let neighbours = outcome.take_neighbours();
            let hit = outcome.last().inspect_err(|error| {
                self.note(error, Loss::in_the_index(*keys.end(), neighbours.clone()));
            })?;
            let is_newer = |hit: &Hit| staged.as_ref().is_none_or(|it| it.key < hit.entry.key);
            let Some(Hit { entry, folder }) = hit.filter(is_newer) else { return Ok(staged) };
            let Some(location) = entry.location else { return Ok(None) };
            // A batch may have been released since the look-up, so a failure counts only if the
            // index still points to the same place.
            if let Some((_, error, is_wide)) = failed_at.take_if(|(at, ..)| *at == location) {
                let is_archived = !self.segments.is_local(folder, location.segment);
                let neighbours = Some(neighbours).filter(|_| is_wide);
                self.note(&error, Loss { key: entry.key, is_archived, neighbours });
                return Err(error);
            }
            failed_at = Some(match self.segments.read(folder, entry.key, location) {
                Ok(Some(record)) => {
                    self.noted.forget(entry.key, location);
                    return Ok(Some(Arc::new(record)));
                }
                Ok(None) => (location, segments::damaged_at(location), false),
                Err(error @ Error::Damaged { .. }) => (location, error, true),
                Err(error) => return Err(error),
            });
        }
    }

    /// The block of the last mark of `kind` between two numbers.
    pub fn last_mark(&self, kind: Kind, first: u64, last: u64) -> Result<Option<Height>, Error> {
        let marks = Key::mark(kind, first, Height(0))..=Key::mark(kind, last, Height(u64::MAX));
        let height =
            |key: Key| Height(u64::from_be_bytes(std::array::from_fn(|at| key.name[8 + at])));
        Ok(self.last_key(marks)?.map(height))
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

    /// The entries for `keys` that this data folder wrote, in order, and whether those are all.
    pub fn own_entries(&self, keys: RangeInclusive<Key>) -> Result<(Vec<Entry>, bool), Error> {
        Ok(self.search(|| self.state.read().index.search_all_own(&keys))?.all())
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

    pub fn forget_reads(&self) {
        self.segments.forget_reads();
        self.archived_runs.forget_reads();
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
