//! The order in which clients' reads get the CPU.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use tidewater_protocol::RateLimiter;

use crate::waiting::Waiting;
use crate::{FLOOR_BURST, Stage};

/// Clients' reads are sure of one of this many parts of the cores. Their refused calls get as much,
/// and so does each kind of peers' reads.
pub const READ_PARTS: u32 = 16;
/// Above their floor, reads get at most one of this many parts of the cores. The rest is for the
/// threads that the scheduler does not see, and for reads that run on beyond their slices.
const IDLE_PARTS: f64 = 2.0;
/// A read holds its core for at most this long. It may go on, since it may only be waiting for the
/// archive, and pays for the CPU that it has used when it ends.
pub(crate) const SLICE: Duration = Duration::from_millis(20);

/// Whose read it is. Each credential has a line, and all strangers share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Party {
    /// A client with a credential, by its id.
    Credential(u64),
    /// One without.
    Stranger(u64),
}

/// Refusals have lines and a floor of their own, so that a flood leaves as many answers as before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct LineId {
    credential: Option<u64>,
    is_for_refusals: bool,
}

impl Party {
    fn line(self, stage: Stage) -> LineId {
        let credential = if let Self::Credential(id) = self { Some(id) } else { None };
        LineId { credential, is_for_refusals: stage == Stage::Refusal }
    }
}

/// A read that may begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Grant {
    serial: u64,
    line: LineId,
    began: Instant,
    is_on_floor: bool,
}

struct Line<Waiter> {
    waiting: Waiting<Waiter>,
    floor: RateLimiter<Instant>,
    /// Its latest grant. The line whose latest is the oldest goes next.
    serial: u64,
}

pub(crate) struct Lines<Waiter> {
    /// May be less than one.
    cores: f64,
    /// The cores that work of a higher rank holds.
    pub taken_cores: usize,
    /// Credentials are few, so no line is ever forgotten.
    lines: BTreeMap<LineId, Line<Waiter>>,
    /// The reads that hold a core, the oldest first.
    running: VecDeque<Grant>,
    ceiling: RateLimiter<Instant>,
    serial: u64,
}

impl<Waiter> Lines<Waiter> {
    pub fn new(cores: f64) -> Self {
        let ((lines, running), ceiling) = (Default::default(), RateLimiter::of_time(FLOOR_BURST));
        Self { cores, taken_cores: 0, lines, running, ceiling, serial: 0 }
    }

    pub fn waiting_of(&mut self, party: Party, stage: Stage) -> &mut Waiting<Waiter> {
        let floor = RateLimiter::of_time(FLOOR_BURST);
        let new = || Line { waiting: Waiting::new(stage), floor, serial: 0 };
        &mut self.lines.entry(party.line(stage)).or_insert_with(new).waiting
    }

    pub fn is_empty(&self) -> bool {
        self.lines.values().all(|line| line.waiting.is_empty())
    }

    /// A line that is below its floor begins one read at a time, whatever else runs. Any other needs
    /// an idle core.
    pub fn begin(&mut self, now: Instant) -> Option<(Grant, Waiter)> {
        while let Some(overdue) = self.running.pop_front_if(|it| it.began + SLICE <= now) {
            self.charge(now, overdue, SLICE);
        }
        let has_idle_core = self.taken_cores + self.running.len() < self.cores.ceil() as usize
            && self.ceiling.debt(now).is_zero();
        let is_on_floor = |id: LineId, line: &Line<Waiter>| {
            line.floor.debt(now).is_zero()
                && !self.running.iter().any(|it| it.line == id && it.is_on_floor)
        };
        let (is_on_floor, id, line) = (self.lines.iter_mut())
            .filter(|(_, line)| !line.waiting.is_empty())
            .map(|(&id, line)| (is_on_floor(id, line), id, line))
            .filter(|(is_on_floor, ..)| *is_on_floor || has_idle_core)
            .min_by_key(|(is_on_floor, _, line)| (!is_on_floor, line.serial))?;
        self.serial += 1;
        line.serial = self.serial;
        let grant = Grant { serial: self.serial, line: id, began: now, is_on_floor };
        self.running.push_back(grant);
        Some((grant, line.waiting.pop()?))
    }

    /// The read has ended, and has used so much `cpu`.
    pub fn end(&mut self, now: Instant, grant: Grant, cpu: Duration) {
        if !grant.is_on_floor {
            self.ceiling.spend_time(now, cpu.mul_f64(IDLE_PARTS / self.cores));
        }
        let held = cpu.div_f64(self.cores.min(1.0));
        let unpaid = match self.running.iter().position(|it| *it == grant) {
            Some(place) => {
                self.running.remove(place);
                held.max(now.duration_since(grant.began).min(SLICE))
            }
            None => held.saturating_sub(SLICE),
        };
        self.charge(now, grant, unpaid);
    }

