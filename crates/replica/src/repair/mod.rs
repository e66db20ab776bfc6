//! The one repair loop: it fetches what the table of cuts or a checkpoint names, and is lacking (W10).
//!
//! [Reviews](review), the [`Scrubber`] and failed reads put files in [doubt](crate::doubts). The loop reads
//! each again. If neither the shelf nor the archive has a sound copy, it [fetches](download) one to
//! the shelf, and the archiver takes it from there. Lost pieces are made from such a copy. History is
//! whole when no doubt is left.

mod check;
mod download;
mod lookout;
mod lost;
mod recent;
mod remake;
mod review;
mod room;
mod scrub;
mod target;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{RwLock, RwLockReadGuard};
use tidewater_history::{FileId, FileKind, GROUP_CUTS, Part, Peers, Place};
use tidewater_protocol::{BlockResults, CutNumber, Height, PieceSet};
use tidewater_storage::Error;

use self::check::{Depth, Listing, Verdict, check, home_of};
pub(crate) use self::check::{keep_pieces, reads_back};
use self::download::{Download, Progress};
use self::lost::Losses;
pub(crate) use self::recent::RecentBlocks;
use self::remake::Remaker;
pub(crate) use self::remake::{cut_to_remake, way_to_remake};
use self::review::Reviewer;
use self::room::Room;
pub use self::scrub::Scrubber;
pub(crate) use self::scrub::{chunks_read_since, is_overdue};
use self::target::Target;
use crate::doubts::Cause;
use crate::pulses::Pulse;
use crate::recovery::Start;
use crate::shared::{Shared, unless_fatal};

/// The rest before anything that has failed is tried again.
pub(crate) const RETRY: Duration = Duration::from_secs(2);
/// The most parts that are asked for or held, of all history together, unless more have come within
/// `WINDOW_TIME`. So a fast link is filled, and a slow one has no long queue.
const WINDOW_PARTS: usize = 16;
const WINDOW_TIME: Duration = Duration::from_millis(500);
/// The same for state. A joiner must fetch it faster than it changes, from peers that are far away.
/// Both windows may arrive during one step, and must then be held until the next.
const STATE_WINDOW_PARTS: usize = Peers::MAX_HELD_BYTES / Part::MAX_BYTES as usize - WINDOW_PARTS;
/// A file of which nothing has come for this long gives its place to another.
const GIVE_WAY_AFTER: Duration = Duration::from_secs(20);
/// While readers use archived chunks, one listing so often shows whether those are still there.
const USED_LISTING_INTERVAL: Duration = Duration::from_secs(10);

/// What repair has to tell the other workers.
#[derive(Default)]
pub(crate) struct Found {
    /// The last block that was executed here before a join, until it is known to be the network's.
    pub own_past: Option<BlockResults>,
    /// The cuts whose chunks no member supplies, ascending.
    pub lost_cuts: Vec<CutNumber>,
    /// A join has long come no closer to its end.
    pub is_join_outpaced: bool,
    /// Another start would get up to this height.
    pub restart_below: Height,
}

/// No other lock is taken while this one is held.
pub(crate) struct Findings(RwLock<Found>);

impl Findings {
    pub fn new(own_past: Option<BlockResults>) -> Self {
        Self(Found { own_past, ..Found::default() }.into())
    }

    pub fn read(&self) -> RwLockReadGuard<'_, Found> {
        self.0.read()
    }
}

/// Reviews history and mends it, in steps that may wait for the archive.
pub struct Repairer {
    shared: Arc<Shared>,
    pulse: Arc<Pulse>,
    reviewer: Reviewer,
    /// The oldest has the first call on the window.
    downloads: Vec<Download>,
    retry_at: BTreeMap<FileId, Duration>,
    /// Until when these come after all other files.
    gives_way_until: BTreeMap<FileId, Duration>,
    /// How many parts came in the last `WINDOW_TIME`, and when that ended.
    delivered: (usize, Duration),
    listing: Listing,
    list_used_at: Duration,
    room: Room,
    target: Target,
    remaker: Remaker,
    losses: Losses,
}

impl Repairer {
    pub(crate) fn new(shared: Arc<Shared>, pulse: Arc<Pulse>, start: &Start) -> Self {
        let (reviewer, downloads, retry_at, delivered, listing, room) = Default::default();
        let (target, remaker) = (Target::new(&shared, start), Remaker::new(&shared, start));
        Self {
            pulse,
            shared,
            reviewer,
            downloads,
            retry_at,
            gives_way_until: BTreeMap::new(),
            delivered,
            listing,
            list_used_at: Duration::ZERO,
            room,
            target,
            remaker,
            losses: Losses::default(),
        }
    }

