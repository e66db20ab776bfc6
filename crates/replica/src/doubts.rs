//! What keeps history from being whole: the files in doubt, and a review that is still owed (W15).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tidewater_history::{FileId, FileKind, History};
use tidewater_protocol::{Cut, Timestamp};
use tidewater_storage::{Error, Store};
use tidewater_validator::Missing;

use crate::rounds::{Bookmark, Rounds};

/// Reviews and the scrub wait while so many files are in doubt.
const ENOUGH_DOUBTS: usize = 1_024;
/// The most missing things to remember. Others are reported by the next reader that meets them.
const MAX_MISSING: usize = 4_096;

/// Why a file is in doubt. The gravest is last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cause {
    /// Nothing speaks against it, but trimming or the scrub relies on its being read in full.
    Unread,
    Unlisted,
    /// That may have been an outage.
    FailedRead,
    /// This is remembered through restarts, since a listing would not show it.
    FailedCheck,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Doubt {
    pub gravest: Cause,
    is_unread: bool,
    blocks: u64,
}

impl Doubt {
    /// Whether `cause` is the gravest, and nobody relies on a full read.
    pub fn is_merely(self, cause: Cause) -> bool {
        self.gravest == cause && !self.is_unread
    }
}

/// For use on any thread. No call waits for the archive.
pub(crate) struct Doubts(Mutex<State>, Mutex<Vec<Missing>>);

#[derive(Default)]
struct State {
    files: BTreeMap<FileId, Doubt>,
    /// A review that begins now would meet these demands, and the last has met those.
    demanded: Demands,
    met: Demands,
    /// The blocks that the review under way has yet to list.
    unlisted_blocks: u64,
    /// Whether all history has been held at some time since the start, or the archive is out.
    is_filled: bool,
    /// The size of all chunks at the last review.
    history_bytes: u64,
    /// When that review began, by the ledger's clock.
    reviewed_since: Option<Timestamp>,
    rounds: Rounds,
    must_replay: bool,
    saved: Notes,
}

/// Who has asked for a review.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Demands {
    /// Counts the start and each trouble. History is not whole until these are met.
    pub urgent: u64,
    /// The validator's number for the last turn at maintenance.
    pub turn: u64,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Notes {
    bookmark: Bookmark,
    spoiled: Vec<FileId>,
    /// Whether the next start must replay, because peers have not spared it that.
    must_replay: bool,
}

pub(crate) fn block_count(cut: &Cut) -> u64 {
    cut.last_height.next().0 - cut.first_height.0
}

impl State {
    fn raise(&mut self, history: &History, id: FileId, cause: Cause) {
        let count = || {
            let cut = history.table().get(id.number).ok().flatten();
            cut.filter(|_| id.kind == FileKind::Chunk).map_or(1, |cut| block_count(&cut))
        };
        let new = || Doubt { gravest: cause, is_unread: false, blocks: count() };
        let doubt = self.files.entry(id).or_insert_with(new);
        doubt.gravest = cause.max(doubt.gravest);
        doubt.is_unread |= cause == Cause::Unread;
    }
}

impl Doubts {
    pub fn load(store: &Store, history: &History) -> Self {
        let saved: Notes = store.repair_notes().ok().flatten().unwrap_or_default();
        let mut state = State {
            demanded: Demands { urgent: 1, turn: 0 },
            is_filled: history.table().count() == 0,
            rounds: Rounds::resume(saved.bookmark),
            saved: saved.clone(),
            ..State::default()
        };
        // The table may have lost its end. Those cuts are then made anew.
        let named = saved.spoiled.into_iter().filter(|id| id.number.0 < history.table().count());
        named.for_each(|id| state.raise(history, id, Cause::FailedCheck));
        Self(state.into(), Mutex::default())
    }

    /// Notes something of the write log that peers can supply.
    pub fn report(&self, lost: Missing) {
        let mut missing = self.1.lock();
        if missing.len() < MAX_MISSING && !missing.contains(&lost) {
            missing.push(lost);
        }
    }

    pub fn take_missing(&self) -> Vec<Missing> {
        std::mem::take(&mut self.1.lock())
    }

    /// Whether the last run had [given up](Self::give_up_on_peers).
    pub fn must_replay(store: &Store) -> bool {
        store.repair_notes().ok().flatten().is_some_and(|notes: Notes| notes.must_replay)
    }

    pub fn give_up_on_peers(&self) {
        self.0.lock().must_replay = true;
    }

    pub fn raise(&self, history: &History, id: FileId, cause: Cause) {
        self.0.lock().raise(history, id, cause);
    }

    /// Takes in the reads that have failed, and what the archive has been found to lack.
    pub fn collect(&self, history: &History) {
        let mut state = self.0.lock();
        state.demanded.urgent += u64::from(history.standing().take_new_damage());
        for (id, _) in history.take_failures() {
            state.raise(history, id, Cause::FailedRead);
        }
    }

    /// A file is lacking indeed. Damage seldom comes alone, so a review follows unless one found it.
    pub fn confirm(&self, id: FileId) {
        let State { files, demanded, .. } = &mut *self.0.lock();
        let gravest = files.get_mut(&id).map(|it| &mut it.gravest);
        if let Some(cause @ (Cause::Unread | Cause::FailedRead)) = gravest {
            *cause = Cause::FailedCheck;
            demanded.urgent += 1;
        }
    }

