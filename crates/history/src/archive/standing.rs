//! What a running validator knows of whether its archive could rebuild it (A6).
//!
//! Whoever finds a lack notes it here, and only the archiver takes one back, once it has looked again.
//! Meanwhile history is not whole, no stop is clean, and no copy is dropped or key erased.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tidewater_protocol::{CutNumber, Epoch};
use tidewater_storage::Error;

use super::{Archive, Inventory, Lack, MAX_DOUBTS};
use crate::{FileId, Table};

/// For use on any thread.
#[derive(Default)]
pub struct Standing(Mutex<State>);

#[derive(Default)]
struct State {
    /// The newest handover and seal that the archiver has stored, or that seal at the start. An archive
    /// that has lost its newest objects, or all, looks sound by itself.
    stored: (Epoch, Option<CutNumber>),
    /// How far the last inventory reached that the archiver has found complete.
    reached: Epoch,
    lacks: BTreeSet<Lack>,
    /// Whether the first of those has been noted since anybody asked.
    has_new_damage: bool,
    /// The local chunks that the archive took at the last try, and did not give back.
    unreadable: BTreeSet<Lack>,
    /// Whether the last try at a chunk has ended with a sound copy. A stored seal says so of those under it.
    tries: BTreeMap<FileId, bool>,
}

impl Standing {
    /// Takes an inventory, and notes what is lacking.
    pub fn inspect(&self, archive: &Archive, table: &Table) -> Result<Inventory, Error> {
        self.inventory(archive, table).inspect(|it| self.note(it.lacks.iter().copied()))
    }

    /// Notes what the archive should hold, and does not give back.
    pub fn note(&self, lacks: impl IntoIterator<Item = Lack>) {
        let mut state = self.0.lock();
        for lack in lacks.into_iter().take(MAX_DOUBTS - state.lacks.len()) {
            if state.lacks.is_empty() {
                tracing::warn!(%lack, "the archive lacks something that it should hold");
                state.has_new_damage = true;
            }
            state.lacks.insert(lack);
        }
    }

    /// Whether a sound archive has been found lacking since the last call. Damage seldom comes alone, and
    /// the archiver reads only what is noted, so a review must follow.
    pub fn take_new_damage(&self) -> bool {
        std::mem::take(&mut self.0.lock().has_new_damage)
    }

    /// The newest epoch that a rebuild is known to reach. `None` while anything is lacking.
    pub fn reached_epoch(&self) -> Option<Epoch> {
        let state = self.0.lock();
        state.lacks.is_empty().then_some(state.reached)
    }

    /// Whether the archive ends with blocks that an accepted loss has undone.
    pub fn holds_undone_blocks(&self) -> bool {
        self.0.lock().lacks.contains(&Lack::TrueSeal)
    }

    /// Whether anything is lacking, apart from local chunks that the archive will not give back. Those
    /// stay in the data folder (A2).
    pub fn lacks_more_than_copies(&self) -> bool {
        let state = self.0.lock();
        !state.lacks.is_subset(&state.unreadable)
    }

    pub(super) fn on_copied(&self, chunk: FileId, is_unreadable: bool) {
        let unreadable = &mut self.0.lock().unreadable;
        unreadable.remove(&Lack::File(chunk));
        if is_unreadable && unreadable.len() < MAX_DOUBTS {
            unreadable.insert(Lack::File(chunk));
        }
    }

    pub(super) fn on_tried(&self, chunk: FileId, is_sound: bool) {
        self.0.lock().tries.insert(chunk, is_sound);
    }

    pub(super) fn last_try(&self, chunk: FileId) -> Option<bool> {
        self.0.lock().tries.get(&chunk).copied()
    }

    pub(super) fn on_seal_stored(&self, cut: CutNumber) {
        self.expect_seal(cut);
        self.0.lock().tries.retain(|chunk, is_sound| chunk.number > cut || !*is_sound);
    }

    pub(crate) fn stored_seal(&self) -> Option<CutNumber> {
        self.0.lock().stored.1
    }

    pub(super) fn lacks(&self) -> BTreeSet<Lack> {
        self.0.lock().lacks.clone()
    }

    /// The archive's inventory, compared with what this validator has stored and sealed.
    pub(super) fn inventory(&self, archive: &Archive, table: &Table) -> Result<Inventory, Error> {
        let (epoch, cut) = self.0.lock().stored;
        let mut inventory = archive.inventory()?;
        let is_foreign = inventory
            .seal
            .is_some_and(|seal| matches!(table.seal(seal.cut), Ok(Some(own)) if own != seal));
        if is_foreign || inventory.seal.map(|it| it.cut) < cut {
            inventory.lacks.insert(Lack::Seal);
        }
        // Within one log, a later cut has a later time.
        if let Some((seal, own)) = inventory.seal.zip(table.newest())
            && seal.cut > own.number
            && inventory.sealed_at < own.last_timestamp
        {
            inventory.lacks.insert(Lack::TrueSeal);
        }
        if inventory.epoch < epoch {
            inventory.lacks.insert(Lack::Handover(epoch));
        }
        Ok(inventory)
    }

    pub(super) fn on_handover_stored(&self, epoch: Epoch) {
        let stored = &mut self.0.lock().stored;
        stored.0 = stored.0.max(epoch);
    }

    pub(super) fn expect_seal(&self, cut: CutNumber) {
        self.0.lock().stored.1 = Some(cut);
    }

    /// The archiver has looked at the `suspects` again. What was noted meanwhile stays.
    pub(super) fn on_checked(&self, suspects: &BTreeSet<Lack>, inventory: &Inventory) {
        let mut state = self.0.lock();
        let left = inventory.lacks.iter().chain(state.lacks.difference(suspects));
        state.lacks = left.take(MAX_DOUBTS).copied().collect();
        state.reached = inventory.epoch.min(state.stored.0);
    }
}
