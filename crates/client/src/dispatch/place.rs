//! Sends transfers where there is room, and holds the rest back.

use std::time::Instant;

use tidewater_protocol::TransferId;

use super::balancer::Wish;
use super::flight::Sending;
use super::track::Attempt;
use super::{Dispatcher, Slot};

impl<W> Dispatcher<W> {
    /// Sends a transfer that is at no endpoint, unless it must wait its turn.
    pub(super) fn place(&mut self, id: TransferId, now: Instant) {
        let is_its_turn = !self.backlog.has_hopeful(self.timing.usual_latency(), now);
        if !(is_its_turn && self.try_to_send(id, now)) {
            self.backlog.hold(id, self.flights[&id].deadline);
        }
    }

    /// Makes the first attempt where the caller has said. If that is likely to be in vain, the
    /// transfer also goes where it would have gone otherwise (F3).
    pub(super) fn send_to_all(&mut self, id: TransferId, slots: &[Slot], now: Instant) {
        let Some(flight) = self.flights.get_mut(&id) else { return };
        let watched = slots.iter().copied().find(|slot| self.balancer.will_answer(*slot, now));
        let sent_before = self.sends.len();
        for &slot in slots.iter().filter(|slot| Some(**slot) != watched) {
            self.sends.push(flight.outgoing(id, slot));
        }
        flight.has_stray_copy = watched.is_none();
        flight.copied = watched.is_some() && slots.len() > 1;
        if let Some(watched) = watched {
            self.send(id, watched, now);
        }
        let is_sheddable = (watched.is_none() || self.meter.is_over(now)) && self.can_spread();
        self.sends[sent_before..].iter_mut().for_each(|it| it.is_sheddable = is_sheddable);
        if watched.is_none() {
            self.place(id, now);
        }
    }

    /// Lets the backlog go, until no endpoint has room (F6).
    pub(super) fn release(&mut self, now: Instant) {
        while let Some(id) = self.backlog.take_expired(now) {
            self.expire(id, now);
        }
        while let Some(id) = self.backlog.take_next(self.timing.usual_latency(), now) {
            if !self.try_to_send(id, now) {
                return self.backlog.hold(id, self.flights[&id].deadline);
            }
        }
    }

    /// Asks anybody who has not objected, room or not: a transfer that only its objectors have room
    /// for must not hold up the backlog.
    fn seek_another_opinion(&mut self, id: TransferId, now: Instant) {
        let objectors: Vec<Slot> = self.flights[&id].objectors().collect();
        match self.balancer.draw(1, &objectors, now).pop() {
            Some(slot) => self.send(id, slot, now),
            None => self.parked.push(id),
        }
    }

    fn try_to_send(&mut self, id: TransferId, now: Instant) -> bool {
        let flight = &self.flights[&id];
        if !flight.objections.is_empty() {
            self.seek_another_opinion(id, now);
            return true;
        }
        let (preferred, is_spreading) = (flight.preferred, self.meter.is_over(now));
        let may_go_there = !is_spreading && !flight.tried.contains(&preferred);
        let wish = match flight.copied {
            true => Wish::Proven,
            false if is_spreading || self.balancer[preferred].is_busy(now) => Wish::Near,
            false => Wish::Any,
        };
        let target = if may_go_there && self.balancer.is_ready(preferred, usize::MAX, now) {
            Some(preferred)
        } else {
            self.balancer.choose(wish, self.flights.len(), now)
        };
        target.inspect(|slot| self.send(id, *slot, now)).is_some()
    }

    /// A copy may have been in time, and then any honest validator has the receipt.
    fn expire(&mut self, id: TransferId, now: Instant) {
        let Some(flight) = self.flights.get_mut(&id) else { return };
        if flight.may_be_elsewhere() {
            return self.seek_another_opinion(id, now);
        }
        let in_its_time = self.latest_refusal.filter(|(_, at)| *at >= flight.handed_in_at);
        flight.refusal = flight.refusal.or(in_its_time.map(|(refusal, _)| refusal));
        self.fail(id, now);
    }

    pub(super) fn send(&mut self, id: TransferId, slot: Slot, now: Instant) {
        let Some(flight) = self.flights.get_mut(&id) else { return };
        let serial = self.next_serial;
        self.next_serial += 1;
        let fan_out = flight.set_out(Sending { slot, serial, sent_at: now }, self.laps.number);
        self.tracks[slot].attempts.push_back(Attempt { id, sent_at: now, serial });
        self.balancer[slot].window.held += 1;
        self.sends.push(flight.outgoing(id, slot));
        if fan_out > 1 {
            for hedge in self.balancer.draw(fan_out.min(self.one_honest()) - 1, &[slot], now) {
                self.copy(id, hedge);
            }
        }
    }

    /// Sends a copy that nobody watches: the current attempt goes on.
    pub(super) fn copy(&mut self, id: TransferId, slot: Slot) {
        let Some(flight) = self.flights.get_mut(&id) else { return };
        flight.copied = true;
        self.counters.failovers += 1;
        self.sends.push(flight.outgoing(id, slot));
    }

    /// Stops counting on the current attempt.
    pub(super) fn leave(&mut self, id: TransferId, may_yet_succeed: bool) {
        let Some(flight) = self.flights.get_mut(&id) else { return };
        if let Some(Sending { slot, .. }) = flight.current.take() {
            flight.note_tried(slot);
            // An invalid transfer must hear f+1 objections, and each is sought at random anyway.
            if flight.refusal.is_none_or(|refusal| refusal.reason.is_temporary()) {
                flight.hedging.end_attempt(self.laps.number);
            }
            flight.copied |= may_yet_succeed;
            self.balancer[slot].window.held -= 1;
        }
    }
}
