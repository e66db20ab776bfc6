//! How fast a backlog may leave, and for where.
//!
//! Even a refusal costs a validator CPU, so each endpoint is sent a backlog only at a rate that it
//! has earned: receipts raise it, refusals lower it, and it fades. That settles a little above what
//! the endpoint takes, and one that swallows transfers earns nothing. A *spare* budget pays for
//! trying endpoints that have earned nothing yet.

use std::time::{Duration, Instant};

use super::Slot;

/// A rate fades by a factor of e in this time.
const MEMORY: Duration = Duration::from_millis(1500);
/// Without refusals a rate is then three times that of the receipts, which takes up new capacity.
const RISE_PER_RECEIPT: f64 = 2.0;
/// With them it settles at about one refusal for three receipts, or fewer.
const FALL_PER_REFUSAL: f64 = 4.0;
/// What was not used is not saved up for longer than this, or it would leave as one burst.
const LONGEST_STEP: Duration = Duration::from_millis(100);

/// Enough that a single busy validator never makes its clients wait.
const MOST_SPARE: f64 = 20_000.0;
const SPARE_PER_RECEIPT: f64 = 0.1;
/// For a client that gets no receipts at all.
const SPARE_PER_SECOND: f64 = 200.0;
/// When the other validators are busy too, trying them soon stops.
const SPARE_PER_REFUSAL: f64 = 4.0;

#[derive(Clone)]
struct Allowance {
    per_s: f64,
    /// How many transfers may leave now.
    due: f64,
    paused_until: Instant,
}

pub(super) struct Allowances {
    by_slot: Vec<Allowance>,
    spare: f64,
    counted_at: Instant,
}

impl Allowances {
    pub fn new(endpoints: usize, now: Instant) -> Self {
        let nothing = Allowance { per_s: 0.0, due: 0.0, paused_until: now };
        Self { by_slot: vec![nothing; endpoints], spare: MOST_SPARE, counted_at: now }
    }

    pub fn on_receipt(&mut self, slot: Slot) {
        self.by_slot[slot].per_s += RISE_PER_RECEIPT;
        self.add_spare(SPARE_PER_RECEIPT);
    }

    pub fn on_refusal(&mut self, slot: Slot, paused_until: Instant, was_spare: bool) {
        let allowance = &mut self.by_slot[slot];
        allowance.per_s = (allowance.per_s - FALL_PER_REFUSAL).max(0.0);
        allowance.paused_until = allowance.paused_until.max(paused_until);
        if was_spare {
            self.add_spare(-SPARE_PER_REFUSAL);
        }
    }

    pub fn pass_time(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.counted_at, now);
        let fading = (-elapsed.div_duration_f64(MEMORY)).exp();
        let step_s = elapsed.min(LONGEST_STEP).as_secs_f64();
        for Allowance { per_s, due, paused_until } in &mut self.by_slot {
            *per_s *= fading;
            *due = if now < *paused_until { 0.0 } else { due.fract() + *per_s * step_s };
        }
        self.add_spare(SPARE_PER_SECOND * elapsed.as_secs_f64());
    }

    /// How many transfers this endpoint may be sent before time passes again.
    pub fn due(&self, slot: Slot) -> usize {
        self.by_slot[slot].due as usize
    }

    pub fn has_spare(&self) -> bool {
        self.spare >= 1.0
    }

    pub fn spend_spare(&mut self) {
        self.add_spare(-1.0);
    }

    fn add_spare(&mut self, transfers: f64) {
        self.spare = (self.spare + transfers).clamp(0.0, MOST_SPARE);
    }
}
