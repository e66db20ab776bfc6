//! A process's own idea of the time.

use std::cell::RefCell;

use tidewater_protocol::{Committee, Timestamp};
use tidewater_validator::{ClockReading, Restored, Timekeeper};

/// The node's own [`Timekeeper`], with a system clock that may be wrong.
pub struct Clock {
    skew_us: i64,
    pub timekeeper: RefCell<Timekeeper>,
}

fn reading(now: Timestamp, skew_us: i64) -> ClockReading {
    let wall = Timestamp(now.0.saturating_add_signed(skew_us));
    ClockReading { elapsed: now.since(Timestamp(0)), wall, boot: 0 }
}

impl Clock {
    pub fn new(now: Timestamp, skew_us: i64, restored: &Restored, committee: &Committee) -> Self {
        let timekeeper = Timekeeper::new(reading(now, skew_us), restored, committee, None);
        Self { skew_us, timekeeper: timekeeper.into() }
    }

    pub fn set_skew(&mut self, now: Timestamp, skew_us: i64) {
        self.read(now);
        self.skew_us = skew_us;
    }

    pub fn read(&self, now: Timestamp) -> Timestamp {
        self.timekeeper.borrow_mut().read(reading(now, self.skew_us))
    }

    /// The true time at which the clock shows `time`, unless it steps meanwhile.
    pub fn when(&self, now: Timestamp, time: Timestamp) -> Timestamp {
        let wait = time.since(self.read(now));
        let by_wall = time.since(reading(now, self.skew_us).wall);
        now + by_wall.clamp(wait, wait * 2)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::TestNetwork;

    use super::*;

    #[test]
    fn a_clock_that_is_set_back_runs_at_half_speed_until_it_is_right() {
        let committee = TestNetwork::new(1).committee;
        let mut clock = Clock::new(Timestamp(1000), 100, &Restored::default(), &committee);
        clock.set_skew(Timestamp(2000), 0);
        let mut before = Timestamp(2000);
        for (now, time) in [(2000, 2100), (2100, 2150), (2200, 2200), (2300, 2300)] {
            assert_eq!(clock.when(before, Timestamp(time)), Timestamp(now));
            assert_eq!(clock.read(Timestamp(now)), Timestamp(time));
            before = Timestamp(now);
        }
    }
}
