//! Which endpoints are alive (F7).
//!
//! A host that has lost power closes no connection and refuses nothing. By its transfers alone it
//! looks like a stalled network, and to a refused transfer it looks like a validator with room. A
//! *health check* tells them apart: it asks for the validator's status, which costs very little and
//! is answered even while the network stalls. An answer proves life and no more, since liars answer
//! too.

use std::time::{Duration, Instant};

use rand::Rng;
use rand::seq::SliceRandom;

use super::{CAUTION, MARGIN, MIN_TIMEOUT, ROUND};
use super::{Slot, TICK, rearrange};

/// A first call must open a connection, which takes up to two more round trips. A stall makes
/// transfers slow and those round trips no longer, so this time is fixed.
const TIME_TO_CONNECT: Duration = MIN_TIMEOUT.saturating_mul(2);
/// How many endpoints a survey asks in each tick. A short survey then costs few calls, and a long
/// one soon reaches them all.
const SURVEYED_PER_TICK: usize = 8;
/// A longer pause between ticks was our own, and is not held against any endpoint.
const LONGEST_TICK: Duration = TICK.saturating_mul(4);

/// What came of a health check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckResult {
    /// There was no answer.
    Silent,
    /// The validator runs, and says that it takes no transfers yet.
    Behind,
    /// Any other answer.
    Up,
}

#[derive(Clone, Debug, Default)]
struct Health {
    heard_at: Option<Instant>,
    checked_at: Option<Instant>,
    is_being_checked: bool,
    /// When the first health check since we last heard from it began.
    doubted_at: Option<Instant>,
    is_down: bool,
    /// How long its quickest health check took.
    round_trip: Option<Duration>,
    /// It is busy, so its silence is no reason for a survey before this.
    spared_until: Option<Instant>,
}

impl Health {
    fn has_been_quiet_for(&self, time: Duration, now: Instant) -> bool {
        self.heard_at.is_none_or(|at| now - at >= time)
    }

    fn is_due(&self, is_surveying: bool, now: Instant) -> bool {
        let longest = if is_surveying { ROUND } else { CAUTION };
        let interval = (self.doubt(now) / 4).clamp(ROUND, longest);
        !self.is_being_checked && self.checked_at.is_none_or(|at| now - at >= interval)
    }

    fn doubt(&self, now: Instant) -> Duration {
        self.doubted_at.map_or(Duration::ZERO, |at| now - at)
    }
}

#[derive(Debug)]
pub(super) struct HealthChecks {
    endpoints: Vec<Health>,
    /// A random order, since the nearest may all be liars.
    survey_order: Vec<Slot>,
    /// When anybody was last heard from.
    heard_at: Option<Instant>,
    ticked_at: Instant,
    wants_survey: bool,
}

impl HealthChecks {
    pub fn new(endpoints: usize, rng: &mut impl Rng, now: Instant) -> Self {
        let mut survey_order: Vec<Slot> = (0..endpoints).collect();
        survey_order.shuffle(rng);
        let endpoints = vec![Health::default(); endpoints];
        Self { endpoints, survey_order, heard_at: None, ticked_at: now, wants_survey: false }
    }

    pub fn regroup(&mut self, former: &[Option<Slot>], rng: &mut impl Rng) {
        rearrange(&mut self.endpoints, former, Health::default);
        self.survey_order = (0..former.len()).collect();
        self.survey_order.shuffle(rng);
    }

    pub fn is_down(&self, slot: Slot) -> bool {
        self.endpoints[slot].is_down
    }

    /// Whether it is worth sending to: it is not down, nor on its way there.
    pub fn is_there(&self, slot: Slot, now: Instant) -> bool {
        let health = &self.endpoints[slot];
        !(health.is_down || health.is_being_checked && health.doubt(now) >= MIN_TIMEOUT / 2)
    }

