//! Running blocks through the ledger. It writes nothing to the disk: the cutter does.
//!
//! Every block is first executed tentatively: ahead of its commit if we have voted for it (C6), and
//! otherwise just after. Readers see none of it until it is committed. Tentative blocks are rolled
//! back when another block is committed in their place.
//!
//! Nothing is executed on top of an epoch's last block, not even tentatively, until the next epoch
//! has been entered (H1). So the blocks that were ordered beyond it never have results to sign.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_history::{BatchRecord, BlockRecord, EncodedLines};
use tidewater_ledger::{ExecutedBatch, ExecutedBlock, Instruction, Sighting};
use tidewater_protocol::{
    BatchHeader, Block, BlockResults, Epoch, Handover, Outcome, ValidatorIndex,
};
use tidewater_storage::{Error, VotingEntry};
use tidewater_validator::{Assignment, Carryover, Executed, Execution, Restored, Skipped};

use crate::recorder::{Applied, Recorder};
use crate::shared::Shared;
use crate::uncut::DueCut;
use crate::{Prepared, restoring};

/// Executes blocks, in order.
pub struct Executor {
    shared: Arc<Shared>,
    /// The epoch of the validator that gives the assignments.
    epoch: Epoch,
    /// The ledger's tentative blocks, oldest first.
    tentative: VecDeque<Tentative>,
    /// The voting records of later epochs, which a start finds if a handover's file was lost.
    later_votes: Vec<VotingEntry>,
    recorder: Recorder,
}

/// What came of a block that is not final yet.
struct Tentative {
    executed: ExecutedBlock,
    records: Vec<BatchRecord>,
    junk_bytes: Vec<(ValidatorIndex, u32)>,
    skipped: Skipped,
    ends_cut: bool,
}

impl Executor {
    pub(crate) fn new(shared: Arc<Shared>, later_votes: Vec<VotingEntry>) -> Self {
        let (epoch, recorder) = (shared.store.epoch(), Recorder::default());
        Self { shared, epoch, tentative: VecDeque::new(), later_votes, recorder }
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
        let voting_records = restoring::take_votes(&mut self.later_votes, self.epoch);
        Ok(Restored {
            voting_records,
            carryover,
            just_executed,
            ..restoring::restore(&self.shared, None)?
        })
    }

    fn ends_our_epoch(&self, handover: Option<Handover>) -> bool {
        handover.is_some_and(|handover| handover.epoch > self.epoch)
    }

    /// Carries out an assignment. A committed block that is not the next is ignored.
    pub fn execute(&mut self, work: impl Into<Prepared>) -> Result<Option<Execution>, Error> {
        let Prepared { assignment, batches } = work.into();
        let shared = self.shared.clone();
        let _turn = shared.turn.lock();
        match assignment {
            Assignment::Tentative(block) => {
                Ok(Some(Execution::Tentative(self.execute_tentatively(&block, &batches))))
            }
            Assignment::Final(block) | Assignment::Confirm(block) => self.commit(block, &batches),
        }
    }

    /// A block too large to have been prepared whole is left until its commit, to bound memory.
    fn execute_tentatively(
        &mut self,
        block: &Block,
        prepared: &[Vec<Instruction>],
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
            && prepared.len() == block.batches().len();
        can_run.then(|| self.run(block, prepared).ok()).flatten()
    }

