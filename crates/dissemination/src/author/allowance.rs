//! How much we may send before we are the network's busiest sender by too much (D16).
//!
//! Every batch that anyone authors raises the mean that a validator sends, and
//! earns us a multiple of that. Authoring a byte spends n-1, and handing it to
//! another author spends far less.

use tidewater_protocol::{BatchHeader, Uptime};

use crate::limits::Limits;

/// How many times the mean we allow ourselves to send.
const TIMES_THE_MEAN: f64 = 2.2;

/// What a byte that is handed off counts as. That is more than the one copy that it takes, so that
/// a validator which has every client stays well under three times the mean even while it also
/// leads.
const HAND_OFF_COST: f64 = 1.5;

/// Sending this little is never worth the delay of another hop.
const FREE_BYTES_PER_S: f64 = 250_000.0;

/// The payload that we may author before anything has been earned.
const OPENING_BYTES: f64 = 32_000.0;

/// An author is busier than the others if it authors this many times the mean.
const CLEARLY_MORE: f64 = 1.3;

pub(crate) struct Allowance {
    /// In bytes on the wire. Negative when we had nobody to hand off to.
    balance_bytes: f64,
    /// The payload that we, and the mean live validator, have lately authored.
    own_bytes: f64,
    mean_bytes: f64,
    updated_at: Uptime,
}

impl Allowance {
    pub fn new(now: Uptime, limits: &Limits) -> Self {
        let balance_bytes = OPENING_BYTES * limits.peer_count() as f64;
        Self { balance_bytes, own_bytes: 0.0, mean_bytes: 0.0, updated_at: now }
    }

    /// The payload that we may author now.
    pub fn payload_bytes(&self, limits: &Limits) -> u64 {
        (self.balance_bytes / limits.peer_count().max(1) as f64) as u64
    }

    /// The payload that we have authored in about the last horizon.
    pub fn own_bytes(&self) -> u64 {
        self.own_bytes as u64
    }

    /// Whether the others are likely to have room that we lack.
    pub fn is_busier_than_others(&self) -> bool {
        self.own_bytes > CLEARLY_MORE * self.mean_bytes
    }

    pub fn pass_time(&mut self, now: Uptime, limits: &Limits) {
        let time = now.since(self.updated_at);
        self.updated_at = now;
        self.add(limits, FREE_BYTES_PER_S * time.as_secs_f64());
        let remembered = limits.horizon.div_duration_f64(limits.horizon + time);
        self.own_bytes *= remembered;
        self.mean_bytes *= remembered;
    }

    /// Somebody, perhaps we, sent a batch to everyone.
    pub fn saw_batch(&mut self, limits: &Limits, header: &BatchHeader, live_validators: usize) {
        let (bytes, copies) = (f64::from(header.size_bytes), limits.peer_count() as f64);
        let mean_bytes = bytes / live_validators as f64;
        self.mean_bytes += mean_bytes;
        self.add(limits, TIMES_THE_MEAN * mean_bytes * copies);
        if header.author == limits.me {
            self.own_bytes += bytes;
            self.add(limits, -bytes * copies);
        }
    }

    pub fn handed_off(&mut self, limits: &Limits, bytes: u64) {
        self.add(limits, -HAND_OFF_COST * bytes as f64);
    }

    fn add(&mut self, limits: &Limits, bytes: f64) {
        let most = (limits.bytes_in(limits.horizon / 2) as f64).max(OPENING_BYTES)
            * limits.peer_count() as f64;
        self.balance_bytes = (self.balance_bytes + bytes).clamp(-most, most);
    }
}
