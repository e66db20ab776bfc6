//! What waits to be read for peers. Each peer has lines of its own, so it waits only for itself.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use tidewater_history::{FileKind, Part};
use tidewater_protocol::{Epoch, RateLimiter, ValidatorIndex};
use tidewater_scheduler::READ_PARTS;
use tidewater_validator::Read;

/// How far a line may run ahead of its share before it must rest.
const BURST: Duration = Duration::from_secs(1);
/// The lines of one kind never owe more than this together, so that a rush is soon forgotten.
const LONGEST_COMMON_DEBT: Duration = Duration::from_secs(60);

/// What peers' reads may use.
#[derive(Clone, Copy)]
pub(crate) struct Allowance {
    /// A line is sure of one of this many equal shares.
    pub(crate) shares: u32,
    /// The validator's cores, which may be less than one.
    pub(crate) cores: f64,
}

impl Allowance {
    /// How long the lines of one kind together take to earn this much CPU time.
    pub(crate) fn time_to_earn(self, cpu: Duration) -> Duration {
        cpu.mul_f64(f64::from(READ_PARTS) / self.cores)
    }
}

/// Reads that are done one at a time, and share one allowance of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Line {
    /// This validator's own batches and blocks, and the parts that it has asked for.
    Own,
    /// The pieces that this validator has asked for. Decoding them takes a while.
    Gathered,
    /// Batches, for which a peer's execution may be waiting.
    Batches(ValidatorIndex),
    /// Blocks, results and chunks.
    History(ValidatorIndex),
    /// Checkpoints. Their files roll away, so a joiner must not wait behind its own reads of the archive.
    State(ValidatorIndex),
    /// One lane's parts of over 64 kB, or its pieces. Their bytes are limited, and so is the number of requests behind them.
    Bulk(ValidatorIndex, usize),
}

