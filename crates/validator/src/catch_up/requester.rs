//! Asking peers for commits, one attempt at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_protocol::{
    Commit, Committee, Height, PeerPicker, Recipients, SignerSet, Uptime, ValidatorIndex, Verified,
};

use super::{CatchUpMessage, ChainCheck, CheckedChain, MAX_DAMAGED, MAX_REPLY_COMMITS};
use crate::{Action, Job, Write};

/// The most that a reply gets. Its megabyte takes this long on a link of under 2 Mbit/s.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(crate) struct Requester {
    /// Whether a quorum votes without us. We can then afford to wait for a thin link, on which every
    /// reply would time out, and each copy that is asked for would make the next one later (C4).
    pub is_spare: bool,
    most_faulty: usize,
    /// Since when each peer has owed a reply.
    owed_since: BTreeMap<ValidatorIndex, Uptime>,
    /// Whether the last attempt was left out, since a reply seemed to be on its way.
    is_waiting: bool,
    /// What the last attempt asked for.
    asked_from: Height,
    /// How long the last reply with any news took.
    took: Duration,
    picker: PeerPicker,
    /// The highest block that a quorum is proven to have voted for.
    target: Height,
    /// Outside the committee there is no ordering to say when we are behind, so we always ask (H6).
    is_following: bool,
    /// While following, every second request is for something damaged, if anything is.
    is_turn_of_repair: bool,
    /// Committed heights that our disk has lost.
    damaged: BTreeSet<Height>,
    /// Peers that may each reply once.
    asked: SignerSet,
    /// Peers whose replies are being checked.
    checking: SignerSet,
    liars: SignerSet,
    /// When to ask again. Nothing is being asked if it is `NEVER`.
    next_attempt: Uptime,
}

fn heights(commit: &Commit) -> RangeInclusive<Height> {
    let last = commit.tip().height;
    commit.blocks.first().map_or(last, |block| block.height())..=last
}

impl Requester {
    pub fn new(committee: &Committee, me: ValidatorIndex) -> Self {
        let is_following = !committee.contains(me);
        Self {
            is_spare: false,
            most_faulty: committee.max_faulty(),
            owed_since: BTreeMap::new(),
            is_waiting: false,
            asked_from: Height(0),
            took: Duration::ZERO,
            picker: PeerPicker::new(committee.size(), me),
            target: Height(0),
            is_following,
            is_turn_of_repair: false,
            damaged: BTreeSet::new(),
            asked: SignerSet::default(),
            checking: SignerSet::default(),
            liars: SignerSet::default(),
            next_attempt: if is_following { Uptime(0) } else { Uptime::NEVER },
        }
    }

    pub fn target(&self) -> Height {
        self.target
    }

    pub fn on_behind(&mut self, now: Uptime, proven: Height) {
        self.target = self.target.max(proven);
        self.wake(now);
    }

    pub fn on_damaged(&mut self, now: Uptime, height: Height) {
        if self.damaged.len() < MAX_DAMAGED {
            self.damaged.insert(height);
        }
        self.wake(now);
    }

    fn wake(&mut self, now: Uptime) {
        if self.next_attempt == Uptime::NEVER {
            self.next_attempt = now;
        }
    }

    /// Asks for what follows `committed`, or else for something damaged.
    pub fn tick(&mut self, now: Uptime, committed: Height, actions: &mut Vec<Action>) {
        if now < self.next_attempt {
            return;
        }
        self.is_turn_of_repair = !self.is_turn_of_repair && !self.damaged.is_empty();
        let is_behind = committed < self.target || (self.is_following && !self.is_turn_of_repair);
        let next = is_behind.then_some(committed.next());
        let Some(from) = next.or(self.damaged.first().copied()) else {
            self.next_attempt = Uptime::NEVER;
            return self.picker.narrow();
        };
        self.next_attempt = now + PeerPicker::TIMEOUT;
        self.owed_since.retain(|_, since| now < *since + LONGEST_TIMEOUT);
        let newest = self.owed_since.values().max().copied().unwrap_or_default();
        let is_early = self.asked_from == from && now < newest + 2 * self.took;
        // If more peers owe a reply than can lie, one is on its way.
        self.is_waiting = self.is_spare && (is_early || self.owed_since.len() > self.most_faulty);
        if self.is_waiting {
            return;
        }
        let is_free = |peer| !self.is_spare || !self.owed_since.contains_key(&peer);
        let mut peers = self.picker.next_attempt(now, is_free);
        if peers.iter().copied().any(is_free) {
            peers.retain(|&peer| is_free(peer));
        }
        self.asked.extend(peers.iter().copied());
        self.asked_from = from;
        peers.iter().for_each(|&peer| _ = self.owed_since.entry(peer).or_insert(now));
        actions.push(Action::send(Recipients::Some(peers), CatchUpMessage::Request(from)));
    }

    pub fn on_reply(
        &mut self,
        now: Uptime,
        peer: ValidatorIndex,
        mut commits: Vec<Commit>,
        committed: Height,
        actions: &mut Vec<Action>,
    ) {
        let asked_at = self.owed_since.remove(&peer);
        if !self.asked.remove(peer) || self.liars.contains(peer) || self.checking.contains(peer) {
            return;
        }
        commits.truncate(MAX_REPLY_COMMITS);
        let mut reach = committed;
        commits.retain(|commit| {
            let continues = heights(commit).contains(&reach.next());
            reach = if continues { commit.tip().height } else { reach };
            continues || self.damaged.iter().any(|height| heights(commit).contains(height))
        });
        if !commits.is_empty() {
            self.took = asked_at.map_or(self.took, |at| now.since(at));
            self.checking.insert(peer);
            actions.push(Action::Run(Job::Chain(ChainCheck { peer, commits })));
        } else if self.is_waiting {
            self.next_attempt = self.next_attempt.min(now);
        }
    }

    /// Repairs what was damaged, and returns the commits that are news.
    pub fn on_checked(
        &mut self,
        now: Uptime,
        CheckedChain { peer, commits }: CheckedChain,
        committed: Height,
        actions: &mut Vec<Action>,
    ) -> Vec<Verified<Commit>> {
        self.checking.remove(peer);
        let Some(commits) = commits else {
            self.liars.insert(peer);
            return Vec::new();
        };
        let damaged_before = self.damaged.len();
        let (known, news): (Vec<_>, Vec<_>) =
            commits.into_iter().partition(|commit| commit.tip().height <= committed);
        for commit in known {
            if self.damaged.extract_if(heights(&commit), |_| true).count() > 0 {
                actions.push(Action::Write(Write::Commit(commit)));
            }
        }
        if !news.is_empty() || self.damaged.len() < damaged_before {
            self.picker.answered(now, peer);
            self.next_attempt = now;
        }
        news
    }

    pub fn next_wake(&self) -> Uptime {
        self.next_attempt
    }
}
