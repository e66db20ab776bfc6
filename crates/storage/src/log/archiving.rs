//! Moving the index of old segments to the archive, and taking an archive up again.
//!
//! All of this waits for the archive, so none of it is part of a start or of ordinary upkeep.

use std::sync::Arc;

use parking_lot::Mutex;

use super::Log;
use super::segments::FILE_PREFIX;
use crate::catalog::{ArchivedFolder, Catalog, Checkpoint, Inheritance};
use crate::index::{Run, RunSummary};
use crate::objects::Archived;
use crate::record::{Key, Kind, Record};
use crate::{Archive, Error};

#[derive(Default)]
pub struct Archiving {
    /// `None` until the archive has been asked for its catalog.
    known: Mutex<Option<Known>>,
    /// The archive of an earlier data folder, which has been found and not taken up yet.
    offered: Mutex<Option<Arc<Inheritance>>>,
}

/// What the archive is known to hold.
struct Known {
    catalog: Option<Catalog>,
    /// Those of the runs in the data folder that it has a copy of.
    copied: Vec<RunSummary>,
    /// Runs of the catalog that were wanted back, and turned out to be damaged there.
    unusable: Vec<RunSummary>,
    /// The count of archived segments, and the runs, when the catalog was last brought up to date.
    settled: (u64, Vec<RunSummary>),
}

impl Log {
    /// Does one step of keeping the archive's part of the index and its catalog up to date.
    pub fn archive_index(&self) -> Result<bool, Error> {
        let Some(archive) = self.options.archive.as_deref() else { return Ok(false) };
        self.stamp.check_or_make(archive)?;
        let mut known = self.archiving.known.lock();
        let known = match &mut *known {
            Some(known) => known,
            unknown => unknown.insert(self.fetch_catalog(archive)?),
        };
        if self.restore_one_run(known)? {
            return Ok(true);
        }
        let segment_count = self.first_local()?;
        let runs = self.state.read().index.runs_below(segment_count);
        let Some(runs) = runs.filter(|runs| !runs.is_empty()) else { return Ok(false) };
        known.copied.retain(|copied| runs.iter().any(|run| run.summary == *copied));
        if self.write_one_branch(archive, known, segment_count, &runs)? {
            return Ok(true);
        }
        // A run that reaches into the data folder is of use only to the next catalog.
        let (count, listed) = &known.settled;
        let is_settled = *count == segment_count && runs.iter().map(|it| &it.summary).eq(listed);
        let is_due = |run: &RunSummary| run.segments.end <= segment_count || !is_settled;
        match runs.iter().find(|run| is_due(&run.summary) && !known.copied.contains(&run.summary)) {
            Some(run) => self.copy_run(archive, known, run).map(|()| true),
            None => self.publish_catalog(archive, known, segment_count, &runs).map(|()| false),
        }
    }

    /// All segments below it have left the data folder.
    fn first_local(&self) -> Result<u64, Error> {
        Ok(self.volume.list_numbered(FILE_PREFIX)?.first().copied().unwrap_or(0))
    }

    fn fetch_catalog(&self, archive: &dyn Archive) -> Result<Known, Error> {
        let read = || Catalog::fetch(archive, &self.stamp, self.volume.key());
        let catalog = self.stamp.confirm(read()?, read)?;
        let own = catalog.as_ref().and_then(|catalog| catalog.own_part(self.volume.key()));
        self.restore_lost_files(catalog.as_ref())?;
        let foreign = catalog.clone().filter(|catalog| !catalog.lists(self.volume.key()));
        if let Some(Catalog { folders, checkpoint: Some(checkpoint) }) = foreign
            && self.inherited().is_none()
        {
            *self.archiving.offered.lock() = Some(Arc::new(Inheritance { folders, checkpoint }));
        }
        let copied = own.map_or(Ok(Vec::new()), |own| self.runs_of_our_segments(own))?;
        let listed = own.filter(|own| own.versions == self.objects.own_versions());
        let settled = (self.first_local()?, listed.map(|own| own.runs.clone()).unwrap_or_default());
        Ok(Known { catalog, copied, unusable: Vec::new(), settled })
    }

