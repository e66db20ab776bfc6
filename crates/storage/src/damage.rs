//! Notes of damage whose extent has not been checked yet (W10).

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use parking_lot::Mutex;
use tidewater_protocol::Height;

/// Damage seldom comes alone, so a note reaches at least this far beyond it on either side. Its
/// ends are multiples of this too, which bounds the number of files.
const MARGIN_BLOCKS: u64 = 4_096;
/// A wider note is checked in parts of this size, so that a restart loses little work.
const BLOCKS_PER_CHECK: u64 = 1 << 16;

pub(crate) const ALL_HEIGHTS: RangeInclusive<Height> = Height(0)..=Height(u64::MAX);

/// Where a store has been found damaged, and how far the search for more has got.
#[derive(Default)]
pub struct DamageNotes {
    notes: Mutex<Notes>,
    places: Mutex<BTreeSet<(String, u64)>>,
}

#[derive(Default)]
struct Notes {
    /// In order, and apart.
    ranges: Vec<Range<u64>>,
    /// What the check that is under way will remove, unless damage has been found there since.
    checked: Option<Range<u64>>,
}

impl Notes {
    fn add(&mut self, mut new: Range<u64>) {
        self.checked.take_if(|checked| checked.start < new.end);
        let touches = |old: &Range<u64>| old.start <= new.end && new.start <= old.end;
        for old in Vec::from_iter(self.ranges.extract_if(.., |old| touches(old))) {
            new = old.start.min(new.start)..old.end.max(new.end);
        }
        self.ranges.insert(self.ranges.partition_point(|old| old.start < new.start), new);
    }
}

impl DamageNotes {
    /// Notes damage near the block at `height`. The store's next step of upkeep makes that durable.
    pub fn add(&self, height: Height) {
        self.add_between(height..=height);
    }

    /// Notes that any part of history may be lacking.
    pub fn add_everywhere(&self) {
        self.add_between(ALL_HEIGHTS);
    }

    pub(crate) fn add_place(&self, file: &str, offset: u64) {
        if self.places.lock().insert((file.into(), offset)) {
            tracing::warn!(file, offset, "found damage on the disk");
            self.add_everywhere();
        }
    }

    pub(crate) fn add_between(&self, heights: RangeInclusive<Height>) {
        let [first, last] = [heights.start(), heights.end()].map(|it| it.0 / MARGIN_BLOCKS);
        let [start, end] = [first.saturating_sub(1), last + 2];
        self.notes.lock().add(start * MARGIN_BLOCKS..end.saturating_mul(MARGIN_BLOCKS));
    }

    /// Whether all known damage has been checked.
    pub fn is_empty(&self) -> bool {
        self.notes.lock().ranges.is_empty()
    }

    /// How many blocks below `end` are noted.
    pub fn blocks_below(&self, end: Height) -> u64 {
        let notes = self.notes.lock();
        notes.ranges.iter().map(|note| note.end.min(end.0).saturating_sub(note.start.max(1))).sum()
    }

    /// The highest blocks that are noted. Those beyond `newest` are left out, and count as checked
    /// with the rest: they have yet to be written.
    pub fn begin_check(&self, newest: Height) -> Option<Range<Height>> {
        let mut notes = self.notes.lock();
        let note = notes.ranges.last()?;
        let end = note.end.min(newest.next().0);
        let start = note.start.max(end.saturating_sub(BLOCKS_PER_CHECK));
        notes.checked = Some(start..u64::MAX);
        Some(Height(start.max(1))..Height(end))
    }

    /// Removes what was being checked from the notes. It stays if more damage was found there
    /// meanwhile, since that may lie in what the check had already passed.
    pub(crate) fn end_check(&self) {
        let mut notes = self.notes.lock();
        if let Some(checked) = notes.checked.take() {
            let sides = notes.ranges.iter().flat_map(|note| {
                [note.start..note.end.min(checked.start), note.start.max(checked.end)..note.end]
            });
            notes.ranges = sides.filter(|side| !side.is_empty()).collect();
        }
    }
}
