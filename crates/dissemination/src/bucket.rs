//! A token bucket that may go into debt, so that no item is too large for it.

use std::ops::{Add, Sub};
use std::time::Duration;

use tidewater_protocol::{Timestamp, Uptime};

/// A time on either clock.
pub(crate) trait Time:
    Copy + Default + Ord + Add<Duration, Output = Self> + Sub<Duration, Output = Self>
{
}

impl Time for Uptime {}
impl Time for Timestamp {}

#[derive(Clone, Debug)]
pub(crate) struct Bucket<T = Uptime> {
    rate_per_s: u64,
    burst: Duration,
    /// When everything spent so far will have been earned.
    paid_at: T,
}

impl<T: Time> Bucket<T> {
    /// A full bucket that holds what it earns in `burst`.
    pub fn new(rate_per_s: u64, burst: Duration) -> Self {
        Self { rate_per_s, burst, paid_at: T::default() }
    }

    pub fn empty(&mut self, now: T) {
        self.paid_at = self.paid_at.max(now);
    }

    /// When it is next out of debt.
    pub fn opens_at(&self) -> T {
        self.paid_at
    }

    pub fn spend(&mut self, now: T, tokens: u64) {
        self.paid_at = self.paid_at.max(now - self.burst) + self.cost(tokens);
    }

    /// Gives back what was spent on something that did not happen.
    pub fn refund(&mut self, tokens: u64) {
        self.paid_at = self.paid_at - self.cost(tokens);
    }

    /// Takes on the most debt that can be left of spending `tokens` while it was open at `time`.
    pub fn recall(&mut self, time: T, tokens: u64) {
        self.empty(time + self.cost(tokens));
    }

    fn cost(&self, tokens: u64) -> Duration {
        Duration::from_micros((tokens * 1_000_000).div_ceil(self.rate_per_s))
    }
}
