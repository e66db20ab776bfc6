//! Decides where each transfer goes, and when it goes again.
//!
//! The dispatcher does no I/O and reads no clock. It keeps the F rules of the crate's README, and so
//! guarantees that
//!
//! - every transfer handed in ends exactly once, at the latest shortly after
//!   its deadline;
//! - only a receipt, f+1 validators calling it invalid, or a lasting lack of room ends it earlier;
//! - no f validators can keep a transfer from an honest one that has room;
//! - while the whole network stalls, only a few probes are repeated;
//! - a refusal causes no copy, and in an overload the caller hears of it within a second.

mod answers;
mod backlog;
mod balancer;
mod flight;
mod health;
mod laps;
mod patience;
mod place;
mod record;
mod regroup;
#[cfg(test)]
mod tests;
mod track;
mod watch;
mod window;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use tidewater_protocol::{Parameters, TransferId};
use tidewater_rpc::Refusal;

use self::backlog::Backlog;
use self::balancer::Balancer;
pub use self::balancer::Slot;
use self::flight::Flight;
pub use self::health::CheckResult;
use self::laps::Laps;
use self::patience::{SHORT_PATIENCE, Service};
pub(crate) use self::regroup::rearrange;
use self::track::{Timing, Track};
use crate::{Counters, Failure};

/// How often the dispatcher looks at the clock while transfers are out.
pub const TICK: Duration = Duration::from_millis(20);
/// A quick way into the log and back. No answer is called late sooner.
const MIN_TIMEOUT: Duration = Duration::from_millis(450);
/// How long a receipt vouches for an endpoint, and how soon one that has failed is tried again.
const ROUND: Duration = Duration::from_secs(1);
/// A slow way into the log and back. It is the margin on both sides of a deadline, and nothing that
/// an endpoint has said or done counts for longer, unless it was a fault.
const MARGIN: Duration = Duration::from_secs(5);
/// How long a fault or a refusal is held against an endpoint.
const CAUTION: Duration = Duration::from_secs(8);
/// While this many wait for room, the callers wait too (F2). The preferred endpoint gets as many on
/// trust (F4), so one burst that it refuses does not fill the client.
const MAX_BACKLOG: usize = 4096;

/// A transfer as it is handed in, with the `W` that learns how it ended.
pub struct Order<W> {
    /// The transfer's id.
    pub id: TransferId,
    /// The signed transfer.
    pub bytes: Bytes,
    /// Its deadline, by the dispatcher's clock.
    pub deadline: Instant,
    /// Where its first attempt goes.
    pub start: Start,
    /// Comes back when it has ended.
    pub waiter: W,
}

/// Where the first attempt goes.
pub enum Start {
    /// To this endpoint, or else the most preferred, unless that is failing or full.
    Prefer(Option<Slot>),
    /// To all of these, whatever is known of them.
    AllOf(Vec<Slot>),
}

/// A transfer to put on an endpoint's stream.
pub struct Outgoing {
    /// The endpoint.
    pub slot: Slot,
    /// The transfer's id.
    pub id: TransferId,
    /// The signed transfer.
    pub bytes: Bytes,
}

/// One client's transfers, and what it knows of its endpoints. The SDK and the simulator drive it.
///
/// Its decisions depend only on its seed, its events and the time between them. Take the three
/// outputs after each call.
pub struct Dispatcher<W> {
    /// Boxed, so that the table is small, and neighbours in time are neighbours in memory.
    flights: HashMap<TransferId, Box<Flight<W>>>,
    tracks: Vec<Track>,
    balancer: Balancer,
    timing: Timing,
    laps: Laps,
    backlog: Backlog,
    service: Service,
    /// Those that pass by the windows, and have found nobody to ask. They wait for the next sweep.
    parked: Vec<TransferId>,
    /// Those whose deadlines are too far as yet, by when they will not be.
    early: BTreeSet<(Instant, TransferId)>,
    /// What a transfer that never got its turn is told, and when we heard it.
    latest_refusal: Option<(Refusal, Instant)>,
    max_faulty: usize,
    probed_at: Instant,
    probes_due: usize,
    swept_at: Instant,
    judged_at: Instant,
    refused_excess_at: Instant,
    next_serial: u64,
    /// What it has met with so far.
    pub counters: Counters,
    /// Output: what to send.
    pub sends: Vec<Outgoing>,
    /// Output: the endpoints to ask for their status. Each must be answered by `checked`.
    pub health_checks: Vec<Slot>,
    /// Output: transfers that ended without a receipt.
    pub failures: Vec<(TransferId, W, Failure)>,
}

