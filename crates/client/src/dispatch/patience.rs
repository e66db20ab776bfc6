//! When a transfer that finds no room goes back to its caller (F16).
//!
//! A fault or a burst leaves a backlog that will drain, and waiting there costs nobody anything. In
//! an *overload* the caller keeps handing in more than the network has lately carried for it. No wait
//! helps then, so the excess goes back at once.

use std::time::{Duration, Instant};

use tidewater_protocol::TransferId;
use tidewater_rpc::Refusal;

use super::flight::Flight;
use super::{Dispatcher, MARGIN, ROUND};

/// How long a transfer may be passed over. The backlog of an outage is usually gone by then, and
/// half of a default deadline is left for sending it again.
const PATIENCE: Duration = Duration::from_secs(15);
/// The same in an overload. The backlog is searched this often, so a transfer waits for up to twice this.
pub(super) const SHORT_PATIENCE: Duration = Duration::from_millis(250);
/// So many rounds of excess make an overload. One burst can fall into two.
const ROUNDS_TO_OVERLOAD: u32 = 3;

/// How well the network serves this client.
#[derive(Default)]
pub(super) struct Service {
    receipt_at: Option<Instant>,
    /// All the time between receipts, with stalls left out.
    pub served_for: Duration,
    /// New transfers in this round, and receipts.
    pub handed_in: u32,
    receipts: u32,
    /// The most receipts that a round without a backlog has lately brought.
    carried: f64,
    /// It rises with each round of excess, and falls with each other round.
    strain: u32,
}

impl Service {
    pub fn receipt_came(&mut self, now: Instant) {
        let gap = self.receipt_at.replace(now).map(|at| now - at);
        self.served_for += gap.filter(|gap| *gap <= MARGIN).unwrap_or_default();
        self.receipts += 1;
    }

    /// Whether a receipt has come within this time.
    pub fn is_served(&self, time: Duration, now: Instant) -> bool {
        self.receipt_at.is_some_and(|at| now - at <= time)
    }

    pub fn is_overloaded(&self) -> bool {
        self.strain >= ROUNDS_TO_OVERLOAD
    }
}

impl<W> Dispatcher<W> {
    /// Ends a round. That is longer than its time only if the client was idle, or held up itself.
    pub(super) fn judge_load(&mut self, now: Instant) {
        let has_backlog = !self.backlog.entries.is_empty();
        let round = self.timing.round;
        let is_full = self.balancer.is_full(self.one_honest(), round, now);
        let time = now - std::mem::replace(&mut self.judged_at, now);
        let (service, rounds) = (&mut self.service, time.div_duration_f64(round));
        let [handed_in, receipts] = [&mut service.handed_in, &mut service.receipts]
            .map(|count| f64::from(std::mem::take(count)) / rounds);
        if !has_backlog {
            service.carried = service.carried.max(receipts);
        }
        // A lower capacity is believed after about 15 rounds. A stall shows nothing of it.
        service.carried *= if receipts > 0.0 { 63.0 / 64.0 } else { 1.0 };
        service.strain = if has_backlog && handed_in > 1.25 * service.carried.max(receipts) {
            (service.strain + u32::from(is_full)).min(2 * ROUNDS_TO_OVERLOAD)
        } else {
            service.strain.saturating_sub(rounds as u32)
        };
    }

    /// A backlog that has only just formed may be the work of a liar, which must not end a transfer.
    pub(super) fn is_excess(&self, flight: &Flight<W>, now: Instant) -> bool {
        let waited = now - flight.handed_in_at;
        if self.service.is_overloaded() {
            return waited >= SHORT_PATIENCE;
        }
        self.backlog.has_lasted()
            && waited.min(self.service.served_for - flight.served_before) >= PATIENCE
    }

    pub(super) fn refuse_excess(&mut self, now: Instant) {
        let waiting = self.backlog.entries.iter().map(|(_, id)| *id);
        let excess = Vec::from_iter(waiting.filter(|id| self.is_excess(&self.flights[id], now)));
        excess.into_iter().for_each(|id| self.refuse(id, now));
    }

    pub(super) fn refuse(&mut self, id: TransferId, now: Instant) {
        self.flights.entry(id).and_modify(|it| it.refusal = Some(Refusal::busy(ROUND)));
        self.fail(id, now);
    }
}
