//! Which endpoints are alive.
//!
//! A host that has lost power closes no connection and refuses nothing. By its transfers alone it
//! looks like a stalled network, and to a refused transfer it looks like a validator with room.
//! A *check-up* tells them apart: it asks for the validator's status, which costs next to nothing
//! and is answered however the network fares. An answer proves life and no more, since liars
//! answer too.

use std::time::{Duration, Instant};

use rand::Rng;
use rand::seq::SliceRandom;

use super::{Slot, TICK};

/// An endpoint that owes us receipts is checked once it has been quiet for this long.
const QUIET: Duration = Duration::from_millis(250);
const LEAST_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A mute endpoint is checked again after a quarter of its silence, up to this, or sooner in a survey.
const MOST_CHECK_INTERVAL: Duration = Duration::from_secs(15);
const LEAST_PATIENCE: Duration = Duration::from_millis(450);
/// A first call must open a connection, which takes up to three round trips.
const FIRST_CALL_FACTOR: u32 = 3;
/// A survey leaves out those that were heard from within this time.
const FRESH_FOR: Duration = Duration::from_millis(2500);
/// A passing doubt then costs few calls, and a lasting one soon reaches everybody.
const SURVEYED_PER_TICK: usize = 8;
/// A longer pause between ticks was our own, and is not held against any endpoint.
const LONGEST_TICK: Duration = TICK.saturating_mul(4);

#[derive(Clone, Debug, Default)]
struct Pulse {
    heard_at: Option<Instant>,
    checked_at: Option<Instant>,
    is_being_checked: bool,
    /// When the first check-up since we last heard from it began.
    doubted_at: Option<Instant>,
    is_mute: bool,
}

impl Pulse {
    fn has_been_quiet_for(&self, time: Duration, now: Instant) -> bool {
        self.heard_at.is_none_or(|at| now - at >= time)
    }

    fn is_due(&self, is_surveying: bool, now: Instant) -> bool {
        let longest = if is_surveying { LEAST_CHECK_INTERVAL } else { MOST_CHECK_INTERVAL };
        let interval = (self.doubt(now) / 4).clamp(LEAST_CHECK_INTERVAL, longest);
        !self.is_being_checked && self.checked_at.is_none_or(|at| now - at >= interval)
    }

    fn doubt(&self, now: Instant) -> Duration {
        self.doubted_at.map_or(Duration::ZERO, |at| now - at)
    }
}

#[derive(Debug)]
pub(super) struct Pulses {
    endpoints: Vec<Pulse>,
    /// A random order, since the nearest may all be liars.
    survey_order: Vec<Slot>,
    /// When anybody was last heard from.
    heard_at: Option<Instant>,
    ticked_at: Instant,
    wants_survey: bool,
}

impl Pulses {
    pub fn new(endpoints: usize, rng: &mut impl Rng, now: Instant) -> Self {
        let mut survey_order: Vec<Slot> = (0..endpoints).collect();
        survey_order.shuffle(rng);
        let endpoints = vec![Pulse::default(); endpoints];
        Self { endpoints, survey_order, heard_at: None, ticked_at: now, wants_survey: false }
    }

    pub fn is_mute(&self, slot: Slot) -> bool {
        self.endpoints[slot].is_mute
    }

    /// Whether it is worth sending to: it is not mute, nor on its way there.
    pub fn is_there(&self, slot: Slot, now: Instant) -> bool {
        let pulse = &self.endpoints[slot];
        !(pulse.is_mute || pulse.is_being_checked && pulse.doubt(now) >= LEAST_PATIENCE / 2)
    }

    pub fn heard(&mut self, slot: Slot, now: Instant) {
        let pulse = &mut self.endpoints[slot];
        (pulse.heard_at, pulse.doubted_at, pulse.is_mute) = (Some(now), None, false);
        self.heard_at = Some(now);
    }

    pub fn check_up_ended(&mut self, slot: Slot) {
        self.endpoints[slot].is_being_checked = false;
    }

    /// Transfers are looking for a new home, so it is worth knowing who is there.
    pub fn want_survey(&mut self) {
        self.wants_survey = true;
    }

    /// Those that have just turned out to be mute: they have left a check-up unanswered for a part
    /// of the `usual_latency` of transfers, and meanwhile somebody else has been heard.
    pub fn find_mute(&mut self, usual_latency: Duration, now: Instant) -> Vec<Slot> {
        let own_pause =
            (now - std::mem::replace(&mut self.ticked_at, now)).saturating_sub(LONGEST_TICK);
        let patience = LEAST_PATIENCE.max(usual_latency * 2 / 3);
        let mut found = Vec::new();
        for (slot, pulse) in self.endpoints.iter_mut().enumerate().filter(|(_, it)| !it.is_mute) {
            let Some(doubted_at) = &mut pulse.doubted_at else { continue };
            *doubted_at += own_pause;
            let factor = if pulse.heard_at.is_some() { 1 } else { FIRST_CALL_FACTOR };
            if now - *doubted_at >= patience * factor && self.heard_at > Some(*doubted_at) {
                pulse.is_mute = true;
                found.push(slot);
            }
        }
        found
    }

    /// Those to check now: the quiet among those that are `awaited`, the mute now and then, and
    /// in a survey those of which nothing is known. An awaited one that is slow to answer starts a
    /// survey, so that its transfers will have somewhere to go.
    pub fn start_check_ups(&mut self, awaited: &[Slot], now: Instant) -> Vec<Slot> {
        let is_slow = |slot: &Slot| self.endpoints[*slot].doubt(now) >= LEAST_PATIENCE / 3;
        let is_surveying = std::mem::take(&mut self.wants_survey) || awaited.iter().any(is_slow);
        let mut surveyed = 0..if is_surveying { SURVEYED_PER_TICK } else { 0 };
        let mut started = Vec::new();
        for &slot in &self.survey_order {
            let pulse = &mut self.endpoints[slot];
            let is_wanted = pulse.is_due(is_surveying, now)
                && (pulse.is_mute
                    || (pulse.has_been_quiet_for(QUIET, now) && awaited.contains(&slot))
                    || (pulse.has_been_quiet_for(FRESH_FOR, now) && surveyed.next().is_some()));
            if is_wanted {
                (pulse.checked_at, pulse.is_being_checked) = (Some(now), true);
                pulse.doubted_at.get_or_insert(now);
                started.push(slot);
            }
        }
        started
    }
}
