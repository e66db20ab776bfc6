//! How much payload this validator can get through in a second (D2).
//!
//! It can only be measured while work queues. At other times it is at least what has been carried,
//! and is taken to be twice that, so that a load can grow.

use std::time::Duration;

use tidewater_protocol::{BatchHeader, Uptime};

use crate::action::Step;
use crate::limits::Limits;
use crate::queue::counted_batch_bytes;

/// The most by which one period changes the capacity, against what was carried or what it was.
const HEADROOM: f64 = 2.0;

pub(crate) struct Capacity {
    bytes_per_s: f64,
    /// See [`Limits::pace`].
    pub pace: Duration,
    period: Period,
    /// What was executed, and for how many seconds work queued, in the latest periods of an overload.
    /// Execution comes in waves, and windows that followed each would make the next one higher.
    overload: (f64, f64),
    pub observed_at: Uptime,
    /// From when work queues, unless some of it finishes first.
    queues_from: Uptime,
}

#[derive(Default)]
struct Period {
    began_at: Uptime,
    queued: Duration,
    executed_bytes: u64,
    /// Without the backlog of a catch-up or an outage, which was checked and stored long ago.
    timely_bytes: u64,
}

impl Capacity {
    pub fn new(now: Uptime, bytes_per_s: u64) -> Self {
        let period = Period { began_at: now, ..Period::default() };
        let bytes_per_s = bytes_per_s as f64;
        Self {
            bytes_per_s,
            pace: Duration::ZERO,
            period,
            overload: (0.0, 0.0),
            observed_at: now,
            queues_from: Uptime::NEVER,
        }
    }

    pub fn bytes_per_s(&self) -> u64 {
        self.bytes_per_s as u64
    }

    /// What each author may have unexecuted. Any room at all is room for one transfer.
    pub fn window_bytes(&self, limits: &Limits) -> u64 {
        ((self.bytes_per_s * limits.horizon.as_secs_f64()) as u64 / limits.live_authors as u64)
            .max(1)
    }

    pub fn next_wake(&self, limits: &Limits) -> Uptime {
        self.period.began_at + limits.period()
    }

    pub fn is_queueing(&self, now: Uptime) -> bool {
        self.queues_from <= now
    }

    pub fn set_queues_from(&mut self, time: Uptime) {
        self.queues_from = time;
    }

    pub fn observe(&mut self, now: Uptime) {
        self.period.queued += now.since(self.observed_at.max(self.queues_from));
        self.observed_at = now;
    }

    /// Says whether it was time.
    pub fn end_period(&mut self, now: Uptime, limits: &Limits) -> bool {
        if now < self.next_wake(limits) {
            return false;
        }
        let next = Period { began_at: now, ..Period::default() };
        let ended = std::mem::replace(&mut self.period, next);
        let length = now.since(ended.began_at);
        let raised = self.raised_by(ended.timely_bytes, length);
        let (earlier_bytes, earlier_s) = std::mem::take(&mut self.overload);
        self.bytes_per_s = if ended.has_queued(now) {
            let kept = limits.horizon.div_duration_f64(limits.horizon + length / 2);
            let executed_bytes = kept * earlier_bytes + ended.executed_bytes as f64;
            let queued_s = kept * earlier_s + ended.queued.as_secs_f64();
            self.overload = (executed_bytes, queued_s);
            let measured = executed_bytes / queued_s;
            // Work also queues for reasons that no window cures. Smaller windows then carry less,
            // which would measure as less again.
            let least = self.bytes_per_s.max(limits.surely_bytes_per_s() as f64) / HEADROOM;
            measured.max(least).min(raised)
        } else {
            raised
        };
        self.pace = if ended.has_queued(now) {
            (self.pace + limits.patience()).min(limits.step() / 2)
        } else {
            // The pace may be all that keeps work from queueing, so it fades slowly while the load lasts.
            let load =
                HEADROOM * ended.timely_bytes as f64 / length.as_secs_f64() / raised.max(1.0);
            (self.pace * 3 / 4).mul_f64(load)
        };
        true
    }

    pub fn batch_executed(&mut self, step: &Step, header: &BatchHeader) {
        let size_bytes = counted_batch_bytes(header);
        self.period.executed_bytes += size_bytes;
        if step.clocks.ledger.since(header.not_before) < step.limits.timely_within() {
            self.period.timely_bytes += size_bytes;
        }
        if !self.period.has_queued(step.now) {
            self.bytes_per_s = self.raised_by(self.period.timely_bytes, step.limits.period());
        }
    }

    fn raised_by(&self, carried_bytes: u64, time: Duration) -> f64 {
        self.bytes_per_s.max(HEADROOM * carried_bytes as f64 / time.as_secs_f64())
    }
}

impl Period {
    fn has_queued(&self, now: Uptime) -> bool {
        self.queued.mul_f64(HEADROOM) > now.since(self.began_at)
    }
}
