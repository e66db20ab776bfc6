//! Finds a key's entries among any number: a log-structured merge tree of [runs](super::run).
//!
//! It keeps each key's first entry and its first few paid ones, so the order in which entries are added does not matter.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;

use itertools::Itertools;
use tidewater_protocol::{BookEntry, Position, Reference};

use super::run::{Run, RunName, key_of};

/// So many paid entries are kept for one key. That bounds the work for a reference that many fees bear.
pub(crate) const MOST_PAID: usize = 8;
/// So many runs of about one size are merged into one.
const FAN_IN: usize = 4;
/// All runs with fewer entries count as of one size.
const SMALL_RUN: usize = 1024;
/// A larger merge would hold up a catch-up for over 0.1 s.
const LARGEST_QUICK_MERGE: usize = 1 << 20;

/// Clones share their runs, and do not see what is added to each other.
#[derive(Clone, Default)]
pub(super) struct Index(Vec<Arc<Run>>);

/// A merge on a thread of its own.
pub(super) struct Merge {
    inputs: Vec<Arc<Run>>,
    output: JoinHandle<io::Result<Run>>,
}

/// The least of a key's entries is the first that is paid, or else the first.
pub(super) fn precedence(entry: &BookEntry) -> (bool, Position) {
    (!entry.is_paid(), entry.position())
}

impl Index {
    pub fn open(folder: &Path, names: &[RunName]) -> io::Result<Self> {
        names.iter().map(|&it| Run::open(folder, it).map(Arc::new)).try_collect().map(Self)
    }

    pub fn runs(&self) -> &[Arc<Run>] {
        &self.0
    }

    pub fn get(&self, key: Reference) -> io::Result<Vec<BookEntry>> {
        let mut found = Vec::new();
        self.0.iter().try_for_each(|run| run.get(key, &mut found))?;
        found.sort_unstable_by_key(order);
        found.retain(is_kept());
        Ok(found)
    }

    /// Opening entries have no key, and are left out.
    pub fn add(&mut self, folder: &Path, mut entries: Vec<BookEntry>) -> io::Result<()> {
        entries.retain(|it| it.key().is_some());
        entries.sort_unstable_by_key(order);
        entries.retain(is_kept());
        if !entries.is_empty() {
            self.0.push(Run::create(folder, || entries.iter().copied().map(Ok))?.into());
        }
        Ok(())
    }

    /// Merges until no size has too many runs. Given a place for a slow merge, it waits for none.
    /// An error means that a run is damaged.
    pub fn compact(
        &mut self,
        folder: &Path,
        mut slow: Option<&mut Option<Merge>>,
    ) -> io::Result<()> {
        if let Some(merge) = slow.as_mut().and_then(|it| it.take_if(|it| it.output.is_finished())) {
            // The copy may have been dropped since, and these runs with it.
            if merge.inputs.iter().all(|it| contains(&self.0, it)) {
                self.replace(&merge.inputs, merge.output.join().expect("it does not panic")?);
            }
        }
        while let Some(inputs) = self.crowd(slow.as_ref().and_then(|it| it.as_ref())) {
            match slow.as_mut().filter(|_| is_slow(&inputs)) {
                None => self.replace(&inputs, merge(folder, &inputs)?),
                Some(place) => {
                    let (folder, runs) = (folder.to_owned(), inputs.clone());
                    let output =
                        std::thread::Builder::new().spawn(move || merge(&folder, &runs))?;
                    **place = Some(Merge { inputs, output });
                }
            }
        }
        Ok(())
    }

    /// The smallest runs that are too many for their size, and can be merged now.
    fn crowd(&self, running: Option<&Merge>) -> Option<Vec<Arc<Run>>> {
        let mut sizes = BTreeMap::<_, Vec<_>>::new();
        for run in self.0.iter().filter(|it| running.is_none_or(|slow| !contains(&slow.inputs, it)))
        {
            sizes.entry(run.len().max(SMALL_RUN).ilog(FAN_IN)).or_default().push(run.clone());
        }
        sizes.into_values().find(|it| it.len() >= FAN_IN && (running.is_none() || !is_slow(it)))
    }

    fn replace(&mut self, inputs: &[Arc<Run>], output: Run) {
        self.0.retain(|it| !contains(inputs, it));
        self.0.push(output.into());
    }
}

fn order(entry: &BookEntry) -> (u128, Position) {
    (u128::from_be_bytes(key_of(entry)), entry.position())
}

/// A filter for entries that come in [`order`].
fn is_kept() -> impl FnMut(&BookEntry) -> bool {
    let (mut last, mut paid_count) = (None::<BookEntry>, 0);
    move |&entry| {
        let before = last.replace(entry);
        if before.is_none_or(|it| key_of(&it) != key_of(&entry)) {
            paid_count = usize::from(entry.is_paid());
            return true;
        }
        let counts = entry.is_paid() && before != Some(entry);
        paid_count += usize::from(counts);
        counts && paid_count <= MOST_PAID
    }
}

fn contains(runs: &[Arc<Run>], run: &Run) -> bool {
    runs.iter().any(|it| it.name == run.name)
}

fn is_slow(inputs: &[Arc<Run>]) -> bool {
    inputs.iter().map(|it| it.len()).sum::<usize>() > LARGEST_QUICK_MERGE
}

fn merge(folder: &Path, inputs: &[Arc<Run>]) -> io::Result<Run> {
    type Read = io::Result<BookEntry>;
    // An error sorts first, and so ends the merge at once.
    let is_before =
        |one: &Read, other: &Read| one.as_ref().ok().map(order) < other.as_ref().ok().map(order);
    Run::create(folder, || {
        inputs.iter().map(|it| it.entries()).kmerge_by(is_before).filter_ok(is_kept())
    })
}

#[cfg(test)]
mod tests;
