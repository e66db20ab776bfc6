//! Running blocks through the ledger, and storing what came of the final ones.
//!
//! Every block is first executed tentatively, in memory: ahead of its commit if we have voted for
//! it (C6), and otherwise just after. Readers see none of it until it is committed and all of it is
//! stored. Tentative blocks are rolled back when another block is committed in their place.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_ledger::{ExecutedBatch, ExecutedBlock, Instruction};
use tidewater_protocol::{Block, BlockResults, Certificate, Digest, codec};
use tidewater_storage::Error;
use tidewater_validator::{Assignment, Executed, Execution};

use crate::Prepared;
use crate::record::{BatchRecord, Record, SealedRun};
use crate::shared::{Shared, unless_fatal};
use crate::snapshot::{Pinned, Schedule};

/// Executes blocks, in order.
pub struct Executor {
    shared: Arc<Shared>,
    schedule: Schedule,
    /// The ledger's tentative blocks, oldest first.
    tentative: VecDeque<Tentative>,
}

/// What came of a block that is not final yet.
struct Tentative {
    executed: ExecutedBlock,
    records: Vec<BatchRecord>,
}

impl Executor {
    pub(crate) fn new(shared: Arc<Shared>, schedule: Schedule) -> Self {
        Self { shared, schedule, tentative: VecDeque::new() }
    }

    /// Carries out an assignment. A committed block that is not the next is ignored.
    pub fn execute(&mut self, work: impl Into<Prepared>) -> Result<Option<Execution>, Error> {
        let Prepared { assignment, batches } = work.into();
        match assignment {
            Assignment::Tentative(block) => {
                Ok(Some(Execution::Tentative(self.speculate(&block, &batches))))
            }
            Assignment::Final(block) | Assignment::Confirm(block) => self.commit(block, &batches),
        }
    }

    /// A block too large to have been prepared whole is left until its commit, to bound memory.
    fn speculate(&mut self, block: &Block, prepared: &[Vec<Instruction>]) -> Option<BlockResults> {
        let parent = block.header().parent;
        if parent == self.shared.ledger.read().head().block {
            self.roll_back();
        }
        let can_run = parent == self.shared.ledger.read().tip().block
            && prepared.len() == block.certificates().len();
        can_run.then(|| self.run(block, prepared).ok()).flatten()
    }

    fn commit(
        &mut self,
        block: Arc<Block>,
        prepared: &[Vec<Instruction>],
    ) -> Result<Option<Execution>, Error> {
        let height = block.height();
        if height != self.shared.executed_height().next() {
            return Ok(None);
        }
        if self.tentative.front().is_none_or(|it| it.executed.results().block != block.digest()) {
            self.roll_back();
            if let Err(lost) = self.run(&block, prepared) {
                return Ok(Some(Execution::Blocked { height, lost }));
            }
        }
        let Some(record) = unless_fatal(self.store(&block, &self.tentative[0]))? else {
            return Ok(Some(Execution::Blocked { height, lost: Vec::new() }));
        };
        *self.shared.last_record.lock() = (height, record);
        Ok(Some(Execution::Done(self.finalize(block))))
    }

    /// Executes a child of the ledger's tip. If it has to stop, it says which batches are lost.
    fn run(
        &mut self,
        block: &Block,
        prepared: &[Vec<Instruction>],
    ) -> Result<BlockResults, Vec<Certificate>> {
        self.shared.ledger.write().begin_block(block);
        let first_position = self.shared.ledger.read().tip().next_position();
        let (mut position, mut batches, mut records) = (first_position, Vec::new(), Vec::new());
        for (index, certificate) in block.certificates().iter().enumerate() {
            let Some(instructions) = (prepared.get(index).map(Cow::from))
                .or_else(|| self.shared.instructions(certificate).map(Cow::from))
            else {
                self.roll_back();
                return Err(self.lost_among(&block.certificates()[index..]));
            };
            let lines = self.shared.ledger.write().apply(&instructions);
            let batch = ExecutedBatch::new(position, instructions.iter().map(|it| it.id), &lines);
            position = position + batch.entries().len() as u64;
            records.push(BatchRecord::new(&batch, &lines));
            batches.push(batch);
        }
        let executed = ExecutedBlock::new(block, first_position, batches);
        let results = *executed.results();
        self.shared.ledger.write().finish_block(results);
        self.tentative.push_back(Tentative { executed, records });
        Ok(results)
    }

    fn roll_back(&mut self) {
        self.tentative.clear();
        self.shared.ledger.write().roll_back();
    }

    fn lost_among(&self, certificates: &[Certificate]) -> Vec<Certificate> {
        let is_lost = |certificate: &&Certificate| {
            let read = self.shared.store.batch(certificate.statement.digest());
            matches!(read, Ok(None) | Err(Error::Damaged { .. }))
        };
        certificates.iter().filter(is_lost).cloned().collect()
    }

    /// Stages the runs that the block seals and then its record, whose hash it returns. None of
    /// it needs a sync: what a crash takes away is made again from the last snapshot.
    fn store(&self, block: &Block, outcome: &Tentative) -> Result<Digest, Error> {
        let runs = self.shared.ledger.read().runs_sealed_by(block);
        for run in &runs {
            self.shared.store.put_ids(run.bucket.0, &run.entries)?;
        }
        let record_bytes = codec::encode(&Record {
            results: *outcome.executed.results(),
            previous: self.shared.last_record.lock().1,
            sealed: runs.iter().map(SealedRun::of).collect(),
            batches: outcome.records.clone(),
        });
        let digest = Digest::blake3(&record_bytes);
        self.shared.store.put_marks(outcome.executed.results())?;
        self.shared.store.put_execution(block.height(), record_bytes)?;
        Ok(digest)
    }

    /// Shows the oldest tentative block to readers.
    fn finalize(&mut self, block: Arc<Block>) -> Executed {
        let executed = self.tentative.pop_front().expect("the block has been executed").executed;
        let (results, is_snapshot_due) = (*executed.results(), self.schedule.count(&block));
        let certified = self.shared.found(self.shared.store.results(results.height));
        {
            let mut fresh = self.shared.fresh.write();
            fresh.push(block, executed);
            if let Some(certified) = &certified {
                assert_eq!(
                    certified.statement.results, results,
                    "replay must give the same results"
                );
                fresh.certify(certified);
            }
        }

        let mut ledger = self.shared.ledger.write();
        ledger.finalize();
        if is_snapshot_due && let Some(capture) = ledger.pin() {
            let (_, record) = *self.shared.last_record.lock();
            *self.shared.pinned.lock() = Some(Pinned { capture, record });
        }
        Executed { results, is_certified: certified.is_some() }
    }
}
