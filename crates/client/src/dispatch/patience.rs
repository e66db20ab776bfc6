//! When a transfer that finds no room goes back to its caller (F16).
//!
//! Only time in which other transfers get their receipts counts. In a stall nobody is served, so
//! waiting takes nothing from anybody, and the caller has no excess to hold back.

use std::time::{Duration, Instant};

use tidewater_protocol::TransferId;
use tidewater_rpc::Refusal;

use super::{Dispatcher, MARGIN, ROUND};

/// How long a transfer may be passed over. The backlog of an outage is usually gone by then, and
/// half of a default deadline is left for sending it again.
const PATIENCE: Duration = Duration::from_secs(15);

/// The first and the latest of the receipts that have come without a stall between them.
#[derive(Default)]
pub(super) struct Service(Option<(Instant, Instant)>);

impl Service {
    pub fn receipt_came(&mut self, now: Instant) {
        let unbroken = self.0.filter(|(_, latest)| now - *latest <= MARGIN);
        self.0 = Some((unbroken.map_or(now, |(since, _)| since), now));
    }

    /// What was handed in up to this moment has waited long enough.
    fn patience_ended_for(&self) -> Option<Instant> {
        let (since, latest) = self.0?;
        (latest - since >= PATIENCE).then(|| latest - PATIENCE)
    }
}

impl<W> Dispatcher<W> {
    /// A backlog that has only just formed may be the work of a liar, which must not end a transfer.
    pub(super) fn is_excess(&self, id: &TransferId) -> bool {
        let limit = self.service.patience_ended_for().filter(|_| self.backlog.has_lasted());
        limit.is_some_and(|limit| self.flights.get(id).is_some_and(|it| it.handed_in_at <= limit))
    }

    pub(super) fn refuse_excess(&mut self, now: Instant) {
        let excess = Vec::from_iter(self.backlog.ids().filter(|id| self.is_excess(id)));
        excess.into_iter().for_each(|id| self.refuse(id, now));
    }

    pub(super) fn refuse(&mut self, id: TransferId, now: Instant) {
        self.flights.entry(id).and_modify(|it| it.refusal = Some(Refusal::busy(ROUND)));
        self.fail(id, now);
    }
}
