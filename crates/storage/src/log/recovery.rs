//! Opening the log: each segment's records are taken from its list of them, or found by reading it.

use parking_lot::{Mutex, RwLock};
use rayon::prelude::*;

use super::segments::{FILE_PREFIX, Segments};
use super::{Log, contents};
use crate::record::{Key, Kind, Location};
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
    /// Of how many only the list of records was.
    pub listed_segments: u64,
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
        let scan = |&segment: &u64| match log.list(segment)? {
            Some(listed) => Ok(listed),
            None => log.scan(segment, Some(&segment) == numbers.last()),
        };
        let scan_all = || numbers.par_iter().with_max_len(1).map(scan).collect();
        let scanned: Result<Vec<Scanned>, Error> = log.options.on_start_threads(scan_all);
        let (mut recovery, mut flawed) = (Recovery::default(), Vec::new());
        for (&segment, scanned) in numbers.iter().zip(scanned?) {
            recovery.scanned_segments += u64::from(!scanned.is_listed);
            recovery.listed_segments += u64::from(scanned.is_listed);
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

    /// A segment with a list has no torn write, since all before the list had been synced.
    fn list(&self, segment: u64) -> Result<Option<Scanned>, Error> {
        if self.options.reads_whole_log {
            return Ok(None);
        }
        Ok(contents::read(&self.segments.open(segment)?).map(|listed| {
            let place = |(key, extent)| (key, Location { segment, extent }, true);
            let records = listed.into_iter().map(place).collect();
            Scanned { records, is_listed: true, gap_count: 0, torn_bytes: 0 }
        }))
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
        let records = records.into_iter().filter(|found| found.header.key.kind != Kind::Contents);
        let records = records.map(|found| {
            (found.header.key, Location { segment, extent: found.extent }, found.body.is_some())
        });
        Ok(Scanned {
            records: records.collect(),
            is_listed: false,
            gap_count: gaps.len(),
            torn_bytes,
        })
    }
}

struct Scanned {
    /// Each with whether its body is intact, as far as is known.
    records: Vec<(Key, Location, bool)>,
    is_listed: bool,
    gap_count: usize,
    torn_bytes: u64,
}
