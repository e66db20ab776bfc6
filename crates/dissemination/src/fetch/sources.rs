//! Whom to ask for a batch, and how long to wait for the answer (D13).

use std::time::Duration;

use tidewater_protocol::{PeerPicker, SignerSet, Uptime, ValidatorIndex};

use super::pushes::Pushes;
use super::{BACKLOG_AFTER, Ordered};
use crate::action::Step;
use crate::limits::Limits;
use crate::presence::Presence;

/// A peer gets [`PeerPicker::TIMEOUT`] at most, besides the time that all our requests would take at
/// this rate. Nothing that a peer does can lengthen that.
const POOR_RATE_BYTES_PER_S: f64 = 16_000_000.0;
/// The least that it gets beyond two round trips, besides the time that its own share would take.
const MIN_MARGIN: Duration = Duration::from_millis(80);
const POOR_LINK_BYTES_PER_S: f64 = 2_000_000.0;
/// A peer may be this many times as late as the median peer.
const LATENESS_TOLERANCE: u32 = 3;
/// How long an answer's lateness counts. It is also the most that a guest waits beyond
/// that timeout because the median peer is late.
const LATENESS_MEMORY: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
struct Source {
    asked_bytes: u64,
    delivered_at: Uptime,
    /// How much longer than a round trip its answers have lately taken.
    lateness: Duration,
    /// When it was given the request that it let time out, if it has served nothing since.
    silent_since: Option<Uptime>,
}

pub(super) enum Choice {
    Ask(ValidatorIndex),
    /// Those worth asking have been asked for enough already.
    AllBusy,
    AllTried,
}

pub(super) struct Sources {
    pub picker: PeerPicker,
    peers: Vec<Source>,
    asked_bytes: u64,
    delivered_at: Uptime,
    /// The median among those that have lately served.
    usual_lateness: Duration,
}

impl Sources {
    pub fn new(limits: &Limits) -> Self {
        Self {
            picker: PeerPicker::new(limits.size, limits.me),
            peers: vec![Source::default(); limits.size],
            asked_bytes: 0,
            delivered_at: Uptime(0),
            usual_lateness: Duration::ZERO,
        }
    }

    pub fn asked_bytes(&self) -> u64 {
        self.asked_bytes
    }

    pub fn asked(&mut self, peer: ValidatorIndex, size_bytes: u64) {
        self.asked_bytes += size_bytes;
        self.peers[peer.as_usize()].asked_bytes += size_bytes;
    }

    pub fn withdrawn(&mut self, peer: ValidatorIndex, size_bytes: u64) {
        self.asked_bytes -= size_bytes;
        self.peers[peer.as_usize()].asked_bytes -= size_bytes;
    }

    /// It sent a batch, which it was asked for at `asked_at` if we still wait for that. A late
    /// answer counts too, since it tells the most about how long answers take.
    pub fn delivered(
        &mut self,
        now: Uptime,
        presence: &Presence,
        peer: ValidatorIndex,
        asked_at: Option<Uptime>,
    ) {
        let source = &mut self.peers[peer.as_usize()];
        let Some(asked_at) = source.silent_since.take().or(asked_at) else { return };
        let lateness = presence.lateness(peer, now.since(asked_at));
        source.lateness = lateness.max((source.lateness * 3 + lateness) / 4);
        (source.delivered_at, self.delivered_at) = (now, now);
        self.picker.answered(now, peer);
    }

    pub fn timed_out(&mut self, now: Uptime, peer: ValidatorIndex, asked_at: Uptime) {
        self.peers[peer.as_usize()].silent_since = Some(asked_at);
        self.picker.failed(now, peer);
    }

    /// Works out afresh how late answers usually are.
    pub fn review(&mut self, now: Uptime) {
        let serving = self.peers.iter().filter(|it| now < it.delivered_at + LATENESS_MEMORY);
        let mut latenesses: Vec<_> = serving.map(|source| source.lateness).collect();
        latenesses.sort_unstable();
        let middle = latenesses.len().saturating_sub(1) / 2;
        self.usual_lateness = latenesses.get(middle).copied().unwrap_or_default();
    }

    /// When a request that has just been made has its turn at the latest. A server may hold a
    /// backlog to its floor, and divide that among a third of the committee, or among guests (D14).
    pub fn turn_at(&self, step: &Step, peer: ValidatorIndex, is_backlog: bool) -> Uptime {
        let source = &self.peers[peer.as_usize()];
        // A guest may learn of a block at once, and still come to its batches seconds later.
        let may_be_held = is_backlog || step.limits.is_guest();
        if !may_be_held || source.silent_since.is_some() {
            return step.now;
        }
        let limits = &step.limits;
        let askers =
            if limits.is_guest() { limits.size as u64 } else { limits.peer_count().div_ceil(3) };
        let share_bytes_per_s = limits.backlog_floor_bytes_per_s() as f64 / askers as f64;
        step.now + Duration::from_secs_f64(source.asked_bytes as f64 / share_bytes_per_s)
    }

