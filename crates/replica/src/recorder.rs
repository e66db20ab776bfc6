//! Hashing a batch's results and encoding its lines, which need no ledger and take as long as
//! applying it. In a large block, another thread does that while the executor applies the next batch.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::collections::VecDeque;

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tidewater_history::BatchRecord;
use tidewater_ledger::{ExecutedBatch, Instruction, Line};
use tidewater_protocol::{Block, Position};

/// A block with fewer transfers takes under a millisecond, which is not worth waking a thread.
const LARGE_BLOCK_TRANSFERS: u64 = 2_000;

/// A batch that the ledger has applied.
pub(crate) struct Applied<'a> {
    pub first_position: Position,
    pub instructions: Cow<'a, [Instruction]>,
    pub lines: Vec<Line>,
}

impl Applied<'_> {
    fn record(self) -> (ExecutedBatch, BatchRecord) {
        let ids = self.instructions.iter().map(|instruction| instruction.id);
        let batch = ExecutedBatch::new(self.first_position, ids, &self.lines);
        let record = BatchRecord::new(&batch, &self.lines);
        (batch, record)
    }
}

#[derive(Default)]
pub(crate) struct Recorder {
    /// One thread, from the first large block on. `None` if the system would not start it.
    helper: OnceCell<Option<ThreadPool>>,
}

impl Recorder {
    /// Draws the block's batches on this thread, and gives what came of them, in order.
    pub fn record<'a>(
        &self,
        block: &Block,
        batches: impl Iterator<Item = Applied<'a>>,
    ) -> (Vec<ExecutedBatch>, Vec<BatchRecord>) {
        let transfers: u64 = block.batches().iter().map(|it| u64::from(it.transfer_count)).sum();
        let Some(helper) = (transfers >= LARGE_BLOCK_TRANSFERS).then(|| self.helper()).flatten()
        else {
            return batches.map(Applied::record).unzip();
        };
        let (waiting, done) = (Mutex::new(VecDeque::new()), Mutex::new(Vec::new()));
        let record_next = || {
            let (index, batch): (usize, Applied) = waiting.lock().pop_front()?;
            let recorded = batch.record();
            done.lock().push((index, recorded));
            Some(())
        };
        helper.in_place_scope(|scope| {
            for batch in batches.enumerate() {
                waiting.lock().push_back(batch);
                scope.spawn(|_| _ = record_next());
            }
            while record_next().is_some() {}
        });
        let mut done = done.into_inner();
        done.sort_unstable_by_key(|&(index, _)| index);
        done.into_iter().map(|(_, recorded)| recorded).unzip()
    }

    fn helper(&self) -> Option<&ThreadPool> {
        let builder = || ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "results".into());
        self.helper.get_or_init(|| builder().build().ok()).as_ref()
    }
}
