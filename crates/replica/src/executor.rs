//! Running blocks through the ledger, and storing what came of the final ones.
//!
//! Every block is first executed tentatively, in memory: ahead of its commit if we have voted for
//! it (C6), and otherwise just after. Readers see none of it until it is committed and all of it is
//! stored. Tentative blocks are rolled back when another block is committed in their place.
//!
//! Nothing is executed on top of an epoch's last block, not even tentatively, until the next epoch
//! has been entered (H1). So the blocks that were ordered beyond it never have results to sign.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tidewater_ledger::{ExecutedBatch, ExecutedBlock, Instruction, Sighting};
use tidewater_protocol::{Block, BlockResults, Certificate, Digest, Epoch, Handover, codec};
use tidewater_storage::{Error, VotingEntry};
use tidewater_validator::{Assignment, Carryover, Executed, Execution, Restored};

use crate::record::{BatchRecord, Record};
use crate::shared::{Shared, unless_fatal};
use crate::snapshot::Schedule;
use crate::{Prepared, recovery};

/// Executes blocks, in order.
pub struct Executor {
    shared: Arc<Shared>,
    schedule: Schedule,
    /// The epoch of the validator that gives the assignments.
    epoch: Epoch,
    /// The ledger's tentative blocks, oldest first.
    tentative: VecDeque<Tentative>,
    /// The voting records of later epochs, which a start finds if a handover's file was lost.
    later_votes: Vec<VotingEntry>,
}

/// What came of a block that is not final yet.
struct Tentative {
    executed: ExecutedBlock,
    records: Vec<BatchRecord>,
    /// [`Shared::doubts`] before its batches were taken.
    doubts: u64,
}

impl Executor {
    pub(crate) fn new(
        shared: Arc<Shared>,
        schedule: Schedule,
        later_votes: Vec<VotingEntry>,
    ) -> Self {
        Self {
            epoch: shared.store.epoch(),
            shared,
            schedule,
            tentative: VecDeque::new(),
            later_votes,
        }
    }

    /// Whose assignments it carries out. Those of an earlier epoch must be dropped.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Moves on to the newest synced handover's epoch, and says what its validator starts from.
    pub fn enter_epoch(&mut self, mut carryover: Carryover) -> Result<Restored, Error> {
        self.roll_back();
        // Some are in the log already, by another author's batch.
        let is_executed = |id| matches!(self.shared.ledger.read().sight(&id), Sighting::At(_));
        carryover.transfers.retain(|transfer| !is_executed(transfer.id()));
        self.epoch = self.shared.store.epoch();
        let just_executed = self.shared.fresh.read().results();
        let voting_records = recovery::take_votes(&mut self.later_votes, self.epoch);
        Ok(Restored {
            voting_records,
            carryover,
            just_executed,
            ..recovery::restore(&self.shared, None)?
        })
    }

    /// Says how long [`Self::execute`] has just taken. A start would have to repeat that work, so
    /// after much of it a snapshot is taken (P6).
    pub fn count_time(&mut self, spent: Duration) {
        self.schedule.count_time(spent);
    }

    fn ends_our_epoch(&self, handover: Option<Handover>) -> bool {
        handover.is_some_and(|handover| handover.epoch > self.epoch)
    }

    /// Carries out an assignment. A committed block that is not the next is ignored.
    pub fn execute(&mut self, work: impl Into<Prepared>) -> Result<Option<Execution>, Error> {
        let Prepared { assignment, batches, doubts } = work.into();
        let doubts = doubts.unwrap_or_else(|| self.shared.doubts());
        let shared = self.shared.clone();
        let _turn = shared.turn.lock();
        match assignment {
            Assignment::Tentative(block) => {
                Ok(Some(Execution::Tentative(self.execute_tentatively(&block, &batches, doubts))))
            }
            Assignment::Final(block) | Assignment::Confirm(block) => {
                self.commit(block, &batches, doubts)
            }
        }
    }

    /// A block too large to have been prepared whole is left until its commit, to bound memory.
    fn execute_tentatively(
        &mut self,
        block: &Block,
        prepared: &[Vec<Instruction>],
        doubts: u64,
    ) -> Option<BlockResults> {
        let parent = block.header().parent;
        if parent == self.shared.ledger.read().head().block {
            self.roll_back();
        }
        let (tip, handover) = {
            let ledger = self.shared.ledger.read();
            (ledger.tip().block, ledger.tip_handover())
        };
        let can_run = parent == tip
            && !self.ends_our_epoch(handover)
            && prepared.len() == block.certificates().len();
        can_run.then(|| self.run(block, prepared, doubts).ok()).flatten()
    }

    fn commit(
        &mut self,
        block: Arc<Block>,
        prepared: &[Vec<Instruction>],
        doubts: u64,
    ) -> Result<Option<Execution>, Error> {
        let height = block.height();
        let is_beyond_last = self.ends_our_epoch(self.shared.ledger.read().head_handover());
        if height != self.shared.executed_height().next() || is_beyond_last {
            return Ok(None);
        }
        if block.header().parent != self.shared.ledger.read().head().block {
            return Err(Error::Forked(height - 1));
        }
        if self.tentative.front().is_none_or(|it| it.executed.results().block != block.digest()) {
            self.roll_back();
            if let Err(lost) = self.run(&block, prepared, doubts) {
                return Ok(Some(Execution::Blocked { height, lost }));
            }
        }
        if self.tentative[0].doubts != self.shared.doubts() {
            self.note_lost_batches(&block)?;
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
        doubts: u64,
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
        self.tentative.push_back(Tentative { executed, records, doubts });
        Ok(results)
    }

    /// A scrub cannot see the batches that execution holds ahead of their commit (W10).
    fn note_lost_batches(&self, block: &Block) -> Result<(), Error> {
        let store = &self.shared.store;
        for certificate in block.certificates() {
            let read = unless_fatal(store.durable_batch(certificate.statement.digest()))?;
            if read.flatten().is_none() {
                store.damage().add(block.height());
            }
        }
        Ok(())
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
        let buckets = self.shared.ledger.read().sealed_by(block);
        let sealed =
            self.shared.late_runs.store_or_keep(&self.shared.store, block.height(), buckets)?;
        let record_bytes = codec::encode(&Record {
            results: *outcome.executed.results(),
            previous: self.shared.last_record.lock().1,
            sealed,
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
        let local = || self.schedule.local(results.timestamp);
        // A new one would replace the snapshot that is being written.
        let is_free = !is_snapshot_due && !self.shared.is_taking.load(Ordering::Acquire);
        let progress = is_free.then(local).flatten();
        let certified = self.shared.found(self.shared.stored_signatures(results.height));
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
        if is_snapshot_due && self.schedule.is_last_local() {
            ledger.give_up_pin();
        }
        if (is_snapshot_due || progress.is_some()) && self.shared.pin(&mut ledger, progress) {
            self.schedule.on_taken(results.timestamp, progress.is_some());
        }
        *self.shared.progress.lock() = self.schedule.progress();
        let handover = ledger.head_handover().inspect(|it| self.compare_with_certified(it));
        let is_certified = certified.is_some_and(|it| it.statement.epoch == self.epoch);
        Executed { results, is_certified, handover: handover.map(Box::new) }
    }

    fn compare_with_certified(&self, ours: &Handover) {
        if let Some(certified) = self.shared.epochs.read().handovers_after(ours.epoch - 1).first() {
            assert_eq!(*ours, certified.statement, "this ledger has diverged from a quorum's");
        }
    }
}