    /// Does one step. Call it about ten times a second, and again at once while it returns `true`.
    /// `now` is by any clock that never goes back.
    pub fn step(&mut self, now: Duration) -> Result<bool, Error> {
        self.pulse.on_step();
        self.shared.doubts.collect(&self.shared.history);
        let shuns_archive = self.target.step(&self.shared, now)?;
        self.forget_needless_state();
        if !shuns_archive {
            self.list_used(now);
        }
        if self.delivered.1 + WINDOW_TIME <= now {
            let size_bytes = self.shared.history.peers().take_delivered_bytes();
            self.delivered = ((size_bytes / Part::MAX_BYTES) as usize, now);
        }
        // A join must not wait for the archive. But if it stands still, a replay may be the way on.
        let is_joining =
            self.shared.checkpoints.target().is_some() && !self.target.stands_still(now);
        let is_busy = (!shuns_archive && !is_joining && self.reviewer.step(&self.shared, now)?)
            | self.examine_one(now, shuns_archive)
            | self.advance_downloads(now)?;
        self.losses.step(&self.shared, now);
        unless_fatal(self.shared.doubts.save(&self.shared.store))?;
        self.compare_with_own_past()?;
        Ok(is_busy)
    }

    /// Whether it waits for peers, and should be stepped more often.
    pub fn is_fetching(&self) -> bool {
        !self.downloads.is_empty()
    }

    /// Files of state leave as checkpoints roll, and the cutter makes some of those that we fetch.
    fn forget_needless_state(&mut self) {
        let Shared { doubts, checkpoints, .. } = &*self.shared;
        let state = doubts.files().into_iter().filter(|id| id.kind == FileKind::State);
        state.filter(|&id| !checkpoints.name(id)).for_each(|id| doubts.dispel(id));
        self.downloads.retain(|it| it.file().kind != FileKind::State || doubts.contains(it.file()));
    }

    /// Readers that are served from memory cannot notice that the archive has lost their chunk. This
    /// looks at the newest group that they have used, and leaves the others to reviews.
    fn list_used(&mut self, now: Duration) {
        let Shared { history, doubts, checkpoints, .. } = &*self.shared;
        // A join must not wait for the archive.
        if now < self.list_used_at || checkpoints.target().is_some() {
            return;
        }
        self.list_used_at = now + USED_LISTING_INTERVAL;
        let (mut used, group) = (history.take_used(), |id: &FileId| id.number.0 / GROUP_CUTS);
        used.retain(|&id| !history.is_spare(id) && home_of(history, id) == Place::Archive);
        let (newest, mut listing) = (used.iter().map(group).max(), Listing::default());
        for id in used.into_iter().filter(|id| Some(group(id)) == newest) {
            if listing.lacks(history, id, now) {
                doubts.raise(history, id, Cause::FailedRead);
            }
        }
    }

    /// How many more parts may be asked for, of state or else of history.
    fn spare_parts(&self, is_state: bool) -> usize {
        let alike =
            self.downloads.iter().filter(|it| (it.file().kind == FileKind::State) == is_state);
        let window = match is_state {
            true => STATE_WINDOW_PARTS,
            false if alike.clone().count() < self.downloads.len() => WINDOW_PARTS,
            false => self.delivered.0.clamp(WINDOW_PARTS, WINDOW_PARTS + STATE_WINDOW_PARTS),
        };
        window.saturating_sub(alike.map(Download::parts_in_use).sum())
    }

