//! The order in which the workers take their tasks. The node and the simulator both drive this.

use tidewater_protocol::{RateLimiter, Time, ValidatorIndex};

use crate::{FLOOR_BURST, Turns};

/// Each rank is sure of one of this many parts of the cores.
const FLOOR_PARTS: u32 = 8;
/// A worker takes further checks of a rank until it has this many client signatures, or tasks. More
/// would save little, and keep the first batch waiting and other workers idle.
const ENOUGH_SIGNATURES: f64 = 512.0;
const MAX_TASKS_AT_ONCE: usize = 32;

/// A kind of task. The first goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rank {
    /// Short checks that every waiting transfer depends on.
    Votes,
    /// Peers' batches, whose authors and clients have done their part.
    Batches,
    /// Our own clients' transfers, which have cost nobody anything yet.
    Transfers,
    /// Commits that this validator has missed.
    Backlogs,
}

impl Rank {
    const ALL: [Self; 4] = [Self::Votes, Self::Batches, Self::Transfers, Self::Backlogs];

    /// The rank of a validator's job, by the peer that caused it.
    pub fn of_job(origin: Option<ValidatorIndex>, is_backlog: bool) -> Self {
        match origin {
            None => Self::Votes,
            Some(_) if is_backlog => Self::Backlogs,
            Some(_) => Self::Batches,
        }
    }
}

/// One worker's hold on a core, to be given to [`Schedule::end`].
#[derive(Debug)]
#[must_use]
pub struct Shift<T> {
    rank: Rank,
    began: T,
    is_on_floor: bool,
}

/// What waits for the workers. Within a rank, the peers that caused the tasks take equal turns.
pub struct Schedule<Task, T> {
    cores: usize,
    waiting: [Turns<Option<ValidatorIndex>, Task>; 4],
    floors: [RateLimiter<T>; 4],
    running: [usize; 4],
}

impl<Task, T: Time> Schedule<Task, T> {
    /// An empty one, which keeps so many cores busy.
    pub fn new(cores: usize) -> Self {
        let floors = Rank::ALL.map(|_| RateLimiter::of_time(FLOOR_BURST));
        Self { cores, waiting: Default::default(), floors, running: [0; 4] }
    }

    /// How many workers it needs: one more than cores, so that votes wait for no long task.
    pub fn workers(&self) -> usize {
        self.cores + 1
    }

    /// How many shifts have begun and not ended.
    pub fn running(&self) -> usize {
        self.running.iter().sum()
    }

    /// Adds a task.
    pub fn push(&mut self, rank: Rank, origin: Option<ValidatorIndex>, task: Task) {
        self.waiting[rank as usize].push(origin, task);
    }

    /// Drops the tasks of this rank that wait.
    pub fn clear(&mut self, rank: Rank) {
        self.waiting[rank as usize] = Turns::default();
    }

    /// Whether [`Self::begin`] would give a worker something to do.
    pub fn has_work(&self, now: T) -> bool {
        self.next(now).is_some()
    }

    /// The next task, and if it checks `signatures`, those whose turns follow. It waits for none.
    pub fn begin(
        &mut self,
        now: T,
        signatures: impl Fn(&Task) -> f64,
    ) -> Option<(Shift<T>, Vec<Task>)> {
        let shift = self.next(now)?;
        let (mut group, mut count) = (Vec::new(), 0.0);
        while (group.is_empty() || (1.0..ENOUGH_SIGNATURES).contains(&count))
            && group.len() < MAX_TASKS_AT_ONCE
            && let Some(task) = self.waiting[shift.rank as usize].pop()
        {
            count += signatures(&task);
            group.push(task);
        }
        self.running[shift.rank as usize] += 1;
        Some((shift, group))
    }

    /// Frees the core. The worker must then call [`Self::begin`] again.
    pub fn end(&mut self, now: T, Shift { rank, began, is_on_floor }: Shift<T>) {
        self.running[rank as usize] -= 1;
        if is_on_floor {
            let cost = now.since(began) * FLOOR_PARTS / self.cores as u32;
            self.floors[rank as usize].spend_time(began, cost);
        }
    }

    /// The highest rank that is below its floor, or else the highest.
    fn next(&self, now: T) -> Option<Shift<T>> {
        let (running, on_votes) = (self.running(), self.running[Rank::Votes as usize]);
        let shifts = Rank::ALL.into_iter().filter(|&it| !self.waiting[it as usize].is_empty());
        let shifts = shifts.map(|rank| {
            let is_on_floor = self.floors[rank as usize].debt(now).is_zero();
            Shift { rank, began: now, is_on_floor }
        });
        let may_begin = |shift: &Shift<T>| match shift.rank {
            Rank::Votes => running < self.workers(),
            _ if shift.is_on_floor => running < self.workers() && running - on_votes < self.cores,
            _ => running < self.cores,
        };
        shifts.filter(may_begin).min_by_key(|shift| !shift.is_on_floor)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_protocol::Uptime;

    use super::*;

    const TASK: Duration = Duration::from_millis(2);

    /// The percent of the cores' time that each rank gets, if these never run out of tasks.
    fn percents(cores: usize, flooded: &[Rank]) -> [usize; 4] {
        let (mut schedule, mut counts) = (Schedule::new(cores), [0; 4]);
        flooded.iter().for_each(|&rank| (0..cores).for_each(|_| schedule.push(rank, None, rank)));
        for step in 0..10_000 {
            let now = Uptime::BOOT + step * TASK;
            let shifts: Vec<_> =
                (0..cores).map(|_| schedule.begin(now, |_| 0.0).unwrap()).collect();
            for (shift, tasks) in shifts {
                counts[tasks[0] as usize] += 1;
                schedule.push(tasks[0], None, tasks[0]);
                schedule.end(now + TASK, shift);
            }
        }
        counts.map(|count| count / (100 * cores))
    }

    #[test]
    fn the_highest_rank_gets_all_but_the_floors_of_the_others() {
        for cores in [1, 4] {
            assert_eq!(percents(cores, &Rank::ALL), [62, 12, 12, 12]);
            assert_eq!(percents(cores, &[Rank::Batches, Rank::Transfers]), [0, 87, 12, 0]);
            assert_eq!(percents(cores, &[Rank::Backlogs]), [0, 0, 0, 100]);
        }
    }

    #[test]
    fn votes_wait_for_no_long_task() {
        let (mut schedule, now) = (Schedule::new(2), Uptime::BOOT);
        (0..3).for_each(|_| schedule.push(Rank::Batches, None, "batch"));
        schedule.push(Rank::Transfers, None, "transfers");
        assert_eq!(std::iter::from_fn(|| schedule.begin(now, |_| 0.0)).count(), 2);
        schedule.push(Rank::Votes, None, "vote");
        assert_eq!(schedule.begin(now, |_| 0.0).unwrap().1, ["vote"]);
    }

    #[test]
    fn peers_take_turns_and_small_batches_are_checked_together() {
        let (mut schedule, [flooder, honest]) = (Schedule::new(1), [1, 2].map(ValidatorIndex));
        (0..100).for_each(|_| schedule.push(Rank::Batches, Some(flooder), flooder));
        schedule.push(Rank::Batches, Some(honest), honest);
        let (_shift, group) = schedule.begin(Uptime::BOOT, |_| 200.0).unwrap();
        assert_eq!(group, [flooder, honest, flooder]);
    }
}
