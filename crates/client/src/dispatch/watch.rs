//! Looks over the endpoints, and moves the transfers that are in danger.

use std::cmp::Reverse;
use std::time::Instant;

use tidewater_protocol::TransferId;

use super::MARGIN;
use super::balancer::Wish;
use super::flight::Flight;
use super::record::Record;
use super::track::{Attempt, Verdict};
use super::{CheckResult, Dispatcher, Slot};

/// How many transfers at a time are copied to learn whether the network moves.
const PROBES: usize = 4;

/// What an endpoint has done, as the method that records it.
type Fault = fn(&mut Record, Instant);

impl<W> Dispatcher<W> {
    /// The endpoint said something, whatever it was.
    pub(super) fn heard(&mut self, slot: Slot, now: Instant) {
        self.balancer.health.heard(slot, now);
    }

    /// A health check has ended.
    pub fn checked(&mut self, slot: Slot, checked: CheckResult, now: Instant) {
        self.balancer.health.health_check_ended(slot, checked, now);
    }

    pub(super) fn watch(&mut self, now: Instant) {
        self.timing.update(&self.tracks, now);
        self.laps.advance(self.timing.timeout, now);
        for slot in 0..self.tracks.len() {
            match self.judge(slot, now) {
                Verdict::Wait => {}
                Verdict::Slow => self.blame(slot, Record::was_slow, now),
                Verdict::LostUpTo(limit) => self.rescue(slot, limit, Record::lost, now),
            }
        }
        self.timing.oldest_returned = None;
        self.check_health(now);
    }

    fn check_health(&mut self, now: Instant) {
        for slot in self.balancer.health.find_down(self.timing.usual_latency(), now) {
            if !self.tracks[slot].attempts.is_empty() {
                self.disconnected(slot, now);
            }
        }
        let is_awaited = |slot: &Slot| {
            let oldest = self.tracks[*slot].attempts.front();
            oldest.is_some_and(|attempt| now - attempt.sent_at > self.timing.timeout / 2)
        };
        let awaited: Vec<Slot> = (0..self.tracks.len()).filter(is_awaited).collect();
        self.health_checks.extend(self.balancer.health.start_health_checks(&awaited, now));
    }

    fn judge(&mut self, slot: Slot, now: Instant) -> Verdict {
        while self.tracks[slot].attempts.front().is_some_and(|attempt| !self.is_live(attempt)) {
            self.tracks[slot].attempts.pop_front();
        }
        let oldest = self.tracks[slot].attempts.front().map(|attempt| attempt.sent_at);
        self.balancer[slot].is_stuck = oldest.is_some_and(|at| now - at > self.timing.long_timeout);
        let hopeless =
            self.laps.hopeless_up_to().filter(|limit| oldest.is_some_and(|at| at <= *limit));
        hopeless.map_or_else(|| self.tracks[slot].judge(&self.timing, now), Verdict::LostUpTo)
    }

    pub(super) fn is_live(&self, attempt: &Attempt) -> bool {
        let current = self.flights.get(&attempt.id).and_then(|flight| flight.current);
        current.is_some_and(|sending| sending.serial == attempt.serial)
    }

    /// Copies a few transfers elsewhere while nothing shows that the network moves (F10). They are
    /// the *youngest*: whichever copy of one comes back, it has overtaken all the older ones.
    pub(super) fn probe(&mut self, now: Instant) {
        let timeout = self.timing.timeout;
        let is_round_due = now - self.probed_at >= timeout;
        if !self.laps.has_no_news_of(timeout, now) || !(is_round_due || self.probes_due > 0) {
            return;
        }
        let candidates = self.youngest_behind_late_ones(now);
        if is_round_due && !candidates.is_empty() {
            // The last probes have shown nothing, and receipts come: the network is only slow.
            let is_slow =
                now - self.probed_at < 2 * timeout && self.service.is_served(timeout, now);
            let count = if is_slow { 1 } else { PROBES };
            (self.probed_at, self.probes_due) = (now, count.min(candidates.len()));
        }
        for id in candidates {
            if self.probes_due > 0 && self.send_probe(id, now) {
                self.probes_due -= 1;
            }
        }
    }

    fn youngest_behind_late_ones(&self, now: Instant) -> Vec<TransferId> {
        let is_late = |attempt: &Attempt| {
            let flight = &self.flights[&attempt.id];
            let since =
                if flight.objections.is_empty() { flight.handed_in_at } else { attempt.sent_at };
            now - since > self.timing.timeout
        };
        let mut ids = Vec::new();
        for track in &self.tracks {
            let live = track.attempts.iter().filter(|attempt| self.is_live(attempt));
            if live.clone().next().is_some_and(is_late) {
                ids.extend(live.rev().take(PROBES).map(|attempt| attempt.id));
            }
        }
        ids.sort_by_key(|id| Reverse(self.flights[id].first_sent_at));
        ids.truncate(PROBES);
        ids
    }

