//! Fetching a whole checkpoint: the peers' for a join (E14), or our own if a start found it damaged.
//!
//! Its files are put in doubt, so the loop fetches them as it does any others, newest first. The oldest
//! are the first to leave, so many of those are never needed. Of the last few checkpoints that the
//! validator has named, the first to be complete is taken.
//!
//! A start may have left a long replay undone, or a slow archive unread, in the hope of such a
//! checkpoint. If none comes, the validator starts again and does that.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewater_history::{Checkpoint, FileId};
use tidewater_protocol::Height;
use tidewater_storage::Error;

use super::GIVE_WAY_AFTER;
use super::lookout::Lookout;
use crate::doubts::Cause;
use crate::recovery::Start;
use crate::shared::{Shared, unless_fatal};

/// A join that has come no closer to its end for this long is reported.
const LONGEST_SETBACK: Duration = Duration::from_secs(60);

pub(super) struct Target {
    /// The checkpoints whose files have been put in doubt, and those files.
    heights: Vec<Height>,
    raised: BTreeSet<FileId>,
    /// The executed height and the count of lacking files, and since when both have stood still.
    progress: Option<((Height, usize), Duration)>,
    lookout: Lookout,
    /// The least that this join has lacked of a checkpoint, in bytes, and when.
    closest: Option<(u64, Duration)>,
    left_to_peers: Height,
}

impl Target {
    pub fn new(shared: &Shared, start: &Start) -> Self {
        let (heights, raised, progress, closest) = Default::default();
        Self {
            heights,
            raised,
            progress,
            lookout: Lookout::new(shared),
            closest,
            left_to_peers: start.left_to_peers,
        }
    }

    /// Says whether peers are having their chance. Nothing may wait for the archive meanwhile.
    pub fn step(&mut self, shared: &Shared, now: Duration) -> Result<bool, Error> {
        let progress = (shared.executed_height(), self.fetch(shared)?);
        self.watch_pace(shared, now);
        self.progress.take_if(|(before, _)| *before != progress);
        self.progress.get_or_insert((progress, now));
        let has_passed_over_archive = shared.outlook.now().has_passed_over_archive;
        let awaited = Some(self.left_to_peers).filter(|it| progress.0 < *it);
        let stands_still = self.stands_still(now);
        let answers = self.lookout.is_worth_a_start(shared, stands_still, now);
        // A look can take long, and peers may have helped meanwhile.
        if !stands_still || shared.executed_height() != progress.0 {
            return Ok(has_passed_over_archive);
        }
        if let Some(awaited) = awaited.or(answers.then_some(Height(u64::MAX)))
            && shared.findings.read().restart_below != awaited
        {
            tracing::warn!("peers do not help, so this validator starts again with its archive");
            shared.doubts.give_up_on_peers();
            if unless_fatal(shared.doubts.save(&shared.store))?.is_some() {
                shared.findings.0.write().restart_below = awaited;
            }
        }
        Ok(false)
    }

    pub fn stands_still(&self, now: Duration) -> bool {
        self.progress.is_some_and(|(_, since)| since + GIVE_WAY_AFTER <= now)
    }

    /// A join cannot end while state changes faster than it comes. Its operator must hear of that.
    fn watch_pace(&mut self, shared: &Shared, now: Duration) {
        self.closest = shared.checkpoints.target().map(|target| {
            let lacking = shared.doubts.files();
            let files = target.files().iter().filter(|it| lacking.binary_search(it).is_ok());
            let present = (files.map(|it| it.size_bytes).sum(), now);
            self.closest.map_or(present, |closest| closest.min(present))
        });
        let is_outpaced = self.closest.is_some_and(|(_, at)| at + LONGEST_SETBACK <= now);
        if !std::mem::replace(&mut shared.findings.0.write().is_join_outpaced, is_outpaced)
            && is_outpaced
        {
            tracing::error!(
                "the join has come no closer to its end for {} s; check this validator's links, disk and CPU",
                LONGEST_SETBACK.as_secs()
            );
        }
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
            let own_past = target.own_past.or(shared.findings.read().own_past).or(executed);
            let whole = Checkpoint { own_past, ..(**target).clone() };
            if unless_fatal(checkpoints.save(store, whole.into()))?.is_some() {
                checkpoints.set_target(None);
                // The doubts about the other targets' files go with them.
                (self.heights, self.raised) = Default::default();
                shared.findings.0.write().restart_below = target.height();
            }
        }
        Ok(lacking.len())
    }
}
