//! Batches on their way to the disk: how many, and what to do when it is full (D15).

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_protocol::{Batch, Uptime};

use crate::Action;
use crate::action::Step;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Writes {
    unsynced_bytes: u64,
    most_unsynced_bytes: u64,
    /// When each unsynced write began, oldest first.
    started_at: VecDeque<Uptime>,
    /// Set from a failed write until one succeeds.
    is_full: bool,
    failed: Vec<Batch>,
    retry_at: Uptime,
}

impl Writes {
    pub fn new(most_unsynced_bytes: u64) -> Self {
        Self { most_unsynced_bytes, ..Self::default() }
    }

    pub fn is_disk_full(&self) -> bool {
        self.is_full
    }

    pub fn has_room(&self) -> bool {
        !self.is_full && self.unsynced_bytes < self.most_unsynced_bytes
    }

    pub fn oldest(&self) -> Option<Uptime> {
        self.started_at.front().copied()
    }

    pub fn start(&mut self, step: &mut Step, batch: Batch) {
        self.unsynced_bytes += batch.payload().len() as u64;
        self.started_at.push_back(step.now);
        step.out.push(Action::Store(batch));
    }

    pub fn succeeded(&mut self, batch: &Batch) {
        self.unsynced_bytes -= batch.payload().len() as u64;
        self.started_at.pop_front();
        self.is_full = !self.failed.is_empty();
    }

    pub fn failed(&mut self, now: Uptime, batch: Batch) {
        self.is_full = true;
        self.failed.push(batch);
        self.retry_at = now + RETRY_INTERVAL;
    }

    pub fn next_wake(&self) -> Uptime {
        if self.failed.is_empty() { Uptime::NEVER } else { self.retry_at }
    }

    pub fn retry(&mut self, step: &mut Step) {
        if self.next_wake() <= step.now {
            step.out.extend(self.failed.drain(..).map(Action::Store));
        }
    }
}
