//! Asks for missing batches: oldest first, within a budget, and one peer at a time unless that
//! keeps failing (D12, D13).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_protocol::{BatchDigest, BatchHeader, SignerSet, Timestamp, Uptime, ValidatorIndex};

use super::overdue::Overdue;
use super::pushes::Pushes;
use super::sources::{Choice, Sources};
use super::{MAX_ASKED, Ordered};
use crate::Message;
use crate::action::Step;
use crate::limits::Limits;
use crate::presence::Presence;

/// Wants gather for this long, so that one request names many.
const ASK_INTERVAL: Duration = Duration::from_millis(5);
const WATCH_INTERVAL: Duration = Duration::from_millis(25);

/// After this many peers have failed, a batch is asked of twice as many as have been tried. The
/// attempts then reach 1, 2, 6, 18 and 54 peers, so liars can hold it up for four timeouts at most.
const FAILURES_BEFORE_HEDGING: usize = 2;
/// Hedged requests multiply the bytes, and under overload every request fails.
const MAX_HEDGED: usize = 4;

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
    batch: Ordered,
    rank: Rank,
    wanted_at: Uptime,
    due_at: Uptime,
    tried: SignerSet,
    /// Whether its block was old when we learnt of it. Its date proves nothing, since a liar can
    /// have its own batch ordered late.
    is_backlog: bool,
}

#[derive(Clone, Copy)]
struct Asked {
    peer: ValidatorIndex,
    asked_at: Uptime,
    /// The peer's time to answer runs from here.
    turn_at: Uptime,
}

/// Each want is in exactly one of `waiting`, `ready` and `asked`.
pub(crate) struct Fetcher {
    wants: BTreeMap<BatchDigest, Want>,
    waiting: BTreeSet<(Uptime, BatchDigest)>,
    ready: BTreeMap<Rank, BatchDigest>,
    asked: BTreeMap<BatchDigest, Vec<Asked>>,
    sources: Sources,
    overdue: Overdue,
    pushes: Pushes,
    wants_made: u64,
    ask_at: Uptime,
    watch_at: Uptime,
}

impl Fetcher {
    pub fn new(limits: &Limits) -> Self {
        Self {
            wants: BTreeMap::new(),
            waiting: BTreeSet::new(),
            ready: BTreeMap::new(),
            asked: BTreeMap::new(),
            sources: Sources::new(limits),
            overdue: Overdue::default(),
            pushes: Pushes::new(limits.size),
            wants_made: 0,
            ask_at: Uptime(0),
            watch_at: Uptime(0),
        }
    }

    pub fn len(&self) -> usize {
        self.wants.len()
    }

    pub fn is_asked(&self, digest: &BatchDigest) -> bool {
        self.asked.contains_key(digest)
    }

