//! Making a chunk or a file of state again, when nobody has a copy (W17).
//!
//! That takes the state before its cut, and memory has no room for a second ledger. So the validator
//! starts again, and executes that cut before it loads its newest checkpoint. If that checkpoint is
//! what lacks the file, the start falls back on an older one, and the cuts that follow make it again.

use std::sync::Arc;
use std::time::Duration;

use tidewater_history::{FileId, FileKind, GROUP_CUTS, History, in_waves, named_checkpoints};
use tidewater_protocol::{Cut, CutNumber, Height};
use tidewater_storage::{Error, Store};

use super::check::{Depth, Verdict, check, home_of};
use super::{GIVE_WAY_AFTER, reads_back};
use crate::checkpoint::Checkpoints;
use crate::doubts::{Cause, Doubts};
use crate::recovery::Start;
use crate::shared::{Shared, unless_fatal};
use crate::{OpeningCheck, replay};

/// A start loads about so much state in a second, with time to spare.
const STATE_BYTES_PER_S: u64 = 200 << 20;
/// A replay of more chunks could outlast an ordinary turn.
const SHORT_REPLAY_BYTES: u64 = 32 << 20;
/// A start replays so much in a second, with time to spare.
const REPLAY_BYTES_PER_S: u64 = 4 << 20;
/// How often to find out whether such a replay would work, which reads the whole write log.
const JUDGING_INTERVAL: Duration = Duration::from_secs(20);

pub(super) struct Remaker {
    /// What the start could not make.
    tried: Vec<FileId>,
    /// Since when files are being fetched, and none has been completed.
    quiet_since: Option<Duration>,
    judge_replay_at: Duration,
    judge_opening_at: Duration,
    can_read_opening: Arc<OpeningCheck>,
}

impl Remaker {
    pub fn new(shared: &Shared, start: &Start) -> Self {
        let (quiet_since, judge_replay_at, judge_opening_at) = Default::default();
        let (mut tried, can_read_opening) = (shared.doubts.lost(), start.can_read_opening.clone());
        // A start goes back to the archive for a chunk only if it is asked to.
        let Shared { store, history, checkpoints, .. } = shared;
        if !Doubts::must_replay(store) {
            let has_way = |id| way_to_remake(store, history, checkpoints, id).is_some();
            tried.retain(|&id| id.kind != FileKind::Chunk || has_way(id));
        }
        Self { tried, quiet_since, judge_replay_at, judge_opening_at, can_read_opening }
    }

    pub fn on_progress(&mut self) {
        self.quiet_since = None;
    }

    /// Once peers have had their time, does without this file, makes it, or starts again if that would bring it.
    pub fn on_idle(&mut self, shared: &Shared, id: FileId, now: Duration) -> Result<(), Error> {
        let quiet = now - *self.quiet_since.get_or_insert(now);
        if quiet >= GIVE_WAY_AFTER / 2 && id.kind == FileKind::State {
            unless_fatal(shared.do_without(id))?;
        }
        if quiet >= GIVE_WAY_AFTER / 2 && id.kind == FileKind::Sheet {
            self.quiet_since = None;
            return unless_fatal(remake_sheets(shared)).map(drop);
        }
        if quiet < GIVE_WAY_AFTER / 2
            || self.tried.contains(&id)
            || quiet < patience(shared, id.kind)
        {
            return Ok(());
        }
        let can_begin_at = |start| start > Height(0) || (self.can_read_opening)();
        let mut is_replay = true;
        let would_bring_it = if id.kind == FileKind::State {
            if now < self.judge_replay_at || !is_in_newest_checkpoint(shared, id) {
                return Ok(());
            }
            self.judge_replay_at = now + JUDGING_INTERVAL;
            can_replay_state(shared, quiet.saturating_sub(patience(shared, id.kind)), can_begin_at)
        } else {
            let Some(cut) = cut_to_remake(&shared.store, &shared.history, id)
                .filter(|_| self.judge_opening_at <= now && can_load_newest(shared))
            else {
                return Ok(());
            };
            self.judge_opening_at = now + JUDGING_INTERVAL;
            let own = way_to_remake(&shared.store, &shared.history, &shared.checkpoints, id);
            let overdue = quiet.saturating_sub(patience(shared, id.kind));
            is_replay = own.is_none();
            let start = own.map(|(_, it)| it).or_else(|| start_in_archive(shared, &cut, overdue));
            start.is_some_and(can_begin_at)
        };
        if would_bring_it {
            shared.doubts.raise(&shared.history, id, Cause::FailedCheck);
            if is_replay {
                shared.doubts.give_up_on_peers();
            }
            if unless_fatal(shared.doubts.save(&shared.store))?.is_some() {
                tracing::warn!(file = id.name(), "starting again, to make a lost file");
                self.tried.push(id);
                shared.findings.0.write().restart_below = Height(u64::MAX);
            }
        }
        Ok(())
    }
}

/// Makes the table's lost sheets from the cuts in the archive.
fn remake_sheets(shared: &Shared) -> Result<(), Error> {
    let Some(archive) = shared.history.archive() else { return Ok(()) };
    let table = shared.history.table();
    let groups = in_waves(0..table.count() / GROUP_CUTS, |&group| archive.cuts(group));
    table.mend(groups.map_while(Result::ok).flatten())
}

