//! Looking records up: among the staged ones first, then through the index.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::Log;
use crate::Error;
use crate::record::{HEADER_BYTES, Key, Kind, Location, Record};

impl Log {
    /// The newest record under `key`.
    pub fn get(&self, key: Key) -> Result<Option<Arc<Record>>, Error> {
        self.last_in(key..=key)
    }

    /// The newest record under the greatest key in `keys`. Damage that it meets is noted.
    pub fn last_in(&self, keys: RangeInclusive<Key>) -> Result<Option<Arc<Record>>, Error> {
        loop {
            let staged = self.last_staged(&keys);
            let is_newer = |(key, _): &(Key, _)| staged.as_ref().is_none_or(|it| it.key < *key);
            let Some((key, location)) = self.last_entry(&keys).filter(is_newer) else {
                return Ok(staged);
            };
            match self.read(key, location) {
                // It has been released, copied or trimmed since the look-up.
                Err(_) if self.locate(key) != Some(location) => {}
                read => {
                    return Ok(Some(Arc::new(
                        read.inspect_err(|error| self.note(error, key, location))?,
                    )));
                }
            }
        }
    }

    pub(super) fn read(&self, key: Key, location: Location) -> Result<Record, Error> {
        let file = self.segments.open(location.segment)?;
        let record = Some(file.read(location.extent)?).filter(|record| record.key == key);
        record.ok_or_else(|| Error::damaged(file.name(), location.extent.offset))
    }

    /// The greatest key in `keys` that has a record, be it damaged or not.
    pub fn last_key(&self, keys: RangeInclusive<Key>) -> Result<Option<Key>, Error> {
        let staged = self.last_staged(&keys).map(|record| record.key);
        Ok(staged.max(self.last_entry(&keys).map(|(key, _)| key)))
    }

    /// The least key in `keys` that has a durable record.
    pub fn first_key(&self, keys: RangeInclusive<Key>) -> Option<Key> {
        self.state.read().index.range(keys).next().map(|(key, _)| key)
    }

    /// Whether a record of this kind waits for the next write.
    pub fn has_staged(&self, kind: Kind) -> bool {
        self.state.read().staged.iter().any(|record| record.key.kind == kind)
    }

    /// How many records have become durable.
    pub fn durable_count(&self) -> u64 {
        self.state.read().index.inserted_count
    }

    /// Where the durable record under `key` lies.
    pub fn locate(&self, key: Key) -> Option<Location> {
        self.state.read().index.get(&key)
    }

    /// The same for each of `keys`, in order.
    pub fn locate_all(&self, keys: RangeInclusive<Key>) -> Vec<(Key, Location)> {
        self.state.read().index.range(keys).collect()
    }

    /// The start of a record's body, for a caller that has its own way to check it. Only the header is checked.
    pub fn read_unchecked_prefix(
        &self,
        location: Location,
        most_bytes: u32,
    ) -> Result<Vec<u8>, Error> {
        let Location { segment, extent } = location;
        let file = self.segments.open(segment)?;
        let size_bytes = extent.size_bytes.min(HEADER_BYTES as u32 + most_bytes);
        let mut bytes = file.read_bytes(extent.offset, size_bytes.into())?;
        let header = file.seal().decode_header(&bytes, extent.offset);
        header.ok_or_else(|| Error::damaged(file.name(), extent.offset))?;
        Ok(bytes.split_off(HEADER_BYTES))
    }

    /// Ask this before the index: a record that is synced in between is then seen twice,
    /// rather than not at all.
    fn last_staged(&self, keys: &RangeInclusive<Key>) -> Option<Arc<Record>> {
        let state = self.state.read();
        let candidates = state.staged.iter().filter(|record| keys.contains(&record.key));
        candidates.max_by_key(|record| record.key).cloned()
    }

    fn last_entry(&self, keys: &RangeInclusive<Key>) -> Option<(Key, Location)> {
        self.state.read().index.range(keys.clone()).next_back()
    }
}
