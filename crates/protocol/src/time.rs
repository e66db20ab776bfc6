//! Time as a value. Nothing here reads a clock.

use std::io;
use std::ops::{Add, Sub};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Microseconds since the Unix epoch. Arithmetic saturates, since a peer may name any time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, derive_more::Display)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[display("{}.{:06}", _0 / Self::SECOND, _0 % Self::SECOND)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// How many of its units make a second.
    pub const SECOND: u64 = 1_000_000;
    /// How many make a day.
    pub const DAY: u64 = 86_400 * Self::SECOND;

    /// As RFC 3339, to the microsecond.
    pub fn rfc3339(self) -> String {
        humantime::format_rfc3339_micros(self.system_time()).to_string()
    }

    /// For printing. A peer may name any time, so it ends where RFC 3339 does, with the year 9999.
    pub fn system_time(self) -> SystemTime {
        const LAST_DATE: Duration = Duration::from_secs(253_402_300_799);
        UNIX_EPOCH + Duration::from_micros(self.0).min(LAST_DATE)
    }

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
    /// The date. It is the ledger's time, or earlier once clocks have been set back.
    pub date: Timestamp,
    /// The system clock, whether or not anybody believes it. It is the date while clocks are right.
    pub wall: Timestamp,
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
        Self { uptime: Uptime(time.0), ledger: time, date: time, wall: time }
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

            /// The earliest time that is later.
            pub fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }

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

/// Writes a block's timestamp and date. Without a date that is the timestamp alone, as in version 1.
/// Otherwise the two follow a marker, which is a time that no block can have.
pub(crate) fn write_times(
    timestamp: Timestamp,
    date: Option<Timestamp>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    match date.unwrap_or(timestamp) {
        date if is_plain(timestamp, date) => BorshSerialize::serialize(&timestamp, writer),
        date => BorshSerialize::serialize(&(Timestamp::NEVER, timestamp, date), writer),
    }
}

pub(crate) fn read_times(reader: &mut impl io::Read) -> io::Result<(Timestamp, Option<Timestamp>)> {
    let first = Timestamp::deserialize_reader(reader)?;
    if first != Timestamp::NEVER {
        return Ok((first, None));
    }
    let (timestamp, date) = BorshDeserialize::deserialize_reader(reader)?;
    if is_plain(timestamp, date) {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a date repeats its timestamp"));
    }
    Ok((timestamp, (date != timestamp).then_some(date)))
}

fn is_plain(timestamp: Timestamp, date: Timestamp) -> bool {
    date == timestamp && timestamp != Timestamp::NEVER
}

/// Gives `date()` and an encoding to a struct that has `timestamp` and `date` between these fields.
macro_rules! dated {
    ($name:ident, [$($before:ident),*], [$($after:ident),*]) => {
        impl $name {
            /// When the block was made, by the validators' clocks. It is never after the timestamp,
            /// and unlike that it can go back from one block to the next (T2).
            pub fn date(&self) -> Timestamp {
                self.date.unwrap_or(self.timestamp)
            }
        }

        impl BorshSerialize for $name {
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                $(BorshSerialize::serialize(&self.$before, writer)?;)*
                crate::time::write_times(self.timestamp, self.date, writer)?;
                $(BorshSerialize::serialize(&self.$after, writer)?;)*
                Ok(())
            }
        }

        impl BorshDeserialize for $name {
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                $(let $before = BorshDeserialize::deserialize_reader(reader)?;)*
                let (timestamp, date) = crate::time::read_times(reader)?;
                $(let $after = BorshDeserialize::deserialize_reader(reader)?;)*
                Ok(Self { $($before,)* timestamp, date, $($after,)* })
            }
        }
    };
}
pub(crate) use dated;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_beyond_the_year_9999_can_be_printed() {
        assert_eq!(Timestamp(Timestamp::DAY + 1).rfc3339(), "1970-01-02T00:00:00.000001Z");
        assert_eq!(Timestamp::NEVER.rfc3339(), "9999-12-31T23:59:59.000000Z");
    }
}
