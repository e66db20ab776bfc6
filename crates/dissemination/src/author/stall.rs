//! Whether ordering has stopped, as it does while a leader is replaced (D4).
//!
//! That says nothing about how much the network can carry. Batches that are certified meanwhile
//! are work done, and an author that waited instead would have a backlog to send afterwards.

use std::time::Duration;

use tidewater_protocol::{Block, Timestamp, Uptime};

use crate::limits::Limits;

/// Several blocks' time, with three batch intervals for committees whose blocks are rarer.
const MIN_SILENCE: Duration = Duration::from_millis(300);

/// Empty blocks are left out, since a recovery commits one before it orders anything.
#[derive(Default)]
pub(crate) struct Stall {
    /// The timestamps of the last block that was committed, and of the last that was executed.
    committed: Timestamp,
    executed: Timestamp,
    heard_at: Uptime,
    is_on: bool,
}

impl Stall {
    pub fn is_on(&self) -> bool {
        self.is_on
    }

    pub fn block_committed(&mut self, now: Uptime, block: &Block) {
        if !block.certificates().is_empty() {
            (self.committed, self.heard_at) = (block.timestamp(), now);
        }
    }

    pub fn block_executed(&mut self, block: &Block) {
        self.executed = block.timestamp();
    }

    /// While execution has work left, it is what our batches wait for.
    pub fn review(&mut self, now: Uptime, limits: &Limits) {
        let silence = MIN_SILENCE.max(3 * limits.batch_interval);
        self.is_on = self.committed <= self.executed && now.since(self.heard_at) > silence;
    }
}
