//! What goes to the archive next, and what leaves the data folder: copy early, delete late.
//!
//! It keeps nothing on disk. After a start, each hour, and whenever the archive is found to lack
//! anything, it compares the archive with the data folder anew.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::{CertifiedSeal, CutNumber, Epoch, Height};
use tidewater_scheduler::Pace;
use tidewater_storage::{Error, Store};

use super::copying::{Copier, Failure};
use super::ending::seal_items;
use super::{Archive, GROUP_CUTS, Item, Lack, SEALS, handover_name, numbered};
use crate::{FileId, FileKind, History};

/// Between two looks at the data folder, to which each chunk there adds a thousandth. It is also the
/// rest after a failure.
const PAUSE: Duration = Duration::from_secs(1);
const REVIEW_INTERVAL: Duration = Duration::from_secs(3_600);
/// If a block has waited so long for its seal, as in a halted network, an ending is written (A1). This is
/// real time, since the ledger's, by which cuts come, may run at half speed.
const LONGEST_WAIT: Duration = Duration::from_secs(9 * 60);
/// Each review reads so many of the table's newest objects, and as many of the others. For the rest a
/// listing must do, or a stop would take longer with every year.
const READ_GROUPS: u64 = 16;
/// While a lack cannot be mended, the rest between two tries doubles up to this.
const LONGEST_MENDING_REST: Duration = Duration::from_secs(32);
/// From this share of the greatest backlog on, the disk has no time for a second copy of a chunk on itself.
const BACKLOG_TO_MOVE: f64 = 0.25;

/// What a step did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// Nothing is due.
    None,
    /// It stored a chunk.
    Copied,
    /// It deleted the local copy of one.
    Deleted,
    /// Anything else.
    Other,
}

/// The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    Handover(Epoch),
    Table(u64),
    /// All groups below this one.
    OldTables(u64),
    Seal,
    /// It was planned when the write log reached this epoch.
    Ending(Epoch),
    /// An ending, unless one ends at this block, which the last run has left in the write log.
    Leftover(Height),
    Chunk(FileId),
    /// Whether a rebuild would lack anything (A6).
    Check,
    Checkpoint,
    Delete(FileId),
    /// A chunk that no seal waits for, such as one that repair has fetched.
    OldChunk(FileId),
}

impl Task {
    fn is_needed(self) -> bool {
        !matches!(self, Self::Checkpoint | Self::Delete(_) | Self::Leftover(_))
    }
}

/// Fills one validator's archive. Any number of threads may step it at once.
pub struct Archiver {
    copier: Copier,
    local_bytes: u64,
    is_stopping: bool,
    plan: Mutex<Plan>,
}

#[derive(Default)]
struct Plan {
    /// Each with the time from which it may be tried, which is never while a thread has it.
    tasks: BTreeMap<Task, Duration>,
    /// How often a task's object has been unreadable since the last review.
    strikes: BTreeMap<Task, u32>,
    /// Until then nothing is tried, because the last try did not reach the archive.
    rest_until: Duration,
    survey_at: Duration,
    review_at: Duration,
    /// The local chunks, handovers and groups of cuts that have had a task since the last review.
    chunks: BTreeSet<FileId>,
    epoch: Epoch,
    groups: u64,
    /// It starts from the ledger's hour, so that restarts do not begin the table's turns anew.
    reviews: u64,
    /// What the listings since then have shown.
    listed: BTreeMap<u64, BTreeSet<FileId>>,
    listed_seal: Option<Option<CutNumber>>,
    /// Chunks for which a listing is not enough.
    doubts: BTreeSet<FileId>,
    /// The last seal that has had a task. It is read at once, because the write log moves on.
    seal: Option<(CutNumber, Vec<Item>)>,
    checkpoint: Option<CutNumber>,
    /// Since when a block may have waited that is in no seal or ending with a task.
    advanced_at: Option<Duration>,
    /// The last commit at each survey since then, with that survey's time.
    commits: VecDeque<(Height, Duration)>,
    /// The epoch at the last check that has had a task, unless another is due anyway.
    checked: Option<Epoch>,
    /// The tasks that were there before that check, and that it still waits for.
    awaited: BTreeSet<Task>,
    /// When a lack may next bring a review forward, and the rest before that.
    mending: (Duration, Duration),
}

