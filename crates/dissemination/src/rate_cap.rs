//! The rate at which one author may send (D6), as both the author and its peers count it.

use std::time::Duration;

use tidewater_protocol::{BatchHeader, RateLimiter, Time, Timestamp, Uptime};

use crate::limits::Limits;

/// What an author has saved of its cap may be spent at once. It is little, because a flooder gets
/// twice as much through before its dates give it away, and a third of the committee may flood.
const SAVINGS: Duration = Duration::from_millis(250);

/// The burst that is allowed by time of arrival (D6). A network that heals delivers this much of an
/// author's traffic at once.
const BUNCHING: Duration = Duration::from_secs(4);

/// A transfer or a batch costs its checks however small it is, so each has a cap of its own.
/// Transfers count by weight.
#[derive(Clone)]
pub(crate) struct RateCap<T> {
    bytes: RateLimiter<T>,
    transfers: RateLimiter<T>,
    /// In microseconds.
    batches: RateLimiter<T>,
}

impl RateCap<Timestamp> {
    /// Our own cap. It starts without savings, since we may have spent them before a restart.
    pub fn for_sealing(now: Timestamp, limits: &Limits) -> Self {
        let mut cap = Self::new(limits, SAVINGS);
        for bucket in [&mut cap.bytes, &mut cap.transfers, &mut cap.batches] {
            bucket.empty(now);
        }
        cap
    }

    /// A peer's cap, kept by the dates on its batches (D6).
    pub fn by_date(limits: &Limits) -> Self {
        Self::new(limits, 2 * SAVINGS)
    }

    /// Pays what may still be owed for a batch that we sealed before a restart.
    pub fn recall(&mut self, limits: &Limits, header: &BatchHeader) {
        self.bytes.recall(header.not_before, header.size_bytes.into());
        self.transfers.recall(header.not_before, header.weight.into());
        self.batches.recall(header.not_before, limits.time_for(header).as_micros() as u64);
    }
}

impl RateCap<Uptime> {
    /// A peer's cap, kept by when its batches arrive (D6).
    pub fn by_arrival(limits: &Limits) -> Self {
        Self::new(limits, BUNCHING)
    }
}

impl<T: Time + Default> RateCap<T> {
    fn new(limits: &Limits, burst: Duration) -> Self {
        let transfers_per_s = limits.transfers_in(Duration::from_secs(1)) as u64;
        Self {
            bytes: RateLimiter::new(limits.rate_bytes_per_s, burst),
            transfers: RateLimiter::new(transfers_per_s.max(1), burst),
            batches: RateLimiter::new(1_000_000, burst),
        }
    }

    /// When the next batch may go.
    pub fn opens_at(&self) -> T {
        self.bytes.opens_at().max(self.transfers.opens_at()).max(self.batches.opens_at())
    }

    pub fn spend(&mut self, now: T, limits: &Limits, header: &BatchHeader) {
        self.bytes.spend(now, header.size_bytes.into());
        self.transfers.spend(now, header.weight.into());
        self.batches.spend(now, limits.time_for(header).as_micros() as u64);
    }
}
