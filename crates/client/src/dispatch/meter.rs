//! Whether this client offers more than one validator can put in batches of its own (F2).

use std::time::{Duration, Instant};

use tidewater_protocol::Parameters;

/// The part of an author's rate cap that one client may fill. The rest is for other clients.
const PART_OF_CAP: f64 = 0.8;
/// A burst may run this far ahead of that rate.
const BURST: Duration = Duration::from_millis(300);

/// A leaky bucket that every transfer fills, wherever it then goes.
#[derive(Debug)]
pub(super) struct Meter {
    parameters: Parameters,
    empty_at: Instant,
}

impl Meter {
    pub fn new(parameters: &Parameters, now: Instant) -> Self {
        Self { parameters: parameters.clone(), empty_at: now }
    }

    pub fn add(&mut self, size_bytes: usize, now: Instant) {
        let cost = self.parameters.time_to_author(size_bytes).div_f64(PART_OF_CAP);
        // It holds a little more than a burst, so it stays over while the rate does.
        self.empty_at = (self.empty_at.max(now) + cost).min(now + BURST + super::TICK);
    }

    pub fn is_over(&self, now: Instant) -> bool {
        self.empty_at > now + BURST
    }
}