impl<W> Dispatcher<W> {
    /// For so many endpoints, of which `max_faulty` may do anything.
    pub fn new(
        endpoints: usize,
        max_faulty: usize,
        parameters: &Parameters,
        seed: u64,
        now: Instant,
    ) -> Self {
        Self {
            flights: HashMap::new(),
            tracks: (0..endpoints).map(|_| Track::default()).collect(),
            balancer: Balancer::new(endpoints, max_faulty, seed, now),
            timing: Timing::new(parameters),
            laps: Laps::new(now),
            backlog: Backlog::default(),
            service: Service::default(),
            parked: Vec::new(),
            early: BTreeSet::new(),
            latest_refusal: None,
            max_faulty,
            probed_at: now,
            probes_due: 0,
            swept_at: now,
            judged_at: now,
            refused_excess_at: now,
            next_serial: 0,
            counters: Counters::default(),
            sends: Vec::new(),
            health_checks: Vec::new(),
            failures: Vec::new(),
        }
    }

    /// Whether every transfer has ended. An idle dispatcher needs no ticks.
    pub fn is_idle(&self) -> bool {
        self.flights.is_empty()
    }

    /// Whether transfers wait for room in such numbers, or for so long, that new ones should stay
    /// with their callers (F2).
    pub fn is_backed_up(&self) -> bool {
        self.backlog.entries.len() >= MAX_BACKLOG || self.backlog.has_lasted()
    }

    /// Takes on a transfer.
    pub fn submit(&mut self, order: Order<W>, now: Instant) {
        let Order { id, bytes, deadline, start, waiter } = order;
        let (preferred, all) = match start {
            Start::Prefer(wanted) => (wanted.unwrap_or(0), Vec::new()),
            Start::AllOf(slots) => (0, slots),
        };
        match self.flights.entry(id) {
            Entry::Occupied(known) => return known.into_mut().other_callers.push((bytes, waiter)),
            Entry::Vacant(new) => {
                let handed_in = (now, self.service.served_for);
                new.insert(Box::new(Flight::new(bytes, waiter, deadline, preferred, handed_in)))
            }
        };
        self.counters.submitted += 1;
        self.service.handed_in += 1;
        if all.is_empty() { self.place(id, now) } else { self.send_to_all(id, &all, now) }
    }

    /// To be called every [`TICK`].
    pub fn tick(&mut self, now: Instant) {
        self.watch(now);
        if now - self.judged_at >= self.timing.round {
            self.judge_load(now);
        }
        if now - self.swept_at >= ROUND {
            self.swept_at = now;
            self.sweep(now);
            self.make_last_calls(now);
            self.hedge_early(now);
        }
        self.release(now);
        if now - self.refused_excess_at >= SHORT_PATIENCE {
            self.refused_excess_at = now;
            self.refuse_excess(now);
        }
        self.backlog.pass_time(now);
        // In a crowd a window shows what its endpoint can carry. After an outage it does not.
        let is_crowd = self.backlog.age() > 2 * ROUND && self.service.is_served(ROUND, now);
        self.balancer.may_guess = !is_crowd && !self.service.is_overloaded();
        // Last, so that it finds a transfer which liars hand back between any two ticks.
        self.probe(now);
    }

    /// This many endpoints include an honest one, or are all there are.
    fn one_honest(&self) -> usize {
        self.tracks.len().min(self.max_faulty + 1)
    }

    fn sweep(&mut self, now: Instant) {
        self.parked.extend(self.early.extract_if(.., |(at, _)| *at <= now).map(|(_, id)| id));
        for id in std::mem::take(&mut self.parked) {
            if let Some(flight) = self.flights.get(&id).filter(|it| it.current.is_none()) {
                self.backlog.entries.insert((flight.deadline, id));
            }
        }
        let overdue = |flight: &Flight<W>| flight.deadline + MARGIN <= now;
        let flights = self.flights.iter().filter(|(_, flight)| overdue(flight));
        let mut ids: Vec<TransferId> = flights.map(|(id, _)| *id).collect();
        // The table's own order differs from run to run.
        ids.sort_unstable();
        ids.into_iter().for_each(|id| self.fail(id, now));
    }

    /// Ends a flight, and frees its place in a window or in the backlog.
    fn take_flight(&mut self, id: TransferId) -> Option<Flight<W>> {
        let flight = *self.flights.remove(&id)?;
        match flight.current {
            Some(sending) => self.balancer[sending.slot].window.held -= 1,
            None => _ = self.backlog.entries.remove(&(flight.deadline, id)),
        }
        Some(flight)
    }

    /// Ends a flight without a receipt. A copy with another signature then gets its own turn.
    fn fail(&mut self, id: TransferId, now: Instant) {
        let Some(flight) = self.take_flight(id) else { return };
        let failure = flight.failure(self.one_honest());
        let is_badly_signed =
            matches!(failure, Failure::Refused(it) if it.reason.is_about_signatures());
        let may_be_elsewhere = flight.may_be_elsewhere();
        self.failures.push((id, flight.waiter, failure));
        for (bytes, waiter) in flight.other_callers {
            if !is_badly_signed || bytes == flight.bytes {
                self.failures.push((id, waiter, failure));
            } else if may_be_elsewhere {
                // An answer to the first may still come, and would be taken for this one's.
                self.failures.push((id, waiter, Failure::Unanswered));
            } else {
                let start = Start::Prefer(None);
                self.submit(Order { id, bytes, deadline: flight.deadline, start, waiter }, now);
            }
        }
    }
}
