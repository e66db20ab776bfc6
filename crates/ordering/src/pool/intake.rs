//! Certificates from peers that wait to be verified.
//!
//! Few jobs run at a time, so the busier a validator is, the more certificates
//! share one check. Peers take turns, so none can make another wait. A batch is in
//! one check at a time, however many peers have passed a certificate for it.
//!
//! A follower verifies only what is called overdue, and little of that. It must pass on and
//! time all that it holds, and the followers together could otherwise be made to hold far more
//! than the leader can verify in time (L4).

use std::collections::{BTreeMap, VecDeque};

use tidewater_protocol::{Certificate, ValidatorIndex};

use crate::blocks::BatchKey;

const MAX_JOBS: usize = 3;
const MAX_JOB_CERTIFICATES: usize = 32;

#[derive(Debug, Default)]
pub(crate) struct Intake {
    /// These go first, and even when this validator is not about to propose.
    urgent: VecDeque<(ValidatorIndex, Certificate)>,
    queues: BTreeMap<ValidatorIndex, VecDeque<Certificate>>,
    /// The batches in running jobs, each with the copies that are kept in case that one is forged.
    checking: BTreeMap<BatchKey, BTreeMap<ValidatorIndex, Certificate>>,
    next_peer: ValidatorIndex,
    max_per_peer: usize,
    jobs: usize,
}

impl Intake {
    pub fn new(max_per_peer: usize) -> Self {
        Self { max_per_peer, ..Self::default() }
    }

    /// Queues what fits. An honest peer passes the rest again when it is overdue.
    pub fn push(&mut self, from: ValidatorIndex, certificates: Vec<Certificate>) {
        let queue = self.queues.entry(from).or_default();
        queue.extend(certificates.into_iter().take(self.max_per_peer - queue.len()));
    }

    /// Queues the certificate in a complaint, unless the peer's last one still waits.
    pub fn push_overdue(&mut self, from: ValidatorIndex, certificate: Certificate) {
        if self.urgent.iter().all(|&(peer, _)| peer != from) {
            self.urgent.push_back((from, certificate));
        }
    }

    pub fn forget(&mut self, peer: ValidatorIndex) {
        self.urgent.retain(|&(from, _)| from != peer);
        self.queues.remove(&peer);
        self.checking.values_mut().for_each(|copies| _ = copies.remove(&peer));
    }

    /// Whether any that were passed to the proposer may still wait.
    pub fn has_passed(&self) -> bool {
        !self.queues.is_empty()
    }

    /// The certificates for the next job, if one may start.
    pub fn start_job(
        &mut self,
        is_proposer: bool,
        is_new: impl Fn(&BatchKey, &Certificate) -> bool,
    ) -> Option<Vec<(ValidatorIndex, Certificate)>> {
        let mut offers = Vec::new();
        while self.jobs < MAX_JOBS
            && offers.len() < MAX_JOB_CERTIFICATES
            && let Some((peer, certificate)) = self.pop(is_proposer)
        {
            let batch = BatchKey::of(&certificate.statement);
            if let Some(copies) = self.checking.get_mut(&batch) {
                copies.insert(peer, certificate);
            } else if is_new(&batch, &certificate) {
                self.checking.insert(batch, BTreeMap::new());
                offers.push((peer, certificate));
            }
        }
        self.jobs += usize::from(!offers.is_empty());
        (!offers.is_empty()).then_some(offers)
    }

    /// Ends a job. The other copies of its `forged` certificates get their turn next.
    pub fn finish_job(&mut self, sound: impl Iterator<Item = BatchKey>, forged: &[BatchKey]) {
        self.jobs -= 1;
        sound.for_each(|batch| _ = self.checking.remove(&batch));
        let copies = forged.iter().filter_map(|batch| self.checking.remove(batch));
        self.urgent.extend(copies.flatten());
    }

    fn pop(&mut self, is_proposer: bool) -> Option<(ValidatorIndex, Certificate)> {
        if !(is_proposer && self.urgent.is_empty()) {
            return self.urgent.pop_front();
        }
        loop {
            let later = self.queues.range(self.next_peer..).next();
            let peer = *later.or_else(|| self.queues.first_key_value())?.0;
            self.next_peer = peer.next();
            match self.queues.get_mut(&peer)?.pop_front() {
                Some(certificate) => return Some((peer, certificate)),
                None => _ = self.queues.remove(&peer),
            }
        }
    }
}
