//! Opening the log: only segments that no index run covers are read, which is normally the last.

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tidewater_protocol::Height;

use super::segments::{FILE_PREFIX, Segments};
use super::{Archiving, End, Log, Moved, Noted, Stamp, State, Watermark};
use crate::catalog::Inheritance;
use crate::index::{ArchivedRuns, Index};
use crate::objects::Objects;
use crate::record::Key;
use crate::scan::Scan;
use crate::volume::Volume;
use crate::{DamageNotes, Error, Options, snapshot};

/// What opening a store had to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Recovery {
    /// How much was cut from the end of the log as a torn write.
    pub torn_bytes: u64,
    /// How many segments were read to complete the index.
    pub scanned_segments: u64,
}

/// What a start has found in the segment that was last written to.
#[derive(Default)]
struct Tail {
    torn_bytes: u64,
    /// The records that stay although their bodies fail their checksums.
    flawed: Vec<Key>,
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
        let moved = Moved::load(volume.clone())?;
        // The list may have been lost together with the versions.
        let lacks_segments = (local.len() as u64) < index.open_segment();
        let has_moved = !moved.is_empty() || (lacks_segments && options.archive.is_some());
        let objects = Arc::new(Objects::load(volume.clone(), has_moved)?);
        index.inheritance.iter().for_each(|inheritance| objects.inherit(inheritance));
        let unindexed_tail = local.last().copied().filter(|last| index.run_for(*last).is_none());
        let (staged, staged_bytes, released, end) = Default::default();
        let state = State { staged, staged_bytes, index, released, end };
        let log = Self {
            segments: Segments::new(volume.clone(), objects.clone(), &options),
            archived_runs: ArchivedRuns::new(options.archive.clone(), objects.clone()),
            objects,
            archiving: Archiving::default(),
            moving: Mutex::default(),
            moved,
            stamp: Stamp::load(volume.clone(), &options)?,
            noted: Noted::default(),
            damage: DamageNotes::load(volume.clone())?,
            watermark: Watermark::load(volume.clone())?,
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
        unless_full(log.moved.forget_beyond(log.state.read().index.open_segment()))?;
        let Tail { torn_bytes, flawed } =
            unindexed_tail.map_or(Ok(Tail::default()), |last| log.cut_torn_tail(last))?;
        local.last().iter().try_for_each(|&&last| log.find_end(last))?;
        log.compare_with_watermark()?;
        let scanned_segments = log.index_local_segments(&local)?;
        log.note_flaws(&flawed)?;
        Ok((log, Recovery { torn_bytes, scanned_segments }))
    }

    fn cut_torn_tail(&self, segment: u64) -> Result<Tail, Error> {
        let Some(file) = self.segments.local(segment)? else { return Ok(Tail::default()) };
        let watermark = Some(self.watermark.get()).filter(|it| it.segment == segment);
        let size_bytes = file.size_bytes()?;
        let kept = file.read_up_to_a_tear(watermark.map_or(0, |it| it.size_bytes))?;
        let kept_bytes = kept.len() as u64;
        if kept_bytes < size_bytes {
            // It may be damage all the same. But the newest snapshot is below the watermark, and so
            // is every repair whose note has gone.
            let snapshot = self.volume.list_numbered(snapshot::FILE_PREFIX)?.pop().unwrap_or(0);
            self.damage.add_above(Height(snapshot));
            unless_full(self.damage.save())?;
        }
        file.cut(kept_bytes)?;
        if self.is_newest(segment) {
            unless_full(self.segments.close_early(segment, kept_bytes))?;
        }
        let flawed =
            Scan::of(file.seal(), &kept).records.into_iter().filter(|it| it.body.is_none());
        let flawed = flawed.map(|found| found.header.key).collect();
        Ok(Tail { torn_bytes: size_bytes - kept_bytes, flawed })
    }

    fn find_end(&self, segment: u64) -> Result<(), Error> {
        let size_bytes = self.segments.local(segment)?.map_or(Ok(0), |file| file.size_bytes())?;
        self.state.write().end = End { segment, size_bytes };
        Ok(())
    }

    /// What a log has lost below its watermark may have been repairs of any age.
    fn compare_with_watermark(&self) -> Result<(), Error> {
        if self.state.read().end >= self.watermark.get() {
            return Ok(());
        }
        tracing::error!("the log ends below its watermark; checking all history");
        unless_full(self.damage.add_everywhere().and_then(|()| self.raise_watermark()))
    }

    /// Reads records whose bodies a scan has found changed, which notes those that are still needed.
    fn note_flaws(&self, keys: &[Key]) -> Result<(), Error> {
        let mut errors = keys.iter().filter_map(|&key| self.get(key).err());
        errors.find(Error::is_fatal).map_or_else(|| unless_full(self.damage.save()), Err)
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
pub(super) fn unless_full<T>(outcome: Result<T, Error>) -> Result<(), Error> {
    match outcome {
        Ok(_) | Err(Error::Full) => Ok(()),
        Err(error) => Err(error),
    }
}
