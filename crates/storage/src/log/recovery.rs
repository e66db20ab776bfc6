//! Opening the log: only segments that no index run covers are read, which is normally the last.

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};

use super::segments::{FILE_PREFIX, Segments};
use super::{Archiving, Log, Noted, Stamp, State};
use crate::catalog::Inheritance;
use crate::index::{ArchivedRuns, Index};
use crate::objects::Objects;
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
        let inheritance = Inheritance::load(&volume);
        let is_inheritance_lost = matches!(inheritance, Err(Error::Damaged { .. }));
        index.inheritance = if is_inheritance_lost { None } else { inheritance?.map(Arc::new) };
        let objects = Arc::new(Objects::load(volume.clone())?);
        index.inheritance.iter().for_each(|inheritance| objects.inherit(inheritance));
        let unindexed_tail = local.last().copied().filter(|last| index.run_for(*last).is_none());
        let state = State { staged: Vec::new(), staged_bytes: 0, index, released: Vec::new() };
        let log = Self {
            segments: Segments::new(volume.clone(), objects.clone(), &options),
            archived_runs: ArchivedRuns::new(options.archive.clone(), objects.clone()),
            objects,
            archiving: Archiving::default(),
            moving: Mutex::default(),
            stamp: Stamp::load(volume.clone(), options.archive.clone())?,
            noted: Noted::default(),
            damage: DamageNotes::load(volume.clone())?,
            volume,
            options,
            writer: Mutex::default(),
            state: RwLock::new(state),
            upkeep: Mutex::default(),
        };
        if is_inheritance_lost || log.objects.are_versions_lost() {
            tracing::error!("the list of what is in the archive is damaged; checking all history");
            unless_full(log.damage.add_everywhere())?;
        }
        let torn_bytes = unindexed_tail.map_or(Ok(0), |last| log.cut_torn_tail(last))?;
        let scanned_segments = log.index_local_segments(&local)?;
        Ok((log, Recovery { torn_bytes, scanned_segments }))
    }

    fn cut_torn_tail(&self, segment: u64) -> Result<u64, Error> {
        let Some(file) = self.segments.local(segment)? else { return Ok(0) };
        let size_bytes = file.size_bytes()?;
        let kept_bytes = file.cut_torn_tail()?.len() as u64;
        if self.is_newest(segment) {
            unless_full(self.segments.close_early(segment, kept_bytes))?;
        }
        Ok(size_bytes - kept_bytes)
    }

    /// Archived segments are left to upkeep, so that a start never waits for the archive.
    fn index_local_segments(&self, local: &[u64]) -> Result<u64, Error> {
        let mut upkeep = self.upkeep.lock();
        let is_at_hand = |segment| local.contains(&segment) || !self.stamp.may_have_archived();
        let mut scanned = 0;
        while self.newest_unindexed().is_some_and(is_at_hand) {
            self.rebuild_one_segment(&mut upkeep)?;
            scanned += 1;
            unless_full(self.flush_one_table(&mut upkeep))?;
        }
        Ok(scanned)
    }
}

/// A full disk must not keep a validator from starting, so what it refuses stays in memory.
fn unless_full<T>(outcome: Result<T, Error>) -> Result<(), Error> {
    match outcome {
        Ok(_) | Err(Error::Full) => Ok(()),
        Err(error) => Err(error),
    }
}
