//! The work that can wait: reclaiming space, and writing, merging and rebuilding index runs.
//!
//! Every step is bounded by about one segment's size, and a crash after any of them, or in the
//! middle of one, costs only that work.

use std::collections::BTreeSet;
use std::ops::Range;

use super::segments::file_name;
use super::stall::Stall;
use super::{End, Log, released_batch};
use crate::Error;
use crate::damage::ALL_HEIGHTS;
use crate::index::{Entry, Run, RunWriter, Table, merge};
use crate::record::Location;
use crate::scan::Scan;

/// Whoever holds this may change the closed part of the index.
#[derive(Default)]
pub struct Upkeep {
    /// The segments in which a scan has met a gap. The error may pass, so they get no run, and the
    /// next start scans them again, until a scrub has repaired what they lack.
    doubtful: BTreeSet<u64>,
    pub(super) stall: Stall,
}

impl Log {
    /// Does the most urgent step of upkeep, and says whether there was one.
    pub fn maintain(&self) -> Result<bool, Error> {
        // A reader may be scanning for long, and the caller has snapshots and repairs to see to.
        let Some(mut upkeep) = self.upkeep.try_lock() else { return Ok(false) };
        if self.flush_one_table(&mut upkeep)? {
            return Ok(true);
        }
        // A merge may lack space and a rebuild the archive, and neither may hold up the other.
        let merged = self.merge_once(&mut upkeep);
        Ok(self.rebuild_one_segment(&mut upkeep)? | merged?)
    }

    /// Gives back the space of the batches whose release is durable.
    fn reclaim(&self) -> Result<(), Error> {
        let mut released = std::mem::take(&mut self.state.write().released);
        released.sort_by_key(|(_, location)| location.segment);
        for batches in released.chunk_by(|one, other| one.1.segment == other.1.segment) {
            let Some(file) = self.segments.local(batches[0].1.segment)? else { continue };
            // A release from another backup's segment names a place in that backup's log (W13).
            for (_, location) in batches.iter().filter(|(key, at)| file.holds(*key, at.extent)) {
                file.discard_body(location.extent)?;
            }
            file.sync()?;
        }
        Ok(())
    }

    /// Moves the index of one closed segment from memory to a run.
    pub(super) fn flush_one_table(&self, upkeep: &mut Upkeep) -> Result<bool, Error> {
        if self.damage.is_empty() {
            upkeep.doubtful.clear();
        }
        let table = self.state.read().index.oldest_table_but(&upkeep.doubtful);
        // A restart repeats only the releases in segments without a run, so they come first.
        self.reclaim()?;
        // Once a segment has a run, no start scans it and finds its gaps again (W10).
        self.damage.save()?;
        let Some((segment, table)) = table else { return Ok(false) };
        let mut writer = RunWriter::create(&self.volume, segment..segment + 1)?;
        table.iter().try_for_each(|(&key, &location)| writer.push(Entry { key, location }))?;
        let run = writer.finish()?;
        self.state.write().index.install_run(run);
        Ok(true)
    }

