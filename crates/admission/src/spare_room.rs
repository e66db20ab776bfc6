//! Room for transfers that their client could as well send elsewhere.
//!
//! A large bank may have to try its own validator first with ten times what that can put in its
//! batches. To check them all, hand them on and relay their receipts would take more CPU than the
//! validator has. A refusal costs a hash, and the bank's SDK then spreads them itself.

use std::time::Duration;

use tidewater_protocol::{Parameters, Uptime};

/// The validator has room to spare while it takes less than its rate cap divided by this.
const CAP_DIVISOR: u32 = 2;
/// How far intake may run ahead of that rate, and how long a burst is held against later transfers.
const BURST: Duration = Duration::from_millis(100);

/// A leaky bucket that every transfer fills.
pub(crate) struct SpareRoom {
    parameters: Parameters,
    empty_at: Uptime,
}

impl SpareRoom {
    pub fn new(parameters: &Parameters) -> Self {
        Self { parameters: parameters.clone(), empty_at: Uptime(0) }
    }

    /// How many of the transfers that have these sizes fit.
    pub fn count_fitting(&self, now: Uptime, sizes_bytes: impl Iterator<Item = usize>) -> usize {
        let starts = sizes_bytes.scan(self.empty_at.max(now), |empty_at, size_bytes| {
            Some(std::mem::replace(empty_at, *empty_at + self.cost(size_bytes)))
        });
        starts.take_while(|start| *start < now + BURST).count()
    }

    pub fn fill(&mut self, now: Uptime, sizes_bytes: impl Iterator<Item = usize>) {
        let cost: Duration = sizes_bytes.map(|size_bytes| self.cost(size_bytes)).sum();
        self.empty_at = (self.empty_at.max(now) + cost).min(now + 2 * BURST);
    }

    fn cost(&self, size_bytes: usize) -> Duration {
        self.parameters.time_to_author(size_bytes) * CAP_DIVISOR
    }
}
