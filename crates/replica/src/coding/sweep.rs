//! Dropping the copies of coded chunks (W18).
//!
//! A sweep lists the cuts from the first on, and then keeps up with the coding. It keeps nothing on disk.
//! Another begins each day, or soon after a failure, and finds what was left or has come back.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_history::{Archive, FileId, GROUP_CUTS, Lack, Place};
use tidewater_protocol::CutNumber;
use tidewater_storage::Error;

use super::CodingWork;
use crate::repair::RETRY;
use crate::shared::Shared;

const INTERVAL: Duration = Duration::from_secs(24 * 3_600);
/// The rest after a failure doubles up to this. A bucket may forbid deleting for years.
const LONGEST_REST: Duration = Duration::from_secs(256);

#[derive(Default)]
pub(super) struct Sweep {
    /// The cuts below this have been listed.
    listed: u64,
    /// The copies among them that are still to go.
    due: BTreeSet<FileId>,
    again_at: Duration,
    rest: Duration,
    rested_at: Duration,
    /// What the archive had stored when the base was last looked for, and how many cuts were coded.
    looked_at: Option<(u64, u64)>,
    /// Whether an inventory has been taken since the copies that are due were listed.
    is_inspected: bool,
    /// A rebuild needs no chunk below this, once these files of its checkpoint have been read back.
    base: (u64, Vec<FileId>),
}

impl Sweep {
    pub fn step(
        &mut self,
        shared: &Shared,
        archive: &Archive,
        now: Duration,
    ) -> Result<CodingWork, Error> {
        if now < self.rested_at {
            return Ok(CodingWork::None);
        }
        let work = self.advance(shared, archive);
        match work {
            Ok(CodingWork::None) if self.again_at <= now => {
                (self.listed, self.again_at) = (0, now + INTERVAL);
            }
            Ok(CodingWork::Dropped) => self.rest = Duration::ZERO,
            Ok(_) => {}
            Err(_) => {
                self.due.clear();
                self.rest = (self.rest * 2).clamp(RETRY, LONGEST_REST);
                (self.rested_at, self.again_at, self.looked_at) = (now + self.rest, now, None);
            }
        }
        work
    }

    fn advance(&mut self, shared: &Shared, archive: &Archive) -> Result<CodingWork, Error> {
        let Shared { history, doubts, coding, .. } = shared;
        let (duty, epoch, passed, spare_below) = {
            let state = coding.0.lock();
            (state.duty, state.epoch, state.next, state.spare_below())
        };
        let stored = Some((archive.stored_count(), duty.coded));
        let is_short = spare_below.min(self.base.0) < duty.coded || self.looked_at.is_none();
        if is_short && self.looked_at != stored && self.due.is_empty() {
            let base =
                shared.find_base()?.map(|(cut, files)| (cut.next().0, files)).unwrap_or_default();
            if base.0 != self.base.0 {
                self.base = base;
            }
            self.looked_at = stored;
        }
        self.listed = history.take_stray().map_or(self.listed, |it| it.0.min(self.listed));
        let sound = doubts.first_unsound_cut();
        let end = spare_below.min(self.base.0).min(passed).min(sound);
        if self.due.is_empty() && self.listed < end {
            let needed = first_for_a_start(shared)?.min(first_for_repeats(shared)?);
            return self.list(shared, archive, end.min(needed));
        }
        self.due.retain(|it| it.number.0 < spare_below);
        self.listed = self.listed.min(spare_below);
        if let Some(&file) = self.base.1.last().filter(|_| !self.due.is_empty()) {
            if !archive.reads_back(file)? {
                history.standing().note([Lack::File(file)]);
                return Err(Error::damaged(&file.name(), 0));
            }
            self.base.1.pop();
            return Ok(CodingWork::Other);
        }
        if self.due.is_empty() || history.standing().reached_epoch() < Some(epoch) {
            return Ok(CodingWork::None);
        }
        if !self.is_inspected {
            self.is_inspected = shared.find_base().map(|_| true)?;
            return Ok(CodingWork::Other);
        }
        let chunk = self.due.pop_first().expect("one is due");
        shared.drop_copies(archive, chunk, &[Place::Shelf, Place::Archive])?;
        Ok(CodingWork::Dropped)
    }

    /// Lists the next cuts of one group, below `end`.
    fn list(&mut self, shared: &Shared, archive: &Archive, end: u64) -> Result<CodingWork, Error> {
        let group = self.listed / GROUP_CUTS;
        let numbers = self.listed..end.min((group + 1) * GROUP_CUTS);
        if numbers.is_empty() {
            return Ok(CodingWork::None);
        }
        let archived = BTreeSet::from_iter(archive.list_chunks(group)?.iter().map(|it| it.hash));
        for number in numbers {
            let chunk = shared.history.table().get(CutNumber(number))?.as_ref().map(FileId::chunk);
            self.due.extend(
                chunk.filter(|it| archived.contains(&it.hash) || shared.history.shelf().has(*it)),
            );
            self.listed = number + 1;
        }
        self.is_inspected = false;
        Ok(CodingWork::Other)
    }
}

/// Clients may still repeat the transfers of the cuts from this one on, and must not wait for pieces.
fn first_for_repeats(shared: &Shared) -> Result<u64, Error> {
    if !shared.store.options().copies_outlast_deadlines {
        return Ok(u64::MAX);
    }
    let lifetime = shared.durable.epochs().newest().parameters().max_deadline_ahead();
    let first = shared.history.table().by_time(shared.head().timestamp - lifetime)?;
    Ok(first.map_or(u64::MAX, |cut| cut.number.0))
}

/// A start may fall back on the data folder's oldest checkpoint, and replay the cuts from this one on.
fn first_for_a_start(shared: &Shared) -> Result<u64, Error> {
    let own = shared.checkpoints.up_to(shared.executed_height());
    let Some(oldest) = own.iter().map(|it| it.height()).min() else { return Ok(0) };
    Ok(shared.history.table().by_height(oldest)?.map_or(0, |cut| cut.number.next().0))
}