    fn send_probe(&mut self, id: TransferId, now: Instant) -> bool {
        let Some(flight) = self.flights.get_mut(&id) else { return false };
        let Some(current) = flight.current else { return false };
        let avoided = [&flight.tried[..], &[current.slot]].concat();
        // A client that knows only one endpoint can but send there again.
        let is_all_we_have = self.tracks.len() == 1 && now - current.sent_at > self.timing.timeout;
        let doubted = if is_all_we_have { &[][..] } else { &[current.slot] };
        let untried = self.balancer.draw(1, &avoided, now).pop();
        let Some(slot) = untried.or_else(|| self.balancer.draw(1, doubted, now).pop()) else {
            return false;
        };
        flight.probe = Some((slot, now));
        flight.note_tried(slot);
        self.copy(id, slot);
        true
    }

    /// A probe that was refused has cost the network nothing, and shown us nothing.
    pub(super) fn replace_probe(&mut self) {
        self.probes_due = PROBES.min(self.probes_due + 1);
    }

    /// Moves the late transfers whose deadlines are near to endpoints that are known to serve (F14).
    /// Nobody is blamed. A mere copy would earn the holder a receipt, and so hide a censor from F8.
    pub(super) fn make_last_calls(&mut self, now: Instant) {
        let timeout = self.timing.timeout;
        if self.laps.has_no_news_of(timeout, now) {
            return;
        }
        let is_due = |flight: &Flight<W>| {
            !flight.has_had_last_call
                && flight.objections.is_empty()
                && now - flight.first_sent_at > timeout
                && (now + timeout / 2..now + MARGIN).contains(&flight.deadline)
                && flight.current.is_some_and(|it| !self.balancer[it.slot].is_proven(now))
        };
        let flights = self.flights.iter().filter(|(_, flight)| is_due(flight));
        let mut due: Vec<_> = flights.map(|(id, flight)| (flight.deadline, *id)).collect();
        due.sort_unstable();
        for (_, id) in due {
            let best = self.balancer.choose(Wish::Proven, self.flights.len(), now);
            let Some(slot) = best.filter(|it| self.balancer[*it].is_proven(now)) else { return };
            self.flights.entry(id).and_modify(|flight| flight.has_had_last_call = true);
            self.counters.failovers += 1;
            self.leave(id, true, now);
            self.send(id, slot, now);
        }
    }

    /// Copies the transfers that long intervals leave no time to judge, unless their endpoint is
    /// working through its queue (F15). Nobody is blamed.
    pub(super) fn hedge_early(&mut self, now: Instant) {
        let Some(age) = self.timing.time_to_hedge().filter(|_| self.backlog.age().is_zero()) else {
            return;
        };
        let is_moving = !self.laps.has_no_news_of(self.timing.timeout, now);
        let is_due = |flight: &Flight<W>| {
            flight.current.is_some_and(|it| {
                let sent_at = flight.probe.map_or(it.sent_at, |(_, at)| at);
                flight.objections.is_empty()
                    && now - sent_at >= age
                    && !self.tracks[it.slot].is_on_its_way_to(it.sent_at, age, now)
            })
        };
        let mut due = Vec::from_iter(self.flights.iter().filter(|it| is_due(it.1)).map(|it| *it.0));
        due.sort_unstable();
        due.truncate(if is_moving { usize::MAX } else { PROBES });
        due.into_iter().for_each(|id| _ = self.send_probe(id, now));
    }

    /// Sends elsewhere whatever went to `slot` up to `limit`.
    pub(super) fn rescue(&mut self, slot: Slot, limit: Instant, fault: Fault, now: Instant) {
        let attempts = &mut self.tracks[slot].attempts;
        let count = attempts.partition_point(|attempt| attempt.sent_at <= limit);
        let mut lost: Vec<Attempt> = attempts.drain(..count).collect();
        lost.retain(|attempt| self.is_live(attempt));
        self.counters.failovers += lost.len() as u64;
        lost.iter().for_each(|attempt| self.leave(attempt.id, true, now));
        self.blame(slot, fault, now);
        lost.iter().for_each(|attempt| self.place(attempt.id, now));
    }

    pub(super) fn blame(&mut self, slot: Slot, fault: Fault, now: Instant) {
        fault(&mut self.balancer[slot], now);
    }
}
