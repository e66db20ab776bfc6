//! Which checkpoints the data folder holds, which are being fetched, and which files may go.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_history::{Checkpoint, Description, FileId, FileKind, Offer};
use tidewater_protocol::{CutNumber, Height, Timestamp};
use tidewater_storage::{Error, Store};

use super::Files;
use crate::doubts::Cause;
use crate::repair::{reads_back, way_to_remake};
use crate::shared::{Shared, unless_fatal};

/// While there is room, a checkpoint stays for this long in block time. A joiner needs a few seconds
/// to hear of one, and to ask for it.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// The same while a peer is fetching state. That costs a minute's writes, however large the state is.
const LENT_FOR: Duration = Duration::from_secs(60);

/// For use on any thread.
pub(crate) struct Checkpoints {
    state: Mutex<State>,
    /// Held while the folder changes, so that no file goes that is about to be named.
    changing: Mutex<()>,
}

#[derive(Default)]
struct State {
    saved: BTreeMap<Height, (Offer, Arc<Checkpoint>)>,
    /// Those whose files repair is fetching, oldest first.
    targets: Vec<Arc<Checkpoint>>,
    /// What the validator has asked for since repair last looked.
    order: Option<Option<Box<Description>>>,
    /// The files of all of those, and how often each is named. A cutter that catches up saves
    /// hundreds of checkpoints in a row, so no change may go through them all.
    named: BTreeMap<FileId, usize>,
    /// Until which block time a peer counts as fetching state.
    lends_until: Timestamp,
    /// Those that the start has found, as long as this run has not read the chunk after each.
    inherited: BTreeSet<Height>,
}

impl State {
    fn name_files(&mut self, checkpoint: &Checkpoint) {
        checkpoint.files().iter().for_each(|&file| *self.named.entry(file).or_default() += 1);
    }

    fn forget_files(&mut self, checkpoint: &Checkpoint) {
        for file in checkpoint.files() {
            let count = self.named.get_mut(file).expect("its checkpoint has named it");
            *count -= 1;
            if *count == 0 {
                self.named.remove(file);
            }
        }
    }

    /// Says whether there was one.
    fn remove(&mut self, height: Height) -> bool {
        self.saved.remove(&height).inspect(|(_, it)| self.forget_files(it)).is_some()
    }

    fn insert(&mut self, checkpoint: Arc<Checkpoint>) {
        let offer = checkpoint.description.manifest.offer();
        self.remove(offer.height);
        self.name_files(&checkpoint);
        self.saved.insert(offer.height, (offer, checkpoint));
    }
}

impl Checkpoints {
    /// One that cannot be read stays in the folder, because the error may pass.
    pub fn read(store: &Store) -> Result<Self, Error> {
        let mut state = State::default();
        for height in store.checkpoints()? {
            match store.checkpoint::<Checkpoint>(height) {
                Ok(read) => read.into_iter().for_each(|it| state.insert(it.into())),
                Err(error) => {
                    tracing::warn!(height = height.0, %error, "passing over a checkpoint")
                }
            }
        }
        state.inherited = state.saved.keys().rev().skip(1).copied().collect();
        Ok(Self { state: state.into(), changing: Mutex::default() })
    }

    /// The saved ones up to `last`, newest first.
    pub fn up_to(&self, last: Height) -> Vec<Arc<Checkpoint>> {
        self.state.lock().saved.range(..=last).rev().map(|(_, (_, it))| it.clone()).collect()
    }

    pub fn at(&self, height: Height) -> Option<Arc<Checkpoint>> {
        self.state.lock().saved.get(&height).map(|(_, it)| it.clone())
    }

    /// Newest first.
    pub fn offers(&self) -> Vec<Offer> {
        self.state.lock().saved.values().rev().map(|&(offer, _)| offer).collect()
    }

    /// Notes that the chunks of the write log's blocks have been read in full, up to block `last`.
    pub fn on_read_back(&self, last: Height) {
        self.state.lock().inherited.retain(|&height| height >= last);
    }

    /// Notes that a peer has asked for a checkpoint, or for a part of one.
    pub fn lend(&self) {
        let mut state = self.state.lock();
        let newest = state.saved.last_key_value().map(|(_, (offer, _))| offer.timestamp);
        state.lends_until = newest.unwrap_or_default() + LENT_FOR;
    }

