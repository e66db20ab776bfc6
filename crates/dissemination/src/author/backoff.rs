//! How long a helper that has failed us gets no parcel (D17).

use std::time::Duration;

use tidewater_protocol::Uptime;

const SHORTEST: Duration = Duration::from_millis(250);
/// That makes about eight minutes.
const MAX_DOUBLINGS: u32 = 11;
/// The limit for a helper that only declines. Everyone declines during an outage, and must not be
/// shut out for long after it.
const MAX_DOUBLINGS_FOR_DECLINING: u32 = 2;
const DOUBLINGS_FOR_A_TIMEOUT: u32 = 5;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Backoff {
    doublings: u32,
    until: Uptime,
}

impl Backoff {
    pub fn is_on(&self, now: Uptime) -> bool {
        now < self.until
    }

    pub fn is_clean(&self) -> bool {
        self.doublings == 0
    }

    pub fn declined(&mut self, now: Uptime) {
        self.start(now, u32::from(self.doublings < MAX_DOUBLINGS_FOR_DECLINING));
    }

    pub fn timed_out(&mut self, now: Uptime) {
        self.start(now, DOUBLINGS_FOR_A_TIMEOUT);
    }

    pub fn delivered(&mut self) {
        self.doublings = self.doublings.saturating_sub(1);
    }

    /// One outage fails many parcels, and counts once.
    fn start(&mut self, now: Uptime, doublings: u32) {
        if !self.is_on(now) {
            self.doublings = (self.doublings + doublings).min(MAX_DOUBLINGS);
            self.until = now + SHORTEST * (1 << self.doublings);
        }
    }
}
