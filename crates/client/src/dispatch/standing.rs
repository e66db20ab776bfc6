//! What one endpoint has done for this client, and to it.

use std::time::{Duration, Instant};

use tidewater_rpc::{Reason, Refusal};

use super::window::Window;

/// How long a receipt vouches for the endpoint that earned it.
const PROOF_LIFETIME: Duration = Duration::from_secs(10);
/// One that loses a tenth of its transfers passes this many trials 3 times in 100.
const TRIALS_AFTER_A_LOSS: u32 = 32;
/// To close the connection or say "behind" is an honest way to fail, and is soon made up for.
const TRIALS_AFTER_AN_OUTAGE: u32 = 1;
const FIRST_PROBATION: Duration = Duration::from_secs(4);
/// Each strike makes the probation four times as long, up to this many.
const MOST_STRIKES: u32 = 4;
/// Strikes are forgotten after this long without one.
const GRUDGE: Duration = Duration::from_secs(900);

const RECONNECT_DELAY: Duration = Duration::from_millis(250);
/// A validator's request to stay away is honoured only this far: it may lie.
const LONGEST_ASKED_REST: Duration = Duration::from_secs(5);
const LIAR_REST: Duration = Duration::from_secs(60);
/// An endpoint that takes nothing at all is left alone for a quarter of the time that this has lasted.
const LEAST_BACK_OFF: Duration = Duration::from_millis(50);
const LONGEST_BACK_OFF: Duration = Duration::from_millis(800);

/// From best to worst. It orders the endpoints that have room, and shuts none out (C3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Repute {
    Proven,
    Unknown,
    Failed,
}

/// What a receipt says of the endpoint that got the transfer last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Credit {
    /// It came in good time, and nobody else had the transfer.
    Certain,
    /// It came in good time, but an older copy may have earned it. That makes up only for an outage.
    Likely,
    /// It came late, or others got the transfer at the same time.
    Doubtful,
}

#[derive(Clone, Debug)]
pub(super) struct Standing {
    pub window: Window,
    pub proven_until: Instant,
    /// How many transfers in a row it must serve to make up for its last failure.
    owes: u32,
    /// How often it has failed while it was trusted.
    strikes: u32,
    struck_at: Instant,
    rests_until: Instant,
    /// When it first refused or lost all that it had, unless it has served since.
    fruitless_since: Option<Instant>,
}

impl Standing {
    pub fn new(now: Instant) -> Self {
        Self {
            window: Window::default(),
            proven_until: now,
            owes: 0,
            strikes: 0,
            struck_at: now,
            rests_until: now,
            fruitless_since: None,
        }
    }

    pub fn repute(&self, now: Instant) -> Repute {
        match self.owes {
            0 if now < self.proven_until => Repute::Proven,
            0 => Repute::Unknown,
            _ => Repute::Failed,
        }
    }

    pub fn is_resting(&self, now: Instant) -> bool {
        now < self.rests_until
    }

    pub fn awake_for(&self, now: Instant) -> Duration {
        now - self.rests_until
    }

    pub fn is_on_probation(&self, now: Instant) -> bool {
        self.owes > 0 && now - self.struck_at < FIRST_PROBATION * 4_u32.pow(self.strikes - 1)
    }

    /// The endpoint got a transfer at `sent_at`, and it has settled.
    pub fn served(&mut self, sent_at: Instant, credit: Credit, now: Instant) {
        self.window.widen(sent_at, now);
        self.fruitless_since = None;
        if credit == Credit::Doubtful || sent_at < self.struck_at {
            return;
        }
        self.proven_until = now + PROOF_LIFETIME;
        if credit == Credit::Certain || self.owes <= TRIALS_AFTER_AN_OUTAGE {
            self.owes = self.owes.saturating_sub(1);
        }
        if self.owes == 0 {
            self.window.lift_unless_busy(now);
        }
    }

    /// It has refused a transfer for a reason of timing.
    pub fn refused(&mut self, refusal: Refusal, now: Instant) {
        if refusal.reason == Reason::Behind {
            self.strike(TRIALS_AFTER_AN_OUTAGE, now);
            self.window.narrow_for_loss(now);
        } else {
            self.window.narrow_for_refusal(now);
        }
        self.rest(refusal.retry_after.min(LONGEST_ASKED_REST), now);
    }

    /// It works through its queue, only much slower than the others.
    pub fn was_slow(&mut self, now: Instant) {
        self.strike(TRIALS_AFTER_A_LOSS, now);
        self.window.hold_back(now);
    }

    /// It has lost transfers, or called a sound one invalid.
    pub fn let_down(&mut self, now: Instant) {
        self.fail(TRIALS_AFTER_A_LOSS, Duration::ZERO, now);
    }

    pub fn disconnected(&mut self, now: Instant) {
        self.fail(TRIALS_AFTER_AN_OUTAGE, RECONNECT_DELAY, now);
    }

    pub fn lied(&mut self, now: Instant) {
        self.fail(TRIALS_AFTER_A_LOSS, LIAR_REST, now);
    }

    fn fail(&mut self, trials: u32, rest: Duration, now: Instant) {
        self.strike(trials, now);
        self.window.narrow_for_loss(now);
        self.rest(rest, now);
    }

    fn strike(&mut self, trials: u32, now: Instant) {
        if self.owes == 0 {
            let earlier = if now - self.struck_at < GRUDGE { self.strikes } else { 0 };
            self.strikes = (earlier + 1).min(MOST_STRIKES);
        }
        self.owes = self.owes.max(trials);
        self.struck_at = now;
    }

    fn rest(&mut self, at_least: Duration, now: Instant) {
        if self.window.is_empty() {
            let lasted = now - *self.fruitless_since.get_or_insert(now);
            let back_off = (lasted / 4).clamp(LEAST_BACK_OFF, LONGEST_BACK_OFF);
            self.rests_until = self.rests_until.max(now + back_off);
        }
        self.rests_until = self.rests_until.max(now + at_least);
    }
}
