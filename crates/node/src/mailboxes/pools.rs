//! What waits for the two pools of threads that check signatures.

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
}

impl Workers {
    pub(crate) fn push_job(&self, job: Job, epoch: Epoch, hold: &Hold) {
        let origin = job.origin();
        let (pool, hold) =
            if origin.is_some() { (&self.bulk, hold.clone()) } else { (&self.urgent, None) };
        pool.put(|tasks| tasks.push(origin, (Task::Job(job, epoch, hold), Instant::now())));
    }

    pub(crate) fn push_admission(&self) {
        self.urgent.put(|tasks| tasks.push(None, (Task::Admission, Instant::now())));
    }

    pub(super) fn close(&self) {
        self.urgent.close();
        self.bulk.close();
    }
}
