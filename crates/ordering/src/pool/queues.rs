//! Verified certificates, in one queue for each author.
//!
//! A leader fills its blocks from the queues, in equal turns among authors (L2).
//! Everyone else passes what it holds to the leader, and times how long the
//! leader takes to propose it (L4).

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidewater_protocol::{Block, Certificate, Now, Timestamp, Uptime, ValidatorIndex, Verified};

use crate::blocks::BatchKey;

#[derive(Debug)]
struct Entry {
    certificate: Certificate,
    is_passed: bool,
    /// When the leader was given it, or it came into force if that is later.
    given_at: Uptime,
    /// When the leader's time for it began. That is later for the back of a queue.
    since: Option<Uptime>,
    /// Closing a round (L3, L8) restarts that time only once, or liars could censor by taking turns.
    is_extended: bool,
    /// How many certificates arrived before it.
    arrival: u64,
    /// When this validator first sent it to everyone.
    announced_at: Option<Uptime>,
    /// When this validator last dealt it to a single peer.
    dealt_at: Option<Uptime>,
}

/// What moves the start of the leader's time for a certificate.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Terms {
    /// Of one author's backlog, the leader owes only one certificate in this time.
    pub spacing: Duration,
    /// The time for what we have announced starts this much earlier.
    pub head_start: Duration,
    /// The same for the rest.
    pub unannounced_head_start: Duration,
    /// The leader can propose a certificate only this long after it comes into force.
    pub clock_lag: Duration,
}

#[derive(Debug)]
pub(crate) struct Queues {
    /// Not on the branch. No author has an empty queue.
    waiting: BTreeMap<ValidatorIndex, BTreeMap<BatchKey, Entry>>,
    /// On the branch, and kept in case that is abandoned.
    proposed: BTreeMap<BatchKey, Entry>,
    arrivals: u64,
    max_per_author: usize,
    has_unpassed: bool,
}

impl Queues {
    pub fn new(max_per_author: usize) -> Self {
        let (waiting, proposed) = Default::default();
        Self { waiting, proposed, arrivals: 0, max_per_author, has_unpassed: false }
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
        entry.or_else(|| self.proposed.get(&key)).map(|entry| &entry.certificate)
    }

    pub fn insert(&mut self, certificate: Verified<Certificate>, is_on_branch: bool) {
        let (key, certificate) = (BatchKey::of(&certificate.statement), certificate.into_inner());
        let entry = Entry {
            certificate,
            given_at: Uptime(0),
            is_passed: false,
            since: None,
            is_extended: false,
            arrival: self.arrivals,
            announced_at: None,
            dealt_at: None,
        };
        self.arrivals += 1;
        if is_on_branch {
            self.proposed.entry(key).or_insert(entry);
        } else {
            self.wait(key, entry);
        }
    }

    fn wait(&mut self, key: BatchKey, entry: Entry) {
        let queue = self.waiting.entry(entry.certificate.statement.author).or_default();
        if queue.len() < self.max_per_author {
            queue.entry(key).or_insert(entry);
            self.has_unpassed = true;
        }
    }

    /// The block has joined the branch. The leader's time for each author's next certificate
    /// begins by `proposed_at`, or a leader could save up time while an author is busy.
    pub fn on_joined(&mut self, block: &Block, proposed_at: Uptime) {
        for header in block.certificates().iter().map(|certificate| &certificate.statement) {
            if let Some(queue) = self.waiting.get_mut(&header.author) {
                self.proposed.extend(queue.remove_entry(&BatchKey::of(header)));
                if let Some(next) = queue.values_mut().next() {
                    next.since = next.since.min(Some(proposed_at.max(next.given_at)));
                }
            }
        }
        self.waiting.retain(|_, queue| !queue.is_empty());
    }

