//! The one budget for all that the client sends on a guess while room is scarce (F4, F6).
//!
//! It pays for transfers beyond a busy endpoint's window, and for repeats that go before first
//! attempts. A fault may spend it at once. A lasting overload gets only a tenth more.

use std::time::Duration;

use super::MIN_TIMEOUT;

/// The budget, in transfers, when it is full.
const MAX_TRANSFERS: usize = 8000;
/// So many new transfers and receipts add one transfer to it.
const CREDITS_PER_TRANSFER: usize = 10;

#[derive(Debug)]
pub(super) struct RetryBudget {
    credits: usize,
}

impl RetryBudget {
    pub const FULL: Self = Self { credits: MAX_TRANSFERS * CREDITS_PER_TRANSFER };

    /// By how many transfers a window may be exceeded once it has refused nothing for `calm`. The
    /// share is offered gradually, so that a refusal comes early.
    pub fn excess(&self, share: usize, calm: Duration) -> usize {
        let part = calm.div_duration_f64(MIN_TIMEOUT).min(1.0);
        ((share as f64 * part * part) as usize).min(self.credits / CREDITS_PER_TRANSFER)
    }

    pub fn spend(&mut self) {
        self.credits = self.credits.saturating_sub(CREDITS_PER_TRANSFER);
    }

    pub fn is_left(&self) -> bool {
        self.credits >= CREDITS_PER_TRANSFER
    }

    pub fn earn(&mut self) {
        self.credits = Self::FULL.credits.min(self.credits + 1);
    }
}
