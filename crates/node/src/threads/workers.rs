//! The threads that check and make signatures.
//!
//! Votes, blocks and our own clients' transfers have a pool of their own, since no other validator
//! can check those for us. Peers' batches are checked at a lower priority, in equal turns by peer.
//! Neither pool can starve the other.

use std::time::Instant;

use tidewater_validator::{Input, Job};

use super::Stop;
use crate::mailboxes::{Task, Tasks};
use crate::parts::Parts;
use crate::queues::Turns;

/// A worker takes further checks from the queue until it has this many client signatures. More
/// would save little, and keep the first batch waiting and other workers idle.
const ENOUGH_SIGNATURES: usize = 512;
const MAX_TASKS_AT_ONCE: usize = 32;

/// The main loop of a thread that checks proposals, votes, results and submissions.
pub(crate) fn work_urgently(parts: &Parts) -> Result<(), Stop> {
    loop {
        let (task, queued) = parts.mailboxes.workers.urgent.take(Turns::pop)?;
        perform(parts, task, queued);
        parts.mailboxes.workers.on_checked();
    }
}

/// The main loop of a thread that checks peers' batches.
pub(crate) fn work_in_bulk(parts: &Parts) -> Result<(), Stop> {
    let Parts { mailboxes, metrics, .. } = parts;
    let perform_all = |tasks: Vec<(Task, Instant)>| {
        for (task, queued) in tasks {
            perform(parts, task, queued);
            mailboxes.workers.on_checked();
        }
    };
    loop {
        let group = mailboxes.workers.bulk.take(take_group)?;
        let (mut checks, others): (Vec<_>, _) =
            group.into_iter().partition(|(task, _)| task.unchecked_signatures() > 0);
        perform_all(others);
        if let [(_, queued), _, ..] = checks[..] {
            let jobs = checks.iter_mut().filter_map(|(task, _)| task.job_mut());
            metrics.time_work("check-jointly", queued, || {
                Job::check_jointly(jobs, &parts.seat().committee)
            });
        }
        perform_all(checks);
    }
}

/// The next task, and if it checks signatures, those whose turns follow. It waits for none.
fn take_group(tasks: &mut Tasks) -> Option<Vec<(Task, Instant)>> {
    let mut group = vec![tasks.pop()?];
    let mut signatures = group[0].0.unchecked_signatures();
    while (1..ENOUGH_SIGNATURES).contains(&signatures)
        && group.len() < MAX_TASKS_AT_ONCE
        && let Some(next) = tasks.pop()
    {
        signatures += next.0.unchecked_signatures();
        group.push(next);
    }
    Some(group)
}

fn perform(parts: &Parts, task: Task, queued: Instant) {
    let Parts { mailboxes, metrics, admission, .. } = parts;
    let committee = &parts.seat().committee;
    match task {
        Task::Job(_, epoch, _) if epoch != committee.epoch() => {}
        Task::Job(job, epoch, hold) => {
            let outcome = metrics.time_work(job.kind(), queued, || job.run(committee));
            mailboxes.answer_core(epoch, Input::Done(outcome), hold);
        }
        Task::Admission => {
            metrics.time_work("check-submissions", queued, || admission.check(committee))
        }
    }
}
