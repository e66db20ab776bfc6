//! Which peers have shown signs of life lately, and how far away they are. Only ever a hint.

use std::time::Duration;

use tidewater_protocol::{SignerSet, Uptime, ValidatorIndex};

use crate::limits::Limits;

const LIVE_FOR: Duration = Duration::from_secs(3);
const RECOUNT_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct Presence {
    me: ValidatorIndex,
    quorum: usize,
    /// More than the time between two of a peer's votes under load.
    margin: Duration,
    /// Our own entry stays zero, so we are never chosen as our own peer.
    live_until: Vec<Uptime>,
    /// The same, whether or not the peer has been silent since.
    heard_until: Vec<Uptime>,
    /// When each member's word was last seen in a certificate of another's batch.
    vouched_at: Vec<Uptime>,
    round_trips: Vec<Option<Duration>>,
    /// They count as dead, however much they send.
    banned: SignerSet,
    /// By their own word (L12). We may be one of them.
    pub slow: SignerSet,
    live_validators: usize,
    recount_at: Uptime,
    has_heard_a_period: bool,
}

impl Presence {
    pub fn new(limits: &Limits, quorum: usize) -> Self {
        let committee_size = limits.size;
        Self {
            me: limits.me,
            quorum,
            margin: 2 * limits.patience(),
            live_until: vec![Uptime(0); committee_size],
            heard_until: vec![Uptime(0); committee_size],
            vouched_at: vec![Uptime(0); committee_size],
            round_trips: vec![None; committee_size],
            banned: SignerSet::default(),
            slow: SignerSet::default(),
            live_validators: committee_size,
            recount_at: Uptime(0),
            has_heard_a_period: false,
        }
    }

    pub fn heard(&mut self, now: Uptime, peer: ValidatorIndex) {
        if !self.banned.contains(peer) {
            self.live_until[peer.as_usize()] = now + LIVE_FOR;
            self.heard_until[peer.as_usize()] = now + LIVE_FOR;
        }
    }

    /// Notes who has vouched for an ordered batch of `author`'s, whose own word costs it nothing.
    pub fn vouched(&mut self, now: Uptime, author: ValidatorIndex, holders: &SignerSet) {
        let others = holders.iter().filter(|&holder| holder != author);
        others.for_each(|holder| self.vouched_at[holder.as_usize()] = now);
    }

    /// Whether the quorum has so few to spare that it waits for its slowest members, and for us
    /// (D22). Anyone can answer pings, so under load only those count whose word orders batches.
    /// Without load the silent count too, since they may be between two pings.
    pub fn is_needed(&self, now: Uptime, limits: &Limits) -> bool {
        let takes_part = self.takes_part(now, limits);
        let others = limits.peers().filter(|&peer| takes_part(peer));
        let spare = (limits.size - self.quorum) / 4;
        self.has_heard_a_period && !limits.is_guest() && others.count() < self.quorum + spare
    }

    /// Which peers count for that.
    pub fn takes_part(&self, now: Uptime, limits: &Limits) -> impl Fn(ValidatorIndex) -> bool {
        let newest = self.vouched_at.iter().max().copied().unwrap_or_default();
        move |peer| {
            let vouches = newest.since(self.vouched_at[peer.as_usize()]) < limits.horizon;
            let is_heard = now < self.heard_until[peer.as_usize()];
            if limits.is_busy() { self.is_live(now, peer) && vouches } else { is_heard }
        }
    }

    pub fn set_banned(&mut self, banned: &SignerSet) {
        banned.iter().for_each(|peer| self.forget(peer));
        self.banned.clone_from(banned);
    }

    pub fn set_round_trip(&mut self, peer: ValidatorIndex, round_trip: Option<Duration>) {
        self.round_trips[peer.as_usize()] = round_trip;
    }

    pub fn round_trip(&self, peer: ValidatorIndex) -> Option<Duration> {
        self.round_trips[peer.as_usize()]
    }

    /// How much longer than a round trip a peer took to answer.
    pub fn lateness(&self, peer: ValidatorIndex, answered_after: Duration) -> Duration {
        answered_after.saturating_sub(self.round_trip(peer).unwrap_or_default())
    }

    pub fn forget(&mut self, peer: ValidatorIndex) {
        self.live_until[peer.as_usize()] = Uptime(0);
        self.heard_until[peer.as_usize()] = Uptime(0);
    }

    pub fn is_live(&self, now: Uptime, peer: ValidatorIndex) -> bool {
        now < self.live_until[peer.as_usize()]
    }

    pub fn is_slow(&self, member: ValidatorIndex) -> bool {
        self.slow.contains(member)
    }

    /// Those last heard well before all of a quorum were. Under load everyone votes in each
    /// tick, so this finds the dead within a trip. Without votes it also names some who are between
    /// two pings, but never so many that less than a quorum is left.
    pub fn silent(&self) -> SignerSet {
        let mut times = self.live_until.clone();
        times.get_mut(self.me.as_usize()).into_iter().for_each(|own| *own = Uptime::NEVER);
        let of_quorum = *times.clone().select_nth_unstable(times.len() - self.quorum).1;
        let all = (0..).map(ValidatorIndex).zip(times);
        all.filter(|&(_, time)| of_quorum.since(time) > self.margin).map(|(peer, _)| peer).collect()
    }

    /// How many validators share the work. The silent count as dead until they are heard again.
    /// With fewer than a quorum there would be no work to share.
    pub fn live_validators(&mut self, now: Uptime) -> usize {
        if self.recount_at <= now {
            self.recount_at = now + RECOUNT_INTERVAL;
            self.silent().iter().for_each(|peer| self.live_until[peer.as_usize()] = Uptime(0));
            let live = 1 + self.live_until.iter().filter(|&&until| now < until).count();
            self.live_validators = live.max(self.quorum);
        }
        self.live_validators
    }

    /// Among how many the capacity is shared (D4). We may not have heard everyone in our first period.
    pub fn end_period(&mut self, now: Uptime) -> usize {
        let is_first = !std::mem::replace(&mut self.has_heard_a_period, true);
        if is_first { self.live_until.len() } else { self.live_validators(now) }
    }
}
