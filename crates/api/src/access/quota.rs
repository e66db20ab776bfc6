//! What one client, or all strangers together, are using right now.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;

use super::bucket::Bucket;
use super::meter::Meter;
use crate::Limits;

/// How long a client with too many transfers in flight is asked to wait.
const IN_FLIGHT_WAIT: Duration = Duration::from_millis(200);
/// A submission can leave reads behind after its call has ended, so a call may have several.
const READS_PER_CALL: usize = 4;
const MAX_READS: usize = 1_024;
/// However low its limits are, a client may open 20 connections a second, and send 2 MiB.
const MIN_INPUT_PER_S: u32 = 1_000;

#[derive(Debug)]
pub(super) struct Quota {
    limits: Limits,
    pub transfers: Bucket,
    pub reads: Bucket,
    /// New connections. Nothing else delays them, because they may yet show a credential.
    pub connections: Meter,
    /// All that arrives on the connections, whatever becomes of it.
    pub input: Meter,
    /// The work of calls that no other limit covers: decoding, and refused submissions.
    pub overhead: Meter,
    /// One permit for each read that may wait or run at once.
    pub read_places: Arc<Semaphore>,
    /// One permit for each read that may run at once.
    pub read_threads: Arc<Semaphore>,
    pub transfers_in_flight: usize,
    pub calls: usize,
    pub held_bytes: usize,
}

impl Quota {
    pub fn new(limits: Limits, read_threads: usize, max_debt: Option<Duration>) -> Self {
        let now = Instant::now();
        let overhead_per_s = limits.transfers_per_s.saturating_add(limits.reads_per_s);
        let read_places = (READS_PER_CALL * limits.calls as usize).min(MAX_READS);
        Self {
            limits,
            transfers: Bucket::new(limits.transfers_per_s, now),
            reads: Bucket::new(limits.reads_per_s, now),
            connections: Meter::new(overhead_per_s.max(MIN_INPUT_PER_S), max_debt, now),
            input: Meter::new(overhead_per_s.max(MIN_INPUT_PER_S), max_debt, now),
            overhead: Meter::new(overhead_per_s, max_debt, now),
            read_places: Arc::new(Semaphore::new(read_places)),
            read_threads: Arc::new(Semaphore::new(read_threads)),
            transfers_in_flight: 0,
            calls: 0,
            held_bytes: 0,
        }
    }

    pub fn has_room_for_a_call(&self) -> bool {
        self.calls < self.limits.calls as usize
    }

    pub fn has_room_to_hold(&self, more_bytes: usize) -> bool {
        self.held_bytes + more_bytes <= self.limits.held_bytes()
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

    fn room_in_flight(&self) -> usize {
        (self.limits.transfers_in_flight as usize).saturating_sub(self.transfers_in_flight)
    }
}
