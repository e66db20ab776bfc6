//! What the client risks beyond the windows that endpoints have earned.
//!
//! Windows alone get every transfer through, but grow only by rounds of receipts. A client that
//! has just lost its validator would wait several of them, while other clients take all the room.
//! Liars can make these stakes small, and so cost those rounds, but no more than that (C3).

use std::time::Duration;

/// The most transfers that are ever staked at once.
const MOST_STAKED: usize = 4000;
/// While others are busy, one that refuses nothing is as likely a censor, and is trusted with this many.
const MOST_ON_TRUST_IN_A_CROWD: usize = 16;
/// A busy endpoint is offered its share again over this time, so that a refusal comes early.
const STRETCH_TIME: Duration = Duration::from_millis(500);
/// Under a lasting overload, one transfer for this many receipts tries for more room.
const RECEIPTS_PER_STRETCH: usize = 10;

#[derive(Debug)]
pub(super) struct Stakes {
    /// How many endpoints are honest, at least.
    honest_count: usize,
    /// In receipts.
    savings: usize,
}

impl Stakes {
    const MOST_SAVINGS: usize = MOST_STAKED * RECEIPTS_PER_STRETCH;

    pub fn new(honest_count: usize) -> Self {
        Self { honest_count: honest_count.max(1), savings: Self::MOST_SAVINGS }
    }

    /// With this many each, the honest endpoints would hold all `open` transfers.
    pub fn share(&self, open: usize) -> usize {
        open.min(MOST_STAKED).div_ceil(self.honest_count)
    }

    /// How many an endpoint may hold that has neither earned a receipt nor refused.
    pub fn on_trust(share: usize, is_crowded: bool) -> usize {
        if is_crowded { share.min(MOST_ON_TRUST_IN_A_CROWD) } else { share }
    }

    /// How far a busy endpoint's window is stretched once it has refused nothing for `calm`.
    pub fn stretch(&self, share: usize, calm: Duration) -> usize {
        if self.savings < RECEIPTS_PER_STRETCH {
            return 0;
        }
        let part = calm.div_duration_f64(STRETCH_TIME).min(1.0);
        (share as f64 * part * part) as usize
    }

    pub fn pay_for_stretch(&mut self) {
        self.savings -= RECEIPTS_PER_STRETCH;
    }

    pub fn save_receipt(&mut self) {
        self.savings = Self::MOST_SAVINGS.min(self.savings + 1);
    }
}