    /// Reads the most urgent file that is in doubt, and begins to fetch it unless it is sound.
    fn examine_one(&mut self, now: Duration, shuns_archive: bool) -> bool {
        let Shared { history, doubts, .. } = &*self.shared;
        self.retry_at.retain(|_, at| now < *at);
        self.gives_way_until.retain(|_, until| now < *until);
        let has_room = [false, true].map(|is_state| self.spare_parts(is_state) > 0);
        let is_due = |id: &FileId| {
            has_room[usize::from(id.kind == FileKind::State)]
                && !(shuns_archive && id.kind == FileKind::Chunk)
                && !self.retry_at.contains_key(id)
                && self.downloads.iter().all(|it| it.file() != *id)
        };
        let first = doubts.most_urgent(|id| is_due(id) && !self.gives_way_until.contains_key(id));
        let Some((id, doubt)) = first.or_else(|| doubts.most_urgent(is_due)) else { return false };
        let depth = if doubt.is_merely(Cause::Unlisted) { Depth::Probe(0) } else { Depth::Full };
        let pieces = self.shared.pieces_due(id);
        // In a refill, a request for each chunk that is not there would set the pace.
        let is_absent = doubt.gravest == Cause::Unlisted
            && !history.is_spare(id)
            && home_of(history, id) == Place::Archive
            && self.listing.lacks(history, id, now);
        let judge = || {
            if is_absent {
                Verdict::Lacking
            } else {
                check(history, id, home_of(history, id), depth)
            }
        };
        let copy = (!history.is_spare(id)).then(judge);
        match copy
            .filter(|it| *it != Verdict::Sound)
            .unwrap_or_else(|| self.mend_pieces(id, pieces))
        {
            Verdict::Sound => self.shared.settle(id, pieces, || doubts.dispel_if_still(id, doubt)),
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
                    let replaces = (!is_absent).then(|| home_of(history, id));
                    let mut download = Download::new(id, now, replaces);
                    // A ledger that has yet to replay does not know what has been coded since.
                    let newest = history.table().newest().map(|it| it.last_height);
                    download.seeks_everywhere = Some(self.shared.executed_height()) < newest;
                    self.downloads.push(download);
                } else {
                    let chunks = doubts.files().into_iter().filter(|it| it.kind == FileKind::Chunk);
                    self.retry_at.extend(chunks.map(|id| (id, now + RETRY)));
                }
            }
        }
        true
    }

    /// Makes those of a chunk's pieces that are lacking, if there is a copy to make them from.
    fn mend_pieces(&self, id: FileId, pieces: PieceSet) -> Verdict {
        let history = &self.shared.history;
        let Some(archive) = self.shared.history.archive().filter(|_| !pieces.is_empty()) else {
            return Verdict::Sound;
        };
        let kept = keep_pieces(&self.shared, id, pieces).and_then(|root| {
            if root.is_some() && history.is_spare(id) && history.shelf().has(id) {
                self.shared.drop_copies(archive, id, &[Place::Shelf])?;
            }
            Ok(root)
        });
        match kept {
            Ok(Some(_)) => Verdict::Sound,
            Ok(None) => Verdict::Lacking,
            Err(error) => {
                tracing::debug!(%error, file = id.name(), "cannot store pieces, or drop a copy");
                Verdict::Outage
            }
        }
    }

    fn advance_downloads(&mut self, now: Duration) -> Result<bool, Error> {
        let Shared { history, doubts, .. } = &*self.shared;
        let are_others_waiting = doubts.files().len() > self.downloads.len();
        if self.downloads.is_empty() && !are_others_waiting {
            self.remaker.on_progress();
        }
        let (mut index, mut has_advanced) = (0, false);
        while index < self.downloads.len() {
            let id = self.downloads[index].file();
            let is_state = id.kind == FileKind::State;
            let (spare_parts, download) = (self.spare_parts(is_state), &mut self.downloads[index]);
            let progress = unless_fatal(download.step(history, spare_parts, now))?;
            match progress {
                Some(Progress::Idle(time)) => {
                    self.losses.on_idle(&self.shared, download, time, now);
                    self.remaker.on_idle(&self.shared, id, now)?;
                }
                Some(Progress::Done) => self.remaker.on_progress(),
                _ => {}
            }
            match progress {
                Some(Progress::Done) if reads_back(history, id) => {
                    // No listing shows that the archive's copy is still the spoiled one (A6).
                    history
                        .note_unarchived((download.replaces == Some(Place::Archive)).then_some(id));
                    history.archive().iter().filter(|_| !is_state).for_each(|it| it.doubt(id));
                    self.shared.settle(id, PieceSet::default(), || doubts.dispel(id));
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
                    let turn_at = now + if is_state { RETRY } else { GIVE_WAY_AFTER };
                    // Its sources may be back at any moment.
                    let is_idle = matches!(progress, Some(Progress::Idle(_)));
                    self.retry_at.insert(id, if is_idle { now + RETRY } else { turn_at });
                    self.gives_way_until.insert(id, turn_at);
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
        let Some(own) = self.shared.findings.read().own_past else { return Ok(()) };
        let Shared { history, doubts, .. } = &*self.shared;
        let cut = self.shared.found(history.table().by_height(own.height));
        let is_local = cut.is_some_and(|cut| history.shelf().has(FileId::chunk(&cut)));
        if !is_local && doubts.lacking_blocks() > 0 {
            return Ok(());
        }
        match self.shared.results(own.height) {
            Ok(theirs) if theirs != own => return Err(Error::Forked(own.height)),
            Ok(_) => self.shared.findings.0.write().own_past = None,
            Err(_) => {}
        }
        Ok(())
    }
}