impl Archiver {
    /// The newest `local_bytes` of chunks stay in the data folder, unless its disk is short of space.
    pub fn new(
        archive: Arc<Archive>,
        history: Arc<History>,
        store: Store,
        local_bytes: u64,
    ) -> Self {
        let time_us = history.table().newest().map_or(0, |cut| cut.last_timestamp.0);
        let reviews = time_us / REVIEW_INTERVAL.as_micros() as u64;
        let mut plan = Plan { reviews, checked: Some(Epoch(0)), ..Plan::default() };
        // An empty archive lacks nothing by itself.
        if let Some(seal) = store.newest_seal() {
            history.standing().expect_seal(seal.statement.seal.cut);
        }
        // Those blocks may have waited for nearly as long as they may (A1).
        if let Ok(Some(height)) = store.last_commit_height() {
            plan.add(Task::Leftover(height));
        }
        let (pace, planned, linked) = Default::default();
        let copier = Copier { archive, history, store, pace, planned, linked };
        Self { copier, local_bytes, is_stopping: false, plan: plan.into() }
    }

    /// The same archiver, which gives way to payments while its backlog allows.
    pub fn at_pace(self, pace: Pace) -> Self {
        Self { copier: Copier { pace: Some(pace), ..self.copier }, ..self }
    }

    /// Ends the waits of the steps that are under way.
    pub fn hurry(&self) {
        self.copier.pace.iter().for_each(Pace::lift);
    }

    /// The chunks that wait to be copied or deleted, as a share of the most that may.
    pub fn backlog(&self) -> f64 {
        self.copier.backlog()
    }

    /// For a stop, when nothing else uses the store. It adds all that a rebuild needs, up to the last
    /// block and the last vote (A1). Step it while it [is behind](Self::is_behind).
    pub fn for_a_stop(archive: Arc<Archive>, history: Arc<History>, store: Store) -> Self {
        let archiver = Self { is_stopping: true, ..Self::new(archive, history, store, u64::MAX) };
        archiver.plan.lock().checked = None;
        archiver.plan.lock().add(Task::Ending(archiver.copier.store.epoch()));
        archiver
    }

    /// Does the most urgent thing. `now` is by any clock that never goes back.
    pub fn step(&self, now: Duration) -> Result<Work, Error> {
        let Some(task) = self.claim(now)? else { return Ok(Work::None) };
        let outcome = self.perform(task);
        let mut plan = self.plan.lock();
        plan.tasks.remove(&task);
        self.copier.planned.lock().0 = plan.size_bytes();
        match (&outcome, task) {
            (Ok(_), Task::Check) => plan.mending.1 = Duration::ZERO,
            (Ok(_) | Err(Failure::Lacking(_)), _) => _ = plan.awaited.remove(&task),
            (Err(Failure::Unreadable(_)), Task::Delete(id)) => {
                // What else was stored at that time may be gone too, as under a mount point.
                (plan.review_at, plan.rest_until) = (now, now + PAUSE);
                self.copier.archive.doubt(id);
                self.copier.history.standing().on_tried(id, false);
            }
            (Err(Failure::Unreadable(_)), _) => {
                // It may fail for good. The check finds out whether that matters.
                plan.awaited.remove(&task);
                let strikes = plan.strikes.entry(task).or_default();
                *strikes += 1;
                let rest = PAUSE.saturating_mul(2u32.saturating_pow(*strikes));
                plan.tasks.insert(task, now + rest.min(LONGEST_WAIT));
            }
            (Err(Failure::Unstored(_)), _) => {
                plan.rest_until = now + PAUSE;
                plan.tasks.insert(task, now + PAUSE);
            }
        }
        Ok(outcome?)
    }