/// Members take turns in the committee's order, so that one starts again at a time. The first that can
/// make the file supplies the others.
fn patience(shared: &Shared, kind: FileKind) -> Duration {
    let newest = shared.checkpoints.up_to(Height(u64::MAX)).into_iter().next();
    let state_bytes: u64 = newest.iter().flat_map(|it| it.files()).map(|it| it.size_bytes).sum();
    let loading = Duration::from_secs(state_bytes / STATE_BYTES_PER_S);
    // For a chunk, a start loads the state twice.
    let turn = if kind == FileKind::State { GIVE_WAY_AFTER / 2 } else { GIVE_WAY_AFTER };
    turn + (turn + loading) * shared.place_in_committee() as u32
}

/// Otherwise the state in memory may be the only one.
fn can_load_newest(shared: &Shared) -> bool {
    let newest = shared.checkpoints.up_to(shared.executed_height()).first().map(|it| it.height());
    newest == shared.newest_sound_checkpoint()
}

/// The height from which a start would get through this cut: that of the archive's checkpoint, or genesis.
fn start_in_archive(shared: &Shared, cut: &Cut, overdue: Duration) -> Option<Height> {
    let (table, archive) = (shared.history.table(), shared.history.archive()?);
    let named = named_checkpoints(archive, cut.number, |number| table.get(number)).next();
    let base = named.transpose().ok()?.map(|(_, it)| it.manifest);
    let start = base.as_ref().map_or(Height(0), |it| it.head.height);
    let mut files = base.iter().flat_map(|it| &it.files);
    let has_way = has_turn_to_replay(shared, start, overdue)
        && has_blocks_after(shared, start)
        && files.all(|&file| archive.gives_back(file).unwrap_or(false));
    has_way.then_some(start)
}

fn is_in_newest_checkpoint(shared: &Shared, id: FileId) -> bool {
    let own = shared.checkpoints.up_to(shared.executed_height());
    own.first().is_some_and(|it| it.files().contains(&id))
}

/// Whether a start would get back to the state in memory, and may begin so long after an ordinary turn.
/// That state may be the only one, so all that the start needs is read first.
fn can_replay_state(
    shared: &Shared,
    overdue: Duration,
    can_begin_at: impl Fn(Height) -> bool,
) -> bool {
    let Shared { store, history, checkpoints, .. } = shared;
    let own = shared.newest_sound_checkpoint().and_then(|height| checkpoints.at(height));
    // In this order a start tries them: its own, the archive's, and genesis.
    let archive =
        shared.history.archive().filter(|_| own.is_none() && !store.holds_block(Height(1)));
    let archived = archive.and_then(|archive| {
        let (table, end) = (history.table(), CutNumber(history.table().count()));
        Some(named_checkpoints(archive, end, |number| table.get(number)).next()?.ok()?.1.manifest)
    });
    let start = own.as_ref().map(|it| it.height()).or(archived.as_ref().map(|it| it.head.height));
    let has_way_from = |start| {
        has_turn_to_replay(shared, start, overdue)
            // The log forgets the records that this finds damaged.
            && store.segments().into_iter().all(|it| store.check_segment(it).is_ok())
            && can_begin_at(start)
            && has_blocks_after(shared, start)
            // Reading takes long, and another member may have gone meanwhile.
            && has_turn_to_replay(shared, start, overdue)
    };
    let is_archived =
        |&file: &FileId| archive.is_some_and(|it| it.gives_back(file).unwrap_or(false));
    has_way_from(start.unwrap_or_default())
        && archived.is_none_or(|it| it.files.iter().all(is_archived) || has_way_from(Height(0)))
        && own.is_none_or(|it| {
            it.files().iter().all(|&file| reads_back(history, file))
                && checkpoints.read_back(store, it.height()).unwrap_or(false)
        })
}

/// A long replay waits until each earlier member has had the time for its own, and never stops payments.
fn has_turn_to_replay(shared: &Shared, start: Height, overdue: Duration) -> bool {
    let size_bytes: u64 = replay::chunk_sizes_after(&shared.history, start).sum();
    let turn = Duration::from_secs(size_bytes / REPLAY_BYTES_PER_S);
    size_bytes <= SHORT_REPLAY_BYTES
        || (overdue >= turn * shared.place_in_committee() as u32
            && !shared.outlook.now().is_needed_for_quorum)
}

/// Whether each later block is in the write log, or in a chunk that can be read without peers.
fn has_blocks_after(shared: &Shared, mut height: Height) -> bool {
    let (history, executed) = (&shared.history, shared.executed_height());
    while height < executed {
        let cut = shared.found(history.table().by_height(height.next()));
        let last = cut.map_or(executed, |it| it.last_height);
        let is_in_log = |height| shared.store.holds_whole_block(Height(height)).unwrap_or(false);
        let is_sound = |id| check(history, id, home_of(history, id), Depth::Full) == Verdict::Sound;
        if !(height.next().0..=last.0).all(is_in_log)
            && !cut.is_some_and(|it| is_sound(FileId::chunk(&it)))
        {
            return false;
        }
        height = last;
    }
    true
}

/// A chunk's cut, if the write log has all of its blocks.
pub(crate) fn cut_to_remake(store: &Store, history: &History, id: FileId) -> Option<Cut> {
    let cut = history.table().get(id.number).ok()?.filter(|cut| FileId::chunk(cut) == id)?;
    let mut heights = (cut.first_height.0..=cut.last_height.0).map(Height);
    heights.all(|it| store.holds_block(it)).then_some(cut)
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
    let mut heights = [cut.last_height.0].into_iter().chain(start.next().0..cut.last_height.0);
    heights.all(|it| store.sound_block(Height(it)).is_some()).then_some((cut, start))
}
