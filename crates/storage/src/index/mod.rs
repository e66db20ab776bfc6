//! The index: from a key to the place of its newest record. It holds nothing that a scan of the
//! log cannot rebuild.
//!
//! The open segment is indexed in memory. A closed one gets a sorted *run* on disk, and four
//! neighbouring runs of one size are merged into one, up to a fixed size. Once their segments are
//! in the archive, sixteen runs follow them there and leave behind a small *branch*, which says
//! what keys each of them holds. Sixteen branches do the same, and so on. The data folder thus
//! holds only the tops of these trees: about fifty files after ten years at the target rate.
//!
//! A run's name says which segments it covers, so there is no manifest to keep in step. Whatever
//! no run covers is scanned.

mod archived;
mod merge;
mod ranges;
mod run;
mod search;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::archived::ArchivedRuns;
pub use self::merge::merge;
pub use self::ranges::KeyRanges;
use self::run::Contents;
pub use self::run::{Run, RunSummary, RunWriter, file_name};
use self::search::Goal;
pub use self::search::{Hit, Outcome, Search};
use crate::Error;
use crate::catalog::Inheritance;
use crate::record::{FolderKey, Key, Kind, Location};
use crate::volume::Volume;

/// How many leaves a merge joins.
const MERGED_RUNS: usize = 4;
/// No merge writes more than this, even where segments are full of tiny records.
const MAX_MERGE_BYTES: u64 = 32 << 20;
/// How many runs a branch lists.
const BRANCH_RUNS: usize = 16;

/// What the index knows of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub key: Key,
    /// `None` for a batch that has been released.
    pub location: Option<Location>,
}

impl Entry {
    /// What a record adds to the index.
    pub fn for_record(key: Key, location: Location) -> Self {
        match key.kind {
            Kind::Release => Self { key: Key { kind: Kind::Batch, ..key }, location: None },
            _ => Self { key, location: Some(location) },
        }
    }
}

/// One segment's entries, in memory.
pub type Table = BTreeMap<Key, Option<Location>>;

/// The index of some consecutive closed segments.
#[derive(Clone)]
enum Layer {
    Table(u64, Arc<Table>),
    Run(Arc<Run>),
    /// Segments that have to be scanned. If they had a run, it said what keys they may hold.
    Unindexed(Range<u64>, Option<KeyRanges>),
}

impl Layer {
    fn segments(&self) -> Range<u64> {
        match self {
            Self::Table(segment, _) => *segment..segment + 1,
            Self::Run(run) => run.summary.segments.clone(),
            Self::Unindexed(segments, _) => segments.clone(),
        }
    }

    fn run(&self) -> Option<&Arc<Run>> {
        if let Self::Run(run) = self { Some(run) } else { None }
    }

    /// The part of an unindexed stretch that is left when a run or a table takes the rest.
    fn narrowed_to(&self, segments: Range<u64>) -> Option<Self> {
        let Self::Unindexed(_, keys) = self else { return None };
        (!segments.is_empty()).then(|| Self::Unindexed(segments, keys.clone()))
    }
}

pub struct Index {
    folder: FolderKey,
    /// Oldest first, covering every closed segment once. Readers keep the list that they
    /// started with, so they search the disk without a lock.
    closed: Arc<Vec<Layer>>,
    open: Table,
    /// What this validator archived before it was wiped. It is searched last.
    pub inheritance: Option<Arc<Inheritance>>,
}

impl Index {
    /// Finds the runs on disk. At least `segment_count` segments are known to exist.
    pub fn load(volume: &Volume, segment_count: u64) -> Result<Self, Error> {
        let mut layers = Vec::new();
        let mut covered = 0;
        for run in Run::load_all(volume)? {
            let segments = run.summary.segments.clone();
            layers.push(Layer::Unindexed(covered..segments.start, None));
            layers.push(Layer::Run(Arc::new(run)));
            covered = segments.end;
        }
        layers.push(Layer::Unindexed(covered..segment_count, None));
        layers.retain(|layer| !layer.segments().is_empty());
        let (folder, closed) = (volume.key(), Arc::new(layers));
        Ok(Self { folder, closed, open: Table::new(), inheritance: None })
    }

    /// The number of the segment that is being written, or will be.
    pub fn open_segment(&self) -> u64 {
        self.closed.last().map_or(0, |layer| layer.segments().end)
    }

    /// Adds the entry for a record in the open segment.
    pub fn insert(&mut self, entry: Entry) {
        self.open.insert(entry.key, entry.location);
    }

    pub fn close_segment(&mut self) {
        let layer = Layer::Table(self.open_segment(), Arc::new(std::mem::take(&mut self.open)));
        Arc::make_mut(&mut self.closed).push(layer);
    }

    /// Begins a search for the last entry in `keys`.
    pub fn search_last(&self, keys: &RangeInclusive<Key>) -> Search {
        Search::begin(Goal::Last, keys, self, self.inheritance.clone())
    }

    /// The same, among the records that this data folder wrote.
    pub fn search_last_own(&self, keys: &RangeInclusive<Key>) -> Search {
        Search::begin(Goal::Last, keys, self, None)
    }

    /// Begins a search for every entry in `keys` that this data folder wrote.
    pub fn search_all_own(&self, keys: &RangeInclusive<Key>) -> Search {
        Search::begin(Goal::All, keys, self, None)
    }