    /// Whether a rebuild would lack anything that [`Self::step`] has yet to copy.
    pub fn is_behind(&self) -> bool {
        let plan = self.plan.lock();
        plan.advanced_at.is_none()
            || plan.checked != Some(plan.epoch)
            || self.copier.history.standing().reached_epoch().is_none()
            || plan.lacks_a_seal_of(&self.copier.store)
            || plan.tasks.keys().any(|task| task.is_needed())
    }

    /// The newest epoch that a rebuild is known to reach.
    pub fn archived_epoch(&self) -> Epoch {
        self.copier.history.standing().reached_epoch().unwrap_or_default()
    }

    /// Tasks that have never failed come first, and the others take turns.
    fn claim(&self, now: Duration) -> Result<Option<Task>, Error> {
        let mut plan = self.plan.lock();
        if now >= plan.survey_at {
            self.survey(&mut plan, now)?;
        }
        let lacks_seal = plan.lacks_a_seal_of(&self.copier.store);
        let ready =
            plan.tasks.iter().filter(|(it, at)| **at <= now && plan.allows(**it, lacks_seal));
        let ready = ready.filter(|(task, _)| task.is_needed() || !self.is_stopping);
        let mut fresh = ready.clone().filter(|(_, at)| at.is_zero());
        let next = fresh.next().or_else(|| ready.min_by_key(|(_, at)| **at)).map(|it| *it.0);
        let next = next.filter(|_| now >= plan.rest_until);
        plan.tasks.extend(next.map(|task| (task, Duration::MAX)));
        Ok(next)
    }

    fn room_bytes(&self) -> u64 {
        if self.copier.store.is_short_of_space() { 0 } else { self.local_bytes }
    }

    /// The newest chunk always stays.
    fn may_go(&self, id: FileId) -> bool {
        id.number.0 + 1 < self.copier.history.table().count()
    }

    /// Whether a new chunk is better moved than copied, if the archive is on the same disk.
    fn is_leaving(&self, id: FileId) -> bool {
        id.size_bytes > self.room_bytes() || (self.may_go(id) && self.backlog() >= BACKLOG_TO_MOVE)
    }

    fn survey(&self, plan: &mut Plan, now: Duration) -> Result<(), Error> {
        let Copier { archive, history, store, .. } = &self.copier;
        plan.survey_at = now + PAUSE + PAUSE * plan.chunks.len() as u32 / 1_000;
        let (lacks, is_checking) =
            (history.standing().lacks(), plan.tasks.contains_key(&Task::Check));
        if !lacks.is_empty() && !is_checking && now >= plan.mending.0 {
            plan.mend(lacks, now);
        } else if now >= plan.review_at {
            plan.review(now);
        }
        // Before the chunks, so that none that it covers is missed.
        let known = plan.seal.as_ref().map(|it| it.0);
        let seal = store.newest_seal().filter(|it| Some(it.statement.seal.cut) > known);
        let seal = seal.filter(|it| it.statement.seal.cut.0 < history.table().count());
        let old_groups = (history.table().count() / GROUP_CUTS).saturating_sub(READ_GROUPS);
        if plan.groups < old_groups {
            plan.add(Task::OldTables(old_groups));
            plan.groups = old_groups;
        }
        while plan.groups < history.table().count() / GROUP_CUTS {
            plan.add(Task::Table(plan.groups));
            plan.groups += 1;
        }
        std::mem::take(&mut *archive.doubts.lock()).into_iter().for_each(|id| plan.doubt(id));
        self.survey_chunks(plan)?;
        *self.copier.planned.lock() = (plan.size_bytes(), history.table().count());

        let newest =
            store.checkpoints()?.pop().map(|it| history.table().by_height(it)).transpose()?;
        if let Some(cut) = newest.flatten().filter(|it| Some(it.number) != plan.checkpoint) {
            plan.checkpoint = Some(cut.number);
            plan.add(Task::Checkpoint);
        }
        if now >= *plan.advanced_at.get_or_insert(now) + LONGEST_WAIT {
            (plan.advanced_at, plan.commits) = (Some(now), VecDeque::new());
            plan.add(Task::Ending(plan.epoch));
        }
        plan.commits.extend(store.last_commit_height().ok().flatten().map(|height| (height, now)));
        if let Some(seal) = seal.filter(|_| !plan.tasks.contains_key(&Task::Seal)) {
            let sealed = seal.statement.seal;
            plan.seal = Some((sealed.cut, seal_items(store, history.table(), seal)?));
            // A seal that comes late does nothing for the blocks after it.
            plan.commits.retain(|&(height, _)| height > sealed.height);
            plan.advanced_at = Some(plan.commits.front().map_or(now, |&(_, seen_at)| seen_at));
            plan.add(Task::Seal);
        }
        if plan.epoch < store.epoch() {
            self.survey_handovers(plan);
        }
        if !is_checking && plan.checked.replace(plan.epoch) != Some(plan.epoch) {
            plan.awaited = plan.tasks.keys().copied().filter(|task| task.is_needed()).collect();
            plan.add(Task::Check);
        }
        Ok(())
    }

