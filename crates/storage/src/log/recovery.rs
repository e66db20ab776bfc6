//! Opening the log: every segment is read, so a start finds all damage by itself.

use parking_lot::{Mutex, RwLock};
use rayon::prelude::*;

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
        let scan = |segment: &u64| log.scan(*segment, Some(segment) == numbers.last());
        let scan_all = || numbers.par_iter().with_max_len(1).map(scan).collect();
        let scanned: Result<Vec<Scanned>, Error> = log.options.on_start_threads(scan_all);
        let (mut recovery, mut flawed) = (Recovery::default(), Vec::new());
        for (&segment, scanned) in numbers.iter().zip(scanned?) {
            recovery.scanned_segments += 1;
            recovery.damaged_places += scanned.gap_count;
            recovery.torn_bytes += scanned.torn_bytes;
            let mut state = log.state.write();
            state.open_segment = segment + 1;
            state.index.add_segment(segment);
            // A record whose body has changed is indexed too, so that reading it says "damaged".
            for (key, location, is_intact) in scanned.records {
                state.index.insert(key, location);
                flawed.extend((!is_intact).then_some((key, location)));
            }
        }
        // The others have been released, or written again.
        flawed.retain(|&(key, location)| log.state.write().index.mark_damaged(key, location));
        recovery.damaged_places += flawed.len();
        Ok((log, recovery))
    }

    /// Reads a segment, and cuts a torn write from the last.
    fn scan(&self, segment: u64, is_last: bool) -> Result<Scanned, Error> {
        let (file, mut torn_bytes) = (self.segments.open(segment)?, 0);
        let bytes =
            if is_last { file.read_up_to_a_tear() } else { file.read_all_but_bad_sectors() }?;
        if is_last {
            torn_bytes = file.size_bytes()? - bytes.len() as u64;
            file.cut(bytes.len() as u64)?;
        }
        let Scan { records, gaps, .. } = Scan::of(file.seal(), &bytes);
        let records = records.into_iter().map(|found| {
            (found.header.key, Location { segment, extent: found.extent }, found.body.is_some())
        });
        Ok(Scanned { records: records.collect(), gap_count: gaps.len(), torn_bytes })
    }
}

struct Scanned {
    /// Each with whether its body is intact.
    records: Vec<(Key, Location, bool)>,
    gap_count: usize,
    torn_bytes: u64,
}
