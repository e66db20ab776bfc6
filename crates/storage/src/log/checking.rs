//! Knowing which records are damaged (W10).

use std::collections::BTreeSet;

use super::Log;
use crate::Error;
use crate::record::{Key, Location};
use crate::scan::Scan;

impl Log {
    /// Whether there is a record under `key`, staged or durable, that no read has found damaged.
    pub fn holds(&self, key: Key) -> bool {
        let state = self.state.read();
        state.index.holds(&key) || state.staged.iter().any(|record| record.key == key)
    }

    pub fn damage_count(&self) -> u64 {
        self.state.read().index.damage_count
    }

    pub fn segments(&self) -> Vec<u64> {
        self.state.read().index.segments()
    }

    pub(super) fn note(&self, error: &Error, key: Key, location: Location) {
        let is_damage = matches!(error, Error::Damaged { .. });
        if is_damage && self.state.write().index.mark_damaged(key, location) {
            tracing::warn!(%error, "found damage in the write log");
        }
    }

    /// Reads a segment from the device, and notes each record that it should hold and does not.
    pub fn check_segment(&self, segment: u64) -> Result<(), Error> {
        let mut expected = Vec::from_iter(self.state.read().index.live_in(segment));
        let end = expected.iter().map(|(_, location)| location.extent.end()).max();
        self.segments.close(segment);
        let read = || {
            let file = self.segments.open(segment)?;
            // The open segment may go on with what an earlier one has left.
            let bytes = file.read_start_but_bad_sectors(end.unwrap_or(0))?;
            let records = Scan::of(file.seal(), &bytes).records.into_iter();
            Ok(records.filter_map(|it| it.body.map(|_| it.extent.offset)).collect())
        };
        let intact: BTreeSet<u64> = match read() {
            Err(Error::Damaged { .. }) => BTreeSet::new(),
            read => read?,
        };
        expected.retain(|(_, location)| !intact.contains(&location.extent.offset));
        if expected.is_empty() {
            return Ok(());
        }
        let (mut writer, mut state) = (self.writer.lock(), self.state.write());
        expected.retain(|&(key, location)| state.index.mark_damaged(key, location));
        if !expected.is_empty() {
            tracing::warn!(segment, records = expected.len(), "found damage in the write log");
        }
        // The open file may have lost its name or its end, and then repairs would be lost too.
        if state.open_segment == segment && writer.take().is_some() {
            state.open_segment += 1;
        }
        Ok(())
    }
}
