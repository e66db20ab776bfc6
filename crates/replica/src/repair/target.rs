//! Fetching a whole checkpoint: the peers' for a join (E14), or our own if a start found it damaged.
//!
//! Its files are put in doubt, so the loop fetches them as it does any others, newest first. The oldest
//! are the first to leave, so many of those are never needed.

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
    /// The files that have been put in doubt, and how many are still there since when.
    raised: BTreeSet<FileId>,
    lacking: Option<(usize, Duration)>,
}

impl Target {
    pub fn step(&mut self, shared: &Shared, now: Duration) -> Result<(), Error> {
        let Shared { store, history, doubts, checkpoints, .. } = shared;
        if let Some(order) = checkpoints.take_order() {
            let joined =
                |description| Checkpoint { description, own_past: None, was_left_to_peers: false };
            checkpoints.set_target(order.map(|it| Arc::new(joined(*it))));
        }
        let head = shared.head();
        let Some(target) = checkpoints.target().filter(|it| it.height() > head.height) else {
            if !std::mem::take(self).raised.is_empty() || checkpoints.target().is_some() {
                checkpoints.set_target(None);
            }
            return Ok(());
        };
        let files = BTreeSet::from_iter(target.files().iter().copied());
        for &file in files.difference(&self.raised) {
            let cause = if history.shelf().has(file) { Cause::Unread } else { Cause::Unlisted };
            doubts.raise(history, file, cause);
        }
        let lacking = doubts.files().iter().filter(|it| files.contains(it)).count();
        self.raised = files;
        self.lacking.take_if(|(before, _)| *before != lacking);
        let (_, since) = *self.lacking.get_or_insert((lacking, now));

        let is_over = if lacking == 0 {
            let executed = Some(head).filter(|head| head.height > Height(0));
            let own_past = target.own_past.or(*shared.own_past.lock()).or(executed);
            let whole = Checkpoint { own_past, was_left_to_peers: false, ..(*target).clone() };
            unless_fatal(checkpoints.save(store, whole.into()))?.is_some()
        } else {
            // The next start turns to the archive.
            target.was_left_to_peers && since + GIVE_WAY_AFTER <= now
        };
        if is_over {
            checkpoints.set_target(None);
            *shared.restart_below.lock() = target.height();
        }
        Ok(())
    }
}
