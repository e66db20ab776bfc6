//! The transfers that wait here because no endpoint has room (F6).
//!
//! They leave in the order of their deadlines, which is oldest first when all are given the same
//! time, and new ones queue behind them. A *repeat*, whose earlier copy may still be alive, could be
//! carried twice. So it goes before a first attempt only while the budget pays for that.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tidewater_protocol::TransferId;

use super::flight::Flight;
use super::{MARGIN, ROUND};

type Entry = (Instant, TransferId);

#[derive(Default)]
pub(super) struct Backlog {
    first_attempts: BTreeSet<Entry>,
    repeats: BTreeSet<Entry>,
    /// The first and the latest of the ticks in a row at which it was not empty.
    seen: Option<(Instant, Instant)>,
}

/// The transfer that is to leave next.
pub(super) struct Turn {
    pub id: TransferId,
    pub passes_a_first_attempt: bool,
}

impl Backlog {
    pub fn len(&self) -> usize {
        self.first_attempts.len() + self.repeats.len()
    }

    pub fn ids(&self) -> impl Iterator<Item = TransferId> {
        self.first_attempts.iter().chain(&self.repeats).map(|(_, id)| *id)
    }

    pub fn pass_time(&mut self, now: Instant) {
        self.seen = (self.len() > 0).then(|| (self.seen.map_or(now, |(since, _)| since), now));
    }

    /// On a slow network, even a short backlog is a long wait.
    pub fn has_lasted(&self) -> bool {
        self.len() > 0 && self.age() > ROUND
    }

    pub fn age(&self) -> Duration {
        self.seen.map_or(Duration::ZERO, |(since, latest)| latest - since)
    }

    pub fn hold<W>(&mut self, id: TransferId, flight: &Flight<W>) {
        self.queue(flight.is_unpaid_repeat()).insert((flight.deadline, id));
    }

    pub fn remove<W>(&mut self, id: TransferId, flight: &Flight<W>) {
        self.queue(flight.is_unpaid_repeat()).remove(&(flight.deadline, id));
    }

    /// Whether any waits that could still be in time.
    pub fn has_hopeful(&self, latency: Duration, now: Instant) -> bool {
        [&self.first_attempts, &self.repeats].iter().any(|it| hopeful(it, latency, now).is_some())
    }

    /// One that has little time left comes last, the most hopeful first. Otherwise a lasting
    /// overload would spend all capacity on transfers that expire on the way.
    pub fn take_next(&mut self, has_budget: bool, latency: Duration, now: Instant) -> Option<Turn> {
        let comfortable = (now + 2 * latency.clamp(MARGIN / 2, MARGIN), TransferId([0; 32]));
        let queues = [&self.first_attempts, &self.repeats];
        let ([first, repeat], is_repeats_turn) =
            match queues.map(|it| it.range(comfortable..).next()) {
                [None, None] => {
                    let [first, repeat] = queues.map(|it| hopeful(it, latency, now));
                    ([first, repeat], repeat > first)
                }
                [first, repeat] => ([first, repeat], repeat.is_some() && repeat < first),
            };
        let passes_a_first_attempt = has_budget && is_repeats_turn && first.is_some();
        let is_repeat = passes_a_first_attempt || first.is_none();
        let entry = *if is_repeat { repeat } else { first }?;
        self.queue(is_repeat).take(&entry).map(|(_, id)| Turn { id, passes_a_first_attempt })
    }

    /// Takes a transfer whose deadline has passed.
    pub fn take_expired(&mut self, now: Instant) -> Option<TransferId> {
        let mut queues = [&mut self.first_attempts, &mut self.repeats].into_iter();
        let queue = queues.find(|it| it.first().is_some_and(|(deadline, _)| *deadline <= now))?;
        queue.pop_first().map(|(_, id)| id)
    }

    fn queue(&mut self, is_repeat: bool) -> &mut BTreeSet<Entry> {
        if is_repeat { &mut self.repeats } else { &mut self.first_attempts }
    }
}

/// A latency over the margin was a stall, and foretells nothing.
fn hopeful(queue: &BTreeSet<Entry>, latency: Duration, now: Instant) -> Option<&Entry> {
    queue.last().filter(|(deadline, _)| *deadline > now + (latency * 5 / 4).min(MARGIN))
}
