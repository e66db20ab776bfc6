//! A review compares listings of the shelf and the archive with the table, and then reads (W15).
//!
//! It reads the write log, the sheets, and all chunks and state or a sample. Last it asks whether the
//! archive could rebuild the validator (A6). One follows every start
//! and every trouble, one comes before a peer's turn at maintenance, and one every ten minutes. That
//! last kind lists only a share of a long history, so that its work does not grow.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tidewater_history::{Archive, FileId, FileKind, GROUP_CUTS, Lack, at_once};
use tidewater_protocol::{Cut, CutNumber, Timestamp};
use tidewater_storage::Error;

use super::RETRY;
use super::check::{Depth, Verdict, check, check_pieces, home_of, reads_back};
use super::scrub::ROUNDS_PER_MAX_AGE;
use crate::doubts::{Cause, Demands};
use crate::shared::{Shared, unless_fatal};

const INTERVAL: Duration = Duration::from_secs(600);
/// Unless it is urgent, a review waits this many times as long as the last one took. Any peer can
/// ask for one.
const REST_FACTOR: u32 = 3;
/// How many of the older groups a routine review lists. Those of ten years take three days of turns.
const ROUTINE_GROUPS: u64 = 64;
/// With so many listings at once, a bucket of ten years takes a few minutes.
const GROUPS_AT_ONCE: usize = 16;
/// How many chunks a sample reads in.
const SAMPLED_CHUNKS: u64 = 256;
/// A history up to this size is read in full, which takes under a second.
const FULL_READ_BYTES: u64 = 256 << 20;
/// For a turn it is read in full for up to a minute, if a fast disk would get through in that time.
const FULL_READ_BYTES_FOR_TURN: u64 = 24 << 30;
const LONGEST_FULL_READ: Duration = Duration::from_secs(60);
/// A step that fails so often in a row has met no passing error.
const MOST_FAILURES: u32 = 3;

#[derive(Default)]
pub(super) struct Reviewer {
    current: Option<Review>,
    retry_at: Duration,
    rested_at: Duration,
    /// How often in a row the current step has failed.
    failures: u32,
    last_state: LastState,
    /// How many reviews have ended, and how many cuts the last one knew.
    count: u64,
    known_cuts: u64,
}

/// The last file of state that has been read in each place, and the last archived copy of a local chunk.
#[derive(Default)]
struct LastState {
    local: Option<FileId>,
    archived: Option<FileId>,
    copy: Option<FileId>,
}

impl LastState {
    fn in_the_archive(&mut self, kind: FileKind) -> &mut Option<FileId> {
        if kind == FileKind::Chunk { &mut self.copy } else { &mut self.archived }
    }
}

struct Review {
    meets: Demands,
    is_for_turn: bool,
    began_at: Duration,
    /// The same by the ledger's clock.
    date: Timestamp,
    /// Later cuts are read back by the cutter.
    cut_count: u64,
    /// The cuts that the review before it knew, and has counted in `history_bytes`.
    known_cuts: u64,
    history_bytes: u64,
    /// The groups that are left to list, ascending.
    groups: Vec<u64>,
    listed: usize,
    /// The chunks of those groups that the shelf has.
    local: Vec<FileId>,
    stage: Stage,
}

enum Stage {
    Segments(Vec<u64>),
    /// The files of checkpoints that are left to read.
    State(Vec<FileId>),
    /// What the shelf has. It was listed first, because chunks leave it.
    Listing(BTreeSet<FileId>),
    /// The cuts below `end` are left.
    Reading {
        end: u64,
        in_full_until: Duration,
    },
    /// The files of the archive's base, and its copies of local chunks, that are left to read.
    Base(Vec<FileId>),
    Done,
}

impl Reviewer {
    pub fn step(&mut self, shared: &Shared, now: Duration) -> Result<bool, Error> {
        if self.current.is_none() {
            self.current = self.begin_if_due(shared, now);
        }
        let may_go_on = self.retry_at <= now && shared.doubts.has_room();
        let Some(review) = self.current.as_mut().filter(|_| may_go_on) else { return Ok(false) };
        let advanced = review.advance(shared, &mut self.last_state, now);
        self.failures = if advanced.is_ok() { 0 } else { self.failures.saturating_add(1) };
        if let (Err(error), MOST_FAILURES) = (&advanced, self.failures) {
            tracing::warn!(%error, "cannot review history, so it is not whole");
            shared.doubts.on_stuck();
        }
        if unless_fatal(advanced)?.is_none() {
            // The wait is no work, so it earns no rest.
            (self.retry_at, review.began_at) = (now + RETRY, review.began_at + RETRY);
        } else if let Stage::Done = review.stage {
            shared.doubts.on_reviewed(review.meets, review.history_bytes, review.date);
            (self.count, self.known_cuts) = (self.count + 1, review.cut_count);
            let rest = now.saturating_sub(review.began_at) * REST_FACTOR;
            (self.rested_at, self.current) = (now + rest.min(INTERVAL), None);
        }
        Ok(self.retry_at <= now)
    }