    /// Whether a saved checkpoint or a target has this file.
    pub fn name(&self, file: FileId) -> bool {
        self.state.lock().named.contains_key(&file)
    }

    /// All of its files must be on the shelf.
    pub fn save(&self, store: &Store, checkpoint: Arc<Checkpoint>) -> Result<(), Error> {
        let _changing = self.changing.lock();
        store.save_checkpoint(checkpoint.height(), &*checkpoint)?;
        self.state.lock().insert(checkpoint);
        Ok(())
    }

    /// Says whether the list of a saved checkpoint's files reads back, and else saves it for next time.
    pub fn read_back(&self, store: &Store, height: Height) -> Result<bool, Error> {
        let _changing = self.changing.lock();
        let Some(checkpoint) = self.at(height) else { return Ok(false) };
        if store.checkpoint(height).is_ok_and(|read| read.as_ref() == Some(&*checkpoint)) {
            return Ok(true);
        }
        tracing::warn!(height = height.0, "saving a damaged checkpoint again");
        unless_fatal(store.save_checkpoint(height, &*checkpoint)).map(|_| false)
    }

    pub fn order(&self, description: Option<Box<Description>>) {
        self.state.lock().order = Some(description);
    }

    pub fn take_order(&self) -> Option<Option<Box<Description>>> {
        self.state.lock().order.take()
    }

    /// The newest of the [`Self::targets`].
    pub fn target(&self) -> Option<Arc<Checkpoint>> {
        self.state.lock().targets.last().cloned()
    }

    pub fn targets(&self) -> Vec<Arc<Checkpoint>> {
        self.state.lock().targets.clone()
    }

    /// Earlier targets stay beside a new one for as long as peers surely have them. Otherwise a join
    /// would never end if its last step took longer than a cut.
    pub fn set_target(&self, target: Option<Arc<Checkpoint>>) {
        let (_changing, mut state) = (self.changing.lock(), self.state.lock());
        let stays = |old: &Checkpoint, new: &Checkpoint| {
            old.height() < new.height() && time_of(new) < time_of(old) + LENT_FOR / 2
        };
        for old in std::mem::take(&mut state.targets) {
            match target.as_ref().is_some_and(|new| stays(&old, new)) {
                true => state.targets.push(old),
                false => state.forget_files(&old),
            }
        }
        target.iter().for_each(|new| state.name_files(new));
        state.targets.extend(target);
    }
}

fn time_of(checkpoint: &Checkpoint) -> Timestamp {
    checkpoint.description.manifest.head.timestamp
}

impl Shared {
    /// The newest checkpoint that execution has passed, and of which no file is in doubt.
    pub fn newest_sound_checkpoint(&self) -> Option<Height> {
        let (own, doubted) = (self.checkpoints.up_to(self.executed_height()), self.doubts.files());
        let is_sound =
            |it: &&Arc<Checkpoint>| it.files().iter().all(|it| doubted.binary_search(it).is_err());
        own.iter().find(is_sound).map(|it| it.height())
    }

    /// Removes old checkpoints, and then the files of state that nothing needs. Only the cutter calls
    /// this, with the files that it builds on. If `is_full`, none stays merely to fall back on.
    pub fn prune_checkpoints(&self, own: Option<&Files>, is_full: bool) -> Result<(), Error> {
        let Self { store, history, checkpoints, .. } = self;
        let (is_short, next_cut) = (store.is_short_of_space(), self.uncut.read().next_cut);
        if let Some(first) = self.first_checkpoint_to_keep(is_full, is_short)? {
            let to_remake_from = self.checkpoints_to_remake_from();
            let stays = |height: Height| height >= first || to_remake_from.contains(&height);
            let _changing = checkpoints.changing.lock();
            for height in store.checkpoints()?.into_iter().filter(|&height| !stays(height)) {
                store.remove_checkpoint(height)?;
            }
            let mut state = checkpoints.state.lock();
            for height in Vec::from_iter(state.saved.keys().copied().filter(|&it| !stays(it))) {
                state.remove(height);
            }
        }

        let _changing = checkpoints.changing.lock();
        let mut needed = Vec::from_iter(checkpoints.state.lock().named.keys().copied());
        needed.extend(own.into_iter().flat_map(Files::all));
        needed.extend(history.files_being_archived().into_iter().filter(|_| !is_full));
        let needed = BTreeSet::from_iter(needed.iter().map(|it| (it.number, it.hash)));
        // Files of later cuts are left from a join, which may yet go on.
        let is_join_over = is_short || checkpoints.target().is_some();
        let is_ours = |number: CutNumber| number < next_cut || (number > next_cut && is_join_over);
        let mut files = history.shelf().names(FileKind::State)?.into_iter();
        files.try_for_each(|it| {
            match is_ours(it.number) && !needed.contains(&(it.number, it.hash)) {
                true => history.shelf().remove(it),
                false => Ok(()),
            }
        })
    }

