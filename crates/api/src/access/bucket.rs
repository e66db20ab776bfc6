//! A token bucket that grants as much of a request as it can.

use std::time::{Duration, Instant};

/// Fills at a steady rate and holds one second's worth.
#[derive(Debug)]
pub(super) struct Bucket {
    per_s: f64,
    tokens: f64,
    /// What has been taken, fading over about a second.
    lately_taken: f64,
    filled_at: Instant,
}

impl Bucket {
    pub fn new(per_s: u32, now: Instant) -> Self {
        Self { per_s: per_s.into(), tokens: per_s.into(), lately_taken: 0.0, filled_at: now }
    }

    /// How many whole tokens could be taken now.
    pub fn available(&mut self, now: Instant) -> usize {
        let elapsed = now.saturating_duration_since(self.filled_at);
        self.tokens = (self.tokens + elapsed.as_secs_f64() * self.per_s).min(self.per_s);
        self.lately_taken *= (-elapsed.as_secs_f64()).exp();
        self.filled_at = self.filled_at.max(now);
        self.tokens as usize
    }

    /// Whether [`Self::available`] left no whole token.
    pub fn is_empty(&self) -> bool {
        self.tokens < 1.0
    }

    /// About how much was taken in the last second before [`Self::available`].
    pub fn lately_taken(&self) -> usize {
        self.lately_taken.min(self.per_s) as usize
    }

    /// May go into debt, for costs that are known only afterwards.
    pub fn take(&mut self, count: usize) {
        self.tokens -= count as f64;
        self.lately_taken += count as f64;
    }

    /// Returns tokens that were taken in advance and not needed.
    pub fn give_back(&mut self, count: usize) {
        self.tokens += count as f64;
        self.lately_taken = (self.lately_taken - count as f64).max(0.0);
    }

    /// How long until `count` tokens, or a full bucket, are there.
    pub fn wait_for(&self, count: usize) -> Duration {
        let missing = (count as f64).min(self.per_s.max(1.0)) - self.tokens;
        Duration::from_secs_f64((missing / self.per_s.max(1.0)).max(0.001))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refills_at_its_rate_up_to_one_seconds_worth() {
        let start = Instant::now();
        let mut bucket = Bucket::new(100, start);
        assert_eq!(bucket.available(start), 100);
        bucket.take(150);
        assert_eq!(bucket.wait_for(50), Duration::from_secs(1));
        assert_eq!(bucket.available(start + Duration::from_millis(250)), 0);
        assert_eq!(bucket.available(start + Duration::from_millis(750)), 25);
        assert_eq!(bucket.available(start + Duration::from_secs(60)), 100);
    }
}
