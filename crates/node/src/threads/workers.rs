//! The two pools that check and make signatures.
//!
//! Votes, blocks and our own clients' transfers have a pool of their own, since no other validator
//! can check those for us. Peers' batches are checked at a lower priority, in equal turns by peer.
//! Neither pool can starve the other.

use std::time::Instant;

use tidewater_validator::Input;

use super::Stop;
use crate::mailboxes::{Pool, Task};
use crate::parts::Parts;
use crate::queues::Turns;

/// The life of a thread that checks proposals, votes, results and submissions.
pub(crate) fn work_urgently(parts: &Parts) -> Result<(), Stop> {
    work(parts, &parts.mailboxes.workers.urgent)
}

/// The life of a thread that checks peers' batches.
pub(crate) fn work_in_bulk(parts: &Parts) -> Result<(), Stop> {
    work(parts, &parts.mailboxes.workers.bulk)
}

fn work(parts: &Parts, pool: &Pool) -> Result<(), Stop> {
    loop {
        let (task, queued) = pool.take(Turns::pop)?;
        if let Some(pace) = parts.pacer.watch(queued, || perform(parts, task, queued)) {
            parts.mailboxes.tell_core(Input::Pace(pace), None);
        }
    }
}

fn perform(parts: &Parts, task: Task, queued: Instant) {
    let Parts { identity, mailboxes, metrics, door, .. } = parts;
    match task {
        Task::Job(job, hold) => {
            let outcome = metrics.time_work(job.kind(), queued, || job.run(&identity.committee));
            mailboxes.tell_core(Input::Done(outcome), hold);
        }
        Task::Door => metrics.time_work("check-submissions", queued, || door.check()),
    }
}
