//! Wall-clock time, which is all that the processes and hosts of a run have in common.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Microseconds since the Unix epoch.
pub fn now_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, micros)
}

/// A duration in whole microseconds.
pub fn micros(duration: Duration) -> u64 {
    duration.as_micros() as u64
}

/// How long it is until a moment; zero if it has passed.
pub fn until(moment_us: u64) -> Duration {
    Duration::from_micros(moment_us.saturating_sub(now_us()))
}
