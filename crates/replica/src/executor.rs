//! Running committed blocks through the ledger, and storing what came of them.
//!
//! A block may have to stop part way, at a batch that cannot be read or at a full disk. It goes
//! on from there when it is given again. Readers see none of it until all of it is stored.

use std::sync::Arc;

use tidewater_ledger::{ExecutedBatch, ExecutedBlock, Instruction};
use tidewater_protocol::{Block, Certificate, Digest, Position, codec};
use tidewater_storage::Error;
use tidewater_validator::{Executed, Execution};

use crate::Prepared;
use crate::record::{BatchRecord, Record, SealedRun};
use crate::shared::{Shared, unless_fatal};
use crate::snapshot::{Pinned, Schedule};

/// Executes blocks, in order.
pub struct Executor {
    shared: Arc<Shared>,
    /// The hash of the last finished block's record.
    last_record: Digest,
    schedule: Schedule,
    /// The block that had to stop.
    interrupted: Option<Progress>,
}

/// The batches of one block that have gone through the ledger.
struct Progress {
    first_position: Position,
    next_position: Position,
    executed: Vec<ExecutedBatch>,
    records: Vec<BatchRecord>,
}

impl Executor {
    pub(crate) fn new(shared: Arc<Shared>, last_record: Digest, schedule: Schedule) -> Self {
        Self { shared, last_record, schedule, interrupted: None }
    }

    /// Executes `block` if it is the next, and otherwise ignores it.
    pub fn execute(&mut self, block: impl Into<Prepared>) -> Result<Option<Execution>, Error> {
        let Prepared { block, batches: prepared } = block.into();
        let height = block.height();
        if height != self.shared.executed_height().next() {
            return Ok(None);
        }
        let mut progress = self.interrupted.take().unwrap_or_else(|| self.begin(&block));
        if let Some(lost) = self.apply_batches(&block, &prepared, &mut progress) {
            self.interrupted = Some(progress);
            return Ok(Some(Execution::Blocked { height, lost }));
        }
        let batches = std::mem::take(&mut progress.executed);
        let executed = ExecutedBlock::new(&block, progress.first_position, batches);
        let Some(record) = unless_fatal(self.store(&block, &executed, &progress.records))? else {
            self.interrupted = Some(Progress { executed: executed.into_batches(), ..progress });
            return Ok(Some(Execution::Blocked { height, lost: Vec::new() }));
        };
        self.last_record = record;
        Ok(Some(Execution::Done(self.finish(block, executed))))
    }

    fn begin(&self, block: &Block) -> Progress {
        let mut ledger = self.shared.ledger.write();
        ledger.begin_block(block);
        let first_position = ledger.head().next_position();
        Progress {
            first_position,
            next_position: first_position,
            executed: vec![],
            records: vec![],
        }
    }

    /// Applies the batches that are still to do. If it has to stop, it says which are lost.
    fn apply_batches(
        &self,
        block: &Block,
        prepared: &[Vec<Instruction>],
        progress: &mut Progress,
    ) -> Option<Vec<Certificate>> {
        let certificates = block.certificates();
        for index in progress.records.len()..certificates.len() {
            if let Some(instructions) = prepared.get(index) {
                self.apply(instructions, progress);
            } else if let Some(instructions) = self.shared.instructions(&certificates[index]) {
                self.apply(&instructions, progress);
            } else {
                return Some(self.lost_among(&certificates[index..]));
            }
        }
        None
    }

    fn lost_among(&self, certificates: &[Certificate]) -> Vec<Certificate> {
        let is_lost = |certificate: &&Certificate| {
            let read = self.shared.store.batch(certificate.statement.digest());
            matches!(read, Ok(None) | Err(Error::Damaged { .. }))
        };
        certificates.iter().filter(is_lost).cloned().collect()
    }

    fn apply(&self, instructions: &[Instruction], progress: &mut Progress) {
        let lines = self.shared.ledger.write().apply(instructions);
        let ids = instructions.iter().map(|instruction| instruction.id);
        let executed = ExecutedBatch::new(progress.next_position, ids, &lines);
        progress.next_position = progress.next_position + executed.entries().len() as u64;
        progress.records.push(BatchRecord::new(&executed, &lines));
        progress.executed.push(executed);
    }

    /// Stages the runs that the block seals and then its record, whose hash it returns. None of
    /// it needs a sync: what a crash takes away is made again from the last snapshot.
    fn store(
        &self,
        block: &Block,
        executed: &ExecutedBlock,
        batches: &[BatchRecord],
    ) -> Result<Digest, Error> {
        let runs = self.shared.ledger.read().runs_sealed_by(block);
        for run in &runs {
            self.shared.store.put_ids(run.bucket.0, &run.entries)?;
        }
        let record_bytes = codec::encode(&Record {
            results: *executed.results(),
            previous: self.last_record,
            sealed: runs.iter().map(SealedRun::of).collect(),
            batches: batches.to_vec(),
        });
        let digest = Digest::blake3(&record_bytes);
        self.shared.store.put_execution(block.height(), record_bytes)?;
        Ok(digest)
    }

    fn finish(&mut self, block: Arc<Block>, executed: ExecutedBlock) -> Executed {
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
        ledger.finish_block(results);
        ledger.finalize();
        if is_snapshot_due && let Some(capture) = ledger.pin() {
            *self.shared.pinned.lock() = Some(Pinned { capture, record: self.last_record });
        }
        Executed { results, is_certified: certified.is_some() }
    }
}
