//! The machine's clocks, as the validator's [`Timekeeper`] reads them.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::{Mutex, MutexGuard};
use rustix::time::{ClockId, clock_gettime};
use tidewater_protocol::{Now, Timestamp, Uptime};
use tidewater_validator::{Action, ClockFault, ClockReading, Input, Restored, Timekeeper};

use crate::Date;
use crate::identity::Seat;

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
        // T3: a guest dates no block, and has only its own clock to tell it that it lags.
        let confirmed =
            if seat.is_member() { confirmed.map(Date::end) } else { Some(Timestamp::NEVER) };
        let timekeeper = Timekeeper::new(read(&sources), restored, &seat.committee, confirmed);
        Self { sources, timekeeper: Mutex::new(timekeeper) }
    }

    pub(crate) fn now(&self) -> Now {
        let mut timekeeper = self.timekeeper();
        timekeeper.read(read(&self.sources))
    }

    pub(crate) fn on_input(&self, input: &Input, seat: &Seat, actions: &mut Vec<Action>) -> Now {
        let mut timekeeper = self.timekeeper();
        timekeeper.on_input(read(&self.sources), input, &seat.committee, actions)
    }

    pub(crate) fn fault(&self) -> Option<ClockFault> {
        let mut timekeeper = self.timekeeper();
        timekeeper.read(read(&self.sources));
        timekeeper.fault()
    }

    pub(crate) fn is_newest_post_dated(&self) -> bool {
        let mut timekeeper = self.timekeeper();
        timekeeper.read(read(&self.sources));
        timekeeper.is_newest_post_dated()
    }

    pub(crate) fn timekeeper(&self) -> MutexGuard<'_, Timekeeper> {
        self.timekeeper.lock()
    }
}

fn read((steady, wall): &(SteadyClock, WallClock)) -> ClockReading {
    ClockReading { uptime: Uptime::BOOT + steady(), wall: wall().into() }
}