    fn begin_if_due(&self, shared: &Shared, now: Duration) -> Option<Review> {
        let (meets, met) = shared.doubts.demands();
        let is_for_turn = meets.turn != met.turn;
        // Only reviews read the write log, so they must keep up with the scrub.
        let (date, round) =
            (shared.head().timestamp, shared.store.options().max_scrub_age / ROUNDS_PER_MAX_AGE);
        let is_stale = shared.doubts.reviewed_since().is_some_and(|it| date.since(it) > round);
        let due_at =
            self.rested_at + if is_for_turn || is_stale { Duration::ZERO } else { INTERVAL };
        let (is_urgent, cut_count) = (meets.urgent != met.urgent, shared.history.table().count());
        let unlisted = if is_urgent || is_for_turn { 0 } else { self.known_cuts };
        (is_urgent || due_at <= now).then(|| Review {
            meets,
            is_for_turn,
            began_at: now,
            date,
            cut_count,
            known_cuts: self.known_cuts,
            history_bytes: shared.doubts.history_bytes(),
            groups: groups_to_list(unlisted..cut_count, self.count),
            listed: 0,
            local: Vec::new(),
            stage: Stage::Segments(shared.store.segments()),
        })
    }
}

impl Review {
    /// After an error that is not fatal, the same step is tried again.
    fn advance(
        &mut self,
        shared: &Shared,
        last_state: &mut LastState,
        now: Duration,
    ) -> Result<(), Error> {
        let Shared { store, history, doubts, .. } = shared;
        let archive = history.archive();
        match &mut self.stage {
            Stage::Segments(left) if let Some(&segment) = left.last() => {
                store.check_segment(segment)?;
                left.pop();
            }
            Stage::Segments(_) => self.stage = Stage::State(list_state(shared, last_state.local)?),
            Stage::State(left) if let Some(&file) = left.last() => {
                left.pop();
                // It may have left meanwhile.
                if !reads_back(history, file) && shared.checkpoints.name(file) {
                    doubts.raise(history, file, Cause::FailedCheck);
                }
                last_state.local = Some(file);
            }
            Stage::State(_) => {
                check_small_files(shared, &self.groups)?;
                self.stage = Stage::Listing(history.shelf().list()?.into_iter().collect());
            }
            Stage::Listing(local) if !self.groups.is_empty() => {
                // Each may put a thousand files in doubt, so many are listed at once only while all is well.
                let is_well = self.listed > 1 && doubts.files().is_empty();
                let first =
                    self.groups.len().saturating_sub(if is_well { GROUPS_AT_ONCE } else { 1 });
                let list = |&group: &u64| list_group(shared, group, self.cut_count, local);
                let cuts = at_once(&self.groups[first..], list)?.concat();
                doubts.on_listing(cuts[0].first_height.0 - 1);
                self.local.extend(cuts.iter().map(FileId::chunk).filter(|it| local.contains(it)));
                let new = cuts.iter().filter(|cut| cut.number.0 >= self.known_cuts);
                self.history_bytes += new.map(|cut| cut.chunk_size_bytes).sum::<u64>();
                self.listed += self.groups.drain(first..).count();
            }
            Stage::Listing(_) => {
                let most =
                    if self.is_for_turn { FULL_READ_BYTES_FOR_TURN } else { FULL_READ_BYTES };
                let time = LONGEST_FULL_READ * u32::from(self.history_bytes <= most);
                self.stage = Stage::Reading { end: self.cut_count, in_full_until: now + time };
            }
            // From here on an outage is passed over. The stages before have met it, if history depends
            // on the archive.
            Stage::Reading { end: 0, .. } => {
                doubts.on_history_passed(self.meets);
                let base = archive.map(|it| inspect(shared, it, &self.local)).transpose();
                let mut due = Vec::new();
                if let Some(base) = unless_fatal(base)?.flatten() {
                    due = next_turn(&self.local.drain(..).collect(), last_state.copy);
                    due.extend(next_turn(&base, last_state.archived));
                }
                self.stage = Stage::Base(due);
            }
            Stage::Base(left) if let Some((&file, archive)) = left.last().zip(archive) => {
                left.pop();
                match unless_fatal(archive.gives_back(file))? {
                    Some(true) => {}
                    Some(false) if file.kind == FileKind::Chunk => history.note_unarchived([file]),
                    Some(false) => history.standing().note([Lack::File(file)]),
                    None => left.clear(),
                }
                *last_state.in_the_archive(file.kind) = Some(file);
            }
            Stage::Base(_) | Stage::Done => self.stage = Stage::Done,
            Stage::Reading { end, in_full_until } if now < *in_full_until => {
                read(shared, *end - 1, Depth::Full)?;
                *end -= 1;
            }
            Stage::Reading { end, .. } => {
                let stride = self.cut_count.div_ceil(SAMPLED_CHUNKS).min(*end);
                let choice = now.as_micros() as u64;
                read(shared, *end - 1 - choice % stride, Depth::Probe(choice))?;
                *end -= stride;
            }
        }
        Ok(())
    }
}