    /// A5: a rebuild could not go on from a handover without the blocks that lead to it.
    fn survey_handovers(&self, plan: &mut Plan) {
        let Copier { history, store, .. } = &self.copier;
        let chunked = history.table().newest().map_or(Height(0), |cut| cut.last_height);
        for handover in store.handovers().iter().skip(plan.epoch.0 as usize) {
            let last = handover.statement.last.height;
            let is_in_ending = |height| self.is_stopping && store.holds_block(Height(height));
            if !(chunked.next().0..=last.0).all(is_in_ending) {
                break;
            }
            if plan.sealed().map(|it| it.statement.seal.height) < Some(last) && !self.is_stopping {
                plan.add(Task::Ending(handover.statement.epoch));
            }
            plan.epoch = handover.statement.epoch;
            plan.add(Task::Handover(plan.epoch));
        }
    }

    fn survey_chunks(&self, plan: &mut Plan) -> Result<(), Error> {
        let (history, room_bytes) = (&self.copier.history, self.room_bytes());
        let (mut local, mut size_bytes) = (BTreeSet::new(), 0);
        for file in history.shelf().names(FileKind::Chunk)?.iter().rev() {
            // A chunk is on the shelf a moment before it is in the table.
            let Ok(Some(cut)) = history.table().get(file.number) else { continue };
            let id = FileId::chunk(&cut);
            // The coder drops a spare copy, once its pieces are archived. A stop cannot wait for that.
            if id.hash != file.hash || (history.is_spare(id) && !self.is_stopping) {
                continue;
            }
            if !plan.chunks.contains(&id) && !plan.is_copying(id) {
                let is_sealed = plan.seal.as_ref().is_some_and(|it| id.number <= it.0);
                plan.add(if is_sealed { Task::OldChunk(id) } else { Task::Chunk(id) });
            }
            size_bytes += id.size_bytes;
            if size_bytes > room_bytes && self.may_go(id) {
                plan.add(Task::Delete(id));
            }
            local.insert(id);
        }
        plan.chunks = local;
        Ok(())
    }