    /// The block has left the branch uncommitted.
    pub fn on_left(&mut self, block: &Block) {
        for certificate in block.certificates() {
            let held = self.proposed.remove_entry(&BatchKey::of(&certificate.statement));
            if let Some((key, entry)) = held {
                self.wait(
                    key,
                    Entry { is_passed: false, since: None, is_extended: false, ..entry },
                );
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
        self.entries()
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
            let mut in_force: Vec<_> =
                certificates.filter(|held| held.statement.is_in_force_at(timestamp)).collect();
            in_force.sort_by_key(|held| held.statement.not_before);
            turns.extend(in_force.into_iter().take(limit).enumerate());
        }
        turns.sort_by_key(|(turn, certificate)| (*turn, certificate.statement.not_before));
        turns.into_iter().take(limit).map(|(_, certificate)| certificate.clone()).collect()
    }

    /// Takes what the leader has not been given yet, and starts the leader's time for it.
    pub fn pass(&mut self, now: Now, owed_from: Uptime, terms: Terms) -> Vec<Certificate> {
        let Terms { spacing, head_start, unannounced_head_start, clock_lag } = terms;
        let mut unpassed = Vec::new();
        if !std::mem::take(&mut self.has_unpassed) {
            return unpassed;
        }
        for queue in self.waiting.values_mut() {
            let mut earliest = owed_from;
            for entry in queue.values_mut() {
                if entry.since.is_none() {
                    let in_force_at = now.uptime_at(entry.certificate.statement.not_before);
                    entry.given_at = owed_from.max(in_force_at + clock_lag);
                }
                let gain = entry.announced_at.map_or(unannounced_head_start, |_| head_start);
                let since = *entry.since.get_or_insert(earliest.max(entry.given_at) - gain);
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

    /// The leader has closed its round. What is not in force yet keeps its extension for later.
    pub fn hand_over(&mut self, now: Timestamp) {
        self.reopen(|entry| {
            let is_early = entry.certificate.statement.not_before > now;
            if is_early
                || (entry.since.is_some() && !std::mem::replace(&mut entry.is_extended, true))
            {
                entry.since = None;
            }
        });
    }

    /// The leader has been deposed, and the next owes nothing yet. These have waited long enough,
    /// so the next cannot buy more time by passing the lead on.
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

    /// The block is full, which earns the leader `credit` with each author that had its turn in it.
    /// It may be too small to give each a turn. The oldest certificates go first, so it is no excuse
    /// for one that was passed over.
    pub fn excuse(&mut self, block: &Block, credit: Duration, now: Uptime) {
        let mut dates = BTreeMap::<_, Vec<_>>::new();
        for header in block.certificates().iter().map(|certificate| &certificate.statement) {
            dates.entry(header.author).or_default().push(header.not_before);
        }
        let most = dates.values().map(Vec::len).max().unwrap_or(0);
        let had_turn = |author| dates.get(author).map_or(0, Vec::len) + 1 >= most;
        let newest_of_all = dates.values().flatten().max();
        for (author, queue) in self.waiting.iter_mut().filter(|(author, _)| had_turn(*author)) {
            let newest = dates.get(author).map_or(newest_of_all, |own| own.iter().max());
            let is_later = |it: &&mut Entry| newest <= Some(&it.certificate.statement.not_before);
            for entry in queue.values_mut().filter(is_later) {
                entry.since = entry.since.map(|since| now.clamp(since, since + credit));
                entry.announced_at = None;
            }
        }
    }

    /// The certificate that the leader has had for longest, and since when. Those that
    /// it got less than `margin` before their expiry are not held against it.
    pub fn longest_waiting(&self, now: Now, margin: Duration) -> Option<(Uptime, &Certificate)> {
        self.entries()
            .filter_map(|entry| Some((entry.since?, &entry.certificate)))
            .filter(|(since, certificate)| {
                *since + margin < now.uptime_at(certificate.statement.expiry)
            })
            .min_by_key(|(since, _)| *since)
    }

    /// Our own go first, since liars can fill the queues with certificates that help no client.
    /// Those on the branch count too: a leader may propose everything in blocks that get no QC.
    pub fn next_to_announce(&self, me: ValidatorIndex) -> Option<&Certificate> {
        let order = |entry: &&Entry| (entry.certificate.statement.author != me, entry.arrival);
        self.entries()
            .chain(self.proposed.values())
            .min_by_key(order)
            .map(|entry| &entry.certificate)
    }

    /// Takes `author`'s waiting certificates in turn, and a new one first.
    pub fn deal(&mut self, author: ValidatorIndex, now: Uptime) -> Option<&Certificate> {
        let entry = self.waiting.get_mut(&author)?.values_mut().min_by_key(|it| it.dealt_at)?;
        entry.dealt_at = Some(now);
        Some(&entry.certificate)
    }

    pub fn note_announced(&mut self, certificate: &Certificate, now: Uptime) {
        let header = &certificate.statement;
        let key = BatchKey::of(header);
        let waiting = self.waiting.get_mut(&header.author).and_then(|queue| queue.get_mut(&key));
        if let Some(entry) = waiting.or_else(|| self.proposed.get_mut(&key)) {
            entry.announced_at.get_or_insert(now);
        }
    }

    /// A certificate that we had announced by `time`, and that is in force for all of `period`.
    pub fn announced_by(&self, time: Uptime, period: Range<Timestamp>) -> Option<&Certificate> {
        let announced = self.entries().filter(|it| it.announced_at.is_some_and(|at| at <= time));
        let mut certificates = announced.map(|entry| &entry.certificate);
        certificates
            .find(|it| it.statement.not_before <= period.start && it.statement.expiry > period.end)
    }

    fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.waiting.values().flat_map(BTreeMap::values)
    }
}

#[cfg(test)]
mod tests;
