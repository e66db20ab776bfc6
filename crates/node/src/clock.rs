//! The machine's clocks, as the validator's [`Timekeeper`] reads them.

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use parking_lot::{Mutex, MutexGuard};
use rustix::time::{ClockId, clock_gettime};
use tidewater_protocol::Timestamp;
use tidewater_validator::{ClockFault, ClockReading, Restored, Timekeeper};

use crate::setup::{Date, Seat};

/// A source of calendar time, which may jump either way.
pub type WallClock = Arc<dyn Fn() -> SystemTime + Send + Sync>;

/// A source of the time since some fixed moment, which never jumps.
pub type SteadyClock = Arc<dyn Fn() -> Duration + Send + Sync>;

/// Unlike `Instant`, this goes on while the machine is suspended.
pub(crate) fn time_since_boot() -> Duration {
    #[cfg(target_os = "linux")]
    let time = clock_gettime(ClockId::Boottime);
    #[cfg(not(target_os = "linux"))]
    let time = clock_gettime(ClockId::Monotonic);
    time.try_into().expect("the machine has booted")
}

/// Tells this boot of this machine from all others (T7). If the kernel does not say, each process
/// counts as a boot of its own.
static BOOT: LazyLock<u64> =
    LazyLock::new(|| kernels_boot_id().unwrap_or_else(|| RandomState::new().hash_one(())));

fn kernels_boot_id() -> Option<u64> {
    let id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    u64::from_str_radix(id.replace('-', "").get(..16)?, 16).ok()
}

pub(crate) struct Clock {
    sources: (SteadyClock, WallClock),
    timekeeper: Mutex<Timekeeper>,
}

impl Clock {
    pub(crate) fn new(
        sources: (SteadyClock, WallClock),
        restored: &Restored,
        seat: &Seat,
        confirmed: Option<Date>,
    ) -> Self {
        // T4: a guest dates no block, and has only its own clock to tell it that it lags.
        let confirmed =
            if seat.is_member() { confirmed.map(Date::end) } else { Some(Timestamp::NEVER) };
        let timekeeper = Timekeeper::new(read(&sources), restored, &seat.committee, confirmed);
        Self { sources, timekeeper: Mutex::new(timekeeper) }
    }

    pub(crate) fn now(&self) -> Timestamp {
        let mut timekeeper = self.timekeeper();
        timekeeper.read(read(&self.sources))
    }

    pub(crate) fn fault(&self) -> Option<ClockFault> {
        let mut timekeeper = self.timekeeper();
        timekeeper.read(read(&self.sources));
        timekeeper.fault()
    }

    pub(crate) fn timekeeper(&self) -> MutexGuard<'_, Timekeeper> {
        self.timekeeper.lock()
    }
}

fn read((steady, wall): &(SteadyClock, WallClock)) -> ClockReading {
    ClockReading { elapsed: steady(), wall: wall().into(), boot: *BOOT }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// Restarts within one process would not notice the fallback.
    #[test]
    fn t7_the_boot_is_the_kernels_and_so_outlives_the_process() {
        assert_eq!(kernels_boot_id(), Some(*BOOT));
    }
}
