//! Writing one chunk after another, for the cutter to finish their cuts.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::{Cut, CutNumber};
use tidewater_storage::Error;

use super::chunking::Chunking;
use crate::checkpoint::Step;
use crate::shared::{Shared, unless_fatal};
use crate::uncut::LONGEST_CUT;

/// What the chunker and the cutter tell each other. No other lock is taken while this one is held.
pub(super) struct Between {
    /// The due cuts whose chunks are written, still without their checkpoints' hashes.
    pub chunked: VecDeque<Cut>,
    /// About how much a checkpoint writes.
    pub checkpoint_bytes: u64,
}

/// Writes chunks in short steps, close behind execution.
pub struct Chunker {
    shared: Arc<Shared>,
    chunking: Chunking,
    between: Arc<Mutex<Between>>,
}

impl Chunker {
    pub(super) fn new(shared: Arc<Shared>, next: CutNumber, between: Arc<Mutex<Between>>) -> Self {
        Self { chunking: Chunking::new(next, shared.head()), shared, between }
    }

    /// Does one step. Call it again at once while it returns `true`, and otherwise after a rest.
    pub fn step(&mut self) -> Result<bool, Error> {
        let has_advanced = unless_fatal(self.advance())? == Some(true);
        let checkpoint_bytes = self.between.lock().checkpoint_bytes;
        self.shared
            .store
            .reserve_for_cut(self.chunking.owed_bytes(&self.shared) + checkpoint_bytes);
        Ok(has_advanced)
    }

    /// How much it has written of the open chunk since the last call.
    pub fn take_written_bytes(&mut self) -> usize {
        std::mem::take(&mut self.chunking.written_bytes)
    }

    /// How far it is behind, as a share of how far it may be. Beyond that, it would soon have to read
    /// batches from the disk, hold up execution, or count as hung.
    pub fn backlog(&self) -> f64 {
        let (fill, uncut) = (self.shared.store.cache_fill(), self.shared.uncut.read());
        let lag = self.chunking.lag(&uncut).div_duration_f64(LONGEST_CUT / 2);
        lag.max(fill).max(uncut.is_awaited.into())
    }

    /// How long that rest is.
    pub fn rest(&self) -> Duration {
        let is_cut_due = !self.shared.uncut.read().due.is_empty();
        super::rest(&self.shared, is_cut_due)
    }

    fn advance(&mut self) -> Result<bool, Error> {
        match self.chunking.step(&self.shared)? {
            Step::Complete(cut) => {
                let mut uncut = self.shared.uncut.write();
                let last = uncut.at_height(cut.last_height).expect("its cut is due").results;
                uncut.chunked = cut.last_height;
                drop(uncut);
                self.chunking = Chunking::new(cut.number.next(), last);
                self.between.lock().chunked.push_back(cut);
                Ok(true)
            }
            step => Ok(matches!(step, Step::Advanced)),
        }
    }
}