    pub fn run_for(&self, segment: u64) -> Option<&Arc<Run>> {
        self.closed.iter().find(|layer| layer.segments().contains(&segment))?.run()
    }

    pub fn oldest_table_but(&self, skipped: &BTreeSet<u64>) -> Option<(u64, Arc<Table>)> {
        self.closed.iter().find_map(|layer| match layer {
            Layer::Table(segment, table) if !skipped.contains(segment) => {
                Some((*segment, table.clone()))
            }
            _ => None,
        })
    }

    pub fn newest_unindexed(&self) -> Option<u64> {
        self.newest_unindexed_below(u64::MAX)
    }

    pub fn newest_unindexed_below(&self, end: u64) -> Option<u64> {
        self.closed.iter().rev().find_map(|layer| match layer {
            Layer::Unindexed(segments, _) => (segments.start..segments.end.min(end)).next_back(),
            _ => None,
        })
    }

    /// Whether a run of `segments` would fill a gap in the index, and cut through no other run.
    pub fn lacks(&self, segments: &Range<u64>) -> bool {
        let is_inside = |it: Range<u64>| segments.start <= it.start && it.end <= segments.end;
        let touched = &self.closed[self.touched_by(segments)];
        segments.end <= self.open_segment()
            && touched.iter().any(|layer| matches!(layer, Layer::Unindexed(..)))
            && touched.iter().all(|layer| layer.run().is_none() || is_inside(layer.segments()))
    }

    /// The runs that cover the segments below `end`, unless some of those have none.
    pub fn runs_below(&self, end: u64) -> Option<Vec<Arc<Run>>> {
        let layers = self.closed.iter().take_while(|layer| layer.segments().start < end);
        layers.map(|layer| layer.run().cloned()).collect()
    }

    /// The smallest leaves that are ready to be merged, oldest first.
    pub fn smallest_merge(&self, most_segments: u64) -> Option<Vec<Arc<Run>>> {
        let candidates = self.closed.windows(MERGED_RUNS).filter_map(|layers| {
            let start = layers[0].segments().start;
            let span = layers[MERGED_RUNS - 1].segments().end - start;
            let is_quarter = |layer: &Layer| length(layer.segments()) * MERGED_RUNS as u64 == span;
            if span > most_segments || !start.is_multiple_of(span) || !layers.iter().all(is_quarter)
            {
                return None;
            }
            let runs: Vec<_> = layers.iter().map(|it| it.run().cloned()).collect::<Option<_>>()?;
            let size_bytes: u64 = runs.iter().map(|run| run.size_bytes()).sum();
            let are_leaves = runs.iter().all(|run| run.summary.level == 0);
            (are_leaves && size_bytes <= MAX_MERGE_BYTES).then_some((span, runs))
        });
        candidates.min_by_key(|(span, _)| *span).map(|(_, runs)| runs)
    }

    /// The oldest runs of one level that are enough for a branch and all pass `is_ready`.
    pub fn next_branch(&self, is_ready: impl Fn(&RunSummary) -> bool) -> Option<Vec<RunSummary>> {
        self.closed.windows(BRANCH_RUNS).find_map(|layers| {
            let level = layers[0].run()?.summary.level;
            let child = |layer: &Layer| {
                let summary = &layer.run()?.summary;
                (summary.level == level && is_ready(summary)).then(|| summary.clone())
            };
            layers.iter().map(child).collect()
        })
    }

    /// Puts a run in place of all that it covers, and returns the runs among that.
    pub fn install_run(&mut self, run: Run) -> Vec<Arc<Run>> {
        let replaced = self.install(Layer::Run(Arc::new(run)));
        replaced.iter().filter_map(Layer::run).cloned().collect()
    }

    /// Fills in one segment of an unindexed stretch.
    pub fn install_table(&mut self, segment: u64, table: Table) {
        self.install(Layer::Table(segment, Arc::new(table)));
    }

    /// Forgets the run in the file called `name`, and says whether there was one.
    pub fn drop_run(&mut self, name: &str) -> bool {
        let run = self.closed.iter().filter_map(Layer::run).find(|run| run.name() == name);
        let Some(summary) = run.map(|run| run.summary.clone()) else { return false };
        self.install(Layer::Unindexed(summary.segments, Some(summary.keys)));
        true
    }

    /// The places in `closed` of the layers that cover any of `segments`.
    fn touched_by(&self, segments: &Range<u64>) -> Range<usize> {
        self.closed.partition_point(|old| old.segments().end <= segments.start)
            ..self.closed.partition_point(|old| old.segments().start < segments.end)
    }

    fn install(&mut self, layer: Layer) -> Vec<Layer> {
        let segments = layer.segments();
        let touched = self.touched_by(&segments);
        let (first, last) = (&self.closed[touched.start], &self.closed[touched.end - 1]);
        let before = first.narrowed_to(first.segments().start..segments.start);
        let after = last.narrowed_to(segments.end..last.segments().end);
        let layers = before.into_iter().chain([layer]).chain(after);
        Arc::make_mut(&mut self.closed).splice(touched, layers).collect()
    }
}

fn length(segments: Range<u64>) -> u64 {
    segments.end - segments.start
}
