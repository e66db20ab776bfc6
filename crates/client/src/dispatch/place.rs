//! Sends transfers where there is room, and holds the rest back.

use std::time::Instant;

use tidewater_protocol::TransferId;

use super::flight::Sending;
use super::track::Attempt;
use super::{Dispatcher, MARGIN, MAX_BACKLOG, Slot};

impl<W> Dispatcher<W> {
    /// Sends a transfer that is at no endpoint, unless it must wait its turn.
    pub(super) fn place(&mut self, id: TransferId, now: Instant) {
        let is_its_turn = !self.service.is_overloaded()
            && self.backlog.hopeful(self.timing.usual_latency(), now).next().is_none();
        if !(is_its_turn && self.try_to_send(id, now)) {
            self.backlog.entries.insert((self.flights[&id].deadline, id));
        }
    }

    /// Makes the first attempt where the caller has said. If that is likely to be in vain, the
    /// transfer also goes where it would have gone otherwise (F3).
    pub(super) fn send_to_all(&mut self, id: TransferId, slots: &[Slot], now: Instant) {
        let Some(flight) = self.flights.get_mut(&id) else { return };
        let watched = slots.iter().copied().find(|slot| self.balancer.will_answer(*slot, now));
        for &slot in slots.iter().filter(|slot| Some(**slot) != watched) {
            self.sends.push(flight.outgoing(id, slot));
        }
        flight.has_stray_copy = watched.is_none();
        flight.copied = watched.is_some() && slots.len() > 1;
        match watched {
            Some(watched) => self.send(id, watched, now),
            None => self.place(id, now),
        }
    }

    /// Lets the backlog go, until no endpoint has room (F6).
    pub(super) fn release(&mut self, now: Instant) {
        while let Some(id) = self.backlog.take_expired(now) {
            self.expire(id, now);
        }
        loop {
            let latency = self.timing.usual_latency();
            let next = self.backlog.next(self.service.is_overloaded(), latency, now);
            let Some(sent) = next.filter(|(_, id)| self.try_to_send(*id, now)) else { return };
            self.backlog.entries.remove(&sent);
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
        let preferred = flight.preferred;
        let may_go_there = !flight.tried.contains(&preferred);
        let wish = flight.wish();
        let target = if may_go_there && self.balancer.is_ready(preferred, MAX_BACKLOG, now) {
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
        let in_its_time = self.latest_refusal.filter(|(_, at)| *at + MARGIN >= flight.handed_in_at);
        flight.refusal = flight.refusal.or(in_its_time.map(|(refusal, _)| refusal));
        self.fail(id, now);
    }

    pub(super) fn send(&mut self, id: TransferId, slot: Slot, now: Instant) {
        let Some(flight) = self.flights.get_mut(&id) else { return };
        let serial = self.next_serial;
        self.next_serial += 1;
        let fan_out = flight.set_out(Sending { slot, serial, sent_at: now });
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
    pub(super) fn leave(&mut self, id: TransferId, may_yet_succeed: bool, now: Instant) {
        let Some(flight) = self.flights.get_mut(&id) else { return };
        if let Some(Sending { slot, sent_at, .. }) = flight.current.take() {
            flight.note_tried(slot);
            if now - sent_at > self.timing.timeout && self.laps.has_ended_since(sent_at) {
                flight.note_setback();
            }
            flight.copied |= may_yet_succeed;
            self.balancer[slot].window.held -= 1;
        }
    }
}
