//! Pushes a valid batch of the largest size every 50 ms, whatever anyone answers.

use std::time::Duration;

use tidewater_scenario::FaultKind;
use tidewater_validator::Machine;

use super::Tactic;
use crate::ballast::Ballast;
use crate::liar::Liar;

const INTERVAL: Duration = Duration::from_millis(50);
const BATCH_BYTES: usize = 1_000_000;
const TRANSFER_BYTES: usize = 4000;
const FRESH_PER_BATCH: usize = 8;

pub struct Flood {
    ballast: Ballast,
}

impl Default for Flood {
    fn default() -> Self {
        Self { ballast: Ballast::of(TRANSFER_BYTES) }
    }
}

impl Tactic for Flood {
    fn strike(&mut self, liar: &mut Liar, _: &dyn Machine) -> Option<Duration> {
        let batch_bytes = BATCH_BYTES.min(liar.committee().parameters().max_batch_bytes as usize);
        let transfers = self.ballast.take(liar, batch_bytes, FRESH_PER_BATCH);
        liar.publish(liar.seal(transfers));
        liar.count(FaultKind::Flood, "batches pushed");
        Some(INTERVAL)
    }
}
