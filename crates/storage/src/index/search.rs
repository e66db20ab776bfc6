//! One search of the index, as the index stood when the search began.
//!
//! It goes from the newest part to the oldest, and reads only runs that may hold a wanted key.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use super::{ArchivedRuns, Contents, Entry, KeyRanges, Layer, Run, RunSummary, Table};
use crate::Error;
use crate::catalog::Inheritance;
use crate::record::{Extent, FolderKey, Key};

/// An entry, and the data folder in whose segments its record lies.
#[derive(Clone, Copy)]
pub struct Hit {
    pub entry: Entry,
    pub folder: FolderKey,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Goal {
    /// The newest entry under the greatest key.
    Last,
    /// The newest entry under each key.
    All,
}

pub struct Search {
    closed: Arc<Vec<Layer>>,
    inheritance: Option<Arc<Inheritance>>,
    outcome: Outcome,
}

/// What a search has found so far.
pub struct Outcome {
    goal: Goal,
    /// The keys that could still improve the answer.
    keys: RangeInclusive<Key>,
    /// The data folder that is being searched, and how many of its segments count.
    folder: FolderKey,
    segment_count: u64,
    hits: BTreeMap<Key, Hit>,
    /// Why a part that may hold a wanted key could not be searched.
    gap: Option<Error>,
    /// The keys of the smallest run in which the search ended or met a gap.
    run_keys: Option<KeyRanges>,
}

impl Search {
    /// Searches the open segment's table at once, while the caller holds the index.
    pub(super) fn begin(
        goal: Goal,
        keys: &RangeInclusive<Key>,
        index: &super::Index,
        inheritance: Option<Arc<Inheritance>>,
    ) -> Self {
        let (keys, folder, hits) = (keys.clone(), index.folder, BTreeMap::new());
        let (segment_count, gap, run_keys) = (u64::MAX, None, None);
        let mut outcome = Outcome { goal, keys, folder, segment_count, hits, gap, run_keys };
        outcome.search_table(&index.open);
        Self { closed: index.closed.clone(), inheritance, outcome }
    }

    /// Searches the rest. [`Error::Damaged`] names a run in the data folder.
    pub fn run(self, archived: &ArchivedRuns) -> Result<Outcome, Error> {
        let mut outcome = self.outcome;
        for layer in self.closed.iter().rev() {
            match layer {
                _ if outcome.is_final() => break,
                Layer::Table(_, table) => outcome.search_table(table),
                Layer::Run(run) => outcome.search_local(run, archived)?,
                Layer::Unindexed(_, Some(keys)) if !keys.may_hold(&outcome.keys) => {}
                Layer::Unindexed(..) => {
                    outcome.gap = Some(Error::Unavailable("the index is being rebuilt".into()));
                }
            }
        }
        for earlier in self.inheritance.iter().flat_map(|it| &it.folders) {
            (outcome.folder.salt, outcome.segment_count) = (earlier.salt, earlier.segment_count);
            outcome.search_archived(&earlier.runs, archived);
        }
        Ok(outcome)
    }
}

impl Outcome {
    /// The newest entry under the greatest key.
    pub fn last(mut self) -> Result<Option<Hit>, Error> {
        let is_final = self.is_final();
        match (self.hits.pop_last().map(|(_, hit)| hit), self.gap) {
            (hit, None) => Ok(hit),
            // A record that is there is a true answer, even if the gap holds a newer copy of it.
            (Some(hit), _) if is_final && hit.entry.location.is_some() => Ok(Some(hit)),
            // The entries of a damaged page are lost permanently. What was written again counts.
            (Some(hit), Some(Error::Damaged { .. })) => Ok(Some(hit)),
            // "Not here" could be false, so it is not the answer.
            (_, Some(error)) => Err(error),
        }
    }

    /// The keys that lie near the wanted one in the log, as far as a run tells.
    pub fn take_neighbours(&mut self) -> KeyRanges {
        self.run_keys.take().unwrap_or_default()
    }

    /// The newest entry under each key, in order, and whether all of the index could be searched.
    pub fn all(self) -> (Vec<Entry>, bool) {
        (self.hits.values().map(|hit| hit.entry).collect(), self.gap.is_none())
    }

    fn is_final(&self) -> bool {
        self.goal == Goal::Last && self.hits.contains_key(self.keys.end())
    }

    fn wants(&self, run: &RunSummary) -> bool {
        !self.is_final() && run.segments.start < self.segment_count && run.keys.may_hold(&self.keys)
    }

    /// Takes wanted entries, greatest key first. They are older than all that came before.
    fn take(&mut self, entries: impl Iterator<Item = Entry>) {
        for entry in entries {
            if entry.location.is_none_or(|location| location.segment < self.segment_count) {
                self.hits.entry(entry.key).or_insert(Hit { entry, folder: self.folder });
                if self.goal == Goal::Last {
                    self.keys = entry.key..=*self.keys.end();
                    return;
                }
            }
        }
    }

    fn search_table(&mut self, table: &Table) {
        let wanted = table.range(self.keys.clone()).rev();
        self.take(wanted.map(|(&key, &location)| Entry { key, location }));
    }

    fn search_local(&mut self, run: &Run, archived: &ArchivedRuns) -> Result<(), Error> {
        match &run.contents {
            _ if !self.wants(&run.summary) => return Ok(()),
            Contents::Leaf(pages) => self.search_pages(pages, |it| run.page(it))?,
            Contents::Branch(children) => self.search_archived(children, archived),
        }
        self.leave(&run.summary, false);
        Ok(())
    }

    fn leave(&mut self, run: &RunSummary, has_gap: bool) {
        if has_gap || self.is_final() {
            self.run_keys.get_or_insert_with(|| run.keys.clone());
        }
    }

    fn search_archived(&mut self, runs: &[RunSummary], archived: &ArchivedRuns) {
        let folder = self.folder;
        for run in runs.iter().rev() {
            if !self.wants(run) {
                continue;
            }
            let searched = archived.contents(folder, run).and_then(|contents| match &*contents {
                Contents::Leaf(pages) => {
                    self.search_pages(pages, |extent| archived.page(folder, run, extent))
                }
                Contents::Branch(children) => {
                    self.search_archived(children, archived);
                    Ok(())
                }
            });
            self.leave(run, searched.is_err());
            // What may pass outranks what is lost, so that the caller tries again.
            if let Err(error) = searched
                && !matches!(self.gap, Some(Error::Unavailable(_)))
            {
                self.gap = Some(error);
            }
        }
    }

    fn search_pages(
        &mut self,
        pages: &[(Key, Extent)],
        read: impl Fn(Extent) -> Result<Arc<Vec<Entry>>, Error>,
    ) -> Result<(), Error> {
        let end = pages.partition_point(|(first, _)| first <= self.keys.end());
        for (first, extent) in pages[..end].iter().rev() {
            let (page, keys) = (read(*extent)?, self.keys.clone());
            let not_above = &page[..page.partition_point(|entry| entry.key <= *keys.end())];
            self.take(not_above.iter().rev().take_while(|it| it.key >= *keys.start()).copied());
            if first <= self.keys.start() {
                break;
            }
        }
        Ok(())
    }
}
