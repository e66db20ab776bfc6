//! Runs old blocks through a new replica, with the calls of a validator that is catching up.

use std::sync::Arc;
use std::time::Instant;

use tidewater_history::{Archiver, Work};
use tidewater_protocol::{
    Batch, Block, BlockResults, CertifiedResults, Commit, Epochs, Governance, Handover, Height,
    Verified,
};
use tidewater_replica::Replica;
use tidewater_validator::{Assignment, Carryover, Executed, Execution, Write};

use crate::{Error, OldLog, Progress, Stage};

/// How much is written with one sync.
const GROUP_BYTES: usize = 16 << 20;
const GROUP_WRITES: usize = 4096;

/// The first block that cannot be replayed, although the old program had come further.
#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
#[display(
    "this member's history has a gap: block {_0} or one of its batches cannot be read, in the data \
     folder or in the archive"
)]
pub struct Gap(pub Height);

/// A block that waits for its group to be written, with what the old program made of it.
struct Due {
    block: Arc<Block>,
    signed: Option<CertifiedResults>,
    own: Option<BlockResults>,
}

pub(crate) struct Replay<'a> {
    replica: Replica,
    /// A long history does not fit in the data folder.
    archiver: Option<(Archiver, Instant)>,
    log: &'a mut OldLog,
    progress: &'a mut dyn FnMut(Progress),
    writes: Vec<Write>,
    size_bytes: usize,
    due: Vec<Due>,
    /// What follows the last executed block, if that ends its epoch.
    handover: Option<Box<Handover>>,
}

impl<'a> Replay<'a> {
    pub fn new(
        mut replica: Replica,
        archiver: Option<Archiver>,
        log: &'a mut OldLog,
        progress: &'a mut dyn FnMut(Progress),
    ) -> Result<Self, Error> {
        let head = replica.reader.head();
        if log.own_results(head.height)?.is_some_and(|own| own != head) {
            return Err(Error::Abandoned(head.height));
        }
        log.learn(replica.reader.epochs());
        let (handover, epochs) = (replica.restored.handover.take(), log.epochs().clone());
        let (writes, size_bytes, due) = Default::default();
        let archiver = archiver.map(|archiver| (archiver, Instant::now()));
        let mut replay =
            Self { replica, archiver, log, progress, writes, size_bytes, due, handover };
        replay.enter(&epochs).map(|()| replay)
    }

    pub fn head(&self) -> BlockResults {
        self.replica.reader.head()
    }

    pub fn epochs(&self) -> Epochs {
        self.replica.reader.epochs()
    }

    pub fn governance(&self) -> Arc<Governance> {
        self.replica.reader.governance()
    }

    /// The handover that the ledger has reached, unless a quorum is known to have signed it.
    pub fn unsigned_handover(&self) -> Option<&Handover> {
        self.handover.as_deref().filter(|it| it.epoch > self.replica.executor.epoch())
    }

    /// Stores the handovers that the replica lacks.
    pub fn enter(&mut self, epochs: &Epochs) -> Result<(), Error> {
        let lacking = epochs.handovers_after(self.replica.executor.epoch());
        if !lacking.is_empty() {
            self.writes.push(Write::Handovers(lacking.into()));
            self.write()?;
            self.replica.executor.enter_epoch(Carryover::default())?;
        }
        Ok(())
    }

    /// Replays the final blocks that follow the head, as far as the old log has them.
    pub fn run(&mut self) -> Result<(), Error> {
        // If the last run has filled the disk, this makes room.
        self.tend()?;
        let mut next = self.head().height.next();
        while self.unsigned_handover().is_none()
            && let Some((blocks, proof)) = self.log.final_blocks(next)?
        {
            next = next + blocks.len() as u64;
            let write = match proof {
                // The old program verified it, and only this validator can have written its record.
                Some(proof) => {
                    Write::Commit(Verified::assume(Commit { blocks: blocks.clone(), proof }))
                }
                None => Write::Blocks(blocks.clone()),
            };
            if !self.add(write, blocks, None)? {
                break;
            }
        }
        self.finish()
    }

    /// Where replay has stopped, if that is short of what the old program had executed.
    pub fn gap(&self) -> Option<Gap> {
        let head = self.head().height;
        (head < self.log.executed()).then_some(Gap(head.next()))
    }