    /// A little over the round trip to the middle endpoint. No liar can feign to be nearer than it is.
    pub fn near_round_trip(&self) -> Duration {
        let mut all: Vec<_> = self.endpoints.iter().filter_map(|it| it.round_trip).collect();
        all.sort_unstable();
        all.get(all.len() / 2).copied().unwrap_or_default() + TICK
    }

    pub fn is_further_than(&self, slot: Slot, round_trip: Duration) -> bool {
        self.endpoints[slot].round_trip > Some(round_trip)
    }

    pub fn heard(&mut self, slot: Slot, now: Instant) {
        let health = &mut self.endpoints[slot];
        (health.heard_at, health.doubted_at, health.is_down) = (Some(now), None, false);
        self.heard_at = Some(now);
    }

    /// It has refused a transfer for lack of room.
    pub fn spare(&mut self, slot: Slot, now: Instant) {
        self.endpoints[slot].spared_until = Some(now + CAUTION);
    }

    pub fn health_check_ended(&mut self, slot: Slot, checked: CheckResult, now: Instant) {
        let health = &mut self.endpoints[slot];
        if std::mem::take(&mut health.is_being_checked) && checked != CheckResult::Silent {
            let took = health.checked_at.map(|at| now - at);
            health.round_trip = took.into_iter().chain(health.round_trip).min();
        }
        match checked {
            CheckResult::Silent => {}
            // It has just restarted. It would refuse every transfer, and is too busy to do so quickly.
            CheckResult::Behind if health.is_down => health.doubted_at = Some(now),
            CheckResult::Behind | CheckResult::Up => self.heard(slot, now),
        }
    }

    /// Transfers are leaving an endpoint, so it is worth knowing which others are up.
    pub fn want_survey(&mut self) {
        self.wants_survey = true;
    }

    /// Those that have just turned out to be down: they have left a health check unanswered for a part
    /// of the `usual_latency` of transfers, and meanwhile somebody else has been heard.
    pub fn find_down(&mut self, usual_latency: Duration, now: Instant) -> Vec<Slot> {
        let own_pause =
            (now - std::mem::replace(&mut self.ticked_at, now)).saturating_sub(LONGEST_TICK);
        let timeout = MIN_TIMEOUT.max(usual_latency * 2 / 3);
        let mut found = Vec::new();
        for (slot, health) in self.endpoints.iter_mut().enumerate().filter(|(_, it)| !it.is_down) {
            let Some(doubted_at) = &mut health.doubted_at else { continue };
            *doubted_at += own_pause;
            let connecting =
                if health.heard_at.is_some() { Duration::ZERO } else { TIME_TO_CONNECT };
            if now - *doubted_at >= timeout + connecting && self.heard_at > Some(*doubted_at) {
                health.is_down = true;
                found.push(slot);
            }
        }
        found
    }

    /// Those to check now: the quiet among those that are `awaited`, those that are down now and then, and
    /// in a survey those of which nothing is known. An awaited one that is slow to answer starts a
    /// survey, so that its transfers will have somewhere to go.
    pub fn start_health_checks(&mut self, awaited: &[Slot], now: Instant) -> Vec<Slot> {
        let is_slow = |slot: &Slot| self.endpoints[*slot].doubt(now) >= MIN_TIMEOUT / 3;
        let is_surveying = std::mem::take(&mut self.wants_survey) || awaited.iter().any(is_slow);
        let mut surveyed = 0..if is_surveying { SURVEYED_PER_TICK } else { 0 };
        let mut started = Vec::new();
        for &slot in &self.survey_order {
            let health = &mut self.endpoints[slot];
            let is_wanted = health.is_due(is_surveying, now)
                && (health.is_down
                    || (health.has_been_quiet_for(MIN_TIMEOUT / 2, now)
                        && awaited.contains(&slot))
                    || (health.has_been_quiet_for(MARGIN / 2, now)
                        && health.spared_until < Some(now)
                        && surveyed.next().is_some()));
            if is_wanted {
                (health.checked_at, health.is_being_checked) = (Some(now), true);
                health.doubted_at.get_or_insert(now);
                started.push(slot);
            }
        }
        started
    }
}