    fn commit(
        &mut self,
        block: Arc<Block>,
        prepared: &[Vec<Instruction>],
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
            if let Err(lost) = self.run(&block, prepared) {
                return Ok(Some(Execution::Blocked { height, lost }));
            }
        }
        if self.tentative[0].ends_cut {
            let mut uncut = self.shared.uncut.write();
            uncut.is_awaited =
                !uncut.has_room_for_cut(&block, self.shared.store.options().unfinished_weight);
            if uncut.is_awaited {
                return Ok(Some(Execution::Blocked { height, lost: Vec::new() }));
            }
        }
        Ok(Some(Execution::Done(self.finalize(block))))
    }

    /// Executes a child of the ledger's tip. If it has to stop, it says which batches are lost.
    fn run(
        &mut self,
        block: &Block,
        prepared: &[Vec<Instruction>],
    ) -> Result<BlockResults, Vec<BatchHeader>> {
        self.shared.ledger.write().begin_block(block);
        let first_position = self.shared.ledger.read().tip().next_position();
        let (shared, mut position) = (&self.shared, first_position);
        let mut skipped = Skipped::default();
        let applied = block.batches().iter().enumerate().map_while(|(index, header)| {
            let instructions = (prepared.get(index).map(Cow::from))
                .or_else(|| shared.instructions(header).map(Cow::from))?;
            // Lines are large, so they go no further than this core's cache.
            let lines = shared.ledger.write().apply(&instructions);
            let ids = instructions.iter().map(|instruction| instruction.id);
            let entries = ExecutedBatch::entries_of(position, ids.clone(), &lines);
            if entries.len() < lines.len() {
                let expired = ids.filter(|id| id.deadline() < block.timestamp()).count();
                skipped.expired += expired as u32;
                skipped.repeats += (lines.len() - entries.len() - expired) as u32;
            }
            position = position + entries.len() as u64;
            Some(Applied { entries, lines: EncodedLines::new(&lines) })
        });
        let (batches, records) = self.recorder.record(applied);
        if batches.len() < block.batches().len() {
            self.roll_back();
            return Err(self.lost_among(&block.batches()[batches.len()..]));
        }
        let junk_bytes = block.batches().iter().zip(&batches).map(junk_bytes).collect();
        let executed = ExecutedBlock::new(block, first_position, batches);
        let results = *executed.results();
        let mut ledger = self.shared.ledger.write();
        ledger.finish_block(results);
        let ends_cut = ledger.tip_ends_cut();
        self.tentative.push_back(Tentative { executed, records, junk_bytes, skipped, ends_cut });
        Ok(results)
    }

    fn roll_back(&mut self) {
        self.tentative.clear();
        self.shared.ledger.write().roll_back();
    }

    fn lost_among(&self, headers: &[BatchHeader]) -> Vec<BatchHeader> {
        let is_lost = |header: &&BatchHeader| {
            let read = self.shared.store.batch(header.digest());
            matches!(read, Ok(None) | Err(Error::Damaged { .. }))
        };
        headers.iter().filter(is_lost).copied().collect()
    }

    /// Shows the oldest tentative block to readers, and hands it to the cutter.
    fn finalize(&mut self, block: Arc<Block>) -> Executed {
        let Tentative { executed, records, junk_bytes, skipped, ends_cut } =
            self.tentative.pop_front().expect("the block has been executed");
        self.shared.upcoming.on_executed(block.timestamp());
        let results = *executed.results();
        let certified = self.shared.found(self.shared.stored_signatures(results.height));
        {
            let mut fresh = self.shared.fresh.write();
            fresh.push(block.clone(), executed);
            if let Some(certified) = &certified {
                assert_eq!(
                    certified.statement.results, results,
                    "replay must give the same results"
                );
                fresh.certify(certified);
            }
        }

        let mut ledger = self.shared.ledger.write();
        let (mut uncut, governance) = (self.shared.uncut.write(), ledger.governance().clone());
        uncut.ids.extend(ledger.sealed_by(&block).into_iter().map(|ids| (ids.bucket, ids)));
        let books = ledger.book_pages(&block).into();
        uncut.blocks.push_back(Arc::new(BlockRecord { block, results, batches: records, books }));
        ledger.finalize();
        if ends_cut {
            uncut.due.push_back(DueCut {
                last: results,
                epoch: governance.epoch(),
                lifetime: governance.configuration().parameters.max_batch_lifetime(),
                capture: Arc::new(ledger.pin()),
                tree: Arc::default(),
            });
        }
        let handover = ledger.head_handover().inspect(|it| self.compare_with_certified(it));
        let is_certified = certified.is_some_and(|it| it.statement.epoch == self.epoch);
        let (handover, awaits_declarations) =
            (handover.map(Box::new), governance.awaits_declarations());
        Executed { results, is_certified, junk_bytes, skipped, awaits_declarations, handover }
    }

    fn compare_with_certified(&self, ours: &Handover) {
        if let Some(certified) =
            self.shared.durable.epochs().handovers_after(ours.epoch - 1).first()
        {
            assert_eq!(*ours, certified.statement, "this ledger has diverged from a quorum's");
        }
    }
}

/// Repeats, and transfers that were late or rejected, each taken to be of the batch's mean size.
fn junk_bytes((header, batch): (&BatchHeader, &ExecutedBatch)) -> (ValidatorIndex, u32) {
    let applied = batch.entries().iter().filter(|it| it.outcome == Outcome::Applied).count();
    let useful_part = applied as f64 / f64::from(header.transfer_count);
    (header.author, (f64::from(header.size_bytes) * (1.0 - useful_part)) as u32)
}