    pub fn want(&mut self, step: &Step, digest: BatchDigest, batch: &Ordered, urgency: Urgency) {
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
                let due_at = self.pushes.awaited_until(step, &batch.header, step.now);
                let (batch, tried) = (batch.clone(), SignerSet::default());
                let (wanted_at, is_backlog) = (step.now, urgency == Urgency::History);
                let want = Want { batch, rank, wanted_at, due_at, tried, is_backlog };
                self.wants.insert(digest, want);
                self.waiting.insert((due_at, digest));
            }
        }
    }

    /// Notes the timestamp of the block that has committed a batch.
    pub fn committed(&mut self, now: Timestamp, digest: &BatchDigest, timestamp: Timestamp) {
        if let Some(want) = self.wants.get_mut(digest) {
            want.is_backlog = timestamp + super::BACKLOG_AFTER <= now;
        }
    }

    /// Stops wanting a batch, because it is here or has expired.
    pub fn forget(&mut self, digest: &BatchDigest) {
        self.withdraw(digest, |_| true);
        if let Some(want) = self.wants.remove(digest) {
            self.waiting.remove(&(want.due_at, *digest));
            self.ready.remove(&want.rank);
        }
    }

    /// Notes that an author is pushing, and has come as far as its batch of `date`.
    pub fn pushed(&mut self, now: Uptime, author: ValidatorIndex, date: Timestamp) {
        self.pushes.pushed(now, author, date);
    }

    /// Notes that a push has come after its commit.
    pub fn pushed_after_commit(&mut self, now: Uptime, author: ValidatorIndex) {
        self.pushes.pushed_after_commit(now, author);
    }

    /// See [`Pushes::are_ordered`].
    pub fn are_pushes_ordered(&self, now: Uptime, limits: &Limits) -> bool {
        self.pushes.are_ordered(now, limits)
    }

    pub fn delivered(
        &mut self,
        now: Uptime,
        presence: &Presence,
        peer: ValidatorIndex,
        digest: &BatchDigest,
    ) {
        self.overdue.answered(peer, digest);
        self.sources.delivered(now, presence, peer, self.when_asked_of(peer, digest));
    }

    pub fn lacking(&mut self, now: Uptime, peer: ValidatorIndex, digest: &BatchDigest) {
        self.overdue.answered(peer, digest);
        if self.when_asked_of(peer, digest).is_some() {
            self.sources.picker.failed(now, peer);
            self.ask_another(digest, |asked| asked == peer);
        }
    }

    /// Whether more peers owe overdue answers than could be faulty, and no fresh push gets through.
    /// Then the queue is probably our own.
    pub fn is_jammed(&self, step: &Step) -> bool {
        self.overdue.honest_bytes() > 0 && !self.is_any_push_fresh(step)
    }

    /// See [`Pushes::is_any_fresh`].
    pub fn is_any_push_fresh(&self, step: &Step) -> bool {
        self.pushes.is_any_fresh(step)
    }

    /// Notes that we have asked for no pushes (D25), so that their absence says nothing of our queue.
    pub fn expect_no_pushes(&mut self, step: &Step) {
        self.pushes.expect_none(step);
    }

    /// See [`Pushes::are_stuck`].
    pub fn are_pushes_stuck(&self, now: Uptime, limits: &Limits) -> bool {
        self.pushes.are_stuck(now, limits)
    }

    pub fn connected(&mut self, peer: ValidatorIndex) {
        self.overdue.connected(peer);
    }

    /// Stops waiting for this peer, whose answers may have been lost.
    pub fn ask_others_than(&mut self, peer: ValidatorIndex) {
        for digest in self.asked.keys().copied().collect::<Vec<_>>() {
            self.ask_another(&digest, |asked| asked == peer);
        }
    }

    pub fn next_wake(&self) -> Uptime {
        let when = |is_needed: bool, time| if is_needed { time } else { Uptime::NEVER };
        let due_at = self.waiting.first().map_or(Uptime::NEVER, |&(due_at, _)| due_at);
        due_at
            .min(when(!self.ready.is_empty(), self.ask_at))
            .min(when(!self.asked.is_empty(), self.watch_at))
    }

    /// Asks for batches that are dated `until` at most, or for none (D22).
    pub fn advance(&mut self, step: &mut Step, presence: &Presence, until: Option<Timestamp>) {
        self.end_graces(step, presence);
        if self.watch_at <= step.now {
            self.watch_at = step.now + WATCH_INTERVAL;
            self.give_up_on_stalls(step, presence);
        }
        if !self.ready.is_empty() && self.ask_at <= step.now {
            let until = until.filter(|&until| self.is_next_due(until));
            self.ask_at = step.now + if until.is_some() { ASK_INTERVAL } else { WATCH_INTERVAL };
            until.into_iter().for_each(|until| self.ask(step, presence, until));
        }
    }

    fn is_next_due(&self, until: Timestamp) -> bool {
        let next = self.ready.values().next();
        next.is_some_and(|digest| self.wants[digest].batch.header.not_before <= until)
    }

    fn end_graces(&mut self, step: &Step, presence: &Presence) {
        while let Some(&(due_at, digest)) = self.waiting.first()
            && due_at <= step.now
        {
            self.waiting.pop_first();
            let want = self.wants.get_mut(&digest).expect("what waits is wanted");
            let header = &want.batch.header;
            want.due_at = self.pushes.awaited_until(step, header, want.wanted_at);
            if step.now < want.due_at {
                self.waiting.insert((want.due_at, digest));
                continue;
            }
            self.ready.insert(want.rank, digest);
            if let Some(author) = step.limits.author_of(header) {
                self.pushes.waited_in_vain(author);
                if !want.is_backlog && presence.is_live(step.now, author) {
                    self.pushes.missed(step.now, author, header);
                }
            }
        }
    }

    fn give_up_on_stalls(&mut self, step: &Step, presence: &Presence) {
        self.sources.review(step.now);
        let mut stalled = SignerSet::default();
        for &Asked { peer, asked_at, turn_at } in self.asked.values().flatten() {
            if self.sources.is_overdue(step, presence, peer, turn_at) && stalled.insert(peer) {
                self.sources.timed_out(step.now, peer, asked_at);
            }
        }
        if !stalled.is_empty() {
            for digest in self.asked.keys().copied().collect::<Vec<_>>() {
                let size_bytes = self.wants[&digest].batch.header.size_bytes.into();
                for asked in self.asked[&digest].iter().filter(|it| stalled.contains(it.peer)) {
                    self.overdue.insert(asked.peer, digest, asked.asked_at, size_bytes);
                }
                self.ask_another(&digest, |peer| stalled.contains(peer));
            }
        }
        self.overdue.review(step.now, (step.limits.size - 1) / 3);
    }

    fn ask(&mut self, step: &mut Step, presence: &Presence, until: Timestamp) {
        let mut requests: BTreeMap<ValidatorIndex, Vec<BatchHeader>> = BTreeMap::new();
        // Once there is one for each peer, all sources are probably busy.
        let mut passed_over = Vec::new();
        let mut hedged = self.asked.values().filter(|asked| asked.len() > 1).count();
        while self.sources.asked_bytes() + self.overdue.honest_bytes() < step.limits.fetch_bytes()
            && self.asked.len() < MAX_ASKED
            && passed_over.len() < step.limits.size
            && self.is_next_due(until)
            && let Some((rank, digest)) = self.ready.pop_first()
        {
            let want = self.wants.get_mut(&digest).expect("what is ready is wanted");
            match self.sources.choose(
                step,
                (presence, &self.pushes),
                &want.batch,
                (&want.tried, want.is_backlog),
            ) {
                Choice::Ask(peer) => {
                    let asked = want.ask(step, &mut self.sources, peer, hedged < MAX_HEDGED);
                    for Asked { peer, .. } in &asked {
                        requests.entry(*peer).or_default().push(want.batch.header);
                    }
                    hedged += usize::from(asked.len() > 1);
                    self.asked.insert(digest, asked);
                }
                Choice::AllBusy => passed_over.push((rank, digest)),
                Choice::AllTried => {
                    want.tried = SignerSet::default();
                    want.due_at = step.now + step.limits.late_after();
                    self.waiting.insert((want.due_at, digest));
                }
            }
        }
        self.ready.extend(passed_over);
        for (peer, headers) in requests {
            send_requests(step, peer, &headers);
        }
    }

    fn when_asked_of(&self, peer: ValidatorIndex, digest: &BatchDigest) -> Option<Uptime> {
        self.asked.get(digest)?.iter().find(|asked| asked.peer == peer).map(|asked| asked.asked_at)
    }

    /// Gives up on these peers. The next attempt begins once nobody is left to wait for.
    fn ask_another(&mut self, digest: &BatchDigest, has_failed: impl Fn(ValidatorIndex) -> bool) {
        self.withdraw(digest, has_failed);
        if !self.is_asked(digest) {
            self.ready.insert(self.wants[digest].rank, *digest);
        }
    }

    fn withdraw(&mut self, digest: &BatchDigest, is_meant: impl Fn(ValidatorIndex) -> bool) {
        let Some(asked) = self.asked.get_mut(digest) else { return };
        let size_bytes = self.wants[digest].batch.header.size_bytes.into();
        for Asked { peer, .. } in asked.extract_if(.., |asked| is_meant(asked.peer)) {
            self.sources.withdrawn(peer, size_bytes);
        }
        if asked.is_empty() {
            self.asked.remove(digest);
        }
    }
}

