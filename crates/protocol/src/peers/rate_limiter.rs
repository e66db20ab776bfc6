//! The rate limiter: a token bucket that takes the time as a value.
//!
//! It may go into debt, so no item is too large for it, and a cost may be charged afterwards.

use std::ops::{Add, Sub};
use std::time::{Duration, Instant};

use crate::{Timestamp, Uptime};

const NANOSECONDS_PER_S: u128 = Duration::from_secs(1).as_nanos();

/// A time on any clock.
pub trait Time: Copy + Ord + Add<Duration, Output = Self> + Sub<Duration, Output = Self> {
    /// The clock's smallest step. Costs are rounded up to it, so that nothing is free.
    const STEP: Duration;

    /// The time that has passed since `earlier`, or zero if it is not earlier.
    fn since(self, earlier: Self) -> Duration;
}

impl Time for Uptime {
    const STEP: Duration = Duration::from_micros(1);

    fn since(self, earlier: Self) -> Duration {
        self.since(earlier)
    }
}

impl Time for Timestamp {
    const STEP: Duration = Duration::from_micros(1);

    fn since(self, earlier: Self) -> Duration {
        self.since(earlier)
    }
}

impl Time for Instant {
    const STEP: Duration = Duration::from_nanos(1);

    fn since(self, earlier: Self) -> Duration {
        self.saturating_duration_since(earlier)
    }
}

/// Earns tokens at a steady rate, and saves at most what it earns in one burst.
#[derive(Clone, Debug)]
pub struct RateLimiter<T = Uptime> {
    rate_per_s: u64,
    burst: Duration,
    /// When everything spent so far will have been earned. `None` until the first is spent.
    paid_at: Option<T>,
}

impl<T: Time> RateLimiter<T> {
    /// A full one, which holds what it earns in `burst`. A rate of 0 counts as 1.
    pub fn new(rate_per_s: u64, burst: Duration) -> Self {
        Self { rate_per_s: rate_per_s.max(1), burst, paid_at: None }
    }

    /// One for costs that are already times. See [`Self::spend_time`].
    pub fn of_time(burst: Duration) -> Self {
        Self::new(1, burst)
    }

    /// Applies to what is spent from now on.
    pub fn set_rate(&mut self, rate_per_s: u64, burst: Duration) {
        (self.rate_per_s, self.burst) = (rate_per_s.max(1), burst);
    }

    /// Takes tokens, going into debt if there are too few.
    pub fn spend(&mut self, now: T, tokens: u64) {
        self.spend_time(now, self.cost(tokens));
    }

    /// Takes what it earns in `cost`.
    pub fn spend_time(&mut self, now: T, cost: Duration) {
        self.paid_at = Some(self.empty_at(now) + cost);
    }

    /// Gives back what was spent on something that did not happen.
    pub fn refund(&mut self, tokens: u64) {
        self.paid_at = self.paid_at.map(|paid_at| paid_at - self.cost(tokens));
    }

    /// Takes all savings, and all that it earns until `time`.
    pub fn empty(&mut self, time: T) {
        self.paid_at = self.paid_at.max(Some(time));
    }

    /// Takes on the most debt that can be left of spending `tokens` while it was open at `time`.
    pub fn recall(&mut self, time: T, tokens: u64) {
        self.empty(time + self.cost(tokens));
    }

    /// Cuts the debt down to `most`.
    pub fn forgive(&mut self, now: T, most: Duration) {
        self.paid_at = self.paid_at.min(Some(now + most));
    }

    /// How long it is until it is out of debt.
    pub fn debt(&self, now: T) -> Duration {
        self.wait_for(now, 0)
    }

    /// How long it is until it has `tokens`, or is full.
    pub fn wait_for(&self, now: T, tokens: u64) -> Duration {
        (self.empty_at(now) + self.cost(tokens).min(self.burst)).since(now)
    }

    /// How many whole tokens it has.
    pub fn available(&self, now: T) -> u64 {
        let saved_ns = now.since(self.empty_at(now)).as_nanos();
        u64::try_from(saved_ns * u128::from(self.rate_per_s) / NANOSECONDS_PER_S)
            .unwrap_or(u64::MAX)
    }

    /// When it had no token, or will have none, if it has only been earning since.
    fn empty_at(&self, now: T) -> T {
        self.paid_at.map_or(now - self.burst, |paid_at| paid_at.max(now - self.burst))
    }

    fn cost(&self, tokens: u64) -> Duration {
        let step_ns = T::STEP.as_nanos();
        let earned_per_step = u128::from(self.rate_per_s) * step_ns;
        let steps = (u128::from(tokens) * NANOSECONDS_PER_S).div_ceil(earned_per_step);
        Duration::from_nanos(u64::try_from(steps * step_ns).unwrap_or(u64::MAX))
    }
}

impl<T: Time + Default> RateLimiter<T> {
    /// When it is next out of debt.
    pub fn opens_at(&self) -> T {
        self.paid_at.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_limiter_refills_at_its_rate_up_to_one_burst() {
        let (start, mut limiter) = (Instant::now(), RateLimiter::new(100, SECOND));
        assert_eq!(limiter.available(start), 100);
        limiter.spend(start, 150);
        assert_eq!((limiter.debt(start), limiter.wait_for(start, 50)), (SECOND / 2, SECOND));
        assert_eq!(limiter.wait_for(start, u64::MAX), SECOND * 3 / 2);
        let available =
            [1, 3, 240].map(|quarters| limiter.available(start + SECOND * quarters / 4));
        assert_eq!(available, [0, 25, 100]);
    }

    #[test]
    fn idle_time_buys_no_more_than_a_burst() {
        let (start, mut limiter) = (Uptime::BOOT, RateLimiter::new(100, SECOND));
        limiter.spend(start, 1);
        let later = start + 60 * SECOND;
        limiter.spend(later, 100);
        assert_eq!(limiter.opens_at(), later);
        limiter.spend(later, 300);
        assert_eq!([later, later + 2 * SECOND].map(|now| limiter.debt(now)), [3 * SECOND, SECOND]);
    }

    #[test]
    fn a_debt_can_be_refunded_or_forgiven() {
        let (now, mut limiter) = (Uptime::BOOT, RateLimiter::new(100, SECOND));
        limiter.spend(now, 1_000);
        limiter.refund(400);
        assert_eq!(limiter.debt(now), 5 * SECOND);
        limiter.forgive(now, 2 * SECOND);
        assert_eq!(limiter.debt(now), 2 * SECOND);
        limiter.refund(u64::MAX);
        assert_eq!(limiter.available(now), 100);
    }

    #[test]
    fn nothing_is_free_and_nothing_overflows() {
        let (now, mut limiter) = (Uptime::BOOT, RateLimiter::new(u64::MAX, Duration::ZERO));
        limiter.spend(now, 1);
        assert_eq!(limiter.debt(now), Uptime::STEP);
        limiter.set_rate(0, SECOND);
        limiter.spend(now, u64::MAX);
        assert_eq!(limiter.available(now), 0);
    }
}