/// Reads the files that name all others, with the sheets of these `groups`.
fn check_small_files(shared: &Shared, groups: &[u64]) -> Result<(), Error> {
    let Shared { store, history, doubts, .. } = shared;
    store.mend_identity()?;
    store.mend_handovers()?;
    shared.find_base().inspect_err(|_| doubts.on_outage())?;
    let is_due = |it: &FileId| groups.binary_search(&(it.number.0 / GROUP_CUTS)).is_ok();
    for sheet in history.table().sheets().into_iter().filter(is_due) {
        if !reads_back(history, sheet) {
            doubts.raise(history, sheet, Cause::Unlisted);
        }
    }
    Ok(())
}

/// Notes what the archive lacks for a rebuild, or of the `local` chunks. Returns the files of its base.
fn inspect(
    shared: &Shared,
    archive: &Archive,
    local: &[FileId],
) -> Result<BTreeSet<FileId>, Error> {
    let history = &shared.history;
    let inventory = history.standing().inspect(archive, history.table())?;
    let Some((base, files)) = inventory.base else { return Ok(BTreeSet::new()) };
    let older = Vec::from_iter(local.iter().copied().filter(|it| it.number <= base));
    let group = |id: &FileId| id.number.0 / GROUP_CUTS;
    for chunks in older.chunk_by(|one, other| group(one) == group(other)) {
        let listed = archive.list_chunks(group(&chunks[0]))?;
        history.note_unarchived(chunks.iter().copied().filter(|it| !listed.contains(it)));
    }
    Ok(files.into_iter().collect())
}

/// The groups of these cuts, and those of the older ones whose turn it is.
fn groups_to_list(cuts: Range<u64>, turn: u64) -> Vec<u64> {
    let first = cuts.start / GROUP_CUTS;
    let stride = first.div_ceil(ROUTINE_GROUPS).next_power_of_two();
    let older = (turn % stride..first).step_by(stride as usize);
    older.chain(first..cuts.end.div_ceil(GROUP_CUTS)).collect()
}

/// Puts the checkpoints' unlisted files in doubt, and returns those to read, last first. If they are
/// too many for one review, they take turns.
fn list_state(shared: &Shared, last_read: Option<FileId>) -> Result<Vec<FileId>, Error> {
    let Shared { store, history, doubts, checkpoints, .. } = shared;
    let own = checkpoints.up_to(shared.executed_height());
    own.iter().try_for_each(|it| checkpoints.read_back(store, it.height()).map(drop))?;
    let files = BTreeSet::from_iter(own.iter().flat_map(|it| it.files()).copied());
    let listed = BTreeSet::from_iter(history.shelf().names(FileKind::State)?);
    let is_lost =
        |it: FileId| !listed.contains(&FileId { size_bytes: 0, ..it }) && checkpoints.name(it);
    for &file in files.iter().filter(|&&it| is_lost(it)) {
        doubts.raise(history, file, Cause::FailedCheck);
    }
    Ok(next_turn(&files, last_read))
}

/// A round goes from new to old. The other way it would never end, since cuts add files faster than
/// reviews read them.
fn next_turn(files: &BTreeSet<FileId>, last_read: Option<FileId>) -> Vec<FileId> {
    let (left, done): (Vec<_>, Vec<_>) = files.iter().rev().partition(|&&it| Some(it) < last_read);
    let within = |size_bytes: &mut u64, file: FileId| {
        (std::mem::replace(size_bytes, *size_bytes + file.size_bytes) < FULL_READ_BYTES)
            .then_some(file)
    };
    let mut due: Vec<_> = left.into_iter().chain(done).scan(0, within).collect();
    due.reverse();
    due
}

