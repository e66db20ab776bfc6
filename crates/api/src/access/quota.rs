//! What one client, or all strangers together, are using right now.

use std::time::{Duration, Instant};

use super::bucket::Bucket;
use crate::Limits;

/// How long a client with too many transfers in flight is asked to wait.
const IN_FLIGHT_WAIT: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub(super) struct Quota {
    limits: Limits,
    pub transfers: Bucket,
    pub reads: Bucket,
    pub transfers_in_flight: usize,
    pub calls: usize,
}

impl Quota {
    pub fn new(limits: Limits, now: Instant) -> Self {
        Self {
            limits,
            transfers: Bucket::new(limits.transfers_per_s, now),
            reads: Bucket::new(limits.reads_per_s, now),
            transfers_in_flight: 0,
            calls: 0,
        }
    }

    pub fn has_room_for_a_call(&self) -> bool {
        self.calls < self.limits.calls as usize
    }

    pub fn room_for_transfers(&mut self, now: Instant) -> usize {
        self.transfers.available(now).min(self.room_in_flight())
    }

    pub fn wait_for_transfers(&self, count: usize) -> Duration {
        let wait = self.transfers.wait_for(count);
        if self.room_in_flight() < count { wait.max(IN_FLIGHT_WAIT) } else { wait }
    }

    fn room_in_flight(&self) -> usize {
        (self.limits.transfers_in_flight as usize).saturating_sub(self.transfers_in_flight)
    }
}
