//! Lets the backlog go, as fast as the allowances permit.

use std::time::{Duration, Instant};

use tidewater_protocol::TransferId;

use super::{Dispatcher, Slot};

const SCOUT_INTERVAL: Duration = Duration::from_millis(100);

impl<W> Dispatcher<W> {
    pub(super) fn release(&mut self, now: Instant) {
        self.allowances.pass_time(now);
        while let Some(id) = self.backlog.take_expired(now) {
            self.send_again(id, now);
        }
        if self.backlog.is_empty() {
            return;
        }
        for slot in 0..self.tracks.len() {
            for _ in 0..self.allowances.due(slot) {
                let Some(target) = self.heir_of(slot, now) else { break };
                let Some(id) = self.next_held(now) else { return };
                self.send_held(id, target, now);
            }
        }
        while self.allowances.has_spare()
            && self.roster.best(&[], now).is_some()
            && let Some(id) = self.next_held(now)
        {
            self.allowances.spend_spare();
            self.flights.entry(id).and_modify(|flight| flight.is_spare = true);
            let target = self.another_endpoint(id, now);
            self.send(id, target, now);
        }
        self.scout(now);
    }

    /// Sends a transfer to an idle endpoint, whatever is held against it. A stall can put every
    /// honest one in doubt, and liars that only ever say "busy" would then look best for good.
    fn scout(&mut self, now: Instant) {
        if now - self.scouted_at < SCOUT_INTERVAL {
            return;
        }
        let is_idle = |slot: &Slot| self.tracks[*slot].attempts.is_empty();
        let idle = (0..self.tracks.len()).filter(is_idle);
        if let Some(target) = self.roster.draw_among(idle, now)
            && let Some(id) = self.next_held(now)
        {
            self.scouted_at = now;
            self.send_held(id, target, now);
        }
    }

    fn send_held(&mut self, id: TransferId, target: Slot, now: Instant) {
        let has_objected = self.flights[&id].objectors().any(|it| it == target);
        let target = if has_objected { self.another_endpoint(id, now) } else { Some(target) };
        self.send(id, target, now);
    }

    /// Who is sent what `slot` has earned. When all are busy, one that still brings receipts is
    /// needed whatever it has done before. What it earned before it failed goes to a substitute.
    fn heir_of(&mut self, slot: Slot, now: Instant) -> Option<Slot> {
        let is_working = !self.tracks[slot].has_been_silent_for(self.tempo.patience, now);
        if is_working && self.roster.is_free(slot, now) {
            return Some(slot);
        }
        self.roster.first_choice(Some(slot), now)
    }

    /// Passes over those that an earlier copy has settled meanwhile.
    fn next_held(&mut self, now: Instant) -> Option<TransferId> {
        let latency = self.tempo.tolerance / 2;
        std::iter::from_fn(|| self.backlog.take_next(latency, now))
            .find(|id| self.flights.get(id).is_some_and(|flight| flight.current.is_none()))
    }
}
