//! Which endpoint gets a transfer (C3).
//!
//! Traffic goes to the favourite. While that is failing or full, it is scattered among the best
//! of those that have room: neighbours tend to fail together, and scattering finds the good ones in
//! a single round. The favourite wins its place back with rare trial transfers.

use std::ops::{Index, IndexMut};
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use smallvec::SmallVec;

use super::pulse::Pulses;
use super::stakes::Stakes;
use super::standing::{Repute, Standing};

/// After a failure, a proof that is this much older than the newest is void.
const STALE_PROOF_AGE: Duration = Duration::from_millis(500);
/// At most one transfer in this many is risked on a trial.
const TRANSFERS_PER_TRIAL: u32 = 200;
/// A client with few transfers risks one this often.
const TIME_PER_TRIAL: Duration = Duration::from_secs(60);
/// For this long after anybody was busy, the client is in a crowd.
const CROWD_MEMORY: Duration = Duration::from_secs(2);

/// An endpoint's index in the client's order of preference.
pub type Slot = usize;

/// How fit an endpoint is for a transfer. The least is the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_stretched: bool,
    was_tried: bool,
    repute: Repute,
}

impl Rank {
    const BEST: Self = Self { is_stretched: false, was_tried: false, repute: Repute::Proven };
}

#[derive(Debug)]
pub(super) struct Roster {
    pub pulses: Pulses,
    pub stakes: Stakes,
    standings: Vec<Standing>,
    transfers_since_trial: u32,
    last_trial_at: Instant,
    rng: SmallRng,
}

impl Roster {
    pub fn new(endpoints: usize, max_faulty: usize, seed: u64, now: Instant) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            pulses: Pulses::new(endpoints, &mut rng, now),
            stakes: Stakes::new(endpoints.saturating_sub(max_faulty)),
            standings: vec![Standing::new(now); endpoints],
            transfers_since_trial: 0,
            last_trial_at: now,
            rng,
        }
    }

    /// Whether a transfer's `favourite` is to have it.
    pub fn admits(&mut self, favourite: Slot, now: Instant) -> bool {
        let standing = &self[favourite];
        let is_open = !standing.is_resting(now) && !self.pulses.is_mute(favourite);
        (is_open && standing.window.has_room(usize::MAX))
            && (standing.repute(now) != Repute::Failed || self.try_out(favourite, now))
    }

    /// One of the best endpoints that have room, for a client that has `open` transfers.
    pub fn choose(&mut self, tried: &[Slot], open: usize, now: Instant) -> Option<Slot> {
        let (mut best, mut equals) = (None, SmallVec::<[Slot; 128]>::new());
        for (rank, slot) in self.ranked(tried, self.stakes.share(open), now) {
            if best.is_none_or(|best| rank < best) {
                best = Some(rank);
                equals.clear();
            }
            if best == Some(rank) {
                equals.push(slot);
            }
        }
        if best != Some(Rank::BEST) {
            self.pulses.want_survey();
        }
        if best?.is_stretched {
            self.stakes.pay_for_stretch();
        }
        Some(equals[self.rng.random_range(0..equals.len())])
    }

    fn ranked(
        &self,
        tried: &[Slot],
        share: usize,
        now: Instant,
    ) -> impl Iterator<Item = (Rank, Slot)> {
        let is_crowded =
            self.standings.iter().any(|it| it.window.was_busy_within(CROWD_MEMORY, now));
        self.awake(now).filter_map(move |slot| {
            let (standing, repute) = (&self[slot], self[slot].repute(now));
            let on_trust = match repute {
                Repute::Proven if is_crowded => share.saturating_add(standing.window.earned()),
                Repute::Proven => usize::MAX,
                _ if self.pulses.is_fresh(slot, now) => Stakes::on_trust(share, is_crowded),
                _ => 1,
            };
            let is_stretched = !standing.window.has_room(on_trust);
            let stretch = || self.stakes.stretch(share, standing.awake_for(now));
            (!is_stretched || standing.window.may_stretch(stretch(), now))
                .then(|| (Rank { is_stretched, was_tried: tried.contains(&slot), repute }, slot))
        })
    }

    /// Up to `count` endpoints at random, whatever their repute or room, so that liars cannot
    /// steer the draw.
    pub fn draw(&mut self, count: usize, except: &[Slot], now: Instant) -> Vec<Slot> {
        self.pulses.want_survey();
        let mut slots: Vec<Slot> = self.awake(now).filter(|it| !except.contains(it)).collect();
        slots.partial_shuffle(&mut self.rng, count).0.to_vec()
    }

    /// Whatever has hit this endpoint may have hit others since they last served.
    pub fn doubt_others(&mut self, failed: Slot, now: Instant) {
        if self[failed].repute(now) == Repute::Failed {
            return;
        }
        let newest = self.standings.iter().map(|standing| standing.proven_until).max();
        for standing in &mut self.standings {
            if Some(standing.proven_until + STALE_PROOF_AGE) < newest {
                standing.proven_until = now;
            }
        }
    }

    fn awake(&self, now: Instant) -> impl Iterator<Item = Slot> {
        let is_awake =
            move |it: &Slot| !self[*it].is_resting(now) && self.pulses.is_there(*it, now);
        (0..self.standings.len()).filter(is_awake)
    }

    fn try_out(&mut self, slot: Slot, now: Instant) -> bool {
        self.transfers_since_trial = self.transfers_since_trial.saturating_add(1);
        let can_afford = self.transfers_since_trial >= TRANSFERS_PER_TRIAL
            || now - self.last_trial_at >= TIME_PER_TRIAL;
        let is_due = can_afford && !self[slot].is_on_probation(now);
        if is_due {
            (self.transfers_since_trial, self.last_trial_at) = (0, now);
        }
        is_due
    }
}

impl Index<Slot> for Roster {
    type Output = Standing;

    fn index(&self, slot: Slot) -> &Standing {
        &self.standings[slot]
    }
}

impl IndexMut<Slot> for Roster {
    fn index_mut(&mut self, slot: Slot) -> &mut Standing {
        &mut self.standings[slot]
    }
}
