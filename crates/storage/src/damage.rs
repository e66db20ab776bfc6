//! Notes of damage whose extent has not been checked yet (W10).
//!
//! A record with an unreadable header is left out of the index, and from then on looks as if it had
//! never been written. So the knowledge that something is lost must outlive the process. A note is
//! an empty file named after a range of heights, which leaves nothing in it to be damaged.

use std::ops::{Range, RangeInclusive};

use parking_lot::Mutex;
use tidewater_protocol::Height;

use crate::volume::Volume;
use crate::{Error, snapshot};

const FILE_PREFIX: &str = "damage-";
/// An empty file that names a snapshot below which a check did not see all blocks.
const UNCHECKED_PREFIX: &str = "unchecked-below-";
/// Damage seldom comes alone, so a note reaches at least this far beyond it on either side. Its
/// ends are multiples of this too, which bounds the number of files.
const MARGIN_BLOCKS: u64 = 4_096;
/// A wider note is checked in parts of this size, so that a restart loses little work.
const BLOCKS_PER_CHECK: u64 = 1 << 16;

pub(crate) const ALL_HEIGHTS: RangeInclusive<Height> = Height(0)..=Height(u64::MAX);

fn file_name(note: &Range<u64>) -> String {
    format!("{FILE_PREFIX}{:020}-{:020}", note.start, note.end)
}

fn unchecked_name(snapshot: u64) -> String {
    format!("{UNCHECKED_PREFIX}{snapshot:020}")
}

fn parse_file_name(name: &str) -> Option<Range<u64>> {
    let (start, end) = name.strip_prefix(FILE_PREFIX)?.split_once('-')?;
    Some(start.parse().ok()?..end.parse().ok()?)
}

/// Where a store has been found damaged, and how far the search for more has got.
pub struct DamageNotes {
    volume: Volume,
    notes: Mutex<Notes>,
    /// Those that have files. Locked before `notes`, and alone held across a write.
    saved: Mutex<Vec<Range<u64>>>,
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
    pub(crate) fn load(volume: Volume) -> Result<Self, Error> {
        let saved = Vec::from_iter(volume.list()?.iter().filter_map(|name| parse_file_name(name)));
        let mut notes = Notes::default();
        saved.iter().for_each(|note| notes.add(note.clone()));
        Ok(Self { volume, notes: Mutex::new(notes), saved: Mutex::new(saved) })
    }

    /// Notes damage near the block at `height`. The store's next step of upkeep makes that durable.
    pub fn add(&self, height: Height) {
        self.add_between(height..=height);
    }

    /// Notes, durably, that any part of history may be lacking.
    pub fn add_everywhere(&self) -> Result<(), Error> {
        self.add_between(ALL_HEIGHTS);
        self.save()
    }

    /// Notes exactly the blocks above `height`. A check that is under way still counts for the
    /// others, or an archive that keeps coming and going would never let it end.
    pub fn add_above(&self, height: Height) {
        let (mut notes, first) = (self.notes.lock(), height.next().0);
        let checked = notes.checked.take().filter(|checked| checked.start < first);
        notes.add(first..u64::MAX);
        notes.checked = checked.map(|checked| checked.start..checked.end.min(first));
    }

    pub(crate) fn add_between(&self, heights: RangeInclusive<Height>) {
        let [first, last] = [heights.start(), heights.end()].map(|it| it.0 / MARGIN_BLOCKS);
        let [start, end] = [first.saturating_sub(1), last + 2];
        self.notes.lock().add(start * MARGIN_BLOCKS..end.saturating_mul(MARGIN_BLOCKS));
    }

    /// Notes, durably, that a check ends although the log has not reached this snapshot. A start
    /// from it would jump over blocks that the check took for yet to be written.
    pub fn leave_unchecked_below(&self, snapshot: Height) -> Result<(), Error> {
        if !self.volume.list_numbered(UNCHECKED_PREFIX)?.contains(&snapshot.0) {
            self.volume.create(&unchecked_name(snapshot.0))?;
        }
        self.volume.sync_names()
    }

    /// For a start from `snapshot`: notes all history again, if a check has left blocks below it
    /// unchecked. Forgets the same of snapshots that are gone.
    pub fn recall_unchecked(&self, snapshot: Height) -> Result<(), Error> {
        let unchecked = self.volume.list_numbered(UNCHECKED_PREFIX)?;
        if unchecked.contains(&snapshot.0) {
            self.add_everywhere()?;
        }
        let kept = self.volume.list_numbered(snapshot::FILE_PREFIX)?;
        let mut done = unchecked.into_iter().filter(|it| *it == snapshot.0 || !kept.contains(it));
        done.try_for_each(|height| {
            // A power loss must not bring the snapshot back alone.
            self.volume.sync_names()?;
            self.volume.remove(&unchecked_name(height))
        })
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
    pub(crate) fn end_check(&self) -> Result<(), Error> {
        let mut notes = self.notes.lock();
        if let Some(checked) = notes.checked.take() {
            let sides = notes.ranges.iter().flat_map(|note| {
                [note.start..note.end.min(checked.start), note.start.max(checked.end)..note.end]
            });
            notes.ranges = sides.filter(|side| !side.is_empty()).collect();
        }
        drop(notes);
        self.save()
    }

    /// Brings the files up to date. The new ones are durable before any old one goes.
    pub(crate) fn save(&self) -> Result<(), Error> {
        let mut saved = self.saved.lock();
        let wanted = self.notes.lock().ranges.clone();
        for note in &wanted {
            if !saved.contains(note) {
                self.volume.create(&file_name(note))?;
                saved.push(note.clone());
            }
        }
        let mut stale = saved.extract_if(.., |note| !wanted.contains(note));
        stale.try_for_each(|note| self.volume.remove(&file_name(&note)))
    }
}
