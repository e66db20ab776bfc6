//! What a restart costs a host, in the node's three steps: until it votes, until it executes, and its first review.

use std::ops::Range;

use tidewater_protocol::Height;
use tidewater_validator::Restored;

use super::cpu::Cpu;
use super::thread::Thread;
use super::{Next, costs};
use crate::event::Task;

/// The last part of the first step, in which the links come up.
const LINKING_US: f64 = 1e5;

#[derive(Default)]
pub struct Start {
    is_unlinked: bool,
    loaders: Range<usize>,
    /// How many threads are still loading the ledger.
    loading: usize,
    /// The costs of the blocks that wait for them.
    executions_us: Vec<f64>,
    /// The last block that it has found on its disk.
    stored: Height,
}

impl Start {
    pub fn new(cpu: &mut Cpu<Next>, loaders: Range<usize>, restored: &Restored) -> Self {
        cpu.push(Thread::Core.index(), costs::OPEN_US, Next::Opened);
        let newest = restored.newest.iter().flat_map(|commit| &commit.blocks);
        let last = restored.blocks().chain(newest).last();
        let stored = last.map(|block| block.height()).unwrap_or_default();
        let (loading, executions_us) = (loaders.len(), Vec::new());
        Self { is_unlinked: true, loaders, loading, executions_us, stored }
    }

    pub fn on_opened(&self, cpu: &mut Cpu<Next>) {
        for thread in self.loaders.clone() {
            cpu.push(thread, costs::LOAD_US / self.loaders.len() as f64, Next::Loaded);
        }
    }

    /// What it costs to read a block's batches back, if they are from before the start.
    pub fn reading_us(&self, height: Height, transfers: f64) -> f64 {
        if height <= self.stored { costs::READ_BACK_US_PER_TRANSFER * transfers } else { 0.0 }
    }

    /// Until its links are up, peers drop what they would push to it.
    pub fn is_unlinked(&mut self, cpu: &Cpu<Next>) -> bool {
        self.is_unlinked &= cpu.backlog_us(Thread::Core.index()) > LINKING_US;
        self.is_unlinked
    }

    /// Gives the executor a block, as soon as it has a ledger.
    pub fn execute(&mut self, cpu: &mut Cpu<Next>, cost_us: f64) {
        if self.loading > 0 {
            self.executions_us.push(cost_us);
        } else {
            cpu.push(Thread::Executor.index(), cost_us, Next::Finish(Task::Execute));
        }
    }

    /// One of the loading threads stands for the review's, which has the same priority.
    pub fn on_loaded(&mut self, cpu: &mut Cpu<Next>, reviewer: usize) {
        self.loading -= 1;
        if self.loading == 0 {
            cpu.charge(reviewer, costs::FIRST_REVIEW_US);
            std::mem::take(&mut self.executions_us)
                .into_iter()
                .for_each(|it| self.execute(cpu, it));
        }
    }
}
