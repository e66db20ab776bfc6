//! Making cuts: each one's chunk, its checkpoint if it has one, and then its row in the table (E13).
//!
//! None is skipped. A full disk or a lost batch makes the cutter wait where it is, and after a
//! restart execution brings the same cut due again. A cut that the table has already is only
//! compared.

mod chunking;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidewater_history::Tail;
use tidewater_protocol::{Block, Cut, CutNumber, Digest, Seal};
use tidewater_storage::Error;

use self::chunking::Chunking;
use crate::shared::{Shared, unless_fatal};
use crate::snapshot::{self, Step, Taking};
use crate::uncut::DueCut;

/// Writes chunks and checkpoints in short steps.
pub struct Cutter {
    shared: Arc<Shared>,
    /// The table after the last finished cut. The shared table may be further on, after a restart.
    tail: Tail,
    /// The blocks of the last batch lifetime before that cut, and one more.
    recent: Vec<Arc<Block>>,
    chunking: Chunking,
    /// The due cuts whose chunks are written, still without their checkpoints' hashes.
    chunked: VecDeque<Cut>,
    taking: Option<Taking>,
    /// The size of the last checkpoint.
    checkpoint_bytes: u64,
    /// Whether the last finished cut has yet to be [taken](Self::take_seal).
    has_new_cut: bool,
}

impl Cutter {
    pub(crate) fn new(
        shared: Arc<Shared>,
        tail: Tail,
        recent: Vec<Arc<Block>>,
        checkpoint_bytes: u64,
    ) -> Self {
        let chunking = Chunking::new(CutNumber(tail.count()), shared.head());
        let (chunked, taking) = Default::default();
        Self {
            shared,
            tail,
            recent,
            chunking,
            chunked,
            taking,
            checkpoint_bytes,
            has_new_cut: false,
        }
    }

    pub(crate) fn recent(&self) -> &[Arc<Block>] {
        &self.recent
    }

    /// Does one step. Call it about ten times a second, and again at once while it returns `true`.
    pub fn step(&mut self) -> Result<bool, Error> {
        let is_chunking = unless_fatal(self.step_chunk())? == Some(true);
        let owed_bytes = self.chunking.owed_bytes(&self.shared);
        self.shared.store.reserve_for_cut(owed_bytes + self.checkpoint_bytes);
        let is_finishing = unless_fatal(self.step_oldest(is_chunking))? == Some(true);
        Ok(is_chunking || is_finishing)
    }

    /// The seal of the cut that the last step has synced, if any. The validator must be told.
    pub fn take_seal(&mut self) -> Option<Seal> {
        std::mem::take(&mut self.has_new_cut).then(|| self.shared.newest_seal())?
    }

    /// How long to rest after a step that had nothing to do. Ask before [`Self::take_seal`]. Around
    /// a cut it is short: a validator that is catching up reaches the next one at once.
    pub fn rest(&self) -> Duration {
        let is_pacing = self.taking.is_some() && !self.shared.uncut.read().is_awaited;
        Duration::from_millis(if self.has_new_cut || (self.is_cut_due() && !is_pacing) {
            5
        } else {
            100
        })
    }

    /// Whether any cut is due and not finished.
    pub fn is_cut_due(&self) -> bool {
        !self.shared.uncut.read().due.is_empty()
    }

    /// Finishes every due cut without a rest, and says whether it could.
    pub fn finish_due_cuts(&mut self) -> Result<bool, Error> {
        self.shared.uncut.write().is_awaited = true;
        while self.step()? {}
        Ok(!self.is_cut_due())
    }

    fn step_chunk(&mut self) -> Result<bool, Error> {
        match self.chunking.step(&self.shared)? {
            Step::Complete(cut) => {
                let mut uncut = self.shared.uncut.write();
                let last = uncut.at_height(cut.last_height).expect("its cut is due").results;
                self.chunking = Chunking::new(cut.number.next(), last);
                self.chunked.push_back(cut);
                uncut.chunked = cut.last_height;
                Ok(true)
            }
            step => Ok(matches!(step, Step::Advanced)),
        }
    }

    /// Works on the oldest due cut. A checkpoint that is in no hurry lets the chunk go first.
    fn step_oldest(&mut self, is_chunking: bool) -> Result<bool, Error> {
        let Some(due) = self.shared.uncut.read().due.front().cloned() else { return Ok(false) };
        let chunked = self.chunked.front().copied();
        // Execution does not wait for a commit's sync, but a start needs the commit beside the cut.
        let is_known = self.tail.count() < self.shared.history.table().count();
        let cut = chunked.filter(|_| is_known || due.last.height <= self.shared.durable_height());
        let cut = if let Some(checkpoint) = self.unwritten_checkpoint(&due) {
            let Some(cut) = cut.map(|cut| Cut { checkpoint, ..cut }) else { return Ok(false) };
            self.shared.history.table().append([cut])?;
            cut
        } else if is_chunking && !snapshot::must_hurry(&self.shared, &due.last) {
            return Ok(false);
        } else {
            match self.step_checkpoint(&due, cut)? {
                Step::Complete(cut) => cut,
                step => return Ok(matches!(step, Step::Advanced)),
            }
        };
        self.finish(&due, cut);
        Ok(true)
    }

    /// The hash of the checkpoint that the oldest due cut names, unless that has to be written.
    fn unwritten_checkpoint(&self, due: &DueCut) -> Option<Digest> {
        if due.capture.is_none() {
            return Some(self.tail.newest().expect("the first cut makes one").checkpoint);
        }
        // A replay of chunks writes only the newest, and only if ordering could start from it.
        let table = self.shared.history.table();
        let known = self.shared.found(table.get(CutNumber(self.tail.count())))?.checkpoint;
        let is_wanted = table.newest().is_some_and(|newest| newest.checkpoint == known)
            && self.shared.anchor(due.last.height).is_ok();
        (!is_wanted).then_some(known)
    }

    fn step_checkpoint(&mut self, due: &DueCut, cut: Option<Cut>) -> Result<Step<Cut>, Error> {
        let mut taking = match self.taking.take() {
            Some(taking) => taking,
            None => Taking::begin(&self.shared, due, self.recent_at(due))?,
        };
        let step = taking.step(&self.shared, &self.tail, cut)?;
        if let Step::Complete(cut) = step {
            // The row comes first, so that no checkpoint names a sheet that was never written.
            self.shared.history.table().append([cut])?;
            self.checkpoint_bytes = taking.publish(&self.shared.store)?;
            tracing::info!(height = cut.last_height.0, "took a snapshot");
        } else {
            self.taking = Some(taking);
        }
        Ok(step)
    }

    fn recent_at(&self, DueCut { last, lifetime, .. }: &DueCut) -> Vec<Arc<Block>> {
        let uncut = self.shared.uncut.read();
        let newer = uncut.blocks.iter().map(|record| &record.block);
        let all = self.recent.iter().chain(newer.take_while(|it| it.height() <= last.height));
        let mut blocks: Vec<_> = all.cloned().collect();
        let old = blocks.partition_point(|it| it.timestamp() + *lifetime < last.timestamp);
        blocks.split_off(old.saturating_sub(1))
    }

    fn finish(&mut self, due: &DueCut, cut: Cut) {
        (self.recent, self.taking) = (self.recent_at(due), None);
        self.has_new_cut = true;
        self.tail.push(cut);
        self.chunked.pop_front();
        if let Some(capture) = &due.capture {
            self.shared.ledger.write().unpin(capture);
        }
        let _forgotten = self.shared.uncut.write().finish_oldest();
        tracing::debug!(number = cut.number.0, height = cut.last_height.0, "made a cut");
    }
}
