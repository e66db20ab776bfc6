//! How much we may send before we are the network's busiest sender by too much (D16).
//!
//! Every batch that anyone authors raises the mean that a validator sends, and
//! earns us a multiple of that. Authoring a byte spends n-1, and handing it to
//! another author spends one.

use std::time::Duration;

use tidewater_protocol::Timestamp;

use crate::limits::Limits;

/// How many times the mean we allow ourselves to send.
const TIMES_THE_MEAN: f64 = 2.2;

/// Sending this little is never worth the delay of another hop.
const FREE_BYTES_PER_S: f64 = 250_000.0;

/// The payload that we may author before anything has been earned.
const OPENING_BYTES: f64 = 32_000.0;

/// Savings stop at what the rate cap lets us author in this time.
const SAVINGS: Duration = Duration::from_millis(500);

pub(crate) struct Allowance {
    /// In bytes on the wire. Negative when we had nobody to hand off to.
    balance_bytes: f64,
    updated_at: Timestamp,
}

impl Allowance {
    pub fn new(now: Timestamp, limits: &Limits) -> Self {
        Self { balance_bytes: OPENING_BYTES * limits.peer_count() as f64, updated_at: now }
    }

    /// The payload that we may author now.
    pub fn payload_bytes(&self, limits: &Limits) -> u64 {
        (self.balance_bytes / limits.peer_count().max(1) as f64) as u64
    }

    pub fn pass_time(&mut self, now: Timestamp, limits: &Limits) {
        self.add(limits, FREE_BYTES_PER_S * now.since(self.updated_at).as_secs_f64());
        self.updated_at = now;
    }

    /// Somebody, perhaps we, sent a batch to everyone.
    pub fn saw_batch(&mut self, limits: &Limits, payload_bytes: u64, live_validators: usize) {
        let mean_bytes = (payload_bytes * limits.peer_count()) as f64 / live_validators as f64;
        self.add(limits, TIMES_THE_MEAN * mean_bytes);
    }

    pub fn spend(&mut self, limits: &Limits, wire_bytes: u64) {
        self.add(limits, -(wire_bytes as f64));
    }

    fn add(&mut self, limits: &Limits, bytes: f64) {
        let most =
            (limits.bytes_in(SAVINGS) as f64).max(OPENING_BYTES) * limits.peer_count() as f64;
        self.balance_bytes = (self.balance_bytes + bytes).clamp(-most, most);
    }
}
