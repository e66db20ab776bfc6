//! What the client has learned about each endpoint, and whom it asks next.
//!
//! Traffic goes to the most preferred endpoint that has proved itself with a
//! verified receipt. One that failed gets only a rare trial transfer, at
//! growing intervals, so that bad validators cannot touch the tail latency of
//! the rest.

use std::time::{Duration, Instant};

use rand::Rng;
use rand::seq::IteratorRandom;

/// At most one transfer in this many is risked on an endpoint on trial.
const TRANSFERS_PER_TRIAL: u32 = 500;
const FIRST_PROBATION: Duration = Duration::from_secs(1);
const LONGEST_PROBATION: Duration = Duration::from_secs(64);
const FIRST_RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// Short, because commits must be seen again soon after an outage (P6).
const LONGEST_RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// A validator's request to stay away is honoured only this far: it may lie.
const LONGEST_REST: Duration = Duration::from_secs(5);
const LIAR_REST: Duration = Duration::from_secs(60);

/// An endpoint's index in the client's order of preference.
pub(crate) type Slot = usize;

/// Ordered from the best place for a transfer to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Trust {
    Proven,
    Untried,
    Suspect,
}

#[derive(Debug)]
struct Standing {
    trust: Trust,
    strikes: u32,
    struck_at: Instant,
    /// Nothing is sent before this, if anywhere else will do.
    rests_until: Instant,
    /// Whether the rest is the endpoint's own wish rather than a failure.
    busy: bool,
    next_trial_at: Instant,
}

#[derive(Debug)]
pub(super) struct Roster {
    standings: Vec<Standing>,
    transfers_since_trial: u32,
}

impl Roster {
    pub fn new(endpoints: usize, now: Instant) -> Self {
        let untried = |_| Standing {
            trust: Trust::Untried,
            strikes: 0,
            struck_at: now,
            rests_until: now,
            busy: false,
            next_trial_at: now,
        };
        Self { standings: (0..endpoints).map(untried).collect(), transfers_since_trial: 0 }
    }

    /// Where a new transfer goes first. `None` while nobody can be reached.
    pub fn first_choice(&mut self, wanted: Option<Slot>, now: Instant) -> Option<Slot> {
        let favourite = wanted.unwrap_or(0);
        let standing = &self.standings[favourite];
        if standing.trust != Trust::Suspect && standing.rests_until <= now {
            return Some(favourite);
        }
        // A retry-after binds the refused transfer. New ones still get their
        // one try, or a backlog of retries would starve them.
        let best = self.best(&[], now).or_else(|| self.standings.iter().position(|s| s.busy))?;
        Some(self.trial(favourite, best, now).unwrap_or(best))
    }

    /// Where a transfer goes next: somewhere it has not been, if possible.
    pub fn next_choice(&self, tried: &[Slot], now: Instant) -> Option<Slot> {
        self.best(tried, now).or_else(|| self.best(&[], now))
    }

    /// Like [`Self::next_choice`], but ignoring the order of preference, since
    /// neighbours tend to fail together.
    pub fn distant_choice(&self, tried: &[Slot], now: Instant, rng: &mut impl Rng) -> Option<Slot> {
        let best = self.next_choice(tried, now)?;
        let trust = self.standings[best].trust;
        let equals = self.awake(tried, now).filter(|(_, standing)| standing.trust == trust);
        Some(equals.choose(rng).map_or(best, |(slot, _)| slot))
    }

    fn awake(&self, tried: &[Slot], now: Instant) -> impl Iterator<Item = (Slot, &Standing)> {
        let all = self.standings.iter().enumerate();
        all.filter(move |(slot, standing)| standing.rests_until <= now && !tried.contains(slot))
    }

    fn best(&self, tried: &[Slot], now: Instant) -> Option<Slot> {
        let rank = |standing: &Standing| match standing.trust {
            Trust::Suspect => (Trust::Suspect, standing.strikes),
            trust => (trust, 0),
        };
        self.awake(tried, now).min_by_key(|(_, standing)| rank(standing)).map(|(slot, _)| slot)
    }

    /// Now and then, an endpoint that we would rather use than `best`.
    fn trial(&mut self, favourite: Slot, best: Slot, now: Instant) -> Option<Slot> {
        self.transfers_since_trial += 1;
        if self.transfers_since_trial < TRANSFERS_PER_TRIAL {
            return None;
        }
        self.transfers_since_trial = 0;
        let slot = std::iter::once(favourite).chain(0..best).find(|slot| {
            let standing = &self.standings[*slot];
            standing.next_trial_at.max(standing.rests_until) <= now
        })?;
        let standing = &mut self.standings[slot];
        standing.next_trial_at = now + standing.probation();
        Some(slot)
    }

    /// The endpoint returned a good receipt, in good time, for a transfer that
    /// was sent to it at `sent_at`.
    pub fn served(&mut self, slot: Slot, sent_at: Instant) {
        let standing = &mut self.standings[slot];
        if sent_at >= standing.struck_at {
            standing.trust = Trust::Proven;
        }
    }

    /// The endpoint lost transfers, or was much slower than the others.
    pub fn strike(&mut self, slot: Slot, now: Instant) {
        let standing = &mut self.standings[slot];
        let since_last = now - standing.struck_at;
        if standing.trust == Trust::Suspect && since_last < FIRST_PROBATION {
            return;
        }
        if since_last > 4 * LONGEST_PROBATION {
            standing.strikes = 0;
        }
        standing.trust = Trust::Suspect;
        standing.strikes = standing.strikes.saturating_add(1);
        standing.struck_at = now;
        standing.next_trial_at = now + standing.probation();
    }

    pub fn disconnected(&mut self, slot: Slot, now: Instant) {
        self.strike(slot, now);
        let strikes = self.standings[slot].strikes;
        let delay = doubled(FIRST_RECONNECT_DELAY, strikes, LONGEST_RECONNECT_DELAY);
        self.rest(slot, now + delay, false);
    }

    pub fn lied(&mut self, slot: Slot, now: Instant) {
        self.strike(slot, now);
        self.rest(slot, now + LIAR_REST, false);
    }

    pub fn asked_to_wait(&mut self, slot: Slot, wait: Duration, now: Instant) {
        self.rest(slot, now + wait.min(LONGEST_REST), true);
    }

    fn rest(&mut self, slot: Slot, until: Instant, busy: bool) {
        let standing = &mut self.standings[slot];
        standing.rests_until = standing.rests_until.max(until);
        standing.busy = busy;
    }
}

impl Standing {
    fn probation(&self) -> Duration {
        doubled(FIRST_PROBATION, self.strikes, LONGEST_PROBATION)
    }
}

/// `first` for the first occasion, twice as long for each further one.
pub(super) fn doubled(first: Duration, occasion: u32, longest: Duration) -> Duration {
    (first * (1 << occasion.saturating_sub(1).min(16))).min(longest)
}
