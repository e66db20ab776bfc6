//! Notes of damage whose extent has not been checked yet (W10).
//!
//! A record with an unreadable header is left out of the index, and from then on looks as if it had
//! never been written. So the knowledge that something is lost must outlive the process. A note is
//! an empty file named after a height, which leaves nothing in it to be damaged.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use tidewater_protocol::Height;

use crate::Error;
use crate::volume::Volume;

const FILE_PREFIX: &str = "damage-";
/// One note stands for this many heights, which bounds the number of files.
const HEIGHTS_PER_NOTE: u64 = 1 << 14;

fn file_name(first: u64) -> String {
    format!("{FILE_PREFIX}{first:020}")
}

/// Where a store has been found damaged.
pub struct DamageNotes {
    volume: Volume,
    /// By the first height that each stands for.
    notes: Mutex<BTreeMap<u64, Note>>,
}

#[derive(Default)]
struct Note {
    is_saved: bool,
    /// Whether a check has begun since damage was last found here.
    is_being_checked: bool,
}

impl DamageNotes {
    pub(crate) fn load(volume: Volume) -> Result<Self, Error> {
        let saved = |first| (first, Note { is_saved: true, is_being_checked: false });
        let notes = volume.list_numbered(FILE_PREFIX)?.into_iter().map(saved).collect();
        Ok(Self { volume, notes: Mutex::new(notes) })
    }

    /// Notes damage near the block at `height`. The store's next step of upkeep makes that durable.
    pub fn add(&self, height: Height) {
        let first = height.0 - height.0 % HEIGHTS_PER_NOTE;
        self.notes.lock().entry(first).or_default().is_being_checked = false;
    }

    /// Whether all known damage has been checked.
    pub fn is_empty(&self) -> bool {
        self.notes.lock().is_empty()
    }

    /// The heights of the highest note. They may lie beyond the end of the log.
    pub fn begin_check(&self) -> Option<Range<Height>> {
        let mut notes = self.notes.lock();
        let (&first, note) = notes.iter_mut().next_back()?;
        note.is_being_checked = true;
        Some(Height(first)..Height(first.saturating_add(HEIGHTS_PER_NOTE)))
    }

    /// Removes the note that was being checked. Sync the repairs first. The note stays if more
    /// damage was found meanwhile, since that may lie in what the check had already passed.
    pub fn end_check(&self) -> Result<(), Error> {
        let mut notes = self.notes.lock();
        let mut checked = notes.extract_if(.., |_, note| note.is_being_checked);
        checked.try_for_each(|(first, _)| self.volume.remove(&file_name(first)))
    }

    pub(crate) fn save(&self) -> Result<(), Error> {
        for (&first, note) in self.notes.lock().iter_mut().filter(|(_, note)| !note.is_saved) {
            self.volume.create(&file_name(first))?;
            note.is_saved = true;
        }
        Ok(())
    }
}