    /// The lines that use the floor get equal parts of it.
    fn charge(&mut self, now: Instant, grant: Grant, held: Duration) {
        if !grant.is_on_floor {
            return;
        }
        let is_sharing = |id: LineId, line: &Line<Waiter>| {
            !line.waiting.is_empty()
                || !line.floor.debt(now).is_zero()
                || self.running.iter().any(|it| it.line == id)
        };
        let others = (self.lines.iter())
            .filter(|(id, _)| id.is_for_refusals == grant.line.is_for_refusals)
            .filter(|&(&id, line)| id != grant.line && is_sharing(id, line));
        let cost = held * READ_PARTS * (1 + others.count() as u32) / self.cores.ceil() as u32;
        self.lines.get_mut(&grant.line).expect("it is kept").floor.spend_time(now, cost);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Stage;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// The cores that each reader gets in 100 s, if it asks again as soon as a read of its size ends.
    fn cores_of(mut lines: Lines<usize>, readers: &[(Party, Duration)]) -> Vec<f64> {
        let (start, mut used) = (Instant::now(), vec![0.0; readers.len()]);
        let mut ends = Vec::<(Instant, Grant, usize)>::new();
        let ask = |lines: &mut Lines<usize>, reader: usize| {
            lines.waiting_of(readers[reader].0, Stage::Answer).push(
                readers[reader].0,
                Stage::Answer,
                reader,
            );
        };
        (0..readers.len()).for_each(|reader| ask(&mut lines, reader));
        for now in (0..1_000_000).map(|step| start + step * MILLISECOND / 10) {
            for (_, grant, reader) in ends.extract_if(.., |(end, ..)| *end <= now) {
                let (_, cpu) = readers[reader];
                used[reader] += cpu.as_secs_f64() / 100.0;
                lines.end(now, grant, cpu);
                ask(&mut lines, reader);
            }
            while let Some((grant, reader)) = lines.begin(now) {
                ends.push((now + readers[reader].1, grant, reader));
            }
        }
        used
    }

    fn busy(cores: f64) -> Lines<usize> {
        Lines { taken_cores: cores.ceil() as usize, ..Lines::new(cores) }
    }

    #[test]
    fn reads_get_the_cores_that_are_idle_up_to_half_of_all_however_long_each_takes() {
        for (taken_cores, read_ms, expected) in
            [(3, 1, 0.99..1.3), (0, 1, 2.0..2.3), (3, 200, 1.0..2.4)]
        {
            let lines = Lines { taken_cores, ..Lines::new(4.0) };
            let readers = [(Party::Credential(1), read_ms * MILLISECOND); 16];
            let cores: f64 = cores_of(lines, &readers).iter().sum();
            assert!(expected.contains(&cores), "{cores} with {taken_cores} taken");
        }
    }

    #[test]
    fn each_credential_and_all_strangers_together_get_an_equal_part_of_the_floor() {
        let credentials =
            [(1, 1), (2, 50)].map(|(id, ms)| (Party::Credential(id), ms * MILLISECOND));
        let strangers = (0..10).map(|id| (Party::Stranger(id), MILLISECOND));
        let cores =
            cores_of(busy(4.8), &credentials.into_iter().chain(strangers).collect::<Vec<_>>());
        for part in [cores[0], cores[1], cores[2..].iter().sum()] {
            assert!((0.1..0.11).contains(&part), "{cores:?}");
        }
        assert!(cores[2..].iter().all(|it| (0.01..0.011).contains(it)), "{cores:?}");
    }

    /// Each connection brings a call that is turned away, as soon as it has had its turn.
    #[test]
    fn refused_calls_on_many_connections_get_no_more_than_the_share() {
        let call = MILLISECOND / 10;
        let one_client = [(Party::Credential(1), call); 1_792];
        let crowd: Vec<_> = (0..1_792).map(|id| (Party::Stranger(id), call)).collect();
        for connections in [&one_client[..], &crowd] {
            let cores: f64 = cores_of(busy(0.8), connections).iter().sum();
            assert!((0.04..0.06).contains(&cores), "they took {cores} cores of 0.05");
        }
    }

    #[test]
    fn a_flood_holds_back_only_its_own_client() {
        let (mut lines, now, [greedy, modest]) =
            (busy(1.0), Instant::now(), [1, 2].map(Party::Credential));
        (0..10_000)
            .for_each(|_| lines.waiting_of(greedy, Stage::Answer).push(greedy, Stage::Answer, 0));
        while let Some((grant, _)) = lines.begin(now) {
            lines.end(now, grant, MILLISECOND);
        }
        lines.waiting_of(modest, Stage::Answer).push(modest, Stage::Answer, 1);
        assert_eq!(lines.begin(now).map(|(_, reader)| reader), Some(1));
    }

    #[test]
    fn refusals_take_nothing_from_the_floor_of_answers() {
        let (mut lines, now, party) = (busy(1.0), Instant::now(), Party::Credential(1));
        let turns = [Stage::Refusal, Stage::Answer].map(|stage| {
            (0..100).for_each(|_| lines.waiting_of(party, stage).push(party, stage, 0));
            let take = || lines.begin(now).map(|(grant, _)| lines.end(now, grant, MILLISECOND));
            std::iter::from_fn(take).count()
        });
        assert_eq!(turns, [7, 7]);
    }

    #[test]
    fn a_read_that_hangs_gives_up_its_core_after_a_slice() {
        let (mut lines, now, party) = (Lines::new(1.0), Instant::now(), Party::Stranger(1));
        (0..2).for_each(|read| {
            lines.waiting_of(party, Stage::Answer).push(party, Stage::Answer, read)
        });
        let begun = [now, now, now + SLICE].map(|now| lines.begin(now).map(|(_, read)| read));
        assert_eq!(begun, [Some(0), None, Some(1)]);
    }
}
