//! What one client, or all strangers together, are using right now.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;

use super::bucket::Bucket;
use crate::Limits;

/// How long a client with too many transfers in flight is asked to wait.
const IN_FLIGHT_WAIT: Duration = Duration::from_millis(200);
/// A submission can leave reads behind after its call has ended, so a call may have several.
const READS_PER_CALL: usize = 4;
const MAX_READS: usize = 1_024;

#[derive(Debug)]
pub(super) struct Quota {
    limits: Limits,
    pub transfers: Bucket,
    pub reads: Bucket,
    /// Pays for work that no other limit covers: connections, calls, and refused submissions.
    pub overhead: Bucket,
    /// One permit for each read that may wait or run at once.
    pub read_places: Arc<Semaphore>,
    /// One permit for each read that may run at once.
    pub read_threads: Arc<Semaphore>,
    pub transfers_in_flight: usize,
    pub calls: usize,
}

impl Quota {
    pub fn new(limits: Limits, read_threads: usize, now: Instant) -> Self {
        let overhead_per_s = limits.transfers_per_s.saturating_add(limits.reads_per_s).max(1);
        let read_places = (READS_PER_CALL * limits.calls as usize).min(MAX_READS);
        Self {
            limits,
            transfers: Bucket::new(limits.transfers_per_s, now),
            reads: Bucket::new(limits.reads_per_s, now),
            overhead: Bucket::new(overhead_per_s, now),
            read_places: Arc::new(Semaphore::new(read_places)),
            read_threads: Arc::new(Semaphore::new(read_threads)),
            transfers_in_flight: 0,
            calls: 0,
        }
    }

    pub fn has_room_for_a_call(&self) -> bool {
        self.calls < self.limits.calls as usize
    }

    /// The last that fits may go into debt, or a low limit would shut heavy transfers out
    /// permanently.
    pub fn room_for_transfers(&mut self, weights: &[usize], now: Instant) -> usize {
        let mut left = self.transfers.available(now);
        let fits = |&&weight: &&usize| {
            let had_any = left > 0;
            left = left.saturating_sub(weight);
            had_any
        };
        weights.iter().take_while(fits).count().min(self.room_in_flight())
    }

    pub fn wait_for_transfers(&self, weights: &[usize]) -> Duration {
        let (count, wait) = (weights.len(), self.transfers.wait_for(weights.iter().sum()));
        if self.room_in_flight() < count { wait.max(IN_FLIGHT_WAIT) } else { wait }
    }

    /// How long until its overhead is paid for, unless it is already.
    pub fn overhead_debt(&mut self, now: Instant) -> Option<Duration> {
        (self.overhead.available(now) == 0).then(|| self.overhead.wait_for(1))
    }

    fn room_in_flight(&self) -> usize {
        (self.limits.transfers_in_flight as usize).saturating_sub(self.transfers_in_flight)
    }
}