    /// Removes the older checkpoints that need a file which nobody supplies, if the newest is sound.
    /// Peers have dropped theirs, and in an idle network the next cut is minutes away.
    pub fn do_without(&self, file: FileId) -> Result<(), Error> {
        let own = self.checkpoints.up_to(self.executed_height());
        let [newest, older @ ..] = &own[..] else { return Ok(()) };
        let is_sound = self.newest_sound_checkpoint() == Some(newest.height());
        for damaged in older.iter().filter(|it| is_sound && it.files().contains(&file)) {
            if self.checkpoint_reads_back(newest)? {
                let _changing = self.checkpoints.changing.lock();
                let mut state = self.checkpoints.state.lock();
                if state.remove(damaged.height()) {
                    drop(state);
                    self.store.remove_checkpoint(damaged.height())?;
                }
            }
        }
        Ok(())
    }

    /// The checkpoint before each chunk that is unread or in doubt (W17). These stay on any disk: without
    /// them a spoiled chunk is lost for good, and the write log can never be trimmed again.
    fn checkpoints_to_remake_from(&self) -> BTreeSet<Height> {
        let Self { store, history, checkpoints, doubts, .. } = self;
        let mut heights = checkpoints.state.lock().inherited.clone();
        heights.retain(|height| store.holds_block(height.next()));
        // Before the doubts, so that no chunk slips from the one list to the other unseen.
        let unread = history.shelf().unread().into_iter();
        let cuts = unread.filter_map(|id| self.found(history.table().get(id.number)));
        heights.extend(cuts.map(|cut| cut.first_height - 1));
        let way = |id| way_to_remake(store, history, checkpoints, id);
        heights.extend(doubts.files().into_iter().filter_map(way).map(|(_, start)| start));
        heights
    }

    /// One at a greater height than execution did not load, and must not push out those that would.
    fn first_checkpoint_to_keep(
        &self,
        is_full: bool,
        is_short: bool,
    ) -> Result<Option<Height>, Error> {
        let own = self.checkpoints.up_to(self.executed_height());
        let [newest, before, ..] = &own[..] else { return Ok(None) };
        let is_lent = time_of(newest) < self.checkpoints.state.lock().lends_until;
        let kept_for = if is_lent { LENT_FOR } else { KEPT_FOR };
        let is_recent = |it: &&Arc<_>| !is_short && time_of(newest) < time_of(it) + kept_for;
        let mut first = own[2..].iter().take_while(is_recent).last().unwrap_or(before).height();
        if is_full && self.checkpoint_reads_back(newest)? {
            first = newest.height();
        }
        Ok(Some(self.newest_sound_checkpoint().map_or(first, |sound| first.min(sound))))
    }

    /// Reads what a checkpoint does not share with the one before it.
    pub fn checkpoint_reads_back(&self, checkpoint: &Checkpoint) -> Result<bool, Error> {
        for file in checkpoint.description.manifest.added_files() {
            if self.doubts.contains(file) || !reads_back(&self.history, file) {
                // It may have left meanwhile.
                if self.checkpoints.name(file) {
                    self.doubts.raise(&self.history, file, Cause::FailedCheck);
                }
                return Ok(false);
            }
        }
        self.checkpoints.read_back(&self.store, checkpoint.height())
    }
}
