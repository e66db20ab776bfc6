//! Uses up the whole of its rate cap and never breaks it, so that no flood can be proven (D6).
//!
//! It presses on all three caps at once: bytes, transfers and batches. Its batches excuse nobody
//! from checking signatures. What its honest machine sends for real clients is counted too.

use std::time::Duration;

use tidewater_dissemination::Message::Push;
use tidewater_protocol::{BatchHeader, Timestamp};
use tidewater_scenario::FaultKind::FloodWithinCap as KIND;
use tidewater_validator::{Machine, Message};

use super::{Outgoing, Tactic};
use crate::ballast::{Ballast, MOST_BACKDATED};
use crate::liar::Liar;

const SHARE_OF_CAP: f64 = 0.98;
/// The smallest transfers with which the cap on bytes can be reached (D6).
const TRANSFER_BYTES: usize = 400;
/// A batch is never too sudden for its size in this time for each validator (D6).
const INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(1);
/// Together with the honest machine's own burst, this stays within what peers allow.
const MOST_SAVED: Duration = Duration::from_millis(200);
/// What one batch may hold of the cap for the time since the last, and an interval more (D6).
const TIMES_THE_CAP: f64 = 2.0;
/// A batch holds at least this much of the cap if batches may be far more frequent than that, as in
/// a small committee. Two bundles a second can then carry them all, and none is wasted.
const LEAST_SAVED: Duration = Duration::from_millis(75);
/// What one thread can sign beside its other work. At 100 validators that is the whole flood.
const FRESH_PER_S: f64 = 5_000.0;

pub struct FloodWithinCap {
    ballast: Ballast,
    /// When the bytes, and the batches, that were sent so far will have been earned.
    bytes_paid_at: Timestamp,
    batches_paid_at: Timestamp,
    newest_date: Timestamp,
}

impl Default for FloodWithinCap {
    fn default() -> Self {
        Self {
            ballast: Ballast::of(TRANSFER_BYTES),
            bytes_paid_at: Timestamp(0),
            batches_paid_at: Timestamp(0),
            newest_date: Timestamp(0),
        }
    }
}

impl FloodWithinCap {
    fn pay_for(&mut self, liar: &Liar, header: &BatchHeader) {
        let counted_bytes = header.size_bytes.max(header.weight * TRANSFER_BYTES as u32);
        let cost = Duration::from_secs_f64(f64::from(counted_bytes) / rate_bytes_per_s(liar));
        let earliest = liar.now - MOST_SAVED;
        self.bytes_paid_at = self.bytes_paid_at.max(earliest) + cost;
        self.batches_paid_at = self.batches_paid_at.max(earliest) + batch_interval(liar);
        self.newest_date = header.not_before;
    }
}

impl Tactic for FloodWithinCap {
    fn say(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        if let Message::Dissemination(Push(batch)) = &outgoing.message
            && batch.header().not_before > self.newest_date
        {
            self.pay_for(liar, batch.header());
        }
    }

    fn strike(&mut self, liar: &mut Liar, _: &dyn Machine) -> Option<Duration> {
        let saved_s = liar.now.since(self.bytes_paid_at).min(MOST_SAVED).as_secs_f64();
        // Dated early, it takes none of the time that the honest machine's next batch needs.
        let date = (liar.now - MOST_BACKDATED).max(self.newest_date + Duration::from_micros(1));
        let free = INTERVAL_PER_VALIDATOR * liar.committee().size() as u32;
        let most_s = TIMES_THE_CAP * (date.since(self.newest_date) + free).as_secs_f64();
        let largest_bytes = liar.committee().parameters().max_batch_bytes as usize;
        let saved_bytes = (saved_s.min(most_s) * rate_bytes_per_s(liar)) as usize;
        let size_bytes = saved_bytes.clamp(TRANSFER_BYTES, largest_bytes);
        let is_worth_a_batch = 2 * batch_interval(liar) >= LEAST_SAVED
            || saved_s.min(most_s) >= LEAST_SAVED.as_secs_f64();
        if is_worth_a_batch && self.bytes_paid_at.max(self.batches_paid_at) <= liar.now {
            let fresh_count = FRESH_PER_S * size_bytes as f64 / rate_bytes_per_s(liar);
            let transfers = self.ballast.take(liar, size_bytes, fresh_count.ceil() as usize);
            let batch = liar.seal_at(date, transfers);
            self.pay_for(liar, batch.header());
            liar.publish(batch);
            liar.count(KIND, "batches pushed");
        }
        Some(batch_interval(liar))
    }
}

fn rate_bytes_per_s(liar: &Liar) -> f64 {
    liar.committee().parameters().author_rate_bytes_per_s as f64 * SHARE_OF_CAP
}

fn batch_interval(liar: &Liar) -> Duration {
    liar.committee().parameters().time_for_a_batch().div_f64(SHARE_OF_CAP)
}