    pub fn dispel(&self, id: FileId) {
        self.0.lock().files.remove(&id);
    }

    /// What was raised during the check may be about bytes that it did not read.
    pub fn dispel_if_still(&self, id: FileId, doubt: Doubt) {
        let files = &mut self.0.lock().files;
        if files.get(&id) == Some(&doubt) {
            files.remove(&id);
        }
    }

    pub fn contains(&self, id: FileId) -> bool {
        self.0.lock().files.contains_key(&id)
    }

    /// Whether a check of the file could tell nothing new.
    pub fn is_suspect(&self, id: FileId) -> bool {
        self.0.lock().files.get(&id).is_some_and(|it| it.gravest != Cause::Unread)
    }

    /// Ascending.
    pub fn files(&self) -> Vec<FileId> {
        self.0.lock().files.keys().copied().collect()
    }

    /// Those that have failed a check.
    pub fn lost(&self) -> Vec<FileId> {
        let state = self.0.lock();
        state
            .files
            .iter()
            .filter(|(_, it)| it.gravest == Cause::FailedCheck)
            .map(|it| *it.0)
            .collect()
    }

    /// The first cut against whose chunk or pieces anything speaks. While a review is owed, that is any.
    pub fn first_unsound_cut(&self) -> u64 {
        let state = self.0.lock();
        if state.met.urgent != state.demanded.urgent {
            return 0;
        }
        let mut unsound = state
            .files
            .iter()
            .filter(|(id, it)| id.kind == FileKind::Chunk && it.gravest != Cause::Unread);
        unsound.next().map_or(u64::MAX, |it| it.0.number.0)
    }

    pub fn has_room(&self) -> bool {
        self.0.lock().files.len() < ENOUGH_DOUBTS
    }

    /// State comes first, and then sheets, because they name chunks. Of each kind the newest does.
    pub fn most_urgent(&self, is_due: impl Fn(&FileId) -> bool) -> Option<(FileId, Doubt)> {
        self.0.lock().files.iter().rfind(|(id, _)| is_due(id)).map(|(&id, &doubt)| (id, doubt))
    }

    pub fn demand_review(&self) {
        self.0.lock().demanded.urgent += 1;
    }

    pub fn demand_review_for_turn(&self, ticket: u64) {
        self.0.lock().demanded.turn = ticket;
    }

    /// What has been demanded, and what has been met.
    pub fn demands(&self) -> (Demands, Demands) {
        let state = self.0.lock();
        (state.demanded, state.met)
    }

    pub fn on_listing(&self, unlisted_blocks: u64) {
        self.0.lock().unlisted_blocks = unlisted_blocks;
    }

    /// A review cannot go on, so history is not whole until another has ended.
    pub fn on_stuck(&self) {
        let mut state = self.0.lock();
        state.demanded.urgent += u64::from(state.demanded.urgent == state.met.urgent);
    }

    /// The review that `meets` these demands has passed all history, and turns to the archive.
    pub fn on_history_passed(&self, meets: Demands) {
        let mut state = self.0.lock();
        state.is_filled |= meets.urgent == state.demanded.urgent
            && state.files.values().all(|it| it.gravest == Cause::Unread);
    }

    pub fn on_outage(&self) {
        self.on_stuck();
        let mut state = self.0.lock();
        state.is_filled |= state.files.values().all(|it| it.gravest != Cause::Unlisted);
    }

    pub fn on_reviewed(&self, met: Demands, history_bytes: u64, began: Timestamp) {
        let mut state = self.0.lock();
        (state.met, state.history_bytes, state.reviewed_since) = (met, history_bytes, Some(began));
    }

    pub fn reviewed_since(&self) -> Option<Timestamp> {
        self.0.lock().reviewed_since
    }

    pub fn history_bytes(&self) -> u64 {
        self.0.lock().history_bytes
    }

    /// How many blocks are in files that are in doubt, or that an urgent review has yet to pass.
    pub fn lacking_blocks(&self) -> u64 {
        let mut state = self.0.lock();
        let is_reviewed = state.met.urgent == state.demanded.urgent;
        let unreviewed = if is_reviewed { 0 } else { state.unlisted_blocks.max(1) };
        let doubted = state.files.values().filter(|it| it.gravest != Cause::Unread);
        let blocks = unreviewed + doubted.map(|it| it.blocks).sum::<u64>();
        state.is_filled |= blocks == 0;
        blocks
    }

    pub fn is_filled(&self) -> bool {
        self.0.lock().is_filled
    }

    pub fn rounds(&self) -> MappedMutexGuard<'_, Rounds> {
        MutexGuard::map(self.0.lock(), |state| &mut state.rounds)
    }

    /// Writes the notes, if they have changed. One thread calls this.
    pub fn save(&self, store: &Store) -> Result<(), Error> {
        let state = self.0.lock();
        let spoiled = state.files.iter().filter(|(_, it)| it.gravest == Cause::FailedCheck);
        let notes = Notes {
            bookmark: state.rounds.bookmark(),
            spoiled: spoiled.map(|(&id, _)| id).collect(),
            must_replay: state.must_replay,
        };
        if notes != state.saved {
            drop(state);
            store.save_repair_notes(&notes)?;
            self.0.lock().saved = notes;
        }
        Ok(())
    }
}
