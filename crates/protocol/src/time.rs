//! Time as a value. Nothing here reads a clock.

use std::ops::{Add, Sub};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Microseconds since the Unix epoch. Arithmetic saturates, since a peer may name any time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

/// The ledger's time at one moment, and what a machine's two clocks showed then (T7).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimeNote {
    /// The ledger's time.
    pub time: Timestamp,
    /// The system clock.
    pub wall: Timestamp,
    /// The time since the machine booted.
    pub elapsed: Duration,
    /// Which boot of which machine that was.
    pub boot: u64,
}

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
