//! What waits for the threads that check and make signatures.

use std::time::Instant;

use tidewater_protocol::{Epoch, ValidatorIndex};
use tidewater_scheduler::{Rank, Readers, Schedule, Shift};
use tidewater_validator::Job;

use super::inbox::Hold;
use crate::queues::{Closed, Mailbox};

/// More busy workers would check signatures faster than the one executor can use them.
const MAX_CORES: usize = 12;

pub(crate) enum Task {
    Job(Job, Epoch, Hold),
    /// Check whatever waits in admission's queue.
    Admission,
}

impl Task {
    pub(crate) fn job_mut(&mut self) -> Option<&mut Job> {
        if let Self::Job(job, ..) = self { Some(job) } else { None }
    }

    pub(crate) fn unchecked_signatures(&self) -> usize {
        if let Self::Job(job, ..) = self { job.unchecked_signatures() } else { 0 }
    }

    fn cost_in_signatures(&self) -> f64 {
        match self {
            Self::Job(Job::Dissemination(job), ..) => job.cost_in_signatures() as f64,
            _ => 0.0,
        }
    }
}

/// A task, and since when it waits.
type Queued = (Task, Instant);

pub(crate) struct Workers {
    schedule: Mailbox<Schedule<Queued, Instant>>,
    /// How many threads must serve it.
    pub(crate) count: usize,
    /// They get the cores that the workers leave.
    pub(crate) readers: Readers,
}

impl Workers {
    pub(crate) fn new(cores: f64) -> Self {
        let schedule = Schedule::new((cores.ceil() as usize).clamp(1, MAX_CORES));
        let (count, readers) = (schedule.workers(), Readers::new(cores));
        Self { schedule: Mailbox::new(schedule), count, readers }
    }

    pub(crate) fn push_job(&self, job: Job, epoch: Epoch, hold: &Hold) {
        let origin = job.origin();
        let (rank, hold) = (Rank::of_job(origin, job.is_backlog()), origin.and(hold.clone()));
        self.push(rank, origin, Task::Job(job, epoch, hold));
    }

    pub(crate) fn push_admission(&self) {
        self.push(Rank::Transfers, None, Task::Admission);
    }

    /// A task that cannot begin yet wakes nobody: the first worker to finish will find it.
    /// A batch waits for [`Self::wake`], since more may be about to join it.
    fn push(&self, rank: Rank, origin: Option<ValidatorIndex>, task: Task) {
        let now = Instant::now();
        self.schedule.put_quietly(|schedule| {
            schedule.push(rank, origin, (task, now));
            rank != Rank::Batches && schedule.has_work(now)
        });
    }

    pub(crate) fn wake(&self) {
        self.schedule.put_quietly(|schedule| schedule.has_work(Instant::now()));
    }

    /// Ends a worker's last shift, and waits for its next.
    pub(crate) fn next(
        &self,
        mut last: Option<Shift<Instant>>,
    ) -> Result<(Shift<Instant>, Vec<Queued>), Closed> {
        let (next, has_more) = self.schedule.take(|schedule| {
            let now = Instant::now();
            last.take().into_iter().for_each(|last| schedule.end(now, last));
            let next = schedule.begin(now, |(task, _)| task.cost_in_signatures());
            self.readers.set_taken_cores(schedule.running());
            Some((next?, schedule.has_work(now)))
        })?;
        if has_more {
            self.schedule.put(|_| {});
        }
        Ok(next)
    }

    pub(super) fn close(&self) {
        self.schedule.close();
    }
}