    fn merge_once(&self, upkeep: &mut Upkeep) -> Result<bool, Error> {
        let Some(runs) = self.state.read().index.smallest_merge(self.options.run_segments) else {
            return Ok(false);
        };
        // A merge is a second copy of its runs for a moment, and must not eat into the reserve.
        let copy_bytes: u64 = runs.iter().map(|run| run.size_bytes()).sum();
        self.volume.require_space(self.options.reserve_bytes / 2 + copy_bytes)?;
        match merge(&self.volume, &runs) {
            Ok(run) => self.install_run(upkeep, run)?,
            Err(Error::Damaged { file, .. }) => self.drop_run(upkeep, &file)?,
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    /// Puts a run in place of all that it covers, and removes the files of those.
    pub(super) fn install_run(&self, _: &mut Upkeep, run: Run) -> Result<(), Error> {
        let replaced = self.state.write().index.install_run(run);
        replaced.iter().try_for_each(|run| self.volume.remove(run.name()))
    }

    /// Forgets a damaged run, which leaves its segments to be indexed again.
    pub(super) fn drop_run(&self, upkeep: &mut Upkeep, name: &str) -> Result<(), Error> {
        if self.state.write().index.drop_run(name) {
            // A check of all history may have relied on this run.
            upkeep.stall = Stall::default();
            tracing::warn!(run = name, "an index run is damaged; rebuilding it from the log");
            self.volume.remove(name)?;
            self.volume.sync_names()?;
        }
        Ok(())
    }

    pub fn newest_unindexed(&self) -> Option<u64> {
        self.state.read().index.newest_unindexed()
    }

    /// Whether a part of the index is lacking that can come back. A missing archive gives none back.
    pub fn awaits_index(&self) -> bool {
        self.newest_unindexed().is_some_and(|segment| {
            self.segments.is_local(self.volume.key(), segment) || !self.is_history_stranded()
        })
    }

    /// Whether nothing has been closed after this segment.
    pub(super) fn is_newest(&self, segment: u64) -> bool {
        self.state.read().index.open_segment() == segment + 1
    }

    /// Whether the log is known to end with just these bytes, although no file may say so.
    fn ends_the_log(&self, segment: u64, bytes: &[u8]) -> bool {
        let end = End { segment, size_bytes: bytes.len() as u64 };
        self.is_newest(segment) && self.state.read().end == end
    }

    /// For segments that are indexed from the archive. If this folder did not put them there, they
    /// are another backup's, and its own are lost (W13).
    pub(super) fn note_unless_moved(&self, segments: &Range<u64>) {
        if !self.moved.has(segments) {
            tracing::error!(?segments, "the archive's segments may not be this data folder's");
            self.damage.add_between(ALL_HEIGHTS);
        }
    }

    /// Reads a segment that the index knows nothing of, if there is one. The newest come first.
    pub(super) fn rebuild_one_segment(&self, upkeep: &mut Upkeep) -> Result<bool, Error> {
        let Some(segment) = upkeep.stall.next(&self.state.read().index) else { return Ok(false) };
        let name = file_name(segment);
        let bytes = self.read_unless_lost(segment, &mut upkeep.stall)?;
        if bytes.is_none() {
            tracing::error!(file = name, "a whole segment is lost");
        }
        if let Some(bytes) = bytes.as_ref().filter(|it| !self.ends_the_log(segment, it))
            && self.segments.is_cut_short(segment, bytes.len() as u64)?
        {
            // That leaves no gap to see, and what is gone may have been repairs of any age.
            tracing::error!(file = name, "a segment may have lost its end");
            self.damage.add_between(ALL_HEIGHTS);
        }
        if bytes.is_some() && !self.segments.is_local(self.volume.key(), segment) {
            self.note_unless_moved(&(segment..segment + 1));
        }
        let scan = Scan::of(self.volume.key().seal(&name), bytes.as_deref().unwrap_or_default());
        for offset in &scan.gaps {
            tracing::error!(file = name, offset, "records are lost to damage");
        }
        if bytes.is_none() || !scan.gaps.is_empty() {
            upkeep.doubtful.extend(bytes.is_some().then_some(segment));
            // Nothing says what a gap held. It may have been a repair of any age.
            self.damage.add_between(ALL_HEIGHTS);
        }
        let mut table = Table::new();
        let mut released = Vec::new();
        // A record with a damaged body is indexed too, so that reading it says "damaged".
        for found in scan.records {
            let location = Location { segment, extent: found.extent };
            let entry = Entry::for_record(found.header.key, location);
            table.insert(entry.key, entry.location);
            released.extend(found.body.and_then(|body| released_batch(found.header.key, body)));
        }
        let mut state = self.state.write();
        state.index.install_table(segment, table);
        state.released.extend(released);
        Ok(true)
    }
}
