//! Certificates from peers that wait to be verified.
//!
//! Few jobs run at a time, so the busier a validator is, the more certificates
//! share one check. Peers take turns, so none can make another wait.

use std::collections::{BTreeMap, VecDeque};

use tidewater_protocol::{Certificate, ValidatorIndex};

const MAX_JOBS: usize = 3;
const MAX_JOB_CERTIFICATES: usize = 32;

#[derive(Debug)]
pub(crate) struct Intake {
    queues: BTreeMap<ValidatorIndex, VecDeque<Certificate>>,
    next_peer: ValidatorIndex,
    max_per_peer: usize,
    jobs: usize,
}

impl Intake {
    pub fn new(max_per_peer: usize) -> Self {
        Self { queues: BTreeMap::new(), next_peer: ValidatorIndex(0), max_per_peer, jobs: 0 }
    }

    /// Queues what fits. An honest peer passes the rest again when it is overdue.
    pub fn push(&mut self, from: ValidatorIndex, certificates: Vec<Certificate>) {
        let queue = self.queues.entry(from).or_default();
        queue.extend(certificates.into_iter().take(self.max_per_peer - queue.len()));
    }

    pub fn forget(&mut self, peer: ValidatorIndex) {
        self.queues.remove(&peer);
    }

    /// The certificates for the next job, if one may start.
    pub fn start_job(
        &mut self,
        is_new: impl Fn(&Certificate) -> bool,
    ) -> Option<Vec<(ValidatorIndex, Certificate)>> {
        if self.jobs == MAX_JOBS {
            return None;
        }
        let offers = std::iter::from_fn(|| self.pop()).filter(|(_, offer)| is_new(offer));
        let offers: Vec<_> = offers.take(MAX_JOB_CERTIFICATES).collect();
        self.jobs += usize::from(!offers.is_empty());
        (!offers.is_empty()).then_some(offers)
    }

    pub fn finish_job(&mut self) {
        self.jobs -= 1;
    }

    fn pop(&mut self) -> Option<(ValidatorIndex, Certificate)> {
        loop {
            let later = self.queues.range(self.next_peer..).next();
            let peer = *later.or_else(|| self.queues.first_key_value())?.0;
            self.next_peer = peer.next();
            match self.queues.get_mut(&peer)?.pop_front() {
                Some(certificate) => return Some((peer, certificate)),
                None => self.forget(peer),
            }
        }
    }
}
