//! Decides where each transfer goes, and when it goes again.
//!
//! The dispatcher does no I/O and reads no clock. It guarantees that
//!
//! - every transfer handed in ends exactly once, at the latest shortly after
//!   its deadline;
//! - only a receipt, or f+1 validators calling it invalid, ends it earlier, so
//!   no f validators can stop a good transfer;
//! - while the whole network stalls, only a few probes are repeated;
//! - what busy validators refuse goes again oldest first, and before anything newer.

mod allowance;
mod backlog;
mod flight;
mod pulse;
mod release;
mod roster;
mod schedule;
#[cfg(test)]
mod tests;
mod track;
mod watch;

use std::time::{Duration, Instant};

use bytes::Bytes;
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use tidewater_protocol::TransferId;
use tidewater_rpc::{Reason, Refusal};

use self::allowance::Allowances;
use self::backlog::Backlog;
use self::flight::{Flight, Sending};
use self::roster::Roster;
pub(crate) use self::roster::Slot;
use self::schedule::Schedule;
pub(crate) use self::schedule::TICK;
use self::track::{Attempt, Tempo, Track};
use crate::{Counters, Failure};

/// A transfer that made it into a block just in time is answered a little later.
const WAIT_PAST_DEADLINE: Duration = Duration::from_secs(5);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const LONGEST_RETRY_DELAY: Duration = Duration::from_secs(4);
const LONGEST_OUTAGE_DELAY: Duration = Duration::from_millis(800);

/// A transfer as it is handed in, with the `W` that learns how it ended.
pub(crate) struct Order<W> {
    pub id: TransferId,
    pub bytes: Bytes,
    pub deadline: Instant,
    pub start: Start,
    pub waiter: W,
}

/// Where the first attempt goes.
pub(crate) enum Start {
    Prefer(Option<Slot>),
    AllOf(Vec<Slot>),
}

pub(crate) struct Dispatcher<W> {
    flights: HashMap<TransferId, Flight<W>>,
    tracks: Vec<Track>,
    roster: Roster,
    tempo: Tempo,
    schedule: Schedule,
    backlog: Backlog,
    allowances: Allowances,
    /// This many objections include an honest one, or are all there can be.
    enough_objections: usize,
    probed_at: Instant,
    probes_due: usize,
    scouted_at: Instant,
    swept_at: Instant,
    next_serial: u64,
    pub counters: Counters,
    /// Output: bytes to put on each endpoint's stream.
    pub sends: Vec<(Slot, Bytes)>,
    /// Output: the endpoints to ask for their status. Each must be answered by `checked`.
    pub check_ups: Vec<Slot>,
    /// Output: transfers that ended without a receipt.
    pub failures: Vec<(TransferId, W, Failure)>,
}