    /// The catalog repeats what `versions` and `inherited` say. Its versions may be a little old or a
    /// backup's, so all history is checked with them.
    fn restore_lost_files(&self, catalog: Option<&Catalog>) -> Result<(), Error> {
        let folder = self.volume.key();
        if self.objects.are_versions_lost() {
            let own = catalog.and_then(|catalog| catalog.own_part(folder));
            self.objects.save_versions(own.map(|own| own.versions.clone()).unwrap_or_default())?;
            self.damage.add_everywhere()?;
        }
        if self.inherited().is_some() {
            return Ok(());
        }
        match catalog.and_then(|catalog| catalog.inheritance_of(folder)) {
            Some(inheritance) => self.inherit(Arc::new(inheritance)),
            None => self.damage.save().and_then(|()| Inheritance::remove(&self.volume)),
        }
    }

    fn inherit(&self, inheritance: Arc<Inheritance>) -> Result<(), Error> {
        inheritance.save(&self.volume)?;
        self.objects.inherit(&inheritance);
        self.state.write().index.inheritance = Some(inheritance);
        Ok(())
    }

    /// A backup of this data folder, or the folder that it is a backup of, may have written the
    /// catalog. Its runs are true of us only where it means the same objects as we do.
    fn runs_of_our_segments(&self, listed: &ArchivedFolder) -> Result<Vec<RunSummary>, Error> {
        let first_local = self.first_local()?;
        let versions = self.objects.own_versions();
        let is_ours = |run: &&RunSummary| {
            run.segments.end <= first_local.min(listed.segment_count)
                && versions.agree_on(&listed.versions, &run.segments)
        };
        Ok(listed.runs.iter().filter(is_ours).cloned().collect())
    }