impl Line {
    fn of(read: &Read) -> Self {
        match *read {
            Read::StoredBatch(_) | Read::OwnLog(_) | Read::Delivered { .. } => Self::Own,
            Read::Gathered { .. } => Self::Gathered,
            Read::Slices { peer, request } => Self::Bulk(peer, Part::LANES + request.lane()),
            Read::Batches { peer, .. } => Self::Batches(peer),
            Read::History { peer, .. } => Self::State(peer),
            Read::Part { peer, part } if u64::from(part.size_bytes) > Part::MAX_BYTES / 16 => {
                Self::Bulk(peer, part.lane())
            }
            Read::Part { peer, part } if part.file.kind == FileKind::State => Self::State(peer),
            Read::Chain { peer, .. }
            | Read::Ancestors { peer, .. }
            | Read::Results { peer, .. }
            | Read::Part { peer, .. } => Self::History(peer),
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
    /// Each line's share of a thread's time, which waiting for a disk or for a core uses too.
    time_shares: BTreeMap<Line, RateLimiter<Instant>>,
    /// Each line's share of the CPU. A peer's state uses that of its history.
    cpu_shares: BTreeMap<Line, RateLimiter<Instant>>,
    /// The CPU of all lines of batches together, and of all lines of history.
    common_cpu: [Option<RateLimiter<Instant>>; 2],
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

    /// Charges a peer's line for a read from `started` to `now` that took `cpu` of CPU time, and
    /// says how long it must rest.
    pub(crate) fn charge(
        &mut self,
        line: Line,
        (started, now): (Instant, Instant),
        cpu: Duration,
        allowance: Allowance,
    ) -> Duration {
        let (common, cpu_line) = match line {
            Line::Own | Line::Gathered => return Duration::ZERO,
            Line::Batches(_) => (&mut self.common_cpu[0], line),
            Line::History(peer) | Line::State(peer) | Line::Bulk(peer, _) => {
                (&mut self.common_cpu[1], Line::History(peer))
            }
        };
        let (new, cpu_cost) = (|| RateLimiter::of_time(BURST), allowance.time_to_earn(cpu));
        let common = common.get_or_insert_with(new);
        common.spend_time(started, cpu_cost);
        common.forgive(now, LONGEST_COMMON_DEBT);

        let own_time = self.time_shares.entry(line).or_insert_with(new);
        let own_cpu = self.cpu_shares.entry(cpu_line).or_insert_with(new);
        if !matches!(line, Line::Bulk(..)) {
            own_time.spend_time(started, (now - started) * allowance.shares);
        }
        own_cpu.spend_time(started, cpu_cost * allowance.shares);
        // A line may use what the others leave, so it never owes more than all do together.
        own_cpu.forgive(now, common.debt(now));
        own_time.debt(now).max(own_cpu.debt(now))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_validator::HistoryRequest;

    use super::*;

    /// As with 100 validators on 32 cores.
    const SMALL: Allowance = Allowance { shares: 34, cores: 1.0 / 3.0 };

    #[test]
    fn a_peer_that_never_stops_asking_gets_its_share_of_the_time_and_others_owe_nothing() {
        let (mut reads, start) = (Reads::default(), Instant::now());
        let (greedy, cost) = (Line::History(ValidatorIndex(1)), Duration::from_millis(250));
        let (mut now, mut used) = (start, Duration::ZERO);
        let allowance = Allowance { shares: 10, cores: 16.0 };
        while now - start < Duration::from_secs(100) {
            now += cost + reads.charge(greedy, (now, now + cost), cost, allowance);
            used += cost;
        }
        assert!((10.0..10.5).contains(&used.as_secs_f64()), "{used:?}");

        let cost = Duration::from_millis(50);
        for other in [Line::History(ValidatorIndex(2)), Line::Batches(ValidatorIndex(1))] {
            assert_eq!(reads.charge(other, (now, now + cost), cost, allowance), Duration::ZERO);
        }
    }

    #[test]
    fn c8_a_joiner_does_not_wait_for_its_own_reads_of_a_slow_archive() {
        let (mut reads, start, peer) = (Reads::default(), Instant::now(), ValidatorIndex(1));
        let (allowance, cpu) = (Allowance { shares: 2, cores: 4.0 }, Duration::from_millis(1));
        let end = start + Duration::from_secs(3);
        assert!(reads.charge(Line::History(peer), (start, end), cpu, allowance) > BURST);
        let line = Line::of(&Read::History { peer, request: HistoryRequest::Offers });
        assert_eq!(reads.charge(line, (end, end + cpu), cpu, allowance), Duration::ZERO);
    }

    /// The part of a small machine that each line gets, if it never stops asking for reads of
    /// this much CPU time, which take `slowness` times as long.
    fn parts_of_the_cpu(lines: &[(Line, Duration)], slowness: u32) -> Vec<f64> {
        let (mut reads, start, period) =
            (Reads::default(), Instant::now(), Duration::from_secs(500));
        let mut turns = vec![(start, Duration::ZERO); lines.len()];
        while let Some(((now, used), &(line, cpu))) = (turns.iter_mut().zip(lines))
            .filter(|((now, _), _)| *now < start + period)
            .min_by_key(|((now, _), _)| *now)
        {
            let end = *now + cpu * slowness;
            *now = end + reads.charge(line, (*now, end), cpu, SMALL);
            *used += cpu;
        }
        turns.iter().map(|(_, used)| used.div_duration_f64(period) / SMALL.cores).collect()
    }

    fn liars(cpu: Duration) -> Vec<(Line, Duration)> {
        let lines = (1..=33)
            .map(ValidatorIndex)
            .flat_map(|it| [Line::History(it), Line::State(it), Line::Batches(it)]);
        lines.map(|line| (line, cpu)).collect()
    }

    #[test]
    fn c8_liars_reads_leave_a_third_of_a_core_time_for_consensus() {
        for cpu in [1, 10].map(Duration::from_millis) {
            let share: f64 = parts_of_the_cpu(&liars(cpu), 1).iter().sum();
            assert!(share < 0.14, "liars may take {share:.2} times the CPU that there is");
        }
    }

    #[test]
    fn c8_a_peer_that_catches_up_gets_the_cpu_that_others_leave_and_its_share_among_liars() {
        let honest = (Line::History(ValidatorIndex(0)), Duration::from_millis(1));
        let alone = parts_of_the_cpu(&[honest], 1)[0] * f64::from(READ_PARTS);
        assert!(alone > 0.99, "{alone}");

        // Being starved of a core costs it nothing more.
        for slowness in [1, 20] {
            let lines = [vec![honest], liars(Duration::from_millis(5))].concat();
            let shares = parts_of_the_cpu(&lines, slowness)[0]
                * f64::from(READ_PARTS)
                * f64::from(SMALL.shares);
            assert!(shares > 0.99, "{shares}");
        }
    }
}
