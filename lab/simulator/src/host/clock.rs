//! A process's own idea of the time.

use std::cell::RefCell;

use tidewater_protocol::{Committee, Now, Timestamp, Uptime};
use tidewater_validator::{Action, ClockReading, Input, Restored, Timekeeper};

/// The node's own [`Timekeeper`], with a system clock that may be wrong.
pub struct Clock {
    skew_us: i64,
    pub timekeeper: RefCell<Timekeeper>,
}

fn reading(now: Timestamp, skew_us: i64) -> ClockReading {
    let wall = Timestamp(now.0.saturating_add_signed(skew_us));
    ClockReading { uptime: Uptime::BOOT + now.since(Timestamp(0)), wall }
}

impl Clock {
    pub fn new(now: Timestamp, skew_us: i64, restored: &Restored, committee: &Committee) -> Self {
        let timekeeper = Timekeeper::new(reading(now, skew_us), restored, committee, None);
        Self { skew_us, timekeeper: timekeeper.into() }
    }

    pub fn set_skew(&mut self, now: Timestamp, skew_us: i64) {
        self.read(now);
        self.skew_us = skew_us;
        self.read(now);
    }

    pub fn read(&self, now: Timestamp) -> Now {
        self.timekeeper.borrow_mut().read(reading(now, self.skew_us))
    }

    pub fn on_input(
        &mut self,
        now: Timestamp,
        input: &Input,
        committee: &Committee,
        actions: &mut Vec<Action>,
    ) -> Now {
        self.timekeeper.get_mut().on_input(reading(now, self.skew_us), input, committee, actions)
    }

    /// The true time at which a timer for `time` is due.
    pub fn when(&self, now: Timestamp, time: Uptime) -> Timestamp {
        if time == Uptime::NEVER {
            return Timestamp::NEVER;
        }
        now + time.since(reading(now, self.skew_us).uptime)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::TestNetwork;

    use super::*;

    #[test]
    fn a_clock_that_is_set_back_slows_the_ledgers_time_and_no_timer() {
        let committee = TestNetwork::new(1).committee;
        let mut clock = Clock::new(Timestamp(1000), 100, &Restored::default(), &committee);
        clock.set_skew(Timestamp(2000), 0);
        for (now, time) in [(2000, 2100), (2100, 2150), (2200, 2200), (2300, 2300)] {
            let shown = clock.read(Timestamp(now));
            assert_eq!(shown.ledger, Timestamp(time));
            assert_eq!(clock.when(Timestamp(2000), shown.uptime), Timestamp(now));
        }
    }
}
