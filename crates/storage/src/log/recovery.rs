//! Opening the log: every segment is read, so a start finds all damage by itself.

use parking_lot::{Mutex, RwLock};

use super::Log;
use super::segments::{FILE_PREFIX, Segments};
use crate::record::{Key, Location};
use crate::scan::Scan;
use crate::volume::Volume;
use crate::{Error, Options};

/// What opening a store has found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Recovery {
    /// How much was cut from the end of the log as a torn write.
    pub torn_bytes: u64,
    /// How many segments were read.
    pub scanned_segments: u64,
    /// How many records, and stretches without a readable header, failed their checksums.
    pub damaged_places: usize,
}

impl Log {
    pub fn open(volume: Volume, options: Options) -> Result<(Self, Recovery), Error> {
        // After a kill, names may be visible that a power loss would still take away.
        volume.sync_names()?;
        volume.remove_drafts()?;
        let numbers = volume.list_numbered(FILE_PREFIX)?;
        let log = Self {
            segments: Segments::new(volume.clone()),
            volume,
            options,
            writer: Mutex::default(),
            state: RwLock::default(),
        };
        let (mut recovery, mut flawed) = (Recovery::default(), Vec::new());
        for segment in &numbers {
            flawed.extend(log.scan(*segment, Some(segment) == numbers.last(), &mut recovery)?);
        }
        // The others have been released, or written again.
        flawed.retain(|&(key, location)| log.state.write().index.mark_damaged(key, location));
        recovery.damaged_places += flawed.len();
        Ok((log, recovery))
    }

    /// Indexes a segment, and cuts a torn write from the last. A record whose body has changed is
    /// indexed too, so that reading it says "damaged". Those are returned.
    fn scan(
        &self,
        segment: u64,
        is_last: bool,
        recovery: &mut Recovery,
    ) -> Result<Vec<(Key, Location)>, Error> {
        let file = self.segments.open(segment)?;
        let bytes =
            if is_last { file.read_up_to_a_tear() } else { file.read_all_but_bad_sectors() }?;
        if is_last {
            recovery.torn_bytes = file.size_bytes()? - bytes.len() as u64;
            file.cut(bytes.len() as u64)?;
        }
        let scan = Scan::of(file.seal(), &bytes);
        recovery.scanned_segments += 1;
        recovery.damaged_places += scan.gaps.len();

        let (mut state, mut flawed) = (self.state.write(), Vec::new());
        state.open_segment = segment + 1;
        state.index.add_segment(segment);
        for found in scan.records {
            let (key, location) = (found.header.key, Location { segment, extent: found.extent });
            state.index.insert(key, location);
            flawed.extend(found.body.is_none().then_some((key, location)));
        }
        Ok(flawed)
    }
}