    /// Brings back a run that the data folder has lost, which spares a scan of its segments.
    fn restore_one_run(&self, known: &mut Known) -> Result<bool, Error> {
        let own = known.catalog.as_ref().and_then(|catalog| catalog.own_part(self.volume.key()));
        let Some(own) = own else { return Ok(false) };
        let is_wanted = |run: &&RunSummary| {
            !known.unusable.contains(run) && self.state.read().index.lacks(&run.segments)
        };
        let ours = self.runs_of_our_segments(own)?;
        let Some(wanted) = ours.iter().rev().find(is_wanted) else { return Ok(false) };
        // This holds upkeep up, which would otherwise wait for the archive to rebuild the same run.
        let mut upkeep = self.upkeep.lock();
        // Upkeep may get no turn between two runs, and a segment without a run cannot leave.
        while self.flush_one_table(&mut upkeep)? {}
        if self.state.read().index.lacks(&wanted.segments) {
            self.note_unless_moved(&wanted.segments);
            self.damage.save()?;
            match self.archived_runs.download(&self.volume, wanted) {
                Ok(run) => self.install_run(&mut upkeep, run)?,
                Err(Error::Damaged { .. }) => {
                    known.copied.retain(|copied| copied != wanted);
                    known.unusable.push(wanted.clone());
                }
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    /// A run leaves the data folder only after all its segments have, so reads of what is still
    /// local never depend on the archive. Its copy is read first, as nothing has since it was made (W6).
    fn write_one_branch(
        &self,
        archive: &dyn Archive,
        known: &mut Known,
        segment_count: u64,
        runs: &[Arc<Run>],
    ) -> Result<bool, Error> {
        let is_ready =
            |run: &RunSummary| run.segments.end <= segment_count && known.copied.contains(run);
        let Some(children) = self.state.read().index.next_branch(is_ready) else {
            return Ok(false);
        };
        let mut sound = Vec::new();
        for run in runs.iter().filter(|run| children.contains(&run.summary)) {
            let file = Archived::Run(&run.summary.segments);
            // This step has just read the stamp, so an error here may be one for good.
            let copy = self.objects.fetch_own(archive, file);
            let copy = copy.or_else(|_| self.objects.pass_over(file).map(|()| None))?;
            if copy.is_some_and(|bytes| run.is_usable_copy(&bytes)) {
                sound.push(&run.summary);
            } else {
                tracing::warn!(run = run.name(), "the archive has lost its copy of an index run");
                known.copied.retain(|copied| *copied != run.summary);
                known.settled = Default::default();
                // An outage that has just begun costs only this copy.
                self.stamp.check()?;
            }
        }
        let mut upkeep = self.upkeep.lock();
        let Some(children) = self.state.read().index.next_branch(|run| sound.contains(&run)) else {
            return Ok(false);
        };
        self.install_run(&mut upkeep, Run::write_branch(&self.volume, children)?).map(|()| true)
    }

    /// A damaged run is rebuilt instead, because nothing would repair it in the archive.
    fn copy_run(&self, archive: &dyn Archive, known: &mut Known, run: &Run) -> Result<(), Error> {
        let bytes = run.file.read_all_but_bad_sectors()?;
        if !run.is_usable_copy(&bytes) {
            return self.drop_run(&mut self.upkeep.lock(), run.name());
        }
        self.copy_to(archive, Archived::Run(&run.summary.segments), bytes)?;
        known.copied.push(run.summary.clone());
        known.settled = Default::default();
        Ok(())
    }

    fn publish_catalog(
        &self,
        archive: &dyn Archive,
        known: &mut Known,
        segment_count: u64,
        runs: &[Arc<Run>],
    ) -> Result<(), Error> {
        let runs: Vec<_> = runs.iter().map(|run| run.summary.clone()).collect();
        let state = (segment_count, runs.clone());
        if known.settled == state {
            return Ok(());
        }
        let (folder, checkpoint) = (self.volume.key(), self.last_checkpoint_below(segment_count)?);
        let versions = self.objects.own_versions();
        let has_all_segments = |count| runs.last().is_some_and(|run| run.segments.end <= count);
        let is_news = |old: &Catalog| match old.own_part(folder) {
            Some(own) => {
                (&own.runs, &own.versions, old.checkpoint) != (&runs, &versions, checkpoint)
                    || has_all_segments(own.segment_count) != has_all_segments(segment_count)
            }
            None if old.lists(folder) => true,
            // A wiped validator may be wiped again before it is whole. It then needs the old one.
            None => checkpoint.map(|it| it.height) >= old.checkpoint.map(|it| it.height),
        };
        if known.catalog.as_ref().is_none_or(is_news) {
            let mut folders =
                vec![ArchivedFolder { salt: folder.salt, segment_count, runs, versions }];
            let inheritance = self.state.read().index.inheritance.clone();
            folders.extend(inheritance.iter().flat_map(|it| it.folders.clone()));
            let catalog = Catalog { folders, checkpoint };
            catalog.publish(archive, &self.stamp, folder)?;
            known.catalog = Some(catalog);
        }
        known.settled = state;
        Ok(())
    }

    /// A checkpoint is stored under the number of the last segment that it depends on.
    pub fn put_checkpoint(&self, checkpoint: Checkpoint) -> Result<(), Error> {
        self.write(&[])?;
        let segment = self.state.read().index.open_segment();
        self.stage(Record::encoding(Key::numbered(Kind::Checkpoint, segment), &checkpoint))
    }

    /// One that is damaged is passed over for the one before.
    fn last_checkpoint_below(&self, mut segment_count: u64) -> Result<Option<Checkpoint>, Error> {
        while let Some(last) = segment_count.checked_sub(1) {
            let keys = Key::numbered(Kind::Checkpoint, 0)..=Key::numbered(Kind::Checkpoint, last);
            let hit = self.search(|| self.state.read().index.search_last_own(&keys))?.last()?;
            let Some(key) = hit.map(|hit| hit.entry.key) else { break };
            match self.get(key) {
                Ok(Some(record)) => return Ok(borsh::from_slice(&record.body).ok()),
                Ok(None) | Err(Error::Damaged { .. }) => segment_count = key.number(),
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    /// Whether the archive is not the one that holds this folder's old history.
    pub fn is_history_stranded(&self) -> bool {
        let has_archived = || {
            let local = self.volume.list_numbered(FILE_PREFIX).unwrap_or_default();
            local.last().is_some_and(|&last| local.len() as u64 <= last)
        };
        self.stamp.is_missing() && (self.inherited().is_some() || has_archived())
    }

    pub fn does_archive_answer(&self) -> bool {
        self.stamp.check().is_ok()
    }

    pub fn archive_returns(&self) -> u64 {
        self.stamp.returns()
    }

    pub fn offered(&self) -> Option<Checkpoint> {
        self.archiving.offered.lock().as_ref().map(|offered| offered.checkpoint)
    }

    pub fn inherited(&self) -> Option<Checkpoint> {
        self.state.read().index.inheritance.as_ref().map(|inheritance| inheritance.checkpoint)
    }

    /// Takes up the offered archive if its history has the record `agreed`, and else forgets it.
    pub fn settle_offer(&self, agreed: Checkpoint) -> Result<bool, Error> {
        let mut offered = self.archiving.offered.lock();
        let accepted = offered.clone().filter(|offered| offered.checkpoint == agreed);
        accepted.iter().try_for_each(|inheritance| self.inherit(inheritance.clone()))?;
        *offered = None;
        Ok(accepted.is_some())
    }
}
