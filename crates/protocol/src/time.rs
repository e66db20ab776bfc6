//! Time as a value. Nothing here reads a clock.

use std::ops::{Add, Sub};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Microseconds since the Unix epoch. Arithmetic saturates, since a peer may name any time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Later than any other: the wake-up time of something with nothing to do.
    pub const NEVER: Self = Self(u64::MAX);

    /// The time that has passed since `earlier`, or zero if it is not earlier.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

fn microseconds(duration: Duration) -> u64 {
    u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)
}

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(microseconds(duration)))
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(microseconds(duration)))
    }
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        Self(microseconds(time.duration_since(UNIX_EPOCH).unwrap_or_default()))
    }
}

impl std::fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}.{:06}", self.0 / 1_000_000, self.0 % 1_000_000)
    }
}

/// How much a validator that is short of CPU stretches the time between its
/// batches and between its blocks. Each of those has a fixed cost for the whole
/// committee, so fewer and larger ones carry the same transfers for less.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub struct Pace(f64);

impl Pace {
    /// No stretching.
    pub const FULL: Self = Self(1.0);
    /// The most stretching.
    pub const SLOWEST: Self = Self(16.0);

    /// The pace nearest to stretching by `factor`.
    pub fn stretched_by(factor: f64) -> Self {
        if factor > Self::FULL.0 { Self(factor.min(Self::SLOWEST.0)) } else { Self::FULL }
    }

    /// By how much intervals are stretched.
    pub fn factor(self) -> f64 {
        self.0
    }

    /// Whether CPU is so short that a hop more is worth fewer messages and signatures.
    pub fn is_thrifty(self) -> bool {
        self.0 >= 4.0
    }

    /// What `interval` becomes at this pace.
    pub fn stretch(self, interval: Duration) -> Duration {
        interval.mul_f64(self.0)
    }
}
