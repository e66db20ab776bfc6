//! Looks over the endpoints, and moves the transfers that are in danger.

use std::cmp::Reverse;
use std::time::Instant;

use super::flight::Flight;
use super::track::{Attempt, Verdict};
use super::{Dispatcher, Slot};

/// How many transfers at a time are copied to learn whether the network moves.
const PROBES: usize = 4;

impl<W> Dispatcher<W> {
    /// The endpoint said something, whatever it was.
    pub fn heard(&mut self, slot: Slot, now: Instant) {
        self.roster.pulses.heard(slot, now);
    }

    /// A check-up has ended.
    pub fn checked(&mut self, slot: Slot, is_alive: bool, now: Instant) {
        self.roster.pulses.check_up_ended(slot);
        if is_alive {
            self.heard(slot, now);
        }
    }

    pub(super) fn watch(&mut self, now: Instant) {
        self.tempo.update(&self.tracks, now);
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
        self.tempo.oldest_returned = None;
        if !doubtful.is_empty() && now - self.probed_at >= self.tempo.patience {
            (self.probed_at, self.probes_due) = (now, PROBES);
        }
        self.probe(&doubtful, now);
        self.take_pulses(now);
    }

    fn take_pulses(&mut self, now: Instant) {
        for slot in self.roster.pulses.find_mute(self.tempo.tolerance / 2, now) {
            if !self.tracks[slot].attempts.is_empty() {
                self.disconnected(slot, now);
            }
        }
        let is_awaited = |slot: &Slot| {
            let oldest = self.tracks[*slot].attempts.front();
            oldest.is_some_and(|attempt| now - attempt.sent_at > self.tempo.patience / 2)
        };
        let awaited: Vec<Slot> = (0..self.tracks.len()).filter(is_awaited).collect();
        self.check_ups.extend(self.roster.pulses.start_check_ups(&awaited, now));
    }

    fn judge(&mut self, slot: Slot, now: Instant) -> Verdict {
        while self.tracks[slot].attempts.front().is_some_and(|attempt| !self.is_live(attempt)) {
            self.tracks[slot].attempts.pop_front();
        }
        self.tracks[slot].judge(&self.tempo, now)
    }

    fn is_live(&self, attempt: &Attempt) -> bool {
        let current = self.flights.get(&attempt.id).and_then(|flight| flight.current);
        current.is_some_and(|sending| sending.serial == attempt.serial)
    }

    /// Copies the *youngest* transfers of these endpoints elsewhere: whichever
    /// copy of one comes back, it has overtaken all the older ones.
    fn probe(&mut self, slots: &[Slot], now: Instant) {
        if self.probes_due == 0 {
            return;
        }
        let mut candidates = Vec::new();
        for slot in slots {
            let youngest_first = self.tracks[*slot].attempts.iter().rev().copied();
            candidates.extend(youngest_first.filter(|attempt| self.is_live(attempt)).take(PROBES));
        }
        candidates.sort_by_key(|attempt| Reverse(self.flights[&attempt.id].first_sent_at));
        for Attempt { id, .. } in candidates.into_iter().take(self.probes_due) {
            let Some(flight) = self.flights.get_mut(&id) else { continue };
            let current = flight.current.map(|sending| sending.slot);
            let avoided: Vec<Slot> = flight.avoided().into_iter().chain(current).collect();
            // A client that knows only one endpoint can but send there again.
            let doubted = current.filter(|_| self.tracks.len() > 1);
            // Not to the substitute, which may have failed along with the others.
            let target =
                self.roster.any(&avoided, now).or_else(|| self.roster.any(doubted.as_slice(), now));
            if target.is_none() {
                return;
            }
            if !flight.copied {
                flight.probed_from = current;
            }
            flight.abandon();
            flight.is_probe = true;
            self.probes_due -= 1;
            self.counters.failovers += 1;
            self.send(id, target, now);
        }
    }

    /// A probe that was refused has cost the network nothing, and shown us nothing.
    pub(super) fn replace_probe(&mut self) {
        self.probes_due = PROBES.min(self.probes_due + 1);
    }

    /// Sends elsewhere whatever went to `slot` up to `limit`.
    pub(super) fn rescue(&mut self, slot: Slot, limit: Instant, now: Instant) {
        let attempts = &mut self.tracks[slot].attempts;
        let count = attempts.partition_point(|attempt| attempt.sent_at <= limit);
        let lost: Vec<Attempt> = attempts.drain(..count).collect();
        for attempt in lost {
            if self.is_live(&attempt) {
                self.flights.entry(attempt.id).and_modify(Flight::abandon);
                self.counters.failovers += 1;
                self.send_again(attempt.id, now);
            }
        }
    }
}
