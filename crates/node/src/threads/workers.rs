//! The threads that check signatures, in the scheduler's order.

use std::time::Instant;

use tidewater_validator::{Input, Job};

use super::Stop;
use crate::mailboxes::{Arrival, Task};
use crate::parts::Parts;

/// The main loop of a worker.
pub(crate) fn work(parts: &Parts) -> Result<(), Stop> {
    let mut last = None;
    loop {
        let (shift, group) = parts.mailboxes.workers.next(last)?;
        let (mut checks, others): (Vec<_>, _) =
            group.into_iter().partition(|(task, _)| task.unchecked_signatures() > 0);
        others.into_iter().for_each(|(task, queued)| perform(parts, task, queued));
        if let [(_, queued), _, ..] = checks[..] {
            let jobs = checks.iter_mut().filter_map(|(task, _)| task.job_mut());
            parts.metrics.time_work("check-jointly", queued, || {
                Job::check_jointly(jobs, &parts.seat().committee)
            });
        }
        checks.into_iter().for_each(|(task, queued)| perform(parts, task, queued));
        parts.mailboxes.wake_core();
        last = Some(shift);
    }
}

fn perform(parts: &Parts, task: Task, queued: Instant) {
    let Parts { mailboxes, metrics, admission, .. } = parts;
    let committee = &parts.seat().committee;
    match task {
        Task::Job(_, epoch, _) if epoch != committee.epoch() => {}
        Task::Job(job, epoch, hold) => {
            let outcome = metrics.time_work(job.kind(), queued, || job.run(committee));
            mailboxes.core.put_quietly(|inbox| {
                inbox.push(Arrival::Answer(epoch, Input::Done(outcome), hold));
                false
            });
        }
        Task::Admission => {
            metrics.time_work("check-submissions", queued, || admission.check(committee))
        }
    }
}
