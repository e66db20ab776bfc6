//! What the client has learned about each endpoint, and whom it asks next.
//!
//! Traffic goes to the favourite. While that is failing, it is shared among a few
//! substitutes that have lately earned a receipt. If there are none it is scattered
//! among those that are alive, because neighbours tend to fail
//! together and scattering finds the good ones in a single round. The favourite
//! wins its place back with rare trial transfers, after a probation that grows
//! each time it lets us down.

use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use smallvec::SmallVec;

use super::pulse::Pulses;

/// How long a receipt vouches for the endpoint that earned it.
const PROOF_LIFETIME: Duration = Duration::from_secs(10);
/// After a failure, a proof that is this much older than the newest is void.
const STALE_PROOF_AGE: Duration = Duration::from_millis(500);
/// This many substitutes share the traffic. The bad ones among them all show at once, and when a
/// third of all clients move, no validator gets much more than its share.
const PANEL_SIZE: usize = 12;
/// The panel is closed after this, or it would keep trying validators that lose a few.
const PANEL_OPEN_FOR: Duration = Duration::from_millis(750);
/// While others are busy, an endpoint that has earned nothing is trusted with this many transfers.
const MOST_ON_TRUST: u32 = 16;
/// At most one transfer in this many is risked on a trial.
const TRANSFERS_PER_TRIAL: u32 = 200;
/// A client with few transfers risks one this often.
const TIME_PER_TRIAL: Duration = Duration::from_secs(60);
/// One that loses a tenth of its transfers passes this many trials 3 times in 100.
const TRIALS_AFTER_A_LOSS: u32 = 32;
const FIRST_PROBATION: Duration = Duration::from_secs(4);
/// Each strike makes the probation four times as long, up to this many.
const MOST_STRIKES: u32 = 4;
/// Strikes are forgotten after this long without one.
const GRUDGE: Duration = Duration::from_secs(900);
const RECONNECT_DELAY: Duration = Duration::from_millis(250);
/// A validator's request to stay away is honoured only this far: it may lie.
const LONGEST_REST: Duration = Duration::from_secs(5);
const LIAR_REST: Duration = Duration::from_secs(60);

/// An endpoint's index in the client's order of preference.
pub(crate) type Slot = usize;

#[derive(Clone, Debug)]
struct Standing {
    /// How many transfers in a row it must serve to make up for its last failure.
    owes: u32,
    proven_until: Instant,
    /// How many it has been sent since it last served or refused one.
    unanswered: u32,
    /// How often it has failed while it was trusted.
    strikes: u32,
    struck_at: Instant,
    next_trial_at: Instant,
    /// No transfer is sent again to it before this.
    rests_until: Instant,
    /// Whether the rest is the endpoint's own wish rather than a failure.
    is_busy: bool,
}

#[derive(Debug)]
pub(super) struct Roster {
    pub pulses: Pulses,
    standings: Vec<Standing>,
    /// The substitutes.
    panel: Vec<Slot>,
    panel_since: Instant,
    transfers_since_trial: u32,
    last_trial_at: Instant,
    rng: SmallRng,
}

