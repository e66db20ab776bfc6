//! Whom to ask for a batch, how long to wait, and how each peer has served us (D13).
//!
//! Execution waits for the slowest fetch, so one request to one liar delays everything. Each
//! failure therefore makes a peer eight times less likely to be asked. A liar that serves now and
//! then gets its turn only for as long as it fails no more often than honest peers do.

use std::time::Duration;

use tidewater_protocol::{BatchDigest, Certificate, SignerSet, Timestamp, ValidatorIndex};

use super::BACKLOG_AFTER;
use super::pushes::Pushes;
use crate::action::Step;
use crate::presence::Presence;
use crate::standing::Standing;

/// By this age everyone who is up has the batch, by push or by fetch.
const WIDESPREAD_AFTER: Duration = Duration::from_secs(10);

/// Each miss multiplies a peer's lots by two to the power of this.
const BITS_PER_MISS: u32 = 3;
const MOST_MISSES: u32 = 7;
/// An author whose own batches have to be fetched is drawn as if it had missed this often.
const MISSES_FOR_WITHHOLDING: u32 = 3;
const MISS_FORGIVEN_AFTER: Duration = Duration::from_secs(60);

/// The most that a peer gets to answer, besides the time that all our requests would take at a
/// poor rate. Nothing that a peer does can lengthen it.
const LONGEST_PATIENCE: Duration = Duration::from_millis(700);
const POOR_RATE_BYTES_PER_S: f64 = 16_000_000.0;
/// The least that it gets beyond two round trips, besides the time that its own share would take.
const LEAST_PATIENCE: Duration = Duration::from_millis(80);
const POOR_LINK_BYTES_PER_S: f64 = 2_000_000.0;
/// A peer may be this many times as late as the middle one.
const LATENESS_TOLERANCE: u32 = 3;
const LATENESS_MEMORY: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
struct Source {
    standing: Standing,
    asked_bytes: u64,
    round_trip: Option<Duration>,
    delivered_at: Timestamp,
    /// How much longer than a round trip its answers have lately taken.
    lateness: Duration,
    /// When it was given the request that it let time out, if it has served nothing since.
    silent_since: Option<Timestamp>,
    misses: u32,
}

impl Source {
    /// One outage fails many requests, and counts once.
    fn miss(&mut self, now: Timestamp) {
        if !self.standing.is_resting(now) {
            self.misses = (self.misses + 1).min(MOST_MISSES);
        }
    }
}

pub(super) enum Choice {
    Ask(ValidatorIndex),
    /// Those worth asking have been asked for enough already.
    AllBusy,
    AllTried,
}

pub(super) struct Sources {
    peers: Vec<Source>,
    asked_bytes: u64,
    delivered_at: Timestamp,
    /// That of the middle peer among those that have lately served.
    usual_lateness: Duration,
    forgive_at: Timestamp,
}

impl Sources {
    pub fn new(committee_size: usize) -> Self {
        Self {
            peers: vec![Source::default(); committee_size],
            asked_bytes: 0,
            delivered_at: Timestamp(0),
            usual_lateness: Duration::ZERO,
            forgive_at: Timestamp(0),
        }
    }

    pub fn asked_bytes(&self) -> u64 {
        self.asked_bytes
    }