impl Want {
    /// Makes one attempt. `first` has the best record. Liars can arrange the records, so any
    /// others are drawn evenly from the signers.
    fn ask(
        &mut self,
        step: &Step,
        sources: &mut Sources,
        first: ValidatorIndex,
        may_hedge: bool,
    ) -> Vec<Asked> {
        let failures = self.tried.len();
        let is_hedged = may_hedge && failures >= FAILURES_BEFORE_HEDGING;
        let count = if is_hedged && self.rank.0 != Urgency::Seen { 2 * failures } else { 1 };
        let (mut asked, mut next) = (Vec::with_capacity(count), Some(first));
        while let Some(peer) = next {
            self.tried.insert(peer);
            sources.asked(peer, self.batch.header.size_bytes.into());
            let turn_at = sources.turn_at(step, peer, self.is_backlog);
            asked.push(Asked { peer, asked_at: step.now, turn_at });
            let has_room = asked.len() < count && sources.asked_bytes() < step.limits.fetch_bytes();
            next = has_room.then(|| sources.draw_signer(&self.batch, &self.tried)).flatten();
        }
        asked
    }
}

fn send_requests(step: &mut Step, peer: ValidatorIndex, mut headers: &[BatchHeader]) {
    while !headers.is_empty() {
        let (request, rest) = headers.split_at(super::request_length(headers));
        step.send(peer, Message::Fetch(request.to_vec()));
        headers = rest;
    }
}
