//! Verified certificates on their way into a committed block.
//!
//! A leader fills its blocks from the pool, in equal turns among authors (L2).
//! Everyone else passes what it holds to the leader, and times how long the
//! leader takes to propose it (L4).

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Block, Certificate, Timestamp, ValidatorIndex, Verified};

use crate::chain::BatchKey;

#[derive(Debug)]
struct Entry {
    certificate: Certificate,
    is_passed: bool,
    /// When the leader's time for it began.
    since: Option<Timestamp>,
    /// A handover restarts that time only once, or liars could censor by taking turns.
    is_extended: bool,
}

impl Entry {
    fn new(certificate: Certificate) -> Self {
        Self { certificate, is_passed: false, since: None, is_extended: false }
    }
}

#[derive(Debug)]
pub(crate) struct Pool {
    /// Not on the branch. No author has an empty queue.
    waiting: BTreeMap<ValidatorIndex, BTreeMap<BatchKey, Entry>>,
    /// On the branch, and kept in case that is abandoned.
    proposed: BTreeMap<BatchKey, Certificate>,
    max_per_author: usize,
    has_unpassed: bool,
}

impl Pool {
    pub fn new(max_per_author: usize) -> Self {
        let (waiting, proposed) = Default::default();
        Self { waiting, proposed, max_per_author, has_unpassed: false }
    }

