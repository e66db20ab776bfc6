//! Answers that we have ceased to wait for, and that may still come (D13).
//!
//! A timeout takes no request back. If the answers are late because they lie in our own queue, each
//! new request makes that queue longer. See `journal/the-past-on-spare-time.md`.

use std::collections::BTreeMap;

use tidewater_protocol::{BatchDigest, Uptime, ValidatorIndex};

use super::STALE_AFTER;

#[derive(Default)]
pub(super) struct Overdue {
    /// When each batch was asked of each peer, and its size.
    answers: BTreeMap<ValidatorIndex, BTreeMap<BatchDigest, (Uptime, u64)>>,
    honest_bytes: u64,
}

impl Overdue {
    pub fn insert(
        &mut self,
        peer: ValidatorIndex,
        digest: BatchDigest,
        at: Uptime,
        size_bytes: u64,
    ) {
        self.answers.entry(peer).or_default().insert(digest, (at, size_bytes));
    }

    pub fn answered(&mut self, peer: ValidatorIndex, digest: &BatchDigest) {
        self.answers.get_mut(&peer).map(|answers| answers.remove(digest));
    }

    /// A new connection brings no answers to what was asked on the last.
    pub fn connected(&mut self, peer: ValidatorIndex) {
        self.answers.remove(&peer);
    }

    /// What honest peers owed at least, at the last review.
    pub fn honest_bytes(&self) -> u64 {
        self.honest_bytes
    }

    /// Leaves out the `max_faulty` peers that owe the most, since those may never answer.
    pub fn review(&mut self, now: Uptime, max_faulty: usize) {
        self.answers.retain(|_, answers| {
            answers.retain(|_, (asked_at, _)| now < *asked_at + STALE_AFTER);
            !answers.is_empty()
        });
        let owed = self.answers.values().map(|answers| answers.values().map(|it| it.1).sum());
        let mut owed_bytes: Vec<u64> = owed.collect();
        owed_bytes.sort_unstable();
        self.honest_bytes = owed_bytes.iter().rev().skip(max_faulty).sum();
    }
}
