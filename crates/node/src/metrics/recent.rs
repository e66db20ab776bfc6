//! The last few minutes, so that a console shows them at once and needs no Prometheus.
//!
//! It is written for each block, vote and sample, never for each transfer, and its size is bounded.
//! A block counts in the second in which it was made, so catching up does not look like traffic.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::Serialize;
use smart_default::SmartDefault;
use tidewater_protocol::{Block, Height, Timestamp, ValidatorIndex, Vote};
use tidewater_validator::{Executed, Tip};

use super::Stage;

const SECONDS_KEPT: u64 = 180;
/// The second that is running, and the one before it, whose blocks are still on their way.
const SECONDS_UNFINISHED: u64 = 2;
const BLOCKS_KEPT: usize = 24;

#[derive(SmartDefault)]
pub(crate) struct Recent {
    #[default(Instant::now())]
    started: Instant,
    past: Mutex<Past>,
    /// Apart from the rest, so that the links' threads never hold up the core.
    reached: Mutex<Vec<Option<Tip>>>,
}

#[derive(Clone, Default)]
pub(crate) struct Past {
    /// Oldest first, without gaps.
    pub(crate) seconds: VecDeque<Second>,
    /// Newest first.
    pub(crate) blocks: VecDeque<BlockSummary>,
    /// How many seconds have begun since the start.
    seconds_begun: u64,
}

/// What happened here in one second.
#[derive(Clone, Default)]
pub(crate) struct Second {
    pub(crate) executed: u64,
    /// The sampled transfers' whole waits.
    pub(crate) latencies: Vec<Duration>,
    /// For each stage, the sum of the samples and their number.
    pub(crate) stages: [(Duration, u32); Stage::ALL.len()],
    /// By author.
    pub(crate) committed_bytes: Vec<u64>,
    pub(crate) junk_bytes: Vec<u64>,
}

#[derive(Clone, Copy, Serialize)]
pub(crate) struct BlockSummary {
    height: Height,
    timestamp: Timestamp,
    proposer: ValidatorIndex,
    transfers: u64,
    size_bytes: u64,
}

impl Recent {
    /// A copy, of the seconds that are finished.
    pub(crate) fn past(&self) -> Past {
        let mut past = self.past.lock().clone();
        past.second_at(self.started.elapsed());
        past.seconds.truncate(past.seconds.len().saturating_sub(SECONDS_UNFINISHED as usize));
        past
    }

    /// The newest block that `peer` says it has reached.
    pub(crate) fn reached(&self, peer: ValidatorIndex) -> Option<Tip> {
        *self.reached.lock().get(usize::from(peer.0))?
    }

    /// The last word counts and not the highest, because a wiped validator does go back.
    pub(crate) fn on_reached(&self, peer: ValidatorIndex, vote: &Vote) {
        let tip = Tip { height: vote.block.height, timestamp: vote.timestamp };
        *slot(&mut self.reached.lock(), peer) = Some(tip);
    }

    pub(super) fn on_executed(&self, executed: &Executed, age: Duration) {
        if let Some(second) = self.past.lock().second_before(self.started.elapsed(), age) {
            second.executed += u64::from(executed.results.entry_count);
            for &(author, size_bytes) in &executed.junk_bytes {
                *slot(&mut second.junk_bytes, author) += u64::from(size_bytes);
            }
        }
    }

    pub(super) fn on_receipt(&self, latency: Duration) {
        self.note(|second| second.latencies.push(latency));
    }

    pub(super) fn on_stage(&self, stage: Stage, duration: Duration) {
        self.note(|second| {
            let (sum, samples) = &mut second.stages[stage as usize];
            (*sum, *samples) = (*sum + duration, *samples + 1);
        });
    }

    pub(super) fn on_committed(&self, block: &Block, age: Duration) {
        let headers = block.batches().iter();
        let summary = BlockSummary {
            height: block.height(),
            timestamp: block.date(),
            proposer: block.header().proposer,
            transfers: headers.clone().map(|header| u64::from(header.transfer_count)).sum(),
            size_bytes: headers.clone().map(|header| u64::from(header.size_bytes)).sum(),
        };
        let mut past = self.past.lock();
        past.blocks.truncate(BLOCKS_KEPT - 1);
        past.blocks.push_front(summary);
        if let Some(second) = past.second_before(self.started.elapsed(), age) {
            let bytes = &mut second.committed_bytes;
            headers.for_each(|header| *slot(bytes, header.author) += u64::from(header.size_bytes));
        }
    }

    fn note(&self, change: impl FnOnce(&mut Second)) {
        change(self.past.lock().second_at(self.started.elapsed()));
    }
}

impl Past {
    /// Opens each second up to `uptime`, forgets the oldest, and returns the last.
    fn second_at(&mut self, uptime: Duration) -> &mut Second {
        let due = (uptime.as_secs() + 1).saturating_sub(self.seconds_begun);
        self.seconds_begun += due;
        let most = SECONDS_KEPT + SECONDS_UNFINISHED;
        self.seconds.extend((0..due.min(most)).map(|_| Second::default()));
        self.seconds.drain(..self.seconds.len().saturating_sub(most as usize));
        self.seconds.back_mut().expect("at least one second has begun")
    }

    /// The second that ran `age` before `uptime`, unless it is forgotten or before the start.
    fn second_before(&mut self, uptime: Duration, age: Duration) -> Option<&mut Second> {
        self.second_at(uptime);
        let later_seconds = self.seconds_begun - 1 - uptime.checked_sub(age)?.as_secs();
        self.seconds.iter_mut().nth_back(later_seconds as usize)
    }
}

fn slot<T: Clone + Default>(by_validator: &mut Vec<T>, validator: ValidatorIndex) -> &mut T {
    let index = usize::from(validator.0);
    by_validator.resize(by_validator.len().max(index + 1), T::default());
    &mut by_validator[index]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn executed(past: &Past) -> Vec<u64> {
        past.seconds.iter().map(|second| second.executed).collect()
    }

    #[test]
    fn quiet_seconds_count_and_old_ones_are_forgotten() {
        let mut past = Past::default();
        for uptime_ms in [100, 900, 3_000] {
            past.second_at(Duration::from_millis(uptime_ms)).executed += 1;
        }
        assert_eq!(executed(&past), [2, 0, 0, 1]);

        let most = SECONDS_KEPT + SECONDS_UNFINISHED;
        past.second_at(Duration::from_secs(2 + most));
        assert_eq!((executed(&past)[0], past.seconds.len() as u64), (1, most));
        past.second_at(Duration::from_secs(1 << 40));
        assert_eq!(executed(&past), vec![0; most as usize]);
    }

    #[test]
    fn a_backlog_counts_when_it_was_made_and_not_when_it_is_replayed() {
        let mut past = Past::default();
        for age_ms in [86_400_000, 3_600, 3_400, 1_600, 1_400, 600, 0] {
            let (uptime, age) = (Duration::from_millis(3_500), Duration::from_millis(age_ms));
            if let Some(second) = past.second_before(uptime, age) {
                second.executed += 1;
            }
        }
        assert_eq!(executed(&past), [1, 1, 2, 1]);
    }
}
