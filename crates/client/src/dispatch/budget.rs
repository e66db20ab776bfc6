//! How many transfers that were refused as busy may be sent again.
//!
//! Each transfer backs off by itself, but a large backlog still comes back several times as fast as
//! the network can take it, and even a refusal costs a validator CPU. So retries are paid for with
//! receipts.

use std::time::Instant;

/// Enough that a short busy spell never waits for the budget.
const MOST_SAVED: f64 = 20_000.0;
/// More than one, so that a backlog takes up capacity as it becomes free.
const PER_RECEIPT: f64 = 1.5;
/// For a client that gets no receipts at all.
const PER_SECOND: f64 = 500.0;

pub(super) struct RetryBudget {
    saved: f64,
    counted_at: Instant,
}

impl RetryBudget {
    pub fn new(now: Instant) -> Self {
        Self { saved: MOST_SAVED, counted_at: now }
    }

    pub fn on_receipt(&mut self) {
        self.earn(PER_RECEIPT);
    }

    /// Pays for one retry, if it can.
    pub fn spend(&mut self, now: Instant) -> bool {
        let elapsed = now - std::mem::replace(&mut self.counted_at, now);
        self.earn(PER_SECOND * elapsed.as_secs_f64());
        let can_pay = self.saved >= 1.0;
        self.saved -= f64::from(can_pay);
        can_pay
    }

    fn earn(&mut self, retries: f64) {
        self.saved = (self.saved + retries).min(MOST_SAVED);
    }
}
