//! The one repair loop: it fetches what the table of cuts names and this validator lacks (W10).
//!
//! [Reviews](review), the [`Scrubber`] and failed reads put files in [doubt](crate::doubts). The loop reads
//! each again. If neither the shelf nor the archive has a sound copy, it [fetches](download) one to
//! the shelf, and the archiver takes it from there. History is whole when no doubt is left.

mod check;
mod download;
mod recent;
mod review;
mod room;
mod scrub;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_history::FileId;
use tidewater_storage::Error;

pub(crate) use self::check::reads_back;
use self::check::{Depth, Verdict, check, home_of};
use self::download::{Download, Progress};
pub(crate) use self::recent::RecentBlocks;
use self::review::Reviewer;
use self::room::Room;
pub use self::scrub::Scrubber;
pub(crate) use self::scrub::is_overdue;
use crate::doubts::Cause;
use crate::shared::{Shared, unless_fatal};

/// The rest before anything that has failed is tried again.
const RETRY: Duration = Duration::from_secs(2);
/// The most parts that are asked for or held, of all files together.
const WINDOW_PARTS: usize = 16;
/// A file of which nothing has come for this long gives its place to another.
const GIVE_WAY_AFTER: Duration = Duration::from_secs(20);

/// Reviews history and mends it, in steps that may wait for the archive.
pub struct Repairer {
    shared: Arc<Shared>,
    reviewer: Reviewer,
    /// The oldest has the first call on the window.
    downloads: Vec<Download>,
    retry_at: BTreeMap<FileId, Duration>,
    room: Room,
}

impl Repairer {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        let (reviewer, downloads, retry_at, room) = Default::default();
        Self { shared, reviewer, downloads, retry_at, room }
    }

    /// Does one step. Call it about ten times a second, and again at once while it returns `true`.
    /// `now` is by any clock that never goes back.
    pub fn step(&mut self, now: Duration) -> Result<bool, Error> {
        self.shared.doubts.collect(&self.shared.history);
        let is_busy = self.reviewer.step(&self.shared, now)?
            | self.examine_one(now)
            | self.advance_downloads(now)?;
        unless_fatal(self.shared.doubts.save(&self.shared.store))?;
        self.compare_with_own_past()?;
        Ok(is_busy)
    }

    /// Whether it waits for peers, and should be stepped more often.
    pub fn is_fetching(&self) -> bool {
        !self.downloads.is_empty()
    }

    /// Reads the most urgent file that is in doubt, and begins to fetch it unless it is sound.
    fn examine_one(&mut self, now: Duration) -> bool {
        let Shared { history, doubts, .. } = &*self.shared;
        self.retry_at.retain(|_, at| now < *at);
        let is_due = |id: &FileId| {
            !self.retry_at.contains_key(id) && self.downloads.iter().all(|it| it.file() != *id)
        };
        let used_parts: usize = self.downloads.iter().map(Download::parts_in_use).sum();
        let Some((id, doubt)) = doubts.most_urgent(is_due).filter(|_| used_parts < WINDOW_PARTS)
        else {
            return false;
        };
        let depth = if doubt.is_merely(Cause::Unlisted) { Depth::Probe(0) } else { Depth::Full };
        match check(history, id, home_of(history, id), depth) {
            Verdict::Sound => doubts.dispel_if_still(id, doubt),
            // Clients can make any number of reads fail then. A review stands for them all.
            Verdict::Outage if doubt.is_merely(Cause::FailedRead) => {
                doubts.demand_review();
                doubts.dispel_if_still(id, doubt);
            }
            Verdict::Outage => _ = self.retry_at.insert(id, now + RETRY),
            Verdict::Lacking => {
                doubts.confirm(id);
                if self.room.admits(&self.shared, id) {
                    tracing::debug!(file = id.name(), "fetching a file of history");
                    self.downloads.push(Download::new(id, now));
                } else {
                    self.retry_at.extend(doubts.files().into_iter().map(|id| (id, now + RETRY)));
                }
            }
        }
        true
    }

    fn advance_downloads(&mut self, now: Duration) -> Result<bool, Error> {
        let Shared { history, doubts, .. } = &*self.shared;
        let are_others_waiting = doubts.files().len() > self.downloads.len();
        let (mut index, mut has_advanced) = (0, false);
        while index < self.downloads.len() {
            let used_parts: usize = self.downloads.iter().map(Download::parts_in_use).sum();
            let download = &mut self.downloads[index];
            let (id, spare_parts) = (download.file(), WINDOW_PARTS.saturating_sub(used_parts));
            match unless_fatal(download.step(history, spare_parts, now))? {
                Some(Progress::Done) if reads_back(history, id) => {
                    history.archive().iter().for_each(|archive| archive.doubt(id));
                    doubts.dispel(id);
                }
                Some(Progress::Idle(time)) if time < GIVE_WAY_AFTER || !are_others_waiting => {
                    index += 1;
                    continue;
                }
                Some(Progress::Advanced) => {
                    (index, has_advanced) = (index + 1, true);
                    continue;
                }
                Some(Progress::Idle(_) | Progress::Done) | None => {
                    tracing::warn!(
                        file = id.name(),
                        "no peer supplies a file, or the disk fails it"
                    );
                    self.room.release(id);
                    self.retry_at.insert(id, now + GIVE_WAY_AFTER);
                }
            }
            self.downloads.remove(index);
            has_advanced = true;
        }
        if has_advanced {
            self.downloads.iter_mut().for_each(|it| it.put_off_split(now));
        }
        Ok(has_advanced)
    }

    /// H10: the history that a join brings must hold the last block that was executed before it.
    fn compare_with_own_past(&self) -> Result<(), Error> {
        let Some(own) = *self.shared.own_past.lock() else { return Ok(()) };
        let Shared { history, doubts, .. } = &*self.shared;
        let cut = self.shared.found(history.table().by_height(own.height));
        let is_local = cut.is_some_and(|cut| history.shelf().has(FileId::chunk(&cut)));
        if !is_local && doubts.lacking_blocks() > 0 {
            return Ok(());
        }
        match self.shared.results(own.height) {
            Ok(theirs) if theirs != own => return Err(Error::Forked(own.height)),
            Ok(_) => *self.shared.own_past.lock() = None,
            Err(_) => {}
        }
        Ok(())
    }
}
