//! What the client may send to busy endpoints beyond their windows (F4).
//!
//! Windows alone get every transfer through, but grow only by rounds of receipts. A client that
//! has just lost its validator would wait several of them, while other clients take all the room.

use std::time::Duration;

/// The budget, in transfers, when it is full.
const MAX_TRANSFERS: usize = 4000;
/// One receipt in this many adds a transfer to it.
const RECEIPTS_PER_TRANSFER: usize = 10;
/// An endpoint is offered its share over this time, so that a refusal comes early.
const RAMP: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct RetryBudget {
    receipts: usize,
}

impl RetryBudget {
    pub const FULL: Self = Self { receipts: MAX_TRANSFERS * RECEIPTS_PER_TRANSFER };

    /// By how many transfers a window may be exceeded once it has refused nothing for `calm`.
    pub fn excess(&self, share: usize, calm: Duration) -> usize {
        let part = calm.div_duration_f64(RAMP).min(1.0);
        ((share as f64 * part * part) as usize).min(self.receipts / RECEIPTS_PER_TRANSFER)
    }

    pub fn spend(&mut self) {
        self.receipts -= RECEIPTS_PER_TRANSFER;
    }

    /// A large client has handed in a transfer (F2). A full budget is only a moment of its traffic.
    /// Without this it would need many rounds to win back the room that it had before a stall.
    pub fn add_transfer(&mut self) {
        self.receipts = Self::FULL.receipts.min(self.receipts + RECEIPTS_PER_TRANSFER);
    }

    pub fn earn(&mut self) {
        self.receipts = Self::FULL.receipts.min(self.receipts + 1);
    }
}
