//! A memory of how a peer has treated us.

use std::time::Duration;

use tidewater_protocol::Timestamp;

const SHORTEST_REST: Duration = Duration::from_millis(250);
const MOST_STRIKES: u32 = 11;

/// Everyone declines during an outage, and must not be shut out for long after it.
const MOST_STRIKES_FOR_DECLINING: u32 = 2;

/// A peer that fails us is left alone for a time that doubles with each strike,
/// up to about eight minutes. Good service takes strikes away.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Standing {
    strikes: u32,
    rests_until: Timestamp,
}

impl Standing {
    pub fn is_resting(&self, now: Timestamp) -> bool {
        now < self.rests_until
    }

    pub fn is_clean(&self) -> bool {
        self.strikes == 0
    }

    /// It said no, which cost us one round trip.
    pub fn declined(&mut self, now: Timestamp) {
        self.strike(now, u32::from(self.strikes < MOST_STRIKES_FOR_DECLINING));
    }

    /// It said nothing, which cost us a whole timeout.
    pub fn stalled(&mut self, now: Timestamp) {
        self.strike(now, 5);
    }

    pub fn delivered(&mut self) {
        self.strikes = self.strikes.saturating_sub(1);
    }

    /// One outage fails many requests, and counts once.
    fn strike(&mut self, now: Timestamp, strikes: u32) {
        if !self.is_resting(now) {
            self.strikes = (self.strikes + strikes).min(MOST_STRIKES);
            self.rests_until = now + SHORTEST_REST * (1 << self.strikes);
        }
    }
}