    pub fn waiting_count(&self) -> usize {
        self.waiting.values().map(BTreeMap::len).sum()
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// The certificate held for the same batch, whose signers may be others.
    pub fn get(&self, certificate: &Certificate) -> Option<&Certificate> {
        let key = BatchKey::of(&certificate.statement);
        let waiting = self.waiting.get(&certificate.statement.author);
        let entry = waiting.and_then(|queue| queue.get(&key));
        entry.map(|entry| &entry.certificate).or_else(|| self.proposed.get(&key))
    }

    pub fn insert(&mut self, certificate: Verified<Certificate>, is_on_branch: bool) {
        let (key, certificate) = (BatchKey::of(&certificate.statement), certificate.into_inner());
        if is_on_branch {
            self.proposed.entry(key).or_insert(certificate);
        } else {
            self.wait(key, certificate);
        }
    }

    fn wait(&mut self, key: BatchKey, certificate: Certificate) {
        let queue = self.waiting.entry(certificate.statement.author).or_default();
        if queue.len() < self.max_per_author {
            queue.entry(key).or_insert_with(|| Entry::new(certificate));
            self.has_unpassed = true;
        }
    }

    /// The block has joined the branch.
    pub fn on_joined(&mut self, block: &Block) {
        for header in block.certificates().iter().map(|certificate| &certificate.statement) {
            if let Some(queue) = self.waiting.get_mut(&header.author) {
                let entry = queue.remove_entry(&BatchKey::of(header));
                self.proposed.extend(entry.map(|(key, entry)| (key, entry.certificate)));
            }
        }
        self.waiting.retain(|_, queue| !queue.is_empty());
    }

    /// The block has left the branch uncommitted.
    pub fn on_left(&mut self, block: &Block) {
        for certificate in block.certificates() {
            let held = self.proposed.remove_entry(&BatchKey::of(&certificate.statement));
            if let Some((key, certificate)) = held {
                self.wait(key, certificate);
            }
        }
    }

    /// The block is final, and what had expired by its timestamp never will be.
    pub fn on_committed(&mut self, block: &Block) {
        for certificate in block.certificates() {
            self.proposed.remove(&BatchKey::of(&certificate.statement));
        }
        let alive = BatchKey::first_at(block.timestamp());
        self.proposed = self.proposed.split_off(&alive);
        self.waiting.retain(|_, queue| {
            queue.retain(|key, _| *key >= alive);
            !queue.is_empty()
        });
    }

    /// The earliest time at which all that will be in force by `horizon` already is.
    pub fn latest_start(&self, horizon: Timestamp) -> Option<Timestamp> {
        let entries = self.waiting.values().flat_map(BTreeMap::values);
        entries
            .map(|entry| entry.certificate.statement.not_before)
            .filter(|&it| it <= horizon)
            .max()
    }

    /// L2: up to `limit` certificates for a block of this timestamp. Each author's
    /// oldest comes before any author's second.
    pub fn select(&self, timestamp: Timestamp, limit: usize) -> Vec<Certificate> {
        let mut turns = Vec::new();
        for queue in self.waiting.values() {
            let certificates = queue.values().map(|entry| &entry.certificate);
            let in_force = certificates.filter(|held| held.statement.is_in_force_at(timestamp));
            turns.extend(in_force.take(limit).enumerate());
        }
        turns.sort_by_key(|(turn, certificate)| (*turn, certificate.statement.not_before));
        turns.into_iter().take(limit).map(|(_, certificate)| certificate.clone()).collect()
    }

    /// Takes what the leader has not been given yet, and starts the leader's time for it.
    /// Of one author's backlog, the leader owes only one certificate every `spacing`.
    pub fn pass(&mut self, now: Timestamp, spacing: Duration) -> Vec<Certificate> {
        let mut unpassed = Vec::new();
        if !std::mem::take(&mut self.has_unpassed) {
            return unpassed;
        }
        for queue in self.waiting.values_mut() {
            let mut earliest = now;
            for entry in queue.values_mut() {
                let not_before = entry.certificate.statement.not_before;
                let since = *entry.since.get_or_insert(earliest.max(not_before));
                earliest = earliest.max(since + spacing);
                if !std::mem::replace(&mut entry.is_passed, true) {
                    unpassed.push(entry.certificate.clone());
                }
            }
        }
        unpassed
    }

    /// What was passed may have been lost. The leader's time runs on.
    pub fn pass_again(&mut self) {
        self.reopen(|_| {});
    }

    /// The leader has named a successor.
    pub fn hand_over(&mut self) {
        self.reopen(|entry| {
            if entry.since.is_some() && !std::mem::replace(&mut entry.is_extended, true) {
                entry.since = None;
            }
        });
    }

    /// The leader has been deposed, and the next owes nothing yet. These have waited long
    /// enough, so the next cannot buy more time by handing over.
    pub fn start_over(&mut self) {
        self.reopen(|entry| (entry.since, entry.is_extended) = (None, true));
    }

    fn reopen(&mut self, change: impl Fn(&mut Entry)) {
        self.has_unpassed = true;
        for entry in self.waiting.values_mut().flat_map(BTreeMap::values_mut) {
            entry.is_passed = false;
            change(entry);
        }
    }

    /// The block is full, which excuses the leader toward each author that had its turn in it.
    pub fn excuse(&mut self, block: &Block, now: Timestamp) {
        let mut turns = BTreeMap::<_, usize>::new();
        for certificate in block.certificates() {
            *turns.entry(certificate.statement.author).or_default() += 1;
        }
        let most = turns.values().copied().max().unwrap_or(0);
        let had_turn = |author| turns.get(author).copied().unwrap_or(0) + 1 >= most;
        for (_, queue) in self.waiting.iter_mut().filter(|(author, _)| had_turn(*author)) {
            let clocks = queue.values_mut().filter_map(|entry| entry.since.as_mut());
            clocks.for_each(|since| *since = now.max(*since));
        }
    }

    /// The certificate that the leader has had for longest, and since when. Those that
    /// it got less than `margin` before their expiry are not held against it.
    pub fn longest_waiting(&self, margin: Duration) -> Option<(Timestamp, &Certificate)> {
        (self.waiting.values().flat_map(BTreeMap::values))
            .filter_map(|entry| Some((entry.since?, &entry.certificate)))
            .filter(|(since, certificate)| *since + margin < certificate.statement.expiry)
            .min_by_key(|(since, _)| *since)
    }
}

#[cfg(test)]
mod tests;
