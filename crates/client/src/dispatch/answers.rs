//! What the endpoints say, and what follows from it.

use std::time::Instant;

use tidewater_protocol::TransferId;
use tidewater_rpc::{Reason, Refusal};

use super::flight::Flight;
use super::record::{Record, Standing};
use super::{Dispatcher, Slot};

impl<W> Dispatcher<W> {
    /// A verified receipt came from `slot`. Returns those who waited for it.
    pub fn settled(&mut self, slot: Slot, id: TransferId, now: Instant) -> Option<(W, Vec<W>)> {
        self.heard(slot, now);
        let flight = self.take_flight(id)?;
        self.service.receipt_came(now);
        self.timing.settled(flight.first_sent_at, now);
        self.laps.came_back(flight.probe.map_or(flight.first_sent_at, |(_, at)| at));
        self.give_credit(slot, &flight, now);
        flight.objectors().for_each(|objector| self.blame(objector, Record::lost, now));
        Some((flight.waiter, flight.other_callers.into_iter().map(|(_, waiter)| waiter).collect()))
    }

    /// The endpoint did not take the transfer.
    pub fn refused(&mut self, slot: Slot, id: TransferId, refusal: Refusal, now: Instant) {
        self.heard(slot, now);
        let Some(flight) = self.flights.get_mut(&id) else { return };
        let (is_current, is_preferred) = (flight.is_at(slot), flight.preferred == slot);
        // That is how a wait ends at a validator that lags. It may well have taken the transfer.
        if refusal.reason == Reason::Behind
            && refusal.retry_after.is_zero()
            && flight.deadline <= now
        {
            return self.dropped(slot, id, now);
        }
        self.counters.refusals += 1;
        if is_current {
            flight.refusal = Some(refusal);
            self.leave(id, false, now);
        } else if flight.probe.take_if(|(target, _)| *target == slot).is_some() {
            self.replace_probe();
        }
        if refusal.reason.is_about_timing() {
            let is_guess = refusal.reason == Reason::Busy && !is_preferred;
            let turns = if is_guess { self.balancer.turns_to_wait(slot, now) } else { 1 };
            if turns > 1 {
                self.balancer.health.spare(slot, now);
            }
            let retry_after = refusal.retry_after.saturating_mul(turns);
            self.balancer[slot].refused(Refusal { retry_after, ..refusal }, now);
        }
        if refusal.reason.is_temporary() {
            self.latest_refusal = Some((refusal, now));
        }
        if is_current {
            self.go_on_after(slot, id, refusal.reason, now);
        }
    }

    /// The transfer was called invalid at a former URL, where anybody may answer (K4). It goes
    /// elsewhere, as after any objection, but that reason does not count.
    pub fn refused_by_anybody(&mut self, slot: Slot, id: TransferId, now: Instant) {
        self.heard(slot, now);
        self.counters.refusals += 1;
        if let Some(flight) = self.flights.get_mut(&id).filter(|flight| flight.is_at(slot)) {
            flight.objections.push((slot, None));
            self.leave(id, false, now);
            self.place(id, now);
        }
    }

    /// The endpoint has rightly refused a transfer that will be valid at `valid_at`. It is sent again then.
    pub fn too_early(&mut self, slot: Slot, id: TransferId, valid_at: Instant, now: Instant) {
        self.heard(slot, now);
        self.counters.refusals += 1;
        if self.flights.get(&id).is_some_and(|flight| flight.is_at(slot)) {
            self.leave(id, false, now);
            self.early.insert((valid_at, id));
        }
    }

    /// The endpoint no longer waits for the transfer.
    pub fn dropped(&mut self, slot: Slot, id: TransferId, now: Instant) {
        self.heard(slot, now);
        let Some(flight) = self.flights.get(&id).filter(|flight| flight.is_at(slot)) else {
            return;
        };
        if flight.deadline <= now {
            return self.fail(id, now);
        }
        self.leave(id, true, now);
        self.blame(slot, Record::lost, now);
        self.place(id, now);
    }

    /// The endpoint's stream has closed, or could not be opened.
    pub fn disconnected(&mut self, slot: Slot, now: Instant) {
        self.rescue(slot, now, Record::disconnected, now);
    }

    /// The endpoint sent something that no honest validator would.
    pub fn lied(&mut self, slot: Slot, now: Instant) {
        self.counters.bad_answers += 1;
        self.rescue(slot, now, Record::lied, now);
    }

    /// Whoever got the last copy has earned the receipt, although `deliverer` brought it: a censor
    /// delivers the receipts that others earn.
    fn give_credit(&mut self, deliverer: Slot, flight: &Flight<W>, now: Instant) {
        let Some(current) = flight.current else { return };
        let (earner, sent_at) = flight.probe.unwrap_or((current.slot, current.sent_at));
        self.balancer[earner].served(sent_at, now);
        self.timing.returned(sent_at);
        if current.slot == deliverer && !flight.copied {
            self.tracks[deliverer].progressed(sent_at, now);
            // One that has been left for being slow does not win its place back with what it still held.
            if now - sent_at <= self.timing.long_timeout || !self.balancer[earner].is_ejected(now) {
                self.balancer[earner].standing = Standing::Delivered;
            }
        }
    }

    fn go_on_after(&mut self, refuser: Slot, id: TransferId, reason: Reason, now: Instant) {
        let one_honest = self.one_honest();
        let is_excess = self.flights.get(&id).is_some_and(|flight| self.is_excess(flight, now));
        let Some(flight) = self.flights.get_mut(&id) else { return };
        // The ledger's time can jump past a deadline (T3), and that transfer must not hold up others.
        if !reason.is_temporary() {
            flight.objections.push((refuser, Some(reason)));
        }
        let is_too_late = reason == Reason::DeadlinePassed && flight.deadline <= now;
        if is_too_late || flight.objections_for(reason) >= one_honest {
            self.fail(id, now);
        } else if flight.may_be_elsewhere() && flight.deadline <= now {
            self.parked.push(id);
        } else if reason.is_temporary() && is_excess {
            // The oldest leaves the backlog again at once, so a sweep may never find it there.
            self.refuse(id, now);
        } else if reason.is_temporary() {
            self.backlog.entries.insert((flight.deadline, id));
        } else {
            self.place(id, now);
        }
    }
}
