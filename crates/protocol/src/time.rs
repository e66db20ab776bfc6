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
    /// The time between the two, whichever is earlier.
    pub fn gap(self, other: Self) -> Duration {
        Duration::from_micros(self.0.abs_diff(other.0))
    }
}

/// Microseconds on one machine's monotonic clock. All timers use it, so setting the system clock
/// disturbs none. It means nothing on another machine or after a reboot. Zero is long ago.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Uptime(pub u64);

impl Uptime {
    /// When the machine booted. It leaves room for a century before.
    pub const BOOT: Self = Self(1 << 52);
}

/// One moment, on each of a validator's clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// For timers.
    pub uptime: Uptime,
    /// The ledger's time as this validator reckons it: for deadlines, batches and blocks. It may step
    /// either way.
    pub ledger: Timestamp,
    /// The date. It differs from the ledger's time only after clocks have been wrong.
    pub date: Timestamp,
}

impl Now {
    /// When the ledger's clock showed `time` or will show it, if it runs at full speed.
    pub fn uptime_at(self, time: Timestamp) -> Uptime {
        match time {
            Timestamp::NEVER => Uptime::NEVER,
            _ => self.uptime + time.since(self.ledger) - self.ledger.since(time),
        }
    }
}

/// On a machine whose clocks all show the same number.
impl From<Timestamp> for Now {
    fn from(time: Timestamp) -> Self {
        Self { uptime: Uptime(time.0), ledger: time, date: time }
    }
}

fn microseconds(duration: Duration) -> u64 {
    u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)
}

macro_rules! arithmetic {
    ($time:ty) => {
        impl $time {
            /// Later than any other: the wake-up time of something with nothing to do.
            pub const NEVER: Self = Self(u64::MAX);

            /// The time that has passed since `earlier`, or zero if it is not earlier.
            pub fn since(self, earlier: Self) -> Duration {
                Duration::from_micros(self.0.saturating_sub(earlier.0))
            }
        }

        impl Add<Duration> for $time {
            type Output = Self;

            fn add(self, duration: Duration) -> Self {
                Self(self.0.saturating_add(microseconds(duration)))
            }
        }

        impl Sub<Duration> for $time {
            type Output = Self;

            fn sub(self, duration: Duration) -> Self {
                Self(self.0.saturating_sub(microseconds(duration)))
            }
        }
    };
}

arithmetic!(Timestamp);
arithmetic!(Uptime);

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
