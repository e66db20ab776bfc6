//! The transfers that wait here because no endpoint has room (F6).
//!
//! They leave in the order of their deadlines, which is oldest first when all are given the same
//! time, and new ones queue behind them. In an overload the order is reversed. A backlog that lasts
//! would otherwise send each transfer at its last moment, and half of those would be too late.

use std::collections::BTreeSet;
use std::collections::btree_set::Range;
use std::time::{Duration, Instant};

use tidewater_protocol::TransferId;

use super::{MARGIN, ROUND};

/// A transfer's deadline and id.
type DueTransfer = (Instant, TransferId);

#[derive(Default)]
pub(super) struct Backlog {
    pub entries: BTreeSet<DueTransfer>,
    /// The first and the latest of the ticks in a row at which it was not empty.
    seen: Option<(Instant, Instant)>,
}

impl Backlog {
    pub fn pass_time(&mut self, now: Instant) {
        let since = self.seen.map_or(now, |(since, _)| since);
        self.seen = (!self.entries.is_empty()).then_some((since, now));
    }

    /// On a slow network, even a short backlog is a long wait.
    pub fn has_lasted(&self) -> bool {
        !self.entries.is_empty() && self.age() > ROUND
    }

    pub fn age(&self) -> Duration {
        self.seen.map_or(Duration::ZERO, |(since, latest)| latest - since)
    }

    /// Those that could still be in time. A latency over the margin was a stall, and foretells nothing.
    pub fn hopeful(&self, latency: Duration, now: Instant) -> Range<'_, DueTransfer> {
        self.due_from(now + (latency * 5 / 4).min(MARGIN))
    }

    /// The next to leave. Those that have little time to spare go last, unless the backlog is new.
    pub fn next(
        &self,
        is_overloaded: bool,
        latency: Duration,
        now: Instant,
    ) -> Option<DueTransfer> {
        let mut hopeful = self.hopeful(latency, now);
        let next = match self.has_lasted() {
            _ if is_overloaded => hopeful.next_back(),
            true => self.due_from(now + 2 * latency).next().or(hopeful.next_back()),
            false => hopeful.next(),
        };
        next.copied()
    }

    fn due_from(&self, deadline: Instant) -> Range<'_, DueTransfer> {
        self.entries.range((deadline, TransferId([0; 32]))..)
    }

    /// Takes a transfer whose deadline has passed.
    pub fn take_expired(&mut self, now: Instant) -> Option<TransferId> {
        self.entries.first().filter(|(deadline, _)| *deadline <= now)?;
        self.entries.pop_first().map(|(_, id)| id)
    }
}