impl Roster {
    pub fn new(endpoints: usize, seed: u64, now: Instant) -> Self {
        let unknown = Standing {
            owes: 0,
            proven_until: now,
            unanswered: 0,
            strikes: 0,
            struck_at: now,
            next_trial_at: now,
            rests_until: now,
            is_busy: false,
        };
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            pulses: Pulses::new(endpoints, &mut rng, now),
            standings: vec![unknown; endpoints],
            panel: Vec::new(),
            panel_since: now,
            transfers_since_trial: 0,
            last_trial_at: now,
            rng,
        }
    }

    /// Where a new transfer goes first. `None` while nobody can be reached.
    pub fn first_choice(&mut self, wanted: Option<Slot>, now: Instant) -> Option<Slot> {
        let favourite = wanted.unwrap_or(0);
        let is_trusted = self.standings[favourite].owes == 0;
        if self.is_free(favourite, now) && (is_trusted || self.try_out(favourite, now)) {
            return Some(favourite);
        }
        self.best(&[], now)
    }

    /// The best endpoint that is not among those `tried`, if any can be reached.
    pub fn best(&mut self, tried: &[Slot], now: Instant) -> Option<Slot> {
        self.substitute(tried, now).or_else(|| self.any(tried, now))
    }

    /// The same, but drawn at random, whatever is proven.
    ///
    /// The dead and the deaf never say "busy", so under overload they would be all that is left.
    /// A transfer rather waits for an endpoint that has lately answered and asks for a pause.
    pub fn any(&mut self, tried: &[Slot], now: Instant) -> Option<Slot> {
        self.pulses.want_survey();
        let (standings, pulses) = (&self.standings, &self.pulses);
        let doubts = |slot: Slot| (!pulses.is_fresh(slot, now), standings[slot].is_overdrawn(now));
        let drawbacks =
            |slot: &Slot| (pulses.is_mute(*slot), standings[*slot].owes > 0, doubts(*slot));
        let is_awake = |slot: &Slot| standings[*slot].rests_until <= now && !tried.contains(slot);
        let awake = (0..standings.len()).filter(is_awake);
        let fewest = awake.clone().map(|slot| drawbacks(&slot)).min()?;
        let slot = awake.filter(|slot| drawbacks(slot) == fewest).choose(&mut self.rng)?;
        let is_better = |it: Slot| {
            (pulses.is_fresh(it, now) && doubts(slot) != (false, false))
                || (standings[it].is_proven(now) && standings[slot].is_on_probation(now))
        };
        let is_worth_waiting_for = |it: Slot| self.is_busy(it, now) && is_better(it);
        (!(0..standings.len()).any(is_worth_waiting_for)).then_some(slot)
    }

    /// One of `slots` that is alive and not resting, whatever its record.
    pub fn draw_among(&mut self, slots: impl Iterator<Item = Slot>, now: Instant) -> Option<Slot> {
        self.pulses.want_survey();
        let is_fitting = |slot: &Slot| self.is_free(*slot, now) && self.pulses.is_fresh(*slot, now);
        let fitting: Vec<Slot> = slots.filter(is_fitting).collect();
        fitting.into_iter().choose(&mut self.rng)
    }

    pub fn is_free(&self, slot: Slot, now: Instant) -> bool {
        self.standings[slot].rests_until <= now && !self.pulses.is_mute(slot)
    }

    fn is_busy(&self, slot: Slot, now: Instant) -> bool {
        let standing = &self.standings[slot];
        standing.is_busy && now < standing.rests_until && !self.pulses.is_mute(slot)
    }

    fn substitute(&mut self, tried: &[Slot], now: Instant) -> Option<Slot> {
        self.renew_panel(now);
        let is_fitting = |slot: &Slot| self.is_free(*slot, now) && !tried.contains(slot);
        let fitting: SmallVec<[Slot; PANEL_SIZE]> =
            self.panel.iter().copied().filter(is_fitting).collect();
        fitting.into_iter().choose(&mut self.rng)
    }

    fn renew_panel(&mut self, now: Instant) {
        self.panel.retain(|slot| self.standings[*slot].is_proven(now));
        if self.panel.is_empty() {
            self.panel_since = now;
        }
        if self.panel.len() < PANEL_SIZE && now - self.panel_since < PANEL_OPEN_FOR {
            let proven = (0..self.standings.len()).filter(|it| self.standings[*it].is_proven(now));
            let newcomer = proven.filter(|slot| !self.panel.contains(slot)).choose(&mut self.rng);
            self.panel.extend(newcomer);
        }
    }

    fn try_out(&mut self, slot: Slot, now: Instant) -> bool {
        self.transfers_since_trial = self.transfers_since_trial.saturating_add(1);
        let can_afford = self.transfers_since_trial >= TRANSFERS_PER_TRIAL
            || now - self.last_trial_at >= TIME_PER_TRIAL;
        let is_due = can_afford && self.standings[slot].next_trial_at <= now;
        if is_due {
            (self.transfers_since_trial, self.last_trial_at) = (0, now);
        }
        is_due
    }

    pub fn sent(&mut self, slot: Slot) {
        self.standings[slot].unanswered = self.standings[slot].unanswered.saturating_add(1);
    }

    /// The endpoint got a transfer at `sent_at`, and it settled in good time.
    pub fn served(&mut self, slot: Slot, sent_at: Instant, now: Instant) {
        let standing = &mut self.standings[slot];
        if sent_at >= standing.struck_at {
            standing.owes = standing.owes.saturating_sub(1);
            (standing.proven_until, standing.unanswered) = (now + PROOF_LIFETIME, 0);
        }
    }

    /// The endpoint lost transfers, or was much slower than the others.
    pub fn strike(&mut self, slot: Slot, now: Instant) {
        if self.standings[slot].owes == 0 {
            self.forget_stale_proofs();
        }
        self.standings[slot].strike(TRIALS_AFTER_A_LOSS, now);
    }

    /// Whatever has hit one endpoint may have hit others since they last served.
    fn forget_stale_proofs(&mut self) {
        let newest = self.standings.iter().map(|standing| standing.proven_until).max();
        for standing in &mut self.standings {
            if Some(standing.proven_until + STALE_PROOF_AGE) < newest {
                standing.proven_until = standing.struck_at;
            }
        }
    }

    /// A closed connection is an honest way to fail, and is soon made up for.
    pub fn disconnected(&mut self, slot: Slot, now: Instant) {
        self.standings[slot].strike(1, now);
        self.standings[slot].rest(now + RECONNECT_DELAY, false);
    }

    pub fn lied(&mut self, slot: Slot, now: Instant) {
        self.strike(slot, now);
        self.standings[slot].rest(now + LIAR_REST, false);
    }

    /// Returns when the wait ends.
    pub fn asked_to_wait(&mut self, slot: Slot, wait: Duration, now: Instant) -> Instant {
        let until = now + wait.min(LONGEST_REST);
        self.standings[slot].rest(until, true);
        until
    }
}

impl Standing {
    fn is_proven(&self, now: Instant) -> bool {
        self.owes == 0 && self.proven_until > now
    }

    fn is_overdrawn(&self, now: Instant) -> bool {
        self.unanswered >= MOST_ON_TRUST && !self.is_proven(now)
    }

    fn is_on_probation(&self, now: Instant) -> bool {
        self.owes > 0 && now < self.next_trial_at
    }

    fn strike(&mut self, trials: u32, now: Instant) {
        if self.owes == 0 {
            let earlier = if now - self.struck_at < GRUDGE { self.strikes } else { 0 };
            self.strikes = (earlier + 1).min(MOST_STRIKES);
        }
        self.owes = self.owes.max(trials);
        self.struck_at = now;
        self.next_trial_at = now + FIRST_PROBATION * 4_u32.pow(self.strikes - 1);
    }

    fn rest(&mut self, until: Instant, is_busy: bool) {
        self.rests_until = self.rests_until.max(until);
        (self.is_busy, self.unanswered) = (is_busy, 0);
    }
}
