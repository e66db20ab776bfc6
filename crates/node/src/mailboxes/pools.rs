//! What waits for the threads that check and make signatures.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use tidewater_protocol::{Epoch, ValidatorIndex};
use tidewater_validator::Job;

use super::inbox::Hold;
use crate::queues::{Mailbox, Turns};

#[expect(clippy::large_enum_variant, reason = "nearly every task is a job")]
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
}

/// Tasks by the peer that caused them, and since when they wait.
pub(crate) type Tasks = Turns<Option<ValidatorIndex>, (Task, Instant)>;

#[derive(Default)]
pub(crate) struct Workers {
    pub(crate) urgent: Mailbox<Tasks>,
    pub(crate) bulk: Mailbox<Tasks>,
    /// The urgent and bulk tasks that wait or run.
    unfinished: AtomicUsize,
    /// The fewest that there have been since the last look.
    fewest_unfinished: AtomicUsize,
}

impl Workers {
    pub(crate) fn push_job(&self, job: Job, epoch: Epoch, hold: &Hold) {
        let origin = job.origin();
        let hold = hold.clone().filter(|_| origin.is_some());
        self.unfinished.fetch_add(1, Relaxed);
        let pool = if origin.is_some() { &self.bulk } else { &self.urgent };
        pool.put(|tasks| tasks.push(origin, (Task::Job(job, epoch, hold), Instant::now())));
    }

    pub(crate) fn push_admission(&self) {
        self.unfinished.fetch_add(1, Relaxed);
        self.urgent.put(|tasks| tasks.push(None, (Task::Admission, Instant::now())));
    }

    /// An urgent or bulk task is done.
    pub(crate) fn on_checked(&self) {
        self.fewest_unfinished.fetch_min(self.unfinished.fetch_sub(1, Relaxed) - 1, Relaxed);
    }

    /// Whether there has been a check for each of these cores all the time since this was last asked.
    /// Fewer leave a core free, however long they take.
    pub(crate) fn have_filled(&self, cores: usize) -> bool {
        self.fewest_unfinished.swap(self.unfinished.load(Relaxed), Relaxed) >= cores
    }

    pub(super) fn close(&self) {
        self.urgent.close();
        self.bulk.close();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checks_are_late_only_while_there_is_one_for_every_core() {
        let workers = Workers::default();
        let two_looks = || [(); 2].map(|()| workers.have_filled(8));
        (0..7).for_each(|_| workers.push_admission());
        assert_eq!(two_looks(), [false, false], "a steady load that leaves a core free");
        workers.push_admission();
        assert_eq!(two_looks(), [false, true]);
        workers.on_checked();
        workers.push_admission();
        assert_eq!(two_looks(), [false, true]);
    }
}