/// Puts those of a group's chunks in doubt whose copy or pieces are unlisted, and returns its cuts. The
/// archive is asked for copies only if the shelf lacks any.
fn list_group(
    shared: &Shared,
    group: u64,
    cut_count: u64,
    local: &BTreeSet<FileId>,
) -> Result<Vec<Cut>, Error> {
    let Shared { history, doubts, .. } = shared;
    let numbers = group * GROUP_CUTS..cut_count.min((group + 1) * GROUP_CUTS);
    let cuts = numbers.map(|number| cut(shared, number)).collect::<Result<Vec<_>, _>>()?;
    let chunks = cuts.iter().map(FileId::chunk);
    let mut lacking =
        Vec::from_iter(chunks.clone().filter(|it| !local.contains(it) && !history.is_spare(*it)));
    if let Some(archive) = history.archive().filter(|_| !lacking.is_empty()) {
        let archived = archive.list_chunks(group).inspect_err(|_| doubts.on_outage())?;
        lacking.retain(|id| !archived.contains(id) || history.shelf().has(*id));
    }
    let coded = Vec::from_iter(chunks.filter(|&it| !shared.pieces_due(it).is_empty()));
    if let Some(archive) = history.archive() {
        let unlisted = archive.without_pieces(&coded, shared.duty().pieces);
        lacking.extend(unlisted.inspect_err(|_| doubts.on_outage())?);
    }
    lacking.into_iter().for_each(|id| doubts.raise(history, id, Cause::Unlisted));
    Ok(cuts)
}

/// Reads the chunk of a cut, and puts it in doubt if that fails. If it is already, repair reads it.
pub(super) fn read(shared: &Shared, number: u64, depth: Depth) -> Result<FileId, Error> {
    let (Shared { history, doubts, .. }, id) = (shared, FileId::chunk(&cut(shared, number)?));
    if doubts.is_suspect(id) {
        doubts.raise(history, id, Cause::Unread);
        return Ok(id);
    }
    let place = home_of(history, id);
    let copy = (!history.is_spare(id)).then(|| check(history, id, place, depth));
    let unsound = copy.filter(|it| *it != Verdict::Sound && !history.is_spare(id));
    match unsound.unwrap_or_else(|| check_pieces(shared, id, depth)) {
        Verdict::Outage => {
            doubts.on_outage();
            return Err(Error::Unavailable("the archive is out of reach".into()));
        }
        // Otherwise the archiver has just deleted the local copy.
        Verdict::Lacking if place == home_of(history, id) => {
            tracing::warn!(file = id.name(), ?place, "found a chunk that is not whole");
            doubts.raise(history, id, Cause::FailedCheck);
        }
        Verdict::Lacking => return read(shared, number, depth),
        Verdict::Sound => {}
    }
    Ok(id)
}

fn cut(shared: &Shared, number: u64) -> Result<Cut, Error> {
    Ok(shared.history.table().get(CutNumber(number))?.expect("the table only grows"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn w15_routine_reviews_of_ten_years_list_few_groups_each_and_all_within_four_days() {
        let mut listed = BTreeSet::new();
        for (turn, known) in (0..4 * 144).zip((32_000_000..).step_by(60)) {
            let groups = groups_to_list(known..known + 60, turn);
            assert!(groups.len() <= 66 && groups.contains(&((known + 59) / GROUP_CUTS)));
            listed.extend(groups);
        }
        assert!((0..32_000_000 / GROUP_CUTS).all(|group| listed.contains(&group)));
    }

    /// Keys stay for ever, while all other files are replaced between two reviews.
    #[test]
    fn w15_old_files_of_state_keep_their_turn_however_fast_new_ones_come() {
        let file = |number| FileId {
            kind: FileKind::State,
            number: CutNumber(number),
            hash: Default::default(),
            size_bytes: FULL_READ_BYTES / 10,
        };
        let (mut last_read, mut reads) = (None, [0; 30]);
        for review in 1..=20 {
            let files = (0..30).chain(review * 100..review * 100 + 50).map(file).collect();
            for due in next_turn(&files, last_read).into_iter().rev() {
                reads.get_mut(due.number.0 as usize).into_iter().for_each(|count| *count += 1);
                last_read = Some(due);
            }
        }
        assert!(reads.iter().all(|&count| count >= 2), "{reads:?}");
    }
}
