//! The transfers that wait here because no endpoint has room (F6).
//!
//! They leave in the order of their deadlines, which is oldest first when all are given the same
//! time, and new ones queue behind them. The order is the client's own choice: no validator is told
//! a transfer's age, so nobody gains by lying about it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tidewater_protocol::TransferId;

/// A transfer loses its turn when it has less than twice the usual latency left, within these
/// limits. Otherwise a lasting overload would spend all capacity on transfers that expire on the way.
const MIN_COMFORTABLE_TIME: Duration = Duration::from_secs(5);
const MAX_COMFORTABLE_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Backlog {
    waiting: BTreeSet<(Instant, TransferId)>,
}

impl Backlog {
    pub fn hold(&mut self, id: TransferId, deadline: Instant) {
        self.waiting.insert((deadline, id));
    }

    pub fn remove(&mut self, id: TransferId, deadline: Instant) {
        self.waiting.remove(&(deadline, id));
    }

    /// Whether any waits that could still be in time.
    pub fn has_hopeful(&self, latency: Duration, now: Instant) -> bool {
        self.most_hopeful(latency, now).is_some()
    }

    /// Takes the transfer whose turn it is. Those that have lost their turn come last, the most
    /// hopeful first.
    pub fn take_next(&mut self, latency: Duration, now: Instant) -> Option<TransferId> {
        let comfortable = (2 * latency).clamp(MIN_COMFORTABLE_TIME, MAX_COMFORTABLE_TIME);
        let in_turn = self.waiting.range((now + comfortable, TransferId([0; 32]))..).next();
        let next = *in_turn.or_else(|| self.most_hopeful(latency, now))?;
        self.waiting.take(&next).map(|(_, id)| id)
    }

    /// Takes a transfer whose deadline has passed.
    pub fn take_expired(&mut self, now: Instant) -> Option<TransferId> {
        self.waiting.first().filter(|(deadline, _)| *deadline <= now)?;
        self.waiting.pop_first().map(|(_, id)| id)
    }

    /// A longer latency than the least comfortable time was a stall, and foretells nothing.
    fn most_hopeful(&self, latency: Duration, now: Instant) -> Option<&(Instant, TransferId)> {
        let needed = (latency * 5 / 4).min(MIN_COMFORTABLE_TIME);
        self.waiting.last().filter(|(deadline, _)| *deadline > now + needed)
    }
}