    /// Executes blocks that the old log does not call final. It has all of their batches but `batch`.
    pub fn extend(&mut self, commit: Commit, batch: Option<Batch>) -> Result<(), Error> {
        let blocks = commit.blocks.clone();
        let is_complete = self.add(Write::Commit(Verified::assume(commit)), blocks, batch)?;
        self.finish()?;
        let is_done = is_complete || self.unsigned_handover().is_some();
        if is_done { Ok(()) } else { Err(Error::Lost(self.head().height.next())) }
    }

    /// Says whether all of the blocks' batches were found.
    fn add(
        &mut self,
        write: Write,
        blocks: Vec<Arc<Block>>,
        mut given: Option<Batch>,
    ) -> Result<bool, Error> {
        self.writes.push(write);
        for block in blocks {
            for header in block.batches() {
                let stored = self.log.batch(header.digest())?;
                let Some(batch) = stored.or_else(|| given.take()) else { return Ok(false) };
                self.size_bytes += batch.payload().len();
                self.writes.push(Write::Batch(batch));
                self.flush_if_full()?;
            }
            let height = block.height();
            let (signed, own) = (self.log.signed_results(height)?, self.log.own_results(height)?);
            self.due.push(Due { block, signed, own });
        }
        self.flush_if_full().map(|()| true)
    }

    fn flush_if_full(&mut self) -> Result<(), Error> {
        let is_full = self.size_bytes >= GROUP_BYTES || self.writes.len() >= GROUP_WRITES;
        if is_full { self.flush() } else { Ok(()) }
    }

    /// The second round stores the last signatures.
    fn finish(&mut self) -> Result<(), Error> {
        self.flush().and_then(|()| self.flush())
    }

    /// Old signatures are stored only once replay has confirmed them, so they go with the next group.
    fn flush(&mut self) -> Result<(), Error> {
        self.write()?;
        for Due { block, signed, own } in std::mem::take(&mut self.due) {
            // The executor ignores what was ordered beyond an epoch's last block (H1).
            let Some(Executed { results, handover, .. }) = self.execute(block)? else { break };
            let mut stored = own.into_iter().chain(signed.as_ref().map(|it| it.statement.results));
            let epochs = self.log.epochs();
            let ends_epoch =
                epochs.epoch_at(results.height) < epochs.epoch_at(results.height.next());
            if stored.any(|stored| stored != results) || (ends_epoch && handover.is_none()) {
                return Err(Error::Diverged(results.height));
            }
            self.handover = handover;
            self.writes.extend(signed.map(Verified::assume).map(Write::Results));
            let (done, total) = (results.height.0, self.log.executed().0);
            (self.progress)(Progress { stage: Stage::Replaying, done, total });
        }
        self.tend().map(drop)
    }

    fn write(&mut self) -> Result<(), Error> {
        self.size_bytes = 0;
        let answers = self.replica.writer.write(std::mem::take(&mut self.writes))?;
        if answers.iter().all(|written| written.synced) { Ok(()) } else { Err(Error::Full) }
    }

    fn execute(&mut self, block: Arc<Block>) -> Result<Option<Executed>, Error> {
        loop {
            let prepared = self.replica.reader.prepare(Assignment::Final(block.clone()));
            match self.replica.executor.execute(prepared)? {
                None => return Ok(None),
                Some(Execution::Done(executed)) => return Ok(Some(executed)),
                Some(_) if self.tend()? => {}
                Some(_) => return Err(Error::Full),
            }
        }
    }

    /// Does the work of a validator's other threads, and says whether there was any.
    fn tend(&mut self) -> Result<bool, Error> {
        let cutter = &mut self.replica.cutter;
        let mut has_worked = cutter.is_cut_due() & cutter.finish_due_cuts()?;
        while self.replica.keeper.step()? {
            has_worked = true;
        }
        // If the archive fails, the chunks stay here, and the validator copies them later.
        while let Some((archiver, began)) = &self.archiver
            && archiver.step(began.elapsed()).is_ok_and(|work| work != Work::None)
        {
            has_worked = true;
        }
        Ok(has_worked)
    }
}
