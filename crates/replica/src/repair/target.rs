//! Fetching a whole checkpoint: the peers' for a join (E14), or our own if a start found it damaged.
//!
//! Its files are put in doubt, so the loop fetches them as it does any others, newest first. The oldest
//! are the first to leave, so many of those are never needed. Of the last few checkpoints that the
//! validator has named, the first to be complete is taken.
//!
//! A start may have left a long replay undone, in the hope of such a checkpoint. If none comes, the
//! validator starts again and replays.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewater_history::{Checkpoint, FileId};
use tidewater_protocol::Height;
use tidewater_storage::Error;

use super::GIVE_WAY_AFTER;
use crate::doubts::Cause;
use crate::shared::{Shared, unless_fatal};

#[derive(Default)]
pub(super) struct Target {
    /// The checkpoints whose files have been put in doubt, and those files.
    heights: Vec<Height>,
    raised: BTreeSet<FileId>,
    /// The executed height and the count of lacking files, and since when both have stood still.
    progress: Option<((Height, usize), Duration)>,
}

impl Target {
    pub fn step(&mut self, shared: &Shared, now: Duration) -> Result<(), Error> {
        let progress = (shared.executed_height(), self.fetch(shared)?);
        self.progress.take_if(|(before, _)| *before != progress);
        let (_, since) = *self.progress.get_or_insert((progress, now));
        let awaited = *shared.left_to_peers.lock();
        if progress.0 < awaited && since + GIVE_WAY_AFTER <= now {
            shared.doubts.give_up_on_peers();
            if unless_fatal(shared.doubts.save(&shared.store))?.is_some() {
                *shared.restart_below.lock() = awaited;
            }
        }
        Ok(())
    }

    /// Says how many of the targets' files are lacking.
    fn fetch(&mut self, shared: &Shared) -> Result<usize, Error> {
        let Shared { store, history, doubts, checkpoints, .. } = shared;
        if let Some(order) = checkpoints.take_order() {
            let joined = |description| Arc::new(Checkpoint { description, own_past: None });
            checkpoints.set_target(order.map(|it| joined(*it)));
        }
        let head = shared.head();
        if checkpoints.target().is_some_and(|it| it.height() <= head.height) {
            checkpoints.set_target(None);
        }
        let targets = checkpoints.targets();
        let heights = Vec::from_iter(targets.iter().map(|it| it.height()));
        if heights != self.heights {
            let files = BTreeSet::from_iter(targets.iter().flat_map(|it| it.files()).copied());
            for &file in files.difference(&self.raised) {
                let cause = if history.shelf().has(file) { Cause::Unread } else { Cause::Unlisted };
                doubts.raise(history, file, cause);
            }
            (self.heights, self.raised) = (heights, files);
        }
        let mut lacking = doubts.files();
        lacking.retain(|it| self.raised.contains(it));
        let is_complete = |it: &&Arc<Checkpoint>| {
            it.height() > head.height
                && it.files().iter().all(|it| lacking.binary_search(it).is_err())
        };
        if let Some(target) = targets.iter().rfind(is_complete) {
            let executed = Some(head).filter(|head| head.height > Height(0));
            let own_past = target.own_past.or(*shared.own_past.lock()).or(executed);
            let whole = Checkpoint { own_past, ..(**target).clone() };
            if unless_fatal(checkpoints.save(store, whole.into()))?.is_some() {
                checkpoints.set_target(None);
                // The doubts about the other targets' files go with them.
                (self.heights, self.raised) = Default::default();
                *shared.restart_below.lock() = target.height();
            }
        }
        Ok(lacking.len())
    }
}
