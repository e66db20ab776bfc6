//! Opening the log: only segments that no index run covers are read, which is normally the last.

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};

use super::segments::{FILE_PREFIX, Segments};
use super::{Archiving, Log, State};
use crate::catalog::Inheritance;
use crate::index::{ArchivedRuns, Index};
use crate::scan::Scan;
use crate::volume::Volume;
use crate::{DamageNotes, Error, Options};

/// What opening a store had to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Recovery {
    /// How much was cut from the end of the log as a torn write.
    pub torn_bytes: u64,
    /// How many segments were read to complete the index.
    pub scanned_segments: u64,
}

impl Log {
    pub fn open(volume: Volume, options: Options) -> Result<(Self, Recovery), Error> {
        // After a kill, names may be visible that a power loss would still take away.
        volume.sync_names()?;
        volume.remove_drafts()?;
        let local = volume.list_numbered(FILE_PREFIX)?;
        let mut index = Index::load(&volume, local.last().map_or(0, |last| last + 1))?;
        index.inheritance = Inheritance::load(&volume)?.map(Arc::new);
        let unindexed_tail = local.last().copied().filter(|last| !index.has_run_for(*last));
        let state = State { staged: Vec::new(), staged_bytes: 0, index, released: Vec::new() };
        let log = Self {
            segments: Segments::new(volume.clone(), &options),
            archived_runs: ArchivedRuns::new(options.archive.clone()),
            archiving: Archiving::default(),
            damage: DamageNotes::load(volume.clone())?,
            volume,
            options,
            writer: Mutex::default(),
            state: RwLock::new(state),
            upkeep: Mutex::default(),
        };
        let torn_bytes = unindexed_tail.map_or(Ok(0), |last| log.cut_torn_tail(last))?;
        let scanned_segments = log.index_local_segments(local.first().copied().unwrap_or(0))?;
        Ok((log, Recovery { torn_bytes, scanned_segments }))
    }

    fn cut_torn_tail(&self, segment: u64) -> Result<u64, Error> {
        let Some(file) = self.segments.local(segment)? else { return Ok(0) };
        let bytes = file.read_all()?;
        let size_bytes = bytes.len() as u64;
        let sound_bytes = Scan::of(file.seal(), &bytes).take_torn_tail().unwrap_or(size_bytes);
        // Even an untorn file is synced: after a kill it may be in the page cache alone.
        file.cut(sound_bytes)?;
        Ok(size_bytes - sound_bytes)
    }

    /// Archived segments are left to upkeep, so that a start never waits for the archive.
    fn index_local_segments(&self, first_local: u64) -> Result<u64, Error> {
        let mut upkeep = self.upkeep.lock();
        let first = if self.options.archive.is_some() { first_local } else { 0 };
        let mut scanned = 0;
        while self.newest_unindexed().is_some_and(|segment| segment >= first) {
            self.rebuild_one_segment(&mut upkeep)?;
            scanned += 1;
            // A full disk must not keep a validator from starting: the table stays in memory.
            match self.flush_one_table(&mut upkeep) {
                Ok(_) | Err(Error::Full) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(scanned)
    }
}
