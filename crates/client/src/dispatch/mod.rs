//! Decides where each transfer goes, and when it goes again.
//!
//! The dispatcher does no I/O and reads no clock. It guarantees that
//!
//! - every transfer handed in ends exactly once, at the latest shortly after
//!   its deadline;
//! - only a receipt, or f+1 validators calling it invalid, ends it earlier, so
//!   no f validators can stop a good transfer;
//! - while the whole network stalls, only a few probes are repeated.

mod flight;
mod roster;
#[cfg(test)]
mod tests;
mod track;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidewater_protocol::TransferId;
use tidewater_rpc::{Reason, Refusal};

use self::flight::{Flight, Sending};
use self::roster::Roster;
pub(crate) use self::roster::Slot;
use self::track::{Attempt, Pace, Track, Verdict};
use crate::{Counters, Failure};

/// How often [`Dispatcher::tick`] is to be called while transfers are out.
pub(crate) const TICK: Duration = Duration::from_millis(20);
/// A transfer that made it into a block just in time is answered a little later.
const WAIT_PAST_DEADLINE: Duration = Duration::from_secs(5);
/// How many transfers at a time are copied to learn whether the network moves.
const PROBES: usize = 4;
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
    pace: Pace,
    /// Transfers that wait for another turn, by the tick at which it comes.
    delayed: BTreeMap<u128, Vec<TransferId>>,
    /// This many objections include an honest one, or are all there can be.
    enough_objections: usize,
    started_at: Instant,
    probed_at: Instant,
    swept_at: Instant,
    next_serial: u64,
    rng: SmallRng,
    pub counters: Counters,
    /// Output: bytes to put on each endpoint's stream.
    pub sends: Vec<(Slot, Bytes)>,
    /// Output: transfers that ended without a receipt.
    pub failures: Vec<(TransferId, W, Failure)>,
}

