//! What waits for the two pools of threads that check signatures, in the node's order.

use std::collections::VecDeque;

use tidewater_admission::Turns;
use tidewater_protocol::ValidatorIndex;
use tidewater_validator::Job;

/// A checker takes further batches until it has this many client signatures, or jobs.
const ENOUGH_SIGNATURES: f64 = 512.0;
const MOST_JOBS_AT_ONCE: usize = 32;

/// Something for a verifier.
pub enum Work {
    Job(Box<Job>),
    /// Check whatever waits in admission's queue.
    Admission,
}

#[derive(Default)]
pub struct Pools {
    urgent: VecDeque<Work>,
    bulk: Turns<ValidatorIndex, Job>,
    bulk_count: usize,
}

impl Pools {
    pub fn push(&mut self, work: Work) {
        match work {
            Work::Job(job) if job.origin().is_some() => {
                self.bulk.push(job.origin().unwrap_or_default(), *job);
                self.bulk_count += 1;
            }
            _ => self.urgent.push_back(work),
        }
    }

    pub fn drop_jobs(&mut self) {
        self.urgent.retain(|work| matches!(work, Work::Admission));
        (self.bulk, self.bulk_count) = Default::default();
    }

    pub fn has_urgent(&self) -> bool {
        !self.urgent.is_empty()
    }

    pub fn has_bulk(&self) -> bool {
        self.bulk_count > 0
    }

    pub fn take_urgent(&mut self) -> Option<Work> {
        self.urgent.pop_front()
    }

    /// The next job, and if it checks signatures, those whose turns follow. One transfer stands
    /// for `weight`.
    pub fn take_bulk(&mut self, weight: f64) -> Vec<Job> {
        let (mut group, mut signatures) = (Vec::new(), 0.0);
        while (group.is_empty() || (1.0..ENOUGH_SIGNATURES).contains(&signatures))
            && group.len() < MOST_JOBS_AT_ONCE
            && let Some(job) = self.bulk.pop()
        {
            signatures += job.unchecked_signatures() as f64 * weight;
            group.push(job);
        }
        self.bulk_count -= group.len();
        group
    }
}
