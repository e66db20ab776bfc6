//! The transfers that wait here because no endpoint has room (F6).
//!
//! They leave in the order of their deadlines, which is oldest first when all are given the same
//! time, and new ones queue behind them. In an overload the order is reversed.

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
        self.entries.range((now + (latency * 5 / 4).min(MARGIN), TransferId([0; 32]))..)
    }

    /// Takes a transfer whose deadline has passed.
    pub fn take_expired(&mut self, now: Instant) -> Option<TransferId> {
        self.entries.first().filter(|(deadline, _)| *deadline <= now)?;
        self.entries.pop_first().map(|(_, id)| id)
    }
}
