//! Making a chunk again from the write log, when nobody has a copy (W17).
//!
//! That takes the state before its cut, and memory has no room for a second ledger. So the validator
//! starts again, and executes that cut before it loads its newest checkpoint.

use std::time::Duration;

use tidewater_history::{FileId, FileKind, GROUP_CUTS, History, in_waves};
use tidewater_protocol::{Cut, Digest, Height};
use tidewater_storage::{Error, Store};

use super::GIVE_WAY_AFTER;
use crate::checkpoint::Checkpoints;
use crate::doubts::Cause;
use crate::shared::{Shared, unless_fatal};

/// A start loads about so much state in [`GIVE_WAY_AFTER`], with time to spare.
const STATE_BYTES_PER_TURN: u64 = 4 << 30;

pub(super) struct Remaker {
    /// What the start could not make.
    tried: Vec<FileId>,
    /// Since when files are being fetched, and none has been completed.
    quiet_since: Option<Duration>,
}

impl Remaker {
    pub fn new(shared: &Shared) -> Self {
        Self { tried: shared.doubts.lost(), quiet_since: None }
    }

    pub fn on_progress(&mut self) {
        self.quiet_since = None;
    }

    /// Once peers have had their time, does without this file, makes it, or starts again if that would bring it.
    pub fn on_idle(&mut self, shared: &Shared, id: FileId, now: Duration) -> Result<(), Error> {
        let quiet = now - *self.quiet_since.get_or_insert(now);
        if quiet >= GIVE_WAY_AFTER / 2 && id.kind == FileKind::State {
            return unless_fatal(shared.do_without(id)).map(drop);
        }
        if quiet >= GIVE_WAY_AFTER / 2 && id.kind == FileKind::Sheet {
            self.quiet_since = None;
            return unless_fatal(remake_sheets(shared)).map(drop);
        }
        if quiet < GIVE_WAY_AFTER || self.tried.contains(&id) || quiet < patience(shared) {
            return Ok(());
        }
        // Otherwise the state in memory may be the only one.
        let newest =
            shared.checkpoints.up_to(shared.executed_height()).first().map(|it| it.height());
        if newest == shared.newest_sound_checkpoint()
            && way_to_remake(&shared.store, &shared.history, &shared.checkpoints, id).is_some()
        {
            shared.doubts.raise(&shared.history, id, Cause::FailedCheck);
            if unless_fatal(shared.doubts.save(&shared.store))?.is_some() {
                tracing::warn!(file = id.name(), "starting again, to make a lost chunk");
                self.tried.push(id);
                *shared.restart_below.lock() = Height(u64::MAX);
            }
        }
        Ok(())
    }
}

/// Makes the table's lost sheets from the cuts in the archive.
fn remake_sheets(shared: &Shared) -> Result<(), Error> {
    let Some(archive) = shared.archive() else { return Ok(()) };
    let table = shared.history.table();
    let groups = in_waves(0..table.count() / GROUP_CUTS, |&group| archive.cuts(group));
    table.mend(groups.map_while(Result::ok).flatten())
}

/// Each member draws a turn, so that few start again at once. The first supplies the others.
fn patience(shared: &Shared) -> Duration {
    let lot = Digest::of("turn to remake", &shared.store.options().secret).0.as_chunks().0[0];
    let turn = u32::from_le_bytes(lot) % shared.epochs.read().newest().size() as u32;
    let newest = shared.checkpoints.up_to(Height(u64::MAX)).into_iter().next();
    let state_bytes: u64 = newest.iter().flat_map(|it| it.files()).map(|it| it.size_bytes).sum();
    GIVE_WAY_AFTER * (1 + turn * (1 + (state_bytes / STATE_BYTES_PER_TURN) as u32))
}

/// A chunk's cut, and the height of a state from which the write log leads through that cut.
pub(crate) fn way_to_remake(
    store: &Store,
    history: &History,
    checkpoints: &Checkpoints,
    id: FileId,
) -> Option<(Cut, Height)> {
    let cut = history.table().get(id.number).ok()?.filter(|cut| FileId::chunk(cut) == id)?;
    let start = checkpoints.up_to(cut.first_height - 1).first().map_or(Height(0), |it| it.height());
    let is_in_log = |height| {
        let block = store.block(Height(height)).ok().flatten();
        block.is_some_and(|it| it.batches().iter().all(|it| store.holds_batch(it.digest())))
    };
    let mut heights = [cut.last_height.0].into_iter().chain(start.next().0..cut.last_height.0);
    heights.all(is_in_log).then_some((cut, start))
}