    fn perform(&self, task: Task) -> Result<Work, Failure> {
        let copier @ Copier { history, store, .. } = &self.copier;
        match task {
            Task::Chunk(id) | Task::OldChunk(id) | Task::Delete(id) if !history.shelf().has(id) => {
            }
            // It has been coded meanwhile. Nobody would repair this copy, and seals wait for this task.
            Task::Chunk(id) | Task::OldChunk(id) | Task::Delete(id)
                if history.is_spare(id) && !self.is_stopping => {}
            Task::Chunk(id) | Task::OldChunk(id) => {
                let is_doubted = self.plan.lock().doubts.contains(&id);
                let is_unread = history.shelf().is_read_back(id) == Some(false);
                let is_listed = self.is_listed(id)?;
                let is_sound = is_listed && self.has_been_read(id)?;
                history.standing().on_tried(id, is_sound);
                let copied = match is_listed {
                    _ if is_sound => Ok(false),
                    false if is_unread && !is_doubted => {
                        copier.new_chunk(id, self.is_leaving(id)).map(|()| true)
                    }
                    _ => copier.file(id),
                };
                history.on_archived(id);
                history.standing().on_copied(id, matches!(copied, Err(Failure::Unreadable(_))));
                let is_copied = copied?;
                history.standing().on_tried(id, true);
                self.plan.lock().doubts.remove(&id);
                if self.may_go(id) && copier.linked.lock().contains(&id) {
                    copier.evict(id)?;
                }
                return Ok(if is_copied { Work::Copied } else { Work::Other });
            }
            Task::Delete(id) => return copier.evict(id).map(|()| Work::Deleted),
            Task::Handover(epoch) => {
                let handover = store.handovers().swap_remove(epoch.0 as usize - 1);
                copier.object(&handover_name(epoch), vec![Item::Handover(handover.into())])?;
                history.standing().on_handover_stored(epoch);
            }
            Task::Table(group) => copier.table(group)?,
            Task::OldTables(end) => {
                let (turn, stride) = (self.plan.lock().reviews, end.div_ceil(READ_GROUPS));
                let listed = copier.archive.list_tables()?;
                let is_due = |it: &u64| (it + turn).is_multiple_of(stride) || !listed.contains(it);
                (0..end).filter(is_due).try_for_each(|group| copier.table(group))?;
            }
            Task::Seal => {
                let (cut, items) = self.plan.lock().seal.clone().expect("it came with its task");
                copier.seal(&numbered(SEALS, cut), items)?;
                history.standing().on_seal_stored(cut);
            }
            Task::Checkpoint => {
                let number = self.plan.lock().checkpoint.expect("it came with its task");
                let (cut, factor) =
                    (history.table().get(number)?, store.options().history_per_checkpoint);
                cut.iter().try_for_each(|cut| copier.checkpoint(cut, factor))?;
            }
            Task::Ending(_) => copier.ending(self.is_stopping)?,
            Task::Leftover(height) => {
                if store.newest_seal().is_none_or(|it| it.statement.seal.height < height)
                    && copier.archive.endings_up_to(store.epoch())?.iter().all(|it| it.0 != height)
                {
                    copier.ending(false)?;
                }
            }
            Task::Check => copier.check(self.is_stopping)?,
        }
        Ok(Work::Other)
    }

    /// Whether the archive's copy was read back, which a stop or a crash may have prevented. A seal is
    /// stored only after that.
    fn has_been_read(&self, id: FileId) -> Result<bool, Error> {
        if let Some(is_sound) = self.copier.history.standing().last_try(id) {
            return Ok(is_sound);
        }
        let known = self.plan.lock().listed_seal;
        let list =
            || Ok::<_, Error>(self.copier.archive.seals()?.next().transpose()?.map(|it| it.0));
        let sealed = known.map_or_else(list, Ok)?;
        self.plan.lock().listed_seal = Some(sealed);
        Ok(Some(id.number) <= sealed)
    }

    /// A chunk that is not is in doubt from then on, so that a later listing cannot vouch for a put
    /// that was never read back.
    fn is_listed(&self, id: FileId) -> Result<bool, Error> {
        let group = id.number.0 / GROUP_CUTS;
        let is_known = self.plan.lock().listed.contains_key(&group);
        let listing = (!is_known).then(|| self.copier.archive.list_chunks(group)).transpose()?;
        let mut plan = self.plan.lock();
        plan.listed.extend(listing.map(|listing| (group, listing)));
        if !plan.listed.get_mut(&group).is_some_and(|listing| listing.remove(&id)) {
            plan.doubts.insert(id);
        }
        Ok(!plan.doubts.contains(&id))
    }
}

