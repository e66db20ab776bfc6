//! Which endpoint gets a transfer (F1).
//!
//! Traffic goes to the preferred endpoint. While that is failing or full, it is spread over all that
//! have room, the nearer half first. Neighbours tend to fail together, and spreading finds the good ones in a single round.

use std::ops::{Index, IndexMut};
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use smallvec::SmallVec;

use super::health::HealthChecks;
use super::record::{Record, Standing};
use super::{MAX_BACKLOG, MIN_TIMEOUT, rearrange};

/// Transfers go to one endpoint in runs, of this part of an equal share. One message each would
/// cost both sides several times the CPU.
const RUNS_PER_SHARE: usize = 4;
/// How many busy endpoints that take little are asked again as soon as they allow.
const BUSY_ASKED_AT_ONCE: usize = 8;

/// An endpoint's index in the client's order of preference.
pub type Slot = usize;

/// Which endpoints suit a transfer best, among those that work and have room.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Wish {
    /// It leaves a validator that is in trouble, and whose neighbours may be too.
    Any,
    /// It has waited in vain once, and should not be risked again.
    Proven,
    /// Liars may be handing it round among themselves.
    Random,
}

/// How fit an endpoint is for a transfer. The least is the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_over_window: bool,
    is_ejected: bool,
    is_stuck: bool,
    standing: Standing,
    is_unsuited: bool,
    is_far: bool,
    held: usize,
}

/// The endpoint that gets the next few transfers.
#[derive(Clone, Copy, Debug)]
struct Run {
    slot: Slot,
    left: usize,
    on_trust: usize,
}

#[derive(Debug)]
pub(super) struct Balancer {
    pub health: HealthChecks,
    /// Whether busy endpoints may be sent more than their windows (F4).
    pub may_guess: bool,
    records: Vec<Record>,
    /// How many endpoints are honest, at least.
    honest_count: usize,
    run: Option<Run>,
    rng: SmallRng,
}

