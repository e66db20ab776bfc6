//! When a snapshot is due (E13). It depends only on the log, so all validators agree.
//!
//! What matters is how long a restart has to replay. Executing is a small part of a validator's
//! work, so one that kept up with ten seconds of traffic usually replays them in far less, whatever
//! CPU it has. A bound on the work alone would suit only one size of machine.
//!
//! Between those *shared* snapshots a validator may take *local* ones, for reasons of its own. They
//! are offered to nobody, and do not move the shared ones.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Block, Certificate, Height, Timestamp};

const PERIOD: Duration = Duration::from_secs(10);
/// Under this share of the interval, a replay costs less than a snapshot would.
const MIN_SHARE: u64 = 8;
/// One is due at every multiple of this height, whatever the interval, so that validators whose
/// settings differ still have some in common. So many empty blocks are an eighth of the default.
const COMMON_EVERY_BLOCKS: u64 = 4_096;
/// The most execution that a start should have to repeat. It is a third of what P6 allows.
const MAX_REPLAY: Duration = Duration::from_secs(3);
/// No local snapshot begins in the last quarter before a shared one, which it would have to give way to.
const QUIET_SHARE: u32 = 4;

/// What executing costs beside the payload, in bytes of payload that take as long.
const TRANSFER_WORK: u64 = 500;
const BATCH_WORK: u64 = 16_000;
const BLOCK_WORK: u64 = 64_000;

pub(crate) struct Schedule {
    interval_bytes: u64,
    progress: Progress,
    /// The timestamp of the newest snapshot of either kind, and how long execution has taken since.
    last_taken: Timestamp,
    replay: Duration,
    is_last_local: bool,
}

/// How near the next shared snapshot is.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    /// The timestamp of the block at which one was last due, and the work since.
    last_due: Timestamp,
    work_bytes: u64,
}

impl Progress {
    /// At a shared snapshot, or at genesis, with this timestamp.
    pub fn since(last_due: Timestamp) -> Self {
        Self { last_due, work_bytes: 0 }
    }
}

impl Schedule {
    pub fn new(interval_bytes: u64, progress: Progress) -> Self {
        let last_taken = progress.last_due;
        Self { interval_bytes, progress, last_taken, replay: Duration::ZERO, is_last_local: false }
    }

    /// Counts the next block, and says whether a shared snapshot is due after it.
    pub fn count(&mut self, block: &Block) -> bool {
        if block.height() == Height(1) {
            // Genesis has no time of its own.
            (self.progress.last_due, self.last_taken) = (block.timestamp(), block.timestamp());
        }
        let batch_work = |Certificate { statement: header, .. }: &Certificate| {
            BATCH_WORK + u64::from(header.size_bytes) + u64::from(header.weight) * TRANSFER_WORK
        };
        let work_bytes = BLOCK_WORK + block.certificates().iter().map(batch_work).sum::<u64>();
        self.progress.work_bytes += work_bytes;
        let is_due = self.has_reached(block.timestamp(), PERIOD, self.interval_bytes)
            || block.height().0.is_multiple_of(COMMON_EVERY_BLOCKS);
        if is_due {
            self.progress = Progress::since(block.timestamp());
        }
        is_due
    }

    fn has_reached(&self, now: Timestamp, period: Duration, interval_bytes: u64) -> bool {
        let is_overdue = now >= self.progress.last_due + period;
        self.progress.work_bytes >= interval_bytes / if is_overdue { MIN_SHARE } else { 1 }
    }

    pub fn progress(&self) -> Progress {
        self.progress
    }

    pub fn count_time(&mut self, spent: Duration) {
        self.replay += spent;
    }

    /// If a local snapshot is due after the block dated `now`, what it has to remember.
    pub fn local(&self, now: Timestamp) -> Option<Progress> {
        let is_due = self.replay >= MAX_REPLAY;
        let near_bytes = self.interval_bytes - self.interval_bytes / u64::from(QUIET_SHARE);
        let is_shared_near = self.has_reached(now, PERIOD - PERIOD / QUIET_SHARE, near_bytes);
        (is_due && !is_shared_near).then_some(self.progress)
    }

    /// Whether the last snapshot that was begun must give way to a shared one. Otherwise joiners
    /// might never find f+1 validators with the same.
    pub fn is_last_local(&self) -> bool {
        self.is_last_local
    }

    pub fn on_taken(&mut self, now: Timestamp, is_local: bool) {
        (self.last_taken, self.replay, self.is_last_local) = (now, Duration::ZERO, is_local);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::BlockRef;
    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    #[test]
    fn validators_whose_intervals_differ_have_snapshots_in_common() {
        let network = TestNetwork::new(4);
        let mut schedules =
            [101, 103, 1 << 30].map(|it| Schedule::new(it * BLOCK_WORK, Progress::since(START)));
        let common = (1..10_000).filter(|&height| {
            let parent = BlockRef { height: Height(height - 1), ..network.committee.root() };
            let block = network.block(parent, START, &[]);
            schedules.each_mut().map(|it| it.count(&block)) == [true; 3]
        });
        assert!(common.eq([4_096, 8_192]));
    }

    #[test]
    fn a_snapshot_is_due_by_work_or_by_time_but_never_for_next_to_nothing() {
        let network = TestNetwork::new(4);
        for (gap_ms, every) in [(10, 80), (500, 20), (5_000, 10)] {
            let mut schedule = Schedule::new(80 * BLOCK_WORK, Progress::since(START));
            let parent = BlockRef { height: Height(7), ..network.committee.root() };
            let due = (1..=160).filter(|number| {
                let timestamp = START + Duration::from_millis(gap_ms * number);
                schedule.count(&network.block(parent, timestamp, &[]))
            });
            assert!(due.eq((every..=160).step_by(every as usize)), "blocks {gap_ms} ms apart");
        }
    }
}
