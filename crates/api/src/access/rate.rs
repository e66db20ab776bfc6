//! A rate of transfers or of reads, and how much of it has lately been used.

use std::time::{Duration, Instant};

use tidewater_protocol::RateLimiter;

/// Each of a client's rates allows a burst of this long.
pub(super) const BURST: Duration = Duration::from_secs(1);
/// Clients are told to wait in whole milliseconds.
const SHORTEST_WAIT: Duration = Duration::from_millis(1);

#[derive(Debug)]
pub(super) struct Rate {
    per_s: u32,
    limiter: RateLimiter<Instant>,
    /// What has been taken, fading over about a second.
    lately_taken: f64,
    /// The time of the last [`Self::available`], by which all else goes.
    now: Instant,
}

impl Rate {
    pub fn new(per_s: u32, now: Instant) -> Self {
        let burst = if per_s == 0 { Duration::ZERO } else { BURST };
        Self { per_s, limiter: RateLimiter::new(per_s.into(), burst), lately_taken: 0.0, now }
    }

    /// How many could be taken now.
    pub fn available(&mut self, now: Instant) -> usize {
        self.lately_taken *= (-now.duration_since(self.now).div_duration_f64(BURST)).exp();
        self.now = self.now.max(now);
        self.limiter.available(self.now) as usize
    }

    pub fn is_empty(&self) -> bool {
        self.limiter.available(self.now) == 0
    }

    /// About how much was taken in the last second.
    pub fn lately_taken(&self) -> usize {
        self.lately_taken.min(self.per_s.into()) as usize
    }

    /// May go into debt, for costs that are known only afterwards.
    pub fn take(&mut self, count: usize) {
        self.limiter.spend(self.now, count as u64);
        self.lately_taken += count as f64;
    }

    /// Returns what was taken in advance and not needed.
    pub fn give_back(&mut self, count: usize) {
        self.limiter.refund(count as u64);
        self.lately_taken = (self.lately_taken - count as f64).max(0.0);
    }

    /// How long until `count`, or a whole burst, could be taken.
    pub fn wait_for(&self, count: usize) -> Duration {
        let wait = self.limiter.wait_for(self.now, count as u64);
        if self.per_s == 0 { BURST } else { wait.max(SHORTEST_WAIT) }
    }
}