impl<W> Dispatcher<W> {
    pub fn new(endpoints: usize, max_faulty: usize, seed: u64, now: Instant) -> Self {
        Self {
            flights: HashMap::new(),
            tracks: (0..endpoints).map(|_| Track::default()).collect(),
            roster: Roster::new(endpoints, seed, now),
            tempo: Tempo::INITIAL,
            schedule: Schedule::new(seed, now),
            backlog: Backlog::default(),
            allowances: Allowances::new(endpoints, now),
            enough_objections: endpoints.min(max_faulty + 1),
            probed_at: now,
            probes_due: 0,
            scouted_at: now,
            swept_at: now,
            next_serial: 0,
            counters: Counters::default(),
            sends: Vec::new(),
            check_ups: Vec::new(),
            failures: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.flights.is_empty()
    }

    pub fn submit(&mut self, order: Order<W>, now: Instant) {
        let Order { id, bytes, deadline, start, waiter } = order;
        let flight = match self.flights.entry(id) {
            Entry::Occupied(known) => return known.into_mut().fellows.push((bytes, waiter)),
            Entry::Vacant(new) => new.insert(Flight::new(bytes, waiter, deadline, now)),
        };
        self.counters.submitted += 1;
        let slot = match start {
            Start::Prefer(_)
                if let Some(refusal) = self.backlog.obstacle(self.tempo.tolerance / 2, now) =>
            {
                flight.refusal = Some(refusal);
                return self.backlog.hold(id, deadline, refusal);
            }
            Start::Prefer(wanted) => self.roster.first_choice(wanted, now),
            Start::AllOf(slots) => {
                flight.copied = slots.len() > 1;
                self.sends.extend(slots.iter().skip(1).map(|slot| (*slot, flight.bytes.clone())));
                slots.first().copied().or_else(|| self.roster.first_choice(None, now))
            }
        };
        self.send(id, slot, now);
    }

    /// A verified receipt came from `slot`. Returns those who waited for it.
    pub fn settled(&mut self, slot: Slot, id: TransferId, now: Instant) -> Option<(W, Vec<W>)> {
        let flight = self.flights.remove(&id)?;
        self.tempo.settled(flight.first_sent_at, now);
        if let Some(Sending { slot: current, sent_at, .. }) = flight.current {
            // Whoever got the last copy earned the receipt, whoever brought it.
            self.allowances.on_receipt(current);
            if now - sent_at <= self.tempo.tolerance {
                self.roster.served(current, sent_at, now);
            }
            self.tempo.returned(sent_at);
            if current == slot && !flight.copied {
                self.tracks[slot].progressed(sent_at, now);
            }
        }
        let is_idle =
            |slot: &Slot| self.tracks[*slot].has_been_silent_for(self.tempo.tolerance, now);
        for culprit in flight.probed_from.filter(is_idle).into_iter().chain(flight.objectors()) {
            self.roster.strike(culprit, now);
        }
        Some((flight.waiter, flight.fellows.into_iter().map(|(_, waiter)| waiter).collect()))
    }

    pub fn refused(&mut self, slot: Slot, id: TransferId, refusal: Refusal, now: Instant) {
        if self.flights.get(&id).is_some_and(|flight| flight.is_at(slot) && flight.is_probe) {
            self.replace_probe();
        }
        let Some(flight) = self.flights.get_mut(&id).filter(|flight| flight.is_at(slot)) else {
            return;
        };
        self.counters.refusals += 1;
        flight.leave();
        flight.refusal = Some(refusal);
        if refusal.reason == Reason::DeadlinePassed && flight.deadline <= now {
            self.fail(id, now);
        } else if refusal.reason.is_about_timing() {
            // The refuser is left alone for as long as it asks. The transfer
            // may meanwhile go to somebody else.
            let rests_until = self.roster.asked_to_wait(slot, refusal.retry_after, now);
            // A validator that asks for no rest objects to this transfer alone, as too late.
            if flight.lack_of_room().is_some() && rests_until > now && flight.deadline > now {
                let was_spare = std::mem::take(&mut flight.is_spare);
                self.allowances.on_refusal(slot, rests_until, was_spare);
                self.backlog.hold(id, flight.deadline, refusal);
            } else {
                // Validators that are catching up are no reason to keep a transfer from the others.
                let is_outage = refusal.reason == Reason::Behind;
                let longest = if is_outage { LONGEST_OUTAGE_DELAY } else { LONGEST_RETRY_DELAY };
                self.schedule.add(id, flight.back_off(longest), now);
            }
        } else {
            flight.objections.push((slot, refusal.reason));
            if flight.objections_for(refusal.reason) >= self.enough_objections {
                self.fail(id, now);
            } else {
                self.send_again(id, now);
            }
        }
    }

    /// The endpoint no longer waits for the transfer.
    pub fn dropped(&mut self, slot: Slot, id: TransferId, now: Instant) {
        let Some(flight) = self.flights.get_mut(&id).filter(|flight| flight.is_at(slot)) else {
            return;
        };
        flight.abandon();
        if flight.deadline <= now {
            self.fail(id, now);
        } else {
            self.roster.strike(slot, now);
            self.schedule.add(id, flight.back_off(LONGEST_RETRY_DELAY), now);
        }
    }

    pub fn disconnected(&mut self, slot: Slot, now: Instant) {
        self.roster.disconnected(slot, now);
        self.rescue(slot, now, now);
    }

    /// The endpoint sent something that no honest validator would.
    pub fn lied(&mut self, slot: Slot, now: Instant) {
        self.counters.bad_answers += 1;
        self.roster.lied(slot, now);
        self.rescue(slot, now, now);
    }

    pub fn tick(&mut self, now: Instant) {
        self.watch(now);
        for id in self.schedule.take_due(now) {
            self.send_again(id, now);
        }
        self.release(now);
        if now - self.swept_at >= SWEEP_INTERVAL {
            self.swept_at = now;
            self.sweep(now);
        }
    }

    fn send_again(&mut self, id: TransferId, now: Instant) {
        let Some(flight) = self.flights.get(&id) else { return };
        if flight.deadline <= now && flight.refusal.is_some() && !flight.copied {
            return self.fail(id, now);
        }
        if let Some(refusal) = flight.lack_of_room().filter(|_| flight.deadline > now) {
            return self.backlog.hold(id, flight.deadline, refusal);
        }
        let (deadline, target) = (flight.deadline, self.another_endpoint(id, now));
        // With nowhere to go it keeps its place by age, or younger ones would take all the room.
        let obstacle = self.backlog.obstacle(self.tempo.tolerance / 2, now);
        match obstacle.filter(|_| target.is_none() && deadline > now) {
            Some(refusal) => self.backlog.hold(id, deadline, refusal),
            None => self.send(id, target, now),
        }
    }

    fn another_endpoint(&mut self, id: TransferId, now: Instant) -> Option<Slot> {
        let flight = self.flights.get(&id)?;
        let objectors = || flight.objectors().collect::<Vec<_>>();
        let untried = self.roster.best(&flight.avoided(), now);
        untried.or_else(|| self.roster.best(&objectors(), now))
    }

    fn send(&mut self, id: TransferId, target: Option<Slot>, now: Instant) {
        let Some(flight) = self.flights.get_mut(&id) else { return };
        let Some(slot) = target else {
            return self.schedule.add(id, flight.back_off(LONGEST_OUTAGE_DELAY), now);
        };
        let serial = self.next_serial;
        self.next_serial += 1;
        if !flight.copied {
            flight.first_sent_at = now;
        }
        flight.current = Some(Sending { slot, serial, sent_at: now });
        flight.refusal = None;
        self.tracks[slot].attempts.push_back(Attempt { id, sent_at: now, serial });
        self.roster.sent(slot);
        self.sends.push((slot, flight.bytes.clone()));
    }

    fn sweep(&mut self, now: Instant) {
        let overdue = |flight: &Flight<W>| flight.deadline + WAIT_PAST_DEADLINE <= now;
        let flights = self.flights.iter().filter(|(_, flight)| overdue(flight));
        let ids: Vec<TransferId> = flights.map(|(id, _)| *id).collect();
        ids.into_iter().for_each(|id| self.fail(id, now));
    }

    /// Ends a flight without a receipt. A copy with another signature then gets its own turn.
    fn fail(&mut self, id: TransferId, now: Instant) {
        let Some(flight) = self.flights.remove(&id) else { return };
        let failure = flight.failure(self.enough_objections);
        let is_badly_signed =
            matches!(failure, Failure::Refused(it) if it.reason == Reason::BadSignature);
        self.failures.push((id, flight.waiter, failure));
        for (bytes, waiter) in flight.fellows {
            if !is_badly_signed || bytes == flight.bytes {
                self.failures.push((id, waiter, failure));
            } else if flight.copied {
                // An answer to the first may still come, and would be taken for this one's.
                self.failures.push((id, waiter, Failure::Unanswered));
            } else {
                let start = Start::Prefer(None);
                self.submit(Order { id, bytes, deadline: flight.deadline, start, waiter }, now);
            }
        }
    }
}
