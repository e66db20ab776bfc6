//! Whose parcels we take while CPU is so short that the caps in genesis are no bound (D23).
//!
//! What we take goes out under our name, so our peers' rations cannot hold it against the
//! forwarder. It must be rationed here: its bytes, and the batches that it has us make.

use tidewater_protocol::{Timestamp, ValidatorIndex};

use super::pooling::{largest_parcel_bytes, worthwhile_bytes};
use super::sealing::whole_parcel_bytes;
use crate::action::Step;
use crate::limits::Limits;
use crate::tab::{Tab, Terms};

/// An extra turn is open for as long as this many turns.
const EXTRA_TURN_TURNS: u32 = 4;
/// Each forwarder is sure of this many of the largest pooled parcels: a backlog's, and its usual.
const LEAST_PARCELS: f64 = 1.5;

pub(crate) struct Forwarders {
    bytes: Tab,
    /// When we last took small parcels from each, which may hand us two in a batch interval.
    taken_at: Vec<[Timestamp; 2]>,
    extra_turn_at: Timestamp,
}

impl Forwarders {
    pub fn new(size: usize) -> Self {
        let never = Timestamp(0);
        Self { bytes: Tab::new(size), taken_at: vec![[never; 2]; size], extra_turn_at: never }
    }

    /// Whether to take a parcel. If so, it is counted.
    pub fn admit(
        &mut self,
        step: &Step,
        from: ValidatorIndex,
        size_bytes: u64,
        is_our_turn: bool,
    ) -> bool {
        let limits = &step.limits;
        if !limits.pace.is_thrifty() {
            return true;
        }
        // A busy bank's parcels come at any time, and pay for the batches that they have us make.
        let is_whole = 4 * size_bytes >= 3 * whole_parcel_bytes(limits);
        let least_bytes = if is_whole && !is_our_turn { worthwhile_bytes(limits) / 2 } else { 0 };
        let cost = size_bytes.max(least_bytes) as f64;
        let excess = self.bytes.charge(step.now, terms(limits), from, cost);
        let is_admitted = excess.is_none() && (is_whole || self.join_turn(step, from, is_our_turn));
        if !is_admitted {
            self.bytes.refund(from, cost);
        }
        is_admitted
    }

    /// Whether a small parcel finds a place in a batch that we would make anyway. Those whose
    /// clocks or stand-ins differ from ours get one extra turn for each of our own.
    fn join_turn(&mut self, step: &Step, from: ValidatorIndex, is_our_turn: bool) -> bool {
        let (now, limits, Some(turn)) = (step.now, &step.limits, step.limits.turn) else {
            return true;
        };
        let taken_at = &mut self.taken_at[from.as_usize()];
        if now < taken_at[0] + limits.batch_interval() {
            return false;
        }
        if !is_our_turn && self.extra_turn_at + turn * limits.size as u32 <= now {
            self.extra_turn_at = now;
        }
        let has_place = is_our_turn || now < self.extra_turn_at + turn * EXTRA_TURN_TURNS;
        if has_place {
            *taken_at = [taken_at[1], now];
        }
        has_place
    }
}

fn terms(limits: &Limits) -> Terms {
    let least = LEAST_PARCELS * largest_parcel_bytes(limits) as f64;
    Terms { memory: Limits::RATIONED_OVER, budget: limits.rationed_bytes(), least }
}
