//! Making this validator's pieces of each cut that is due, from its own copy (W20).

use std::sync::Arc;
use std::time::Duration;

use tidewater_history::{Archive, FileId, GROUP_CUTS};
use tidewater_protocol::{Cut, CutNumber, Keep, PieceSet};
use tidewater_storage::Error;

use super::sweep::Sweep;
use crate::doubts::Cause;
use crate::repair::{RETRY, keep_pieces};
use crate::shared::Shared;

/// What a step of the [`Coder`] did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CodingWork {
    /// Nothing is due.
    None,
    /// It deleted the copies of a chunk.
    Dropped,
    /// Anything else.
    Other,
}

/// Codes old history and drops its copies, in steps that wait for the archive.
pub struct Coder {
    shared: Arc<Shared>,
    sweep: Sweep,
    retry_at: Duration,
    /// There has been room for the pieces of the cuts below this.
    has_room_below: u64,
}

impl Coder {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared, sweep: Sweep::default(), retry_at: Duration::ZERO, has_room_below: 0 }
    }

    /// Does one step. Call it about ten times a second, and again at once unless nothing was due. An
    /// error that is not fatal is the archive's, and that work is tried again later. `now` is by any
    /// clock that never goes back.
    pub fn step(&mut self, now: Duration) -> Result<CodingWork, Error> {
        let shared = self.shared.clone();
        let Some(archive) = shared.history.archive().filter(|_| !shared.duty().pieces.is_empty())
        else {
            return Ok(CodingWork::None);
        };
        let has_coded = self.retry_at <= now && self.code_next(archive, now)?;
        Ok(match self.sweep.step(&shared, archive, now)? {
            CodingWork::None if has_coded => CodingWork::Other,
            work => work,
        })
    }

    fn code_next(&mut self, archive: &Archive, now: Duration) -> Result<bool, Error> {
        let Shared { history, doubts, coding, .. } = &*self.shared;
        let (duty, number) = {
            let state = coding.0.lock();
            (state.duty, state.next)
        };
        let cut = self.shared.found(history.table().get(CutNumber(number)));
        let Some(cut) = cut.filter(|it| duty.of(it) != Keep::Copy) else { return Ok(false) };
        let id = FileId::chunk(&cut);
        self.retry_at = now + RETRY;
        if self.has_room_below <= number && duty.of(&cut) == Keep::Both {
            let next = |it: &Cut| self.shared.found(history.table().get(it.number.next()));
            let step = std::iter::successors(Some(cut), next);
            let step = Vec::from_iter(
                step.take_while(|it| duty.of(it) == Keep::Both).map(|it| FileId::chunk(&it)),
            );
            require_room(archive, &step, duty.pieces)?;
            self.has_room_below = number + step.len() as u64;
        }
        let root = keep_pieces(&self.shared, id, duty.pieces)?;
        if root.is_none() {
            // Repair fetches a copy. If the cut is coded already, it makes the pieces too.
            let may_pass = number < duty.coded && doubts.has_room();
            if !may_pass {
                doubts.raise(history, id, Cause::Unread);
                return Ok(false);
            }
        }
        let mut state = coding.0.lock();
        if state.next == number && duty.pieces.covers(state.duty.pieces) {
            state.next += 1;
            match root {
                Some(root) => _ = state.roots.insert(number, root),
                None => doubts.raise(history, id, Cause::FailedCheck),
            }
        }
        self.retry_at = now;
        Ok(true)
    }
}

/// A step that cannot be finished would only take room from payments.
fn require_room(archive: &Archive, step: &[FileId], pieces: PieceSet) -> Result<(), Error> {
    let count = pieces.iter().count();
    if archive.require_room_for_pieces(step.iter().copied(), count).is_ok() {
        return Ok(());
    }
    // Some may have been stored before a restart.
    let mut left = Vec::new();
    for group in step.chunk_by(|_, next| !next.number.0.is_multiple_of(GROUP_CUTS)) {
        left.extend(archive.without_pieces(group, pieces)?);
    }
    if left.is_empty() { Ok(()) } else { archive.require_room_for_pieces(left, count) }
}
