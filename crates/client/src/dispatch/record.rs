//! What one endpoint has done for this client, and to it (F5).

use std::time::{Duration, Instant};

use tidewater_rpc::{Reason, Refusal};

use super::window::Window;
use super::{CAUTION, MARGIN, MIN_TIMEOUT, ROUND, TICK};

/// One that fails again within this time of its return is ejected for twice as long, up to this.
const LONGEST_EJECTION: Duration = Duration::from_secs(64);

/// What last became of a transfer that an endpoint alone could bring back. The least is the best.
///
/// It does not lapse: with slow blocks, each new try of a censor costs a good part of a deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    Delivered,
    Untried,
    Lost,
}

#[derive(Clone, Debug)]
pub(super) struct Record {
    pub standing: Standing,
    pub window: Window,
    /// It gets nothing before this.
    pub backoff_until: Instant,
    /// Whether its oldest transfer is late.
    pub is_stuck: bool,
    /// Whether its latest refusal was "behind".
    pub was_behind: bool,
    served_at: Option<Instant>,
    busy_until: Instant,
    /// Before this it gets only what no other has room for.
    ejected_until: Instant,
    ejection: Duration,
    /// It has lost transfers, and its window binds until this.
    doubted_until: Instant,
    /// When it first refused or lost all that it had, unless it has served since.
    fruitless_since: Option<Instant>,
}

impl Record {
    pub fn new(now: Instant) -> Self {
        Self {
            standing: Standing::Untried,
            window: Window::INITIAL,
            backoff_until: now,
            is_stuck: false,
            was_behind: false,
            served_at: None,
            busy_until: now,
            ejected_until: now,
            ejection: Duration::ZERO,
            doubted_until: now,
            fruitless_since: None,
        }
    }

    pub fn is_ejected(&self, now: Instant) -> bool {
        now < self.ejected_until
    }

    /// Whether it has just earned a receipt.
    pub fn is_proven(&self, now: Instant) -> bool {
        self.has_served_within(ROUND, now)
    }

    pub fn has_served_within(&self, time: Duration, now: Instant) -> bool {
        self.served_at.is_some_and(|at| now < at + time)
    }

    pub fn is_busy(&self, now: Instant) -> bool {
        now < self.busy_until
    }

    pub fn takes_little(&self) -> bool {
        self.window.held < Window::INITIAL.size
    }

    /// Whether it is ejected, or has lost transfers and has yet to earn room for one more.
    pub fn is_suspect(&self, now: Instant) -> bool {
        self.is_ejected(now) || (now < self.doubted_until && self.window.held >= self.window.size)
    }

    /// One that has lately neither refused nor failed may exceed its window, up to `on_trust`.
    pub fn has_room(&self, on_trust: usize, now: Instant) -> bool {
        let is_trusted = self.doubted_until <= now && !self.is_busy(now);
        self.window.held < self.window.size || (is_trusted && self.window.held < on_trust)
    }

    /// It has earned a receipt for what it was sent at `sent_at`.
    pub fn served(&mut self, sent_at: Instant, now: Instant) {
        self.window.widen(sent_at, self.is_busy(now));
        (self.served_at, self.fruitless_since) = (Some(now), None);
    }

    /// It has refused a transfer for a reason of timing.
    pub fn refused(&mut self, refusal: Refusal, now: Instant) {
        self.was_behind = refusal.reason == Reason::Behind;
        if self.was_behind {
            self.eject(ROUND, now);
        }
        self.window.narrow(now);
        self.busy_until = now + CAUTION;
        // It may lie, so its request to stay away is honoured only so far.
        self.back_off(refusal.retry_after.min(MARGIN), now);
    }

    /// It works through its queue, only much slower than the others. It keeps what it has.
    pub fn was_slow(&mut self, now: Instant) {
        self.standing = Standing::Lost;
        self.eject(CAUTION, now);
    }

    /// It has lost transfers, or called a sound one invalid.
    pub fn lost(&mut self, now: Instant) {
        self.was_slow(now);
        self.window.narrow(now);
        self.doubted_until = self.ejected_until + CAUTION;
        self.back_off(Duration::ZERO, now);
    }

    pub fn disconnected(&mut self, now: Instant) {
        self.eject(ROUND, now);
        self.back_off(MIN_TIMEOUT / 2, now);
    }

    pub fn lied(&mut self, now: Instant) {
        self.lost(now);
        self.back_off(LONGEST_EJECTION, now);
    }

    fn eject(&mut self, at_least: Duration, now: Instant) {
        let longer = match now.checked_duration_since(self.ejected_until) {
            None => self.ejection,
            Some(since) if since < LONGEST_EJECTION => 2 * self.ejection,
            Some(_) => Duration::ZERO,
        };
        self.ejection = longer.clamp(at_least, LONGEST_EJECTION);
        self.ejected_until = now + self.ejection;
    }

    /// One that takes nothing at all is left alone for a quarter of the time that this has lasted.
    fn back_off(&mut self, at_least: Duration, now: Instant) {
        let mut backoff = at_least;
        if self.window.held == 0 {
            let lasted = now - *self.fruitless_since.get_or_insert(now);
            backoff = backoff.max((lasted / 4).clamp(TICK, ROUND));
        }
        self.backoff_until = self.backoff_until.max(now + backoff);
    }
}
