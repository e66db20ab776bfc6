//! What waits to be read for peers. Each peer has lines of its own, so it waits only for itself.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use tidewater_protocol::{Epoch, ValidatorIndex};
use tidewater_validator::Read;

/// How far a line may run ahead of its share before it must rest.
const BURST: Duration = Duration::from_secs(1);

/// Reads that are done one at a time, and share one allowance of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Line {
    /// This validator's own batches and blocks.
    Own,
    /// Batches, for which a peer's execution may be waiting.
    Batches(ValidatorIndex),
    /// Blocks, results, records and snapshots.
    History(ValidatorIndex),
}

impl Line {
    fn of(read: &Read) -> Self {
        match *read {
            Read::OwnBatch(_) | Read::OwnLog(_) => Self::Own,
            Read::Batches { peer, .. } => Self::Batches(peer),
            Read::Chain { peer, .. }
            | Read::Ancestors { peer, .. }
            | Read::Results { peer, .. }
            | Read::History { peer, .. } => Self::History(peer),
        }
    }
}

/// The validator bounds how many reads each peer has outstanding.
#[derive(Default)]
pub(crate) struct Reads {
    /// The lines that are being served or are in `ready`, with their reads and since when they wait.
    active: BTreeMap<Line, VecDeque<(Epoch, Read, Instant)>>,
    /// The lines that wait for a thread.
    ready: VecDeque<Line>,
    /// When each line's share will have paid for the time that it has used.
    paid_at: BTreeMap<Line, Instant>,
}

impl Reads {
    /// Says whether a thread is needed for it.
    pub(crate) fn push(&mut self, epoch: Epoch, read: Read) -> bool {
        let line = Line::of(&read);
        let is_new = !self.active.contains_key(&line);
        self.active.entry(line).or_default().push_back((epoch, read, Instant::now()));
        self.ready.extend(is_new.then_some(line));
        is_new
    }

    /// A line for the calling thread to serve, until [`Self::next_in`] finds it empty.
    pub(crate) fn take_line(&mut self) -> Option<Line> {
        self.ready.pop_front()
    }

    pub(crate) fn next_in(&mut self, line: Line) -> Option<(Epoch, Read, Instant)> {
        let next = self.active.get_mut(&line)?.pop_front();
        if next.is_none() {
            self.active.remove(&line);
        }
        next
    }

    /// Charges a peer's line for a read from `started` to `now`, and says how long it must rest.
    /// Its share is one of `shares` equal parts of a thread.
    pub(crate) fn charge(
        &mut self,
        line: Line,
        (started, now): (Instant, Instant),
        shares: u32,
    ) -> Duration {
        if line == Line::Own {
            return Duration::ZERO;
        }
        let paid_at = self.paid_at.entry(line).or_insert(started);
        *paid_at = started.max(*paid_at) + (now - started) * shares;
        paid_at.saturating_duration_since(now + BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_never_stops_asking_gets_its_share_of_the_time_and_others_owe_nothing() {
        let (mut reads, start) = (Reads::default(), Instant::now());
        let (greedy, cost) = (Line::History(ValidatorIndex(1)), Duration::from_millis(250));
        let (mut now, mut used) = (start, Duration::ZERO);
        while now - start < Duration::from_secs(100) {
            now += cost + reads.charge(greedy, (now, now + cost), 10);
            used += cost;
        }
        assert!((10.0..10.5).contains(&used.as_secs_f64()), "{used:?}");

        let brief = (now, now + Duration::from_millis(50));
        for other in [Line::History(ValidatorIndex(2)), Line::Batches(ValidatorIndex(1))] {
            assert_eq!(reads.charge(other, brief, 10), Duration::ZERO);
        }
    }

    /// As with 100 validators on 32 cores. The shares are those that `serve` passes: f+1 on any machine.
    #[test]
    fn c8_liars_reads_leave_a_third_of_a_core_time_for_consensus() {
        let (liars, cores, cost) = (33, 1.0 / 3.0, Duration::from_millis(10));
        let (mut reads, start) = (Reads::default(), Instant::now());
        let (period, mut used) = (Duration::from_secs(100), Duration::ZERO);
        for line in (0..liars).map(ValidatorIndex).map(Line::History) {
            let mut now = start;
            while now - start < period {
                now += cost + reads.charge(line, (now, now + cost), u32::from(liars) + 1);
                used += cost;
            }
        }
        let share = used.div_duration_f64(period) / cores;
        tidewater_testkit::expect_failure("ports-9", "liars may take", || {
            assert!(share < 0.5, "liars may take {share:.1} times the CPU that there is");
        });
    }
}
