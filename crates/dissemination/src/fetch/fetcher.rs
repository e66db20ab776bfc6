//! Asks for missing batches: one peer at a time, oldest first, within a budget (D12, D13).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_protocol::{
    BatchDigest, BatchHeader, Certificate, SignerSet, Timestamp, ValidatorIndex,
};

use super::sources::{self, Choice, Source};
use crate::Message;
use crate::action::Step;
use crate::presence::Presence;

/// A push that is merely a little slower than its certificate gets this long.
const GRACE: Duration = Duration::from_millis(100);

/// An author's older batches are taken to be still arriving for this long after the last.
const BACKLOG_GAP: Duration = Duration::from_millis(300);
const LONGEST_WAIT_FOR_BACKLOG: Duration = Duration::from_millis(1_500);

/// A peer gets this long to answer, plus the time that all our requests would
/// take at a poor rate. Nothing that a peer does can lengthen it.
const PATIENCE: Duration = Duration::from_millis(700);
const POOR_RATE_BYTES_PER_S: f64 = 16_000_000.0;

/// Wants gather for this long, so that one request names many.
const ASK_INTERVAL: Duration = Duration::from_millis(5);
const WATCH_INTERVAL: Duration = Duration::from_millis(50);
const PAUSE_AFTER_ASKING_EVERYONE: Duration = Duration::from_millis(500);
const MOST_ASKED: usize = 2_048;

/// How many wants may be passed over at once because their sources are busy.
const MOST_PASSED_OVER: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// Execution needs it.
    Committed,
    /// A proposal names it.
    Seen,
    /// A reader of the log found it missing.
    History,
}

/// Wants are asked for by urgency, and then in the order in which they arose.
type Rank = (Urgency, u64);

struct Want {
    certificate: Certificate,
    rank: Rank,
    wanted_at: Timestamp,
    due_at: Timestamp,
    tried: SignerSet,
}

/// Each want is in exactly one of `waiting`, `ready` and `asked`.
pub(crate) struct Fetcher {
    wants: BTreeMap<BatchDigest, Want>,
    waiting: BTreeSet<(Timestamp, BatchDigest)>,
    ready: BTreeMap<Rank, BatchDigest>,
    asked: BTreeMap<BatchDigest, (ValidatorIndex, Timestamp)>,
    asked_bytes: u64,
    sources: Vec<Source>,
    /// For each author: when it last pushed, and that batch's date.
    last_pushes: Vec<(Timestamp, Timestamp)>,
    wants_made: u64,
    ask_at: Timestamp,
    watch_at: Timestamp,
}

impl Fetcher {
    pub fn new(committee_size: usize) -> Self {
        Self {
            wants: BTreeMap::new(),
            waiting: BTreeSet::new(),
            ready: BTreeMap::new(),
            asked: BTreeMap::new(),
            asked_bytes: 0,
            sources: vec![Source::default(); committee_size],
            last_pushes: vec![Default::default(); committee_size],
            wants_made: 0,
            ask_at: Timestamp(0),
            watch_at: Timestamp(0),
        }
    }

    pub fn len(&self) -> usize {
        self.wants.len()
    }

    pub fn is_asked(&self, digest: &BatchDigest) -> bool {
        self.asked.contains_key(digest)
    }

    pub fn want(
        &mut self,
        step: &Step,
        digest: BatchDigest,
        certificate: &Certificate,
        urgency: Urgency,
    ) {
        self.wants_made += 1;
        let rank = (urgency, self.wants_made);
        match self.wants.get_mut(&digest) {
            Some(want) if urgency < want.rank.0 => {
                if self.ready.remove(&want.rank).is_some() {
                    self.ready.insert(rank, digest);
                }
                want.rank = rank;
            }
            Some(_) => {}
            None => {
                let due_at = step.now + step.limits.pace.stretch(GRACE);
                let (certificate, tried) = (certificate.clone(), SignerSet::default());
                self.wants
                    .insert(digest, Want { certificate, rank, wanted_at: step.now, due_at, tried });
                self.waiting.insert((due_at, digest));
            }
        }
    }

    /// Stops wanting a batch, because it is here or has expired.
    pub fn forget(&mut self, digest: &BatchDigest) {
        self.withdraw(digest);
        if let Some(want) = self.wants.remove(digest) {
            self.waiting.remove(&(want.due_at, *digest));
            self.ready.remove(&want.rank);
        }
    }

    /// Notes that an author is pushing, and has come as far as its batch of `date`.
    pub fn pushed(&mut self, now: Timestamp, author: ValidatorIndex, date: Timestamp) {
        self.last_pushes[author.as_usize()] = (now, date);
    }

    pub fn delivered(&mut self, now: Timestamp, peer: ValidatorIndex, digest: &BatchDigest) {
        self.sources[peer.as_usize()].is_silent = false;
        if self.is_asked_of(peer, digest) {
            let source = &mut self.sources[peer.as_usize()];
            source.delivered_at = now;
            source.standing.delivered();
        }
    }

    pub fn lacking(&mut self, now: Timestamp, peer: ValidatorIndex, digest: &BatchDigest) {
        if self.is_asked_of(peer, digest) {
            self.sources[peer.as_usize()].standing.declined(now);
            self.ask_another(digest);
        }
    }

