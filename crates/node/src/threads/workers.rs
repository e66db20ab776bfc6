//! The pool that checks and makes signatures.
//!
//! Jobs that every waiting transfer depends on go first. Bulk work takes turns: one for each peer
//! that has sent some, and one for our own clients.

use std::collections::VecDeque;
use std::time::Instant;

use tidewater_protocol::ValidatorIndex;
use tidewater_validator::{Input, Job};

use super::Stop;
use super::inbox::Hold;
use crate::parts::Parts;
use crate::queues::Turns;
use crate::setup::Identity;

/// After this many urgent jobs in a row, bulk work gets a turn. Otherwise liars who provoke urgent
/// work without end could stop all batches.
const URGENT_STREAK: u32 = 4;

enum Task {
    Job(Job, Hold),
    /// Check whatever waits at the door.
    Door,
}

#[derive(Default)]
pub(crate) struct Tasks {
    urgent: VecDeque<(Task, Instant)>,
    /// By peer, with `None` for the door.
    bulk: Turns<Option<ValidatorIndex>, (Task, Instant)>,
    urgent_streak: u32,
}

impl Tasks {
    pub(super) fn push_job(&mut self, job: Job, hold: Hold) {
        match job.origin() {
            None => self.urgent.push_back((Task::Job(job, None), Instant::now())),
            origin => self.bulk.push(origin, (Task::Job(job, hold), Instant::now())),
        }
    }

    pub(crate) fn push_door(&mut self) {
        self.bulk.push(None, (Task::Door, Instant::now()));
    }

    fn pop(&mut self) -> Option<(Task, Instant)> {
        if self.urgent_streak < URGENT_STREAK && !self.urgent.is_empty() {
            self.urgent_streak += 1;
            return self.urgent.pop_front();
        }
        self.urgent_streak = 0;
        self.bulk.pop().or_else(|| self.urgent.pop_front())
    }
}

/// The life of one worker thread.
pub(crate) fn work(parts: &Parts) -> Result<(), Stop> {
    loop {
        let (task, queued) = parts.mailboxes.workers.take(Tasks::pop)?;
        if let Some(pace) = parts.pacer.watch(queued, || perform(parts, task, queued)) {
            parts.mailboxes.tell_core(Input::Pace(pace), None);
        }
    }
}

fn perform(parts: &Parts, task: Task, queued: Instant) {
    let Parts { identity: Identity { committee, .. }, mailboxes, metrics, door, .. } = parts;
    match task {
        Task::Job(job, hold) => {
            let outcome = metrics.time_work(job.kind(), queued, || job.run(committee));
            mailboxes.tell_core(Input::Done(outcome), hold);
        }
        Task::Door => metrics.time_work("check-submissions", queued, || door.check()),
    }
}
