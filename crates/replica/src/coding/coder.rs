//! Making this validator's pieces of each cut that is due, from its own copy (W20).

use std::sync::Arc;
use std::time::Duration;

use tidewater_history::FileId;
use tidewater_protocol::{CutNumber, Keep};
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
}

impl Coder {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared, sweep: Sweep::default(), retry_at: Duration::ZERO }
    }

    /// Does one step. Call it about ten times a second, and again at once unless nothing was due. An
    /// error that is not fatal is the archive's, and that work is tried again later. `now` is by any
    /// clock that never goes back.
    pub fn step(&mut self, now: Duration) -> Result<CodingWork, Error> {
        let shared = self.shared.clone();
        let Some(archive) = shared.archive().filter(|_| !shared.duty().pieces.is_empty()) else {
            return Ok(CodingWork::None);
        };
        let has_coded = self.retry_at <= now && self.code_next(now)?;
        Ok(match self.sweep.step(&shared, archive, now)? {
            CodingWork::None if has_coded => CodingWork::Other,
            work => work,
        })
    }

    fn code_next(&mut self, now: Duration) -> Result<bool, Error> {
        let Shared { history, doubts, coding, .. } = &*self.shared;
        let (duty, number) = {
            let state = coding.0.lock();
            (state.duty, state.next)
        };
        let cut = self.shared.found(history.table().get(CutNumber(number)));
        let Some(cut) = cut.filter(|it| duty.of(it) != Keep::Copy) else { return Ok(false) };
        let id = FileId::chunk(&cut);
        self.retry_at = now + RETRY;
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
