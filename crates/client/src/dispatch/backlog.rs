//! The transfers that wait here because validators have said that they are busy.
//!
//! They leave in the order of their deadlines, which is oldest first when all are given the same
//! time, and new ones queue behind them. The order is the client's own affair: no validator is told
//! a transfer's age, so nobody gains by lying about it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tidewater_protocol::TransferId;
use tidewater_rpc::Refusal;

/// A transfer with less time left than this loses its turn. Otherwise a lasting overload would
/// spend all capacity on transfers that expire on the way.
const COMFORTABLE_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Backlog {
    waiting: BTreeSet<(Instant, TransferId)>,
    latest_refusal: Option<Refusal>,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn hold(&mut self, id: TransferId, deadline: Instant, refusal: Refusal) {
        self.waiting.insert((deadline, id));
        self.latest_refusal = Some(refusal);
    }

    /// The refusal that a new transfer must wait for too, if any older one waits for its turn.
    pub fn obstacle(&self, now: Instant) -> Option<Refusal> {
        let (latest_deadline, _) = self.waiting.last()?;
        self.latest_refusal.filter(|_| *latest_deadline >= now + COMFORTABLE_TIME)
    }

    /// Takes the transfer whose turn it is. Those that have lost their turn come last, the most
    /// hopeful first, and only if they still have the `needed` time.
    pub fn take_next(&mut self, needed: Duration, now: Instant) -> Option<TransferId> {
        let comfortable = (now + COMFORTABLE_TIME, TransferId([0; 32]));
        let hopeful = || self.waiting.last().filter(|(deadline, _)| *deadline > now + needed);
        let next = *self.waiting.range(comfortable..).next().or_else(hopeful)?;
        self.waiting.take(&next).map(|(_, id)| id)
    }

    /// Takes a transfer whose deadline has passed.
    pub fn take_expired(&mut self, now: Instant) -> Option<TransferId> {
        self.waiting.first().filter(|(deadline, _)| *deadline <= now)?;
        self.waiting.pop_first().map(|(_, id)| id)
    }
}
