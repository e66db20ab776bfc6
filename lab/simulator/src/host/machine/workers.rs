//! The threads that check signatures, under the node's own schedule.

use tidewater_protocol::Timestamp;
use tidewater_scheduler::{Rank, Schedule, Shift};
use tidewater_validator::Job;

use super::thread::Thread;

/// Something for a worker.
pub enum Work {
    Job(Box<Job>),
    /// Check whatever waits in admission's queue.
    Admission,
}

pub struct Workers {
    schedule: Schedule<Work, Timestamp>,
    /// What each worker is busy with.
    shifts: Vec<Option<Shift<Timestamp>>>,
}

impl Workers {
    pub fn new(cores: usize) -> Self {
        let schedule = Schedule::new(cores);
        Self { shifts: (0..schedule.workers()).map(|_| None).collect(), schedule }
    }

    pub fn count(&self) -> usize {
        self.shifts.len()
    }

    pub fn push(&mut self, work: Work) {
        let (rank, origin) = match &work {
            Work::Job(job) => (Rank::of_job(job.origin(), job.is_backlog()), job.origin()),
            Work::Admission => (Rank::Transfers, None),
        };
        self.schedule.push(rank, origin, work);
    }

    pub fn drop_jobs(&mut self) {
        for rank in [Rank::Votes, Rank::Batches, Rank::Backlogs] {
            self.schedule.clear(rank);
        }
    }

    /// Ends the shifts of the workers that are idle again, and gives one of them its next tasks.
    /// One transfer stands for `weight`.
    pub fn next(
        &mut self,
        (now, weight): (Timestamp, f64),
        is_idle: impl Fn(Thread) -> bool,
    ) -> Option<(Thread, Vec<Work>)> {
        for (number, shift) in self.shifts.iter_mut().enumerate() {
            if let Some(shift) = shift.take_if(|_| is_idle(Thread::Worker(number))) {
                self.schedule.end(now, shift);
            }
        }
        let signatures = |work: &Work| match work {
            Work::Job(job) => job.unchecked_signatures() as f64 * weight,
            Work::Admission => 0.0,
        };
        let number = self.shifts.iter().position(Option::is_none)?;
        let (shift, group) = self.schedule.begin(now, signatures)?;
        self.shifts[number] = Some(shift);
        Some((Thread::Worker(number), group))
    }
}