impl<W> Dispatcher<W> {
    pub fn new(endpoints: usize, max_faulty: usize, seed: u64, now: Instant) -> Self {
        Self {
            flights: HashMap::new(),
            tracks: (0..endpoints).map(|_| Track::default()).collect(),
            roster: Roster::new(endpoints, seed, now),
            pace: Pace::INITIAL,
            delayed: BTreeMap::new(),
            enough_objections: endpoints.min(max_faulty + 1),
            started_at: now,
            probed_at: now,
            swept_at: now,
            next_serial: 0,
            rng: SmallRng::seed_from_u64(seed),
            counters: Counters::default(),
            sends: Vec::new(),
            failures: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.flights.is_empty()
    }

    pub fn submit(&mut self, order: Order<W>, now: Instant) {
        let Order { id, bytes, deadline, start, waiter } = order;
        let flight = match self.flights.entry(id) {
            Entry::Occupied(known) => return known.into_mut().followers.push(waiter),
            Entry::Vacant(new) => new.insert(Flight::new(bytes, waiter, deadline, now)),
        };
        self.counters.submitted += 1;
        let slot = match start {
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
        self.pace.settled(flight.first_sent_at, now);
        if let Some(Sending { slot: current, sent_at, .. }) = flight.current {
            // Whoever got the last copy earned the receipt, whoever brought it.
            if now - sent_at <= self.pace.tolerance {
                self.roster.served(current, sent_at, now);
            }
            if current == slot && !flight.copied {
                self.tracks[slot].progressed(sent_at, now);
            }
        }
        let is_idle =
            |slot: &Slot| self.tracks[*slot].has_been_silent_for(self.pace.tolerance, now);
        for culprit in flight.unanswered_by.into_iter().filter(is_idle).chain(flight.objectors) {
            self.roster.strike(culprit, now);
        }
        Some((flight.waiter, flight.followers))
    }

    pub fn refused(&mut self, slot: Slot, id: TransferId, refusal: Refusal, now: Instant) {
        let Some(flight) = self.flights.get_mut(&id).filter(|flight| flight.is_at(slot)) else {
            return;
        };
        self.counters.refusals += 1;
        flight.leave();
        flight.refusal = Some(refusal);
        if refusal.reason.is_temporary() {
            let backoff = flight.back_off(LONGEST_RETRY_DELAY);
            // The refuser is left alone for as long as it asks. The transfer
            // may meanwhile go to somebody else.
            self.roster.asked_to_wait(slot, refusal.retry_after, now);
            return self.delay(id, backoff, now);
        }
        if !flight.objectors.contains(&slot) {
            flight.objectors.push(slot);
        }
        let too_late = refusal.reason == Reason::DeadlinePassed && flight.deadline <= now;
        if too_late || flight.objectors.len() >= self.enough_objections {
            self.fail(id);
        } else {
            self.send_again(id, now);
        }
    }

    /// The endpoint no longer waits for the transfer.
    pub fn dropped(&mut self, slot: Slot, id: TransferId, now: Instant) {
        let Some(flight) = self.flights.get_mut(&id).filter(|flight| flight.is_at(slot)) else {
            return;
        };
        flight.leave();
        flight.copied = true;
        if flight.deadline <= now {
            self.fail(id);
        } else {
            let backoff = flight.back_off(LONGEST_RETRY_DELAY);
            self.roster.strike(slot, now);
            self.delay(id, backoff, now);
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
        self.pace.update(&self.tracks, now);
        let mut doubtful = Vec::new();
        for slot in 0..self.tracks.len() {
            match self.judge(slot, now) {
                Verdict::Wait => {}
                Verdict::Probe => doubtful.push(slot),
                Verdict::Slow => self.roster.strike(slot, now),
                Verdict::LostUpTo(limit) => {
                    self.roster.strike(slot, now);
                    self.rescue(slot, limit, now);
                }
            }
        }
        if !doubtful.is_empty() && now - self.probed_at >= self.pace.patience {
            self.probe(&doubtful, now);
        }
        let later = self.delayed.split_off(&(self.tick_number(now) + 1));
        for id in std::mem::replace(&mut self.delayed, later).into_values().flatten() {
            self.send_again(id, now);
        }
        if now - self.swept_at >= SWEEP_INTERVAL {
            self.swept_at = now;
            self.sweep(now);
        }
    }

    fn judge(&mut self, slot: Slot, now: Instant) -> Verdict {
        while self.tracks[slot].attempts.front().is_some_and(|attempt| !self.is_live(attempt)) {
            self.tracks[slot].attempts.pop_front();
        }
        self.tracks[slot].judge(&self.pace, now)
    }

    fn is_live(&self, attempt: &Attempt) -> bool {
        let current = self.flights.get(&attempt.id).and_then(|flight| flight.current);
        current.is_some_and(|sending| sending.serial == attempt.serial)
    }

    /// Copies the *youngest* transfers of these endpoints elsewhere: whichever
    /// copy of one comes back, it has overtaken all the older ones.
    fn probe(&mut self, slots: &[Slot], now: Instant) {
        let mut candidates = Vec::new();
        for slot in slots {
            let youngest_first = self.tracks[*slot].attempts.iter().rev().copied();
            candidates.extend(youngest_first.filter(|attempt| self.is_live(attempt)).take(PROBES));
        }
        candidates.sort_by_key(|attempt| Reverse(self.flights[&attempt.id].first_sent_at));
        for Attempt { id, .. } in candidates.into_iter().take(PROBES) {
            if let Some(flight) = self.flights.get_mut(&id) {
                flight.unanswered_by.extend(flight.current.map(|sending| sending.slot));
            }
            self.fail_over(id, now);
        }
        self.probed_at = now;
    }

    /// Sends elsewhere whatever went to `slot` up to `limit`.
    fn rescue(&mut self, slot: Slot, limit: Instant, now: Instant) {
        let attempts = &mut self.tracks[slot].attempts;
        let count = attempts.partition_point(|attempt| attempt.sent_at <= limit);
        let lost: Vec<Attempt> = attempts.drain(..count).collect();
        for attempt in lost {
            if self.is_live(&attempt) {
                self.fail_over(attempt.id, now);
            }
        }
    }

    fn fail_over(&mut self, id: TransferId, now: Instant) {
        let Some(flight) = self.flights.get_mut(&id) else { return };
        self.counters.failovers += 1;
        flight.leave();
        flight.copied = true;
        self.send_again(id, now);
    }

    fn send_again(&mut self, id: TransferId, now: Instant) {
        let Some(flight) = self.flights.get(&id) else { return };
        if flight.deadline <= now && flight.refusal.is_some() && !flight.copied {
            return self.fail(id);
        }
        let target = self.roster.next_choice(&flight.avoided(), now);
        self.send(id, target.filter(|slot| !flight.objectors.contains(slot)), now);
    }

    fn send(&mut self, id: TransferId, target: Option<Slot>, now: Instant) {
        let Some(flight) = self.flights.get_mut(&id) else { return };
        let Some(slot) = target else {
            let delay = flight.back_off(LONGEST_OUTAGE_DELAY);
            return self.delay(id, delay, now);
        };
        let serial = self.next_serial;
        self.next_serial += 1;
        if !flight.copied {
            flight.first_sent_at = now;
        }
        flight.current = Some(Sending { slot, serial, sent_at: now });
        flight.refusal = None;
        self.tracks[slot].attempts.push_back(Attempt { id, sent_at: now, serial });
        self.sends.push((slot, flight.bytes.clone()));
    }

    fn delay(&mut self, id: TransferId, delay: Duration, now: Instant) {
        let due = now + delay.mul_f32(self.rng.random_range(1.0..1.5));
        self.delayed.entry(self.tick_number(due) + 1).or_default().push(id);
    }

    fn tick_number(&self, at: Instant) -> u128 {
        (at - self.started_at).as_millis() / TICK.as_millis()
    }

    fn sweep(&mut self, now: Instant) {
        let overdue = |flight: &Flight<W>| flight.deadline + WAIT_PAST_DEADLINE <= now;
        let flights = self.flights.iter().filter(|(_, flight)| overdue(flight));
        let ids: Vec<TransferId> = flights.map(|(id, _)| *id).collect();
        ids.into_iter().for_each(|id| self.fail(id));
    }

    fn fail(&mut self, id: TransferId) {
        let Some(flight) = self.flights.remove(&id) else { return };
        let failure = flight.failure(self.enough_objections);
        let waiters = std::iter::once(flight.waiter).chain(flight.followers);
        self.failures.extend(waiters.map(|waiter| (id, waiter, failure)));
    }
}