    pub fn next_wake(&self) -> Timestamp {
        let when = |is_needed: bool, time| if is_needed { time } else { Timestamp::NEVER };
        let due_at = self.waiting.first().map_or(Timestamp::NEVER, |&(due_at, _)| due_at);
        due_at
            .min(when(!self.ready.is_empty(), self.ask_at))
            .min(when(!self.asked.is_empty(), self.watch_at))
    }

    pub fn advance(&mut self, step: &mut Step, presence: &Presence, has_room: bool) {
        self.end_graces(step);
        if self.watch_at <= step.now {
            self.watch_at = step.now + WATCH_INTERVAL;
            self.give_up_on_stalls(step);
        }
        if !self.ready.is_empty() && self.ask_at <= step.now {
            self.ask_at = step.now + if has_room { ASK_INTERVAL } else { WATCH_INTERVAL };
            if has_room {
                self.ask(step, presence);
            }
        }
    }

    /// An author pushes in order. While its older batches keep coming, as after
    /// a partition, this one is coming too and a fetch would bring a second copy.
    fn end_graces(&mut self, step: &Step) {
        while let Some(&(due_at, digest)) = self.waiting.first()
            && due_at <= step.now
        {
            self.waiting.pop_first();
            let want = self.wants.get_mut(&digest).expect("what waits is wanted");
            let header = &want.certificate.statement;
            let (pushed_at, date) = self.last_pushes[header.author.as_usize()];
            let pace = step.limits.pace;
            want.due_at = (pushed_at + pace.stretch(BACKLOG_GAP))
                .min(want.wanted_at + pace.stretch(LONGEST_WAIT_FOR_BACKLOG));
            if date < header.not_before && step.now < want.due_at {
                self.waiting.insert((want.due_at, digest));
            } else {
                self.ready.insert(want.rank, digest);
            }
        }
    }

    fn give_up_on_stalls(&mut self, step: &Step) {
        let queueing = Duration::from_secs_f64(self.asked_bytes as f64 / POOR_RATE_BYTES_PER_S);
        let patience = step.limits.pace.stretch(PATIENCE) + queueing;
        let mut stalled = SignerSet::default();
        for &(peer, asked_at) in self.asked.values() {
            let waiting_since =
                self.sources[peer.as_usize()].delivered_at.clamp(asked_at, asked_at + patience);
            if waiting_since + patience <= step.now && stalled.insert(peer) {
                self.sources[peer.as_usize()].standing.stalled(step.now);
                self.sources[peer.as_usize()].is_silent = true;
            }
        }
        let is_stalled = |(&digest, &(peer, _))| stalled.contains(peer).then_some(digest);
        let digests: Vec<_> = self.asked.iter().filter_map(is_stalled).collect();
        digests.iter().for_each(|digest| self.ask_another(digest));
    }

    fn ask(&mut self, step: &mut Step, presence: &Presence) {
        let mut requests: BTreeMap<ValidatorIndex, Vec<BatchHeader>> = BTreeMap::new();
        let mut passed_over = Vec::new();
        while self.asked_bytes < step.limits.config.fetch_bytes
            && self.asked.len() < MOST_ASKED
            && passed_over.len() < MOST_PASSED_OVER
            && let Some((rank, digest)) = self.ready.pop_first()
        {
            let want = self.wants.get_mut(&digest).expect("what is ready is wanted");
            let header = want.certificate.statement;
            match sources::choose(
                step,
                &self.sources,
                presence,
                (&digest, &want.certificate),
                &want.tried,
            ) {
                Choice::Ask(peer) => {
                    want.tried.insert(peer);
                    self.asked.insert(digest, (peer, step.now));
                    self.asked_bytes += u64::from(header.size_bytes);
                    self.sources[peer.as_usize()].asked_bytes += u64::from(header.size_bytes);
                    requests.entry(peer).or_default().push(header);
                }
                Choice::AllBusy => passed_over.push((rank, digest)),
                Choice::AllTried => {
                    want.tried = SignerSet::default();
                    want.due_at = step.now + PAUSE_AFTER_ASKING_EVERYONE;
                    self.waiting.insert((want.due_at, digest));
                }
            }
        }
        self.ready.extend(passed_over);
        for (peer, headers) in requests {
            send_requests(step, peer, &headers);
        }
    }

    fn is_asked_of(&self, peer: ValidatorIndex, digest: &BatchDigest) -> bool {
        self.asked.get(digest).is_some_and(|&(asked, _)| asked == peer)
    }

    fn ask_another(&mut self, digest: &BatchDigest) {
        self.withdraw(digest);
        self.ready.insert(self.wants[digest].rank, *digest);
    }

    fn withdraw(&mut self, digest: &BatchDigest) {
        if let Some((peer, _)) = self.asked.remove(digest) {
            let size_bytes = u64::from(self.wants[digest].certificate.statement.size_bytes);
            self.asked_bytes -= size_bytes;
            self.sources[peer.as_usize()].asked_bytes -= size_bytes;
        }
    }
}

fn send_requests(step: &mut Step, peer: ValidatorIndex, mut headers: &[BatchHeader]) {
    while !headers.is_empty() {
        let (request, rest) = headers.split_at(super::request_length(headers));
        step.send(peer, Message::Fetch(request.to_vec()));
        headers = rest;
    }
}