impl Balancer {
    pub fn new(endpoints: usize, max_faulty: usize, seed: u64, now: Instant) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            health: HealthChecks::new(endpoints, &mut rng, now),
            may_guess: true,
            records: vec![Record::new(now); endpoints],
            honest_count: honest_count(endpoints, max_faulty),
            run: None,
            rng,
        }
    }

    pub fn regroup(&mut self, former: &[Option<Slot>], max_faulty: usize, now: Instant) {
        rearrange(&mut self.records, former, || Record::new(now));
        self.health.regroup(former, &mut self.rng);
        (self.honest_count, self.run) = (honest_count(former.len(), max_faulty), None);
    }

    /// Whether `enough` endpoints say "busy", and one of them has earned a receipt in this `round` all the same.
    pub fn is_full(&self, enough: usize, round: Duration, now: Instant) -> bool {
        let mut busy = self.records.iter().filter(|it| it.is_busy(now) && !it.was_behind);
        busy.clone().count() >= enough && busy.any(|it| it.has_served_within(round, now))
    }

    /// How many times as long as it asks a busy endpoint is left alone. Those that take little share
    /// their turns, or the refusals in an overload would grow with the clients times the validators.
    pub fn turns_to_wait(&self, slot: Slot, now: Instant) -> u32 {
        if !self[slot].takes_little() {
            return 1;
        }
        let alike = self.records.iter().filter(|it| it.is_busy(now) && it.takes_little());
        (alike.count() / BUSY_ASKED_AT_ONCE).max(1) as u32
    }

    /// Whether an endpoint is in good order and has room.
    pub fn is_ready(&self, slot: Slot, on_trust: usize, now: Instant) -> bool {
        let record = &self[slot];
        let is_failing = record.is_ejected(now) || record.is_stuck || self.health.is_down(slot);
        let is_on_trial = record.standing == Standing::Lost && record.window.held > 0;
        !is_failing && !is_on_trial && record.backoff_until <= now && record.has_room(on_trust, now)
    }

    /// Whether an endpoint can be relied on to serve a transfer, or else to refuse it at once.
    pub fn will_answer(&self, slot: Slot, now: Instant) -> bool {
        !self.health.is_down(slot) && !self[slot].is_suspect(now)
    }

    /// The best endpoint that has room. The client has `open` transfers in all.
    pub fn choose(&mut self, wish: Wish, open: usize, now: Instant) -> Option<Slot> {
        if let Some(slot) = self.continue_run(wish, now) {
            return Some(slot);
        }
        self.health.want_survey();
        let (share, on_trust) = (open.div_ceil(self.honest_count), 2 * self.median_held() + 1);
        let near = self.health.near_round_trip();
        let ranked = |slot| Some((self.rank(slot, (wish, near), share, on_trust, now)?, slot));
        let ranks: SmallVec<[_; 128]> = self.awake(now).filter_map(ranked).collect();
        if wish == Wish::Random {
            return ranks.choose(&mut self.rng).map(|(_, slot)| *slot);
        }
        let (best, _) = *ranks.iter().min()?;
        let mut equals = ranks.iter().filter(|(rank, _)| *rank == best);
        let (_, slot) = *equals.nth(self.rng.random_range(0..equals.clone().count()))?;
        self.run = Some(Run { slot, left: share / RUNS_PER_SHARE, on_trust });
        Some(slot)
    }

    fn continue_run(&mut self, wish: Wish, now: Instant) -> Option<Slot> {
        let run = self.run.filter(|run| run.left > 0 && self.suits(run.slot, wish, now))?;
        self.run = Some(Run { left: run.left - 1, ..run });
        self.is_ready(run.slot, run.on_trust, now).then_some(run.slot)
    }

    /// Absent if the endpoint has no room.
    fn rank(
        &self,
        slot: Slot,
        (wish, near): (Wish, Duration),
        share: usize,
        on_trust: usize,
        now: Instant,
    ) -> Option<Rank> {
        let record = &self[slot];
        let (held, is_over_window) = (record.window.held, !record.has_room(on_trust, now));
        // The share is offered gradually, so that a refusal comes early.
        let calm = || (now - record.backoff_until).div_duration_f64(MIN_TIMEOUT).min(1.0);
        let guess = || (share.min(MAX_BACKLOG) as f64 * calm().powi(2)) as usize;
        let is_only_busy = || record.is_busy(now) && !record.is_ejected(now);
        let may_exceed = || self.may_guess && is_only_busy() && held < record.window.size + guess();
        (!is_over_window || may_exceed()).then(|| Rank {
            is_over_window,
            is_ejected: record.is_ejected(now),
            is_stuck: record.is_stuck,
            standing: record.standing,
            is_unsuited: !self.suits(slot, wish, now),
            is_far: self.health.is_further_than(slot, near),
            held,
        })
    }

    /// Up to `count` endpoints at random, whatever their record or room, so that liars cannot
    /// steer the draw.
    pub fn draw(&mut self, count: usize, except: &[Slot], now: Instant) -> Vec<Slot> {
        self.health.want_survey();
        let mut slots: Vec<Slot> = self.awake(now).filter(|it| !except.contains(it)).collect();
        slots.partial_shuffle(&mut self.rng, count).0.to_vec()
    }

    fn suits(&self, slot: Slot, wish: Wish, now: Instant) -> bool {
        match wish {
            Wish::Any => true,
            Wish::Random => false,
            Wish::Proven => self[slot].is_proven(now) && self[slot].standing == Standing::Delivered,
        }
    }

    /// What the median endpoint holds. Liars can make it neither large nor small.
    fn median_held(&self) -> usize {
        let mut held: SmallVec<[_; 128]> = self.records.iter().map(|it| it.window.held).collect();
        let middle = (held.len() - 1) / 2;
        *held.select_nth_unstable(middle).1
    }

    fn awake(&self, now: Instant) -> impl Iterator<Item = Slot> {
        let is_awake =
            move |it: &Slot| self[*it].backoff_until <= now && self.health.is_there(*it, now);
        (0..self.records.len()).filter(is_awake)
    }
}

fn honest_count(endpoints: usize, max_faulty: usize) -> usize {
    endpoints.saturating_sub(max_faulty).max(1)
}

impl Index<Slot> for Balancer {
    type Output = Record;

    fn index(&self, slot: Slot) -> &Record {
        &self.records[slot]
    }
}

impl IndexMut<Slot> for Balancer {
    fn index_mut(&mut self, slot: Slot) -> &mut Record {
        &mut self.records[slot]
    }
}