impl Plan {
    fn add(&mut self, task: Task) {
        self.tasks.entry(task).or_default();
    }

    fn size_bytes(&self) -> u64 {
        let size_bytes = |task: &Task| match task {
            Task::Chunk(id) | Task::OldChunk(id) | Task::Delete(id) => id.size_bytes,
            _ => 0,
        };
        self.tasks.keys().map(size_bytes).sum()
    }

    fn review(&mut self, now: Duration) {
        (self.chunks, self.epoch, self.groups, self.strikes) = Default::default();
        (self.listed, self.listed_seal) = Default::default();
        self.doubts = self.doubts.iter().copied().filter(|id| self.is_copying(*id)).collect();
        (self.review_at, self.reviews) = (now + REVIEW_INTERVAL, self.reviews + 1);
        if self.seal.is_some() {
            self.add(Task::Seal);
        }
    }

    /// Damage seldom comes alone, so all is compared anew, and then checked.
    fn mend(&mut self, lacks: BTreeSet<Lack>, now: Duration) {
        let strikes = std::mem::take(&mut self.strikes);
        self.review(now);
        self.strikes = strikes;
        for lack in lacks {
            if let Lack::File(id @ FileId { kind: FileKind::Chunk, .. }) = lack {
                self.doubt(id);
            }
        }
        let rest = (self.mending.1 * 2).clamp(PAUSE, LONGEST_MENDING_REST);
        (self.mending, self.checked) = ((now + rest, rest), None);
    }

    /// The next survey that finds a local copy has the archive's read in full.
    fn doubt(&mut self, id: FileId) {
        self.chunks.remove(&id);
        self.doubts.insert(id);
    }

    fn is_copying(&self, id: FileId) -> bool {
        [Task::Chunk(id), Task::OldChunk(id)].iter().any(|task| self.tasks.contains_key(task))
    }

    fn sealed(&self) -> Option<&CertifiedSeal> {
        if let Item::Seal(seal) = self.seal.as_ref()?.1.first()? { Some(seal) } else { None }
    }

    fn lacks_a_seal_of(&self, store: &Store) -> bool {
        self.seal.as_ref().map(|it| it.0) < store.newest_seal().map(|it| it.statement.seal.cut)
    }

    /// A seal or a handover is written after all that a rebuild from it needs.
    fn allows(&self, task: Task, lacks_seal: bool) -> bool {
        let is_under_seal = |epoch| self.sealed().is_some_and(|it| epoch <= it.statement.epoch);
        let comes_first = |it: &Task| match (*it, task) {
            (Task::Table(_) | Task::OldTables(_), _) => true,
            (Task::Chunk(id), _) => self.seal.as_ref().is_some_and(|seal| id.number <= seal.0),
            (Task::Handover(epoch), Task::Seal) => is_under_seal(epoch),
            (Task::Seal | Task::Ending(_), Task::Handover(epoch)) => !is_under_seal(epoch),
            _ => false,
        };
        let is_running = |task| self.tasks.get(&task) == Some(&Duration::MAX);
        match task {
            // Either may copy a checkpoint, and the files of only one are kept for that.
            Task::Check => self.awaited.is_empty() && !is_running(Task::Checkpoint),
            Task::Checkpoint => !is_running(Task::Check),
            // An ending begins at the newest seal, so it is of no use without that.
            Task::Handover(epoch) if lacks_seal && !is_under_seal(epoch) => false,
            Task::Seal | Task::Handover(_) => !self.tasks.keys().any(comes_first),
            Task::Delete(id) => !self.is_copying(id),
            _ => true,
        }
    }
}
