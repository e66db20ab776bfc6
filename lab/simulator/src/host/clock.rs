//! A process's own idea of the time.

use tidewater_protocol::Timestamp;

/// Behaves as the node's clock does: it follows a wall clock that may be wrong, and when that is
/// set back it runs at half speed until the two meet again.
pub struct Clock {
    skew_us: i64,
    /// The true time and our reading when the skew last changed.
    anchor: (Timestamp, Timestamp),
}

impl Clock {
    pub fn new(now: Timestamp, skew_us: i64) -> Self {
        Self { skew_us, anchor: (now, Timestamp(now.0.saturating_add_signed(skew_us))) }
    }

    pub fn set_skew(&mut self, now: Timestamp, skew_us: i64) {
        (self.anchor, self.skew_us) = ((now, self.read(now)), skew_us);
    }

    pub fn read(&self, now: Timestamp) -> Timestamp {
        let slowest = self.anchor.1.0 + (now.0 - self.anchor.0.0) / 2;
        Timestamp(now.0.saturating_add_signed(self.skew_us).max(slowest))
    }

    /// The true time at which the clock first shows `reading`.
    pub fn when(&self, reading: Timestamp) -> Timestamp {
        let at_half_speed = reading.0.saturating_sub(self.anchor.1.0).saturating_mul(2);
        let by_wall = reading.0.saturating_add_signed(-self.skew_us);
        Timestamp(by_wall.min(self.anchor.0.0.saturating_add(at_half_speed)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_is_set_back_runs_at_half_speed_until_it_is_right() {
        let mut clock = Clock::new(Timestamp(1000), 100);
        clock.set_skew(Timestamp(2000), 0);
        for (now, reading) in [(2000, 2100), (2100, 2150), (2200, 2200), (2300, 2300)] {
            assert_eq!(clock.read(Timestamp(now)), Timestamp(reading));
            assert_eq!(clock.when(Timestamp(reading)), Timestamp(now));
        }
    }
}