    /// Whether a request of `asked_at` has had its time. Each answer to another renews that time,
    /// but only up to double.
    pub fn is_overdue(
        &self,
        step: &Step,
        presence: &Presence,
        peer: ValidatorIndex,
        asked_at: Uptime,
    ) -> bool {
        let source = &self.peers[peer.as_usize()];
        let timeout = self.timeout(step, source, presence.round_trip(peer), asked_at);
        source.delivered_at.clamp(asked_at, asked_at + timeout) + timeout <= step.now
    }

    fn timeout(
        &self,
        step: &Step,
        source: &Source,
        round_trip: Option<Duration>,
        asked_at: Uptime,
    ) -> Duration {
        let queueing = Duration::from_secs_f64(self.asked_bytes as f64 / POOR_RATE_BYTES_PER_S);
        let longest = step.limits.scaled(PeerPicker::TIMEOUT) + queueing;
        // Guests may outnumber the members, and only the usual wait tells a guest by how much.
        let crowding = if step.limits.is_guest() { self.usual_lateness } else { Duration::ZERO };
        let longest = longest + (crowding * LATENESS_TOLERANCE).min(LATENESS_MEMORY);
        let margin = step.limits.scaled(MIN_MARGIN) + self.usual_lateness * LATENESS_TOLERANCE;
        // Slow machines do not lengthen the way, so only the margin grows with them.
        let unmeasured = PeerPicker::TIMEOUT - MIN_MARGIN + margin + queueing;
        let Some(round_trip) = round_trip else { return longest.min(unmeasured) };
        let sending = Duration::from_secs_f64(source.asked_bytes as f64 / POOR_LINK_BYTES_PER_S);
        // While nothing at all arrives, it may be our own link that is slow.
        let receiving = if self.delivered_at > asked_at { Duration::ZERO } else { queueing };
        longest.min(round_trip * 2 + margin + sending.max(receiving))
    }

    /// Draws one of the signers that have not been tried, whatever its record.
    pub fn draw_signer(&mut self, batch: &Ordered, tried: &SignerSet) -> Option<ValidatorIndex> {
        let is_left = |peer| batch.holders.contains(peer) && !tried.contains(peer);
        // Nobody is backing off at the end of time.
        self.picker.pick(Uptime::NEVER, |peer| is_left(peer).then_some(()))
    }

    /// Draws one of the peers that are most likely to serve a batch soon.
    pub fn choose(
        &mut self,
        step: &Step,
        (presence, pushes): (&Presence, &Pushes),
        batch: &Ordered,
        (tried, is_backlog): (&SignerSet, bool),
    ) -> Choice {
        let age = step.clocks.ledger.since(batch.header.not_before);
        let is_fresh = age < BACKLOG_AFTER;
        let is_guest = step.limits.is_guest();
        let most_bytes = step.limits.config.most_asked_bytes(step.limits.peer_count());
        // A backlog's servers may be slow (D14), and a third must not hold all that we may ask for.
        let most_bytes = if is_guest {
            most_bytes.min(step.limits.config.fetch_bytes)
        } else if is_fresh {
            most_bytes
        } else {
            most_bytes.div_ceil(2)
        };
        let is_busy = |peer: ValidatorIndex| self.peers[peer.as_usize()].asked_bytes >= most_bytes;
        let drawbacks = |peer: ValidatorIndex| {
            let source = &self.peers[peer.as_usize()];
            [
                // Everyone who is up has a backlog, by push or by fetch.
                !is_backlog && !batch.holders.contains(peer),
                // Half of the signers may be faulty, and one timeout is enough for one batch.
                !tried.is_empty() && source.delivered_at == Uptime(0),
                // A guest hears only from those whom it asks, so silence tells it nothing (H6).
                !is_guest && !presence.is_live(step.now, peer),
                is_busy(peer),
                presence.is_slow(peer),
                source.silent_since.is_some(),
                // Those who withhold their own batches are the likeliest to withhold this one.
                is_fresh && !pushes.has_reached(peer, &batch.header),
            ]
        };
        match self.picker.pick(step.now, |peer| (!tried.contains(peer)).then(|| drawbacks(peer))) {
            None => Choice::AllTried,
            Some(peer) if is_busy(peer) => Choice::AllBusy,
            Some(peer) => Choice::Ask(peer),
        }
    }
}
