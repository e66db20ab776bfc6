//! When a snapshot is due (E13). It depends only on the log, so all validators agree.
//!
//! What matters is how long a restart has to replay. Executing is a small part of a validator's
//! work, so one that kept up with ten seconds of traffic usually replays them in far less, whatever
//! CPU it has. A bound on the work alone would suit only one size of machine.

use std::time::Duration;

use tidewater_protocol::{Block, Certificate, Height, Timestamp};

const PERIOD: Duration = Duration::from_secs(10);
/// Under this share of the interval, a replay costs less than a snapshot would.
const MIN_SHARE: u64 = 8;

/// What executing costs beside the payload, in bytes of payload that take as long.
const TRANSFER_WORK: u64 = 500;
const BATCH_WORK: u64 = 16_000;
const BLOCK_WORK: u64 = 64_000;

pub(crate) struct Schedule {
    interval_bytes: u64,
    /// The timestamp of the block at which one was last due, and the work since.
    last_due: Timestamp,
    work_bytes: u64,
}

impl Schedule {
    /// Carries on from a snapshot, or from genesis, with this timestamp.
    pub fn new(interval_bytes: u64, last_due: Timestamp) -> Self {
        Self { interval_bytes, last_due, work_bytes: 0 }
    }

    /// Counts the next block, and says whether a snapshot is due after it.
    pub fn count(&mut self, block: &Block) -> bool {
        if block.height() == Height(1) {
            self.last_due = block.timestamp(); // Genesis has no time of its own.
        }
        let batch_work = |Certificate { statement: header, .. }: &Certificate| {
            BATCH_WORK + u64::from(header.size_bytes) + u64::from(header.weight) * TRANSFER_WORK
        };
        self.work_bytes += BLOCK_WORK + block.certificates().iter().map(batch_work).sum::<u64>();
        let is_overdue = block.timestamp() >= self.last_due + PERIOD;
        let enough_bytes = self.interval_bytes / if is_overdue { MIN_SHARE } else { 1 };
        let is_due = self.work_bytes >= enough_bytes;
        if is_due {
            *self = Self::new(self.interval_bytes, block.timestamp());
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::BlockRef;
    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    #[test]
    fn a_snapshot_is_due_by_work_or_by_time_but_never_for_next_to_nothing() {
        let network = TestNetwork::new(4);
        for (gap_ms, every) in [(10, 80), (500, 20), (5_000, 10)] {
            let mut schedule = Schedule::new(80 * BLOCK_WORK, START);
            let parent = BlockRef { height: Height(7), ..network.committee.root() };
            let due = (1..=160).filter(|number| {
                let timestamp = START + Duration::from_millis(gap_ms * number);
                schedule.count(&network.block(parent, timestamp, &[]))
            });
            assert!(due.eq((every..=160).step_by(every as usize)), "blocks {gap_ms} ms apart");
        }
    }
}