    pub fn set_round_trip(&mut self, peer: ValidatorIndex, round_trip: Option<Duration>) {
        self.peers[peer.as_usize()].round_trip = round_trip;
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
    /// answer ends its rest, and tells the more about how long answers take.
    pub fn delivered(&mut self, now: Timestamp, peer: ValidatorIndex, asked_at: Option<Timestamp>) {
        let source = &mut self.peers[peer.as_usize()];
        let Some(asked_at) = source.silent_since.take().or(asked_at) else { return };
        let lateness = now.since(asked_at).saturating_sub(source.round_trip.unwrap_or_default());
        source.lateness = lateness.max((source.lateness * 3 + lateness) / 4);
        (source.standing, source.delivered_at, self.delivered_at) = (Standing::default(), now, now);
    }

    pub fn declined(&mut self, now: Timestamp, peer: ValidatorIndex, has_signed: bool) {
        let source = &mut self.peers[peer.as_usize()];
        if has_signed {
            source.miss(now);
        }
        source.standing.declined(now);
    }

    pub fn stalled(&mut self, now: Timestamp, peer: ValidatorIndex, asked_at: Timestamp) {
        let source = &mut self.peers[peer.as_usize()];
        source.miss(now);
        source.standing.stalled(now);
        source.silent_since = Some(asked_at);
    }

    /// Works out afresh what is usual, and forgives what is old.
    pub fn review(&mut self, now: Timestamp) {
        let serving = self.peers.iter().filter(|it| now < it.delivered_at + LATENESS_MEMORY);
        let mut latenesses: Vec<_> = serving.map(|source| source.lateness).collect();
        latenesses.sort_unstable();
        let middle = latenesses.len().saturating_sub(1) / 2;
        self.usual_lateness = latenesses.get(middle).copied().unwrap_or_default();
        if self.forgive_at <= now {
            self.forgive_at = now + MISS_FORGIVEN_AFTER;
            self.peers.iter_mut().for_each(|it| it.misses = it.misses.saturating_sub(1));
        }
    }

    /// When a request that has just been made has its turn at the latest. A server may hold a
    /// backlog to its floor, and divide that among a third of the committee (D14).
    pub fn turn_at(&self, step: &Step, peer: ValidatorIndex, is_backlog: bool) -> Timestamp {
        let source = &self.peers[peer.as_usize()];
        if !is_backlog || source.silent_since.is_some() {
            return step.now;
        }
        let share_bytes_per_s = step.limits.backlog_floor_bytes_per_s() as f64
            / step.limits.peer_count().div_ceil(3) as f64;
        step.now + Duration::from_secs_f64(source.asked_bytes as f64 / share_bytes_per_s)
    }

    /// Whether a request of `asked_at` has had its time. Each answer to another renews that time,
    /// but only up to double.
    pub fn is_overdue(&self, step: &Step, peer: ValidatorIndex, asked_at: Timestamp) -> bool {
        let source = &self.peers[peer.as_usize()];
        let patience = self.patience(step, source, asked_at);
        source.delivered_at.clamp(asked_at, asked_at + patience) + patience <= step.now
    }

    fn patience(&self, step: &Step, source: &Source, asked_at: Timestamp) -> Duration {
        let queueing = Duration::from_secs_f64(self.asked_bytes as f64 / POOR_RATE_BYTES_PER_S);
        let longest = step.limits.scaled(LONGEST_PATIENCE) + queueing;
        let Some(round_trip) = source.round_trip else { return longest };
        let sending = Duration::from_secs_f64(source.asked_bytes as f64 / POOR_LINK_BYTES_PER_S);
        // While nothing at all arrives, it may be our own link that is slow.
        let receiving = if self.delivered_at > asked_at { Duration::ZERO } else { queueing };
        let margin = step.limits.scaled(LEAST_PATIENCE) + self.usual_lateness * LATENESS_TOLERANCE;
        longest.min(round_trip * 2 + margin + sending.max(receiving))
    }

    /// Draws one of the most promising peers. The draw depends on both the
    /// batch and the asker, so those who lack the same batch ask different peers.
    pub fn choose(
        &self,
        step: &Step,
        (presence, pushes): (&Presence, &Pushes),
        (digest, certificate): (&BatchDigest, &Certificate),
        tried: &SignerSet,
    ) -> Choice {
        let is_widespread = certificate.statement.not_before + WIDESPREAD_AFTER < step.now;
        // A backlog arrives soonest if all who can serve do so evenly.
        let is_urgent = step.now < certificate.statement.not_before + BACKLOG_AFTER;
        let bits_per_miss = if is_urgent { BITS_PER_MISS } else { 0 };
        // Its servers may be slow (D14), and a third of them must not tie up all that we may ask for.
        let most_bytes = step.limits.config.most_asked_bytes(step.limits.peer_count());
        let most_bytes = if is_urgent { most_bytes } else { most_bytes.div_ceil(2) };
        let drawbacks = |peer: ValidatorIndex| {
            let source = &self.peers[peer.as_usize()];
            let suspicion = u32::from(pushes.is_withholding(peer)) * MISSES_FOR_WITHHOLDING;
            (
                source.standing.is_resting(step.now),
                !is_widespread && !certificate.signers.contains(peer),
                // Half of the signers may be liars, and one timeout is enough for one batch.
                !tried.is_empty() && source.delivered_at == Timestamp(0),
                !presence.is_live(step.now, peer),
                source.asked_bytes >= most_bytes,
                source.silent_since.is_some(),
                lot(digest, step.limits.me, peer) << ((source.misses + suspicion) * bits_per_miss),
            )
        };
        let untried = step.limits.peers().filter(|&peer| !tried.contains(peer));
        match untried.min_by_key(|&peer| drawbacks(peer)) {
            None => Choice::AllTried,
            Some(peer) if self.peers[peer.as_usize()].asked_bytes >= most_bytes => Choice::AllBusy,
            Some(peer) => Choice::Ask(peer),
        }
    }
}

/// Mixes as SplitMix64 does, down to 32 bits. It spreads load, and need not resist an attacker.
fn lot(digest: &BatchDigest, asker: ValidatorIndex, peer: ValidatorIndex) -> u64 {
    let seed = u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"));
    let pair = u64::from(asker.0) << 16 | u64::from(peer.0);
    let mixed = seed.wrapping_add(pair.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb) >> 32
}
