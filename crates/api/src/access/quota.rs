//! What one client, or all strangers together, are using right now.

use std::sync::Arc;
use std::time::Instant;

use tidewater_protocol::RateLimiter;
use tokio::sync::Semaphore;

use super::crowd::Crowd;
use super::rate::{BURST, Rate};
use super::{Account, BYTES_PER_UNIT, MAX_SHARED_DEBT};
use crate::Limits;

/// A submission can leave reads behind after its call has ended, so a call may have several.
const READS_PER_CALL: usize = 4;
const MAX_READS: usize = 1_024;
/// Writing never waits for a disk, so more threads would only take the CPU from the API's own.
const WRITE_THREADS: usize = 2;
/// However low its limits are, a client may open 20 connections a second, and send 2 MiB.
const MIN_INPUT_PER_S: u32 = 1_000;

/// What a client holds for a time, and then gives back.
#[derive(Clone, Copy, Debug)]
pub(super) enum Stock {
    Calls,
    TransfersInFlight,
    Bytes,
}

/// An amount of each [`Stock`].
pub(super) type Held = [usize; 3];

#[derive(Debug)]
pub(super) struct Quota {
    limits: Limits,
    pub transfers: Rate,
    pub reads: Rate,
    /// What a stranger has paid towards a page that it has not had yet.
    pub prepaid_reads: usize,
    /// New connections. Nothing else delays them, because they may yet show a credential.
    pub connections: RateLimiter<Instant>,
    /// All that arrives on the connections, whatever becomes of it.
    pub input: RateLimiter<Instant>,
    /// The work of calls that no other limit covers: decoding, and refused submissions.
    pub overhead: RateLimiter<Instant>,
    /// One permit for each read that may wait or run at once.
    pub read_places: Arc<Semaphore>,
    /// One permit for each read that may run at once.
    pub read_threads: Arc<Semaphore>,
    /// How often a read has begun that left under half of [`Self::read_threads`] free.
    pub crowdings: u64,
    /// One permit for each answer that may be written out at once.
    pub write_threads: Arc<Semaphore>,
    held: Held,
    crowd: Option<Crowd>,
}

impl Quota {
    pub fn new(limits: Limits, read_threads: usize) -> Self {
        let now = Instant::now();
        let overhead_per_s = limits.transfers_per_s.saturating_add(limits.reads_per_s);
        let read_places = (READS_PER_CALL * limits.calls as usize).min(MAX_READS);
        let of_units =
            |per_s: u32| RateLimiter::new(u64::from(per_s) * BYTES_PER_UNIT as u64, BURST);
        Self {
            limits,
            transfers: Rate::new(limits.transfers_per_s, now),
            reads: Rate::new(limits.reads_per_s, now),
            prepaid_reads: 0,
            connections: of_units(overhead_per_s.max(MIN_INPUT_PER_S)),
            input: of_units(overhead_per_s.max(MIN_INPUT_PER_S)),
            overhead: of_units(overhead_per_s.max(1)),
            read_places: Arc::new(Semaphore::new(read_places)),
            read_threads: Arc::new(Semaphore::new(read_threads)),
            crowdings: 0,
            write_threads: Arc::new(Semaphore::new(WRITE_THREADS)),
            held: Held::default(),
            crowd: None,
        }
    }

    /// Pays afterwards for work that could not be refused. All strangers together are forgiven a
    /// long debt, since each of them waits for it.
    pub fn charge(&mut self, meter: fn(&mut Self) -> &mut RateLimiter<Instant>, units: f64) {
        let (now, is_shared) = (Instant::now(), self.crowd.is_some());
        meter(self).spend(now, (units * BYTES_PER_UNIT as f64) as u64);
        if is_shared {
            meter(self).forgive(now, MAX_SHARED_DEBT);
        }
    }

    /// The quota of all strangers together.
    pub fn shared(self) -> Self {
        Self { crowd: Some(Crowd::new(self.limits.held_bytes())), ..self }
    }

    /// How much of `wanted` the client may hold on top of what it has. It may turn another out.
    pub fn make_room(&self, client: &Account, stock: Stock, wanted: usize) -> usize {
        let limit = match stock {
            Stock::Calls => self.limits.calls as usize,
            Stock::TransfersInFlight => self.limits.transfers_in_flight as usize,
            Stock::Bytes => self.limits.held_bytes(),
        };
        let free = limit - self.held[stock as usize];
        match &self.crowd {
            Some(crowd) => crowd.make_room(client, (stock, wanted), (free, limit)),
            None => wanted.min(free),
        }
    }

    pub fn change(&mut self, client: &Account, change: impl Fn(&mut Held)) {
        change(&mut self.held);
        if let Some(crowd) = &mut self.crowd {
            crowd.change(client, change);
        }
    }

    /// How many of these transfers the rate allows, if `kept` must be left for others. The last
    /// that fits may go into debt, or a low limit would shut heavy transfers out permanently.
    pub fn rate_allows(&mut self, weights: &[usize], kept: usize, now: Instant) -> usize {
        let mut left = self.transfers.available(now).saturating_sub(kept);
        if self.crowd.is_some() {
            // What it takes now must be left for others too.
            left = left.div_ceil(2);
        }
        let fits = |&&weight: &&usize| {
            let had_any = left > 0;
            left = left.saturating_sub(weight);
            had_any
        };
        weights.iter().take_while(fits).count()
    }
}
