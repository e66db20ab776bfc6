//! The index: from a key to the place of its newest record. It holds nothing that a scan of the
//! log cannot rebuild, and its memory does not grow with history.
//!
//! The open segment is indexed in memory. A closed one gets a sorted *run* on disk, and four
//! neighbouring runs of one size are merged into one, so there are at most three of each size:
//! about thirty after a year at the target rate. A run's name says which segments it covers,
//! so there is no manifest to keep in step. Whatever no run covers is scanned.

mod merge;
mod run;
mod view;

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::merge::Merge;
use self::run::Run;
pub use self::run::RunWriter;
use self::view::View;
use crate::Error;
use crate::record::{Key, Kind, Location};
use crate::volume::Volume;

/// How many runs a merge joins.
const FAN_IN: usize = 4;

/// What the index knows of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub key: Key,
    /// `None` for a batch that has been released.
    pub location: Option<Location>,
}

impl Entry {
    /// What a record adds to the index.
    pub fn for_record(key: Key, tag: u64, location: Location) -> impl Iterator<Item = Self> {
        let own = match key.kind {
            Kind::Release => Self { key: Key { kind: Kind::Batch, ..key }, location: None },
            _ => Self { key, location: Some(location) },
        };
        let by_expiry = (key.kind == Kind::Batch).then(|| Self {
            key: Key::numbered_with(Kind::BatchByExpiry, tag, &key.name),
            location: Some(location),
        });
        std::iter::once(own).chain(by_expiry)
    }
}

/// One segment's entries, in memory.
pub type Table = BTreeMap<Key, Option<Location>>;

/// The index of some consecutive closed segments.
#[derive(Clone)]
enum Layer {
    Table(u64, Arc<Table>),
    Run(Arc<Run>),
    /// Nothing is known of these until they are scanned.
    Unindexed(Range<u64>),
}

impl Layer {
    fn segments(&self) -> Range<u64> {
        match self {
            Self::Table(segment, _) => *segment..segment + 1,
            Self::Run(run) => run.segments(),
            Self::Unindexed(segments) => segments.clone(),
        }
    }

    fn run(&self) -> Option<&Arc<Run>> {
        if let Self::Run(run) = self { Some(run) } else { None }
    }
}

pub struct Index {
    /// Oldest first, covering every closed segment once. Readers keep the list that they
    /// started with, so they search the disk without a lock.
    closed: Arc<Vec<Layer>>,
    open: Table,
}

impl Index {
    /// Finds the runs on disk. At least `segment_count` segments are known to exist.
    pub fn load(volume: &Volume, segment_count: u64) -> Result<Self, Error> {
        let mut layers = Vec::new();
        let mut covered = 0;
        for run in Run::load_all(volume)? {
            let segments = run.segments();
            layers.extend([Layer::Unindexed(covered..segments.start), Layer::Run(Arc::new(run))]);
            covered = segments.end;
        }
        layers.push(Layer::Unindexed(covered..segment_count));
        layers.retain(|layer| !layer.segments().is_empty());
        Ok(Self { closed: Arc::new(layers), open: Table::new() })
    }

    /// The number of the segment that is being written, or will be.
    pub fn open_segment(&self) -> u64 {
        self.closed.last().map_or(0, |layer| layer.segments().end)
    }

    /// Adds entries for records in the open segment.
    pub fn extend(&mut self, entries: impl Iterator<Item = Entry>) {
        self.open.extend(entries.map(|entry| (entry.key, entry.location)));
    }

    pub fn close_segment(&mut self) {
        let layer = Layer::Table(self.open_segment(), Arc::new(std::mem::take(&mut self.open)));
        Arc::make_mut(&mut self.closed).push(layer);
    }

    /// A view that can find the last entry in `keys`.
    pub fn view_of_last(&self, keys: &RangeInclusive<Key>) -> View {
        View::new(keys, self.open.range(keys.clone()).next_back(), &self.closed)
    }

    /// A view that can list every entry in `keys`.
    pub fn view_of_all(&self, keys: &RangeInclusive<Key>) -> View {
        View::new(keys, self.open.range(keys.clone()), &self.closed)
    }

    pub fn has_run_for(&self, segment: u64) -> bool {
        self.closed.iter().filter_map(Layer::run).any(|run| run.segments().contains(&segment))
    }

    pub fn oldest_table(&self) -> Option<(u64, Arc<Table>)> {
        self.closed.iter().find_map(|layer| match layer {
            Layer::Table(segment, table) => Some((*segment, table.clone())),
            _ => None,
        })
    }

    pub fn newest_unindexed(&self) -> Option<u64> {
        self.closed.iter().rev().find_map(|layer| match layer {
            Layer::Unindexed(segments) => Some(segments.end - 1),
            _ => None,
        })
    }

    /// The smallest runs that are ready to be merged, oldest first, and what they cover.
    pub fn smallest_merge(&self) -> Option<(Range<u64>, Vec<Arc<Run>>)> {
        let candidates = self.closed.windows(FAN_IN).filter_map(|layers| {
            let segments = layers[0].segments().start..layers[FAN_IN - 1].segments().end;
            let span = length(&segments);
            let is_quarter = |layer: &Layer| length(&layer.segments()) * FAN_IN as u64 == span;
            let is_aligned = segments.start.is_multiple_of(span) && layers.iter().all(is_quarter);
            let runs = layers.iter().map(|layer| layer.run().cloned()).collect::<Option<_>>()?;
            is_aligned.then_some((segments, runs))
        });
        candidates.min_by_key(|(segments, _)| length(segments))
    }

    /// Puts a run in place of all that it covers, and returns the runs among that.
    pub fn install_run(&mut self, run: Run) -> Vec<Arc<Run>> {
        let replaced = self.install(Layer::Run(Arc::new(run)));
        replaced.iter().filter_map(Layer::run).cloned().collect()
    }

    /// Fills in the last segment of an unindexed stretch.
    pub fn install_table(&mut self, segment: u64, table: Table) {
        self.install(Layer::Table(segment, Arc::new(table)));
    }

    /// Forgets the run in the file called `name`, and says whether there was one.
    pub fn drop_run(&mut self, name: &str) -> bool {
        let run = self.closed.iter().filter_map(Layer::run).find(|run| run.name() == name);
        let Some(segments) = run.map(|run| run.segments()) else { return false };
        self.install(Layer::Unindexed(segments));
        true
    }

    fn install(&mut self, layer: Layer) -> Vec<Layer> {
        let segments = layer.segments();
        let layers = Arc::make_mut(&mut self.closed);
        let first = layers.partition_point(|old| old.segments().end <= segments.start);
        let end = layers.partition_point(|old| old.segments().start < segments.end);
        // Only an unindexed stretch is ever replaced in part, and always from its end.
        let rest = layers[first].segments().start..segments.start;
        let rest = (!rest.is_empty()).then_some(Layer::Unindexed(rest));
        layers.splice(first..end, rest.into_iter().chain([layer])).collect()
    }
}

fn length(segments: &Range<u64>) -> u64 {
    segments.end - segments.start
}
