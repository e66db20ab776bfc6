//! How many transfers one endpoint may hold (C2).
//!
//! Even a refusal costs a validator CPU, and a censor refuses nothing. So once an endpoint has
//! refused or failed, it is sent only as much as it brings receipts for. Nothing that another
//! endpoint says or does changes this window, and it is never under one.

use std::time::{Duration, Instant};

/// While nothing is refused, a full window triples with each round of receipts.
const RISE_PER_RECEIPT: usize = 2;
/// For one that has lately been busy that holds only while it is this small. Otherwise it grows by a
/// quarter, since most of a larger rise would be refused.
const SMALL: usize = 64;
const RECEIPTS_PER_CAREFUL_RISE: usize = 4;
/// The first loss leaves at least this window, and each further one a quarter of the last.
const AFTER_A_LOSS: usize = 16;
/// An endpoint that has been busy keeps a limit for this long.
const BUSY_MEMORY: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub(super) struct Window {
    held: usize,
    receipts: usize,
    earned: usize,
    /// `None` while nothing has shown that there is one.
    limit: Option<usize>,
    narrowed_at: Option<Instant>,
    busy_at: Option<Instant>,
}

impl Window {
    /// `on_trust` stands in for a limit that is not known.
    pub fn has_room(&self, on_trust: usize) -> bool {
        self.held < self.limit.unwrap_or(on_trust)
    }

    /// Whether its limit comes from having been busy, and is exceeded by less than `extra`.
    pub fn may_stretch(&self, extra: usize, now: Instant) -> bool {
        self.was_busy_within(BUSY_MEMORY, now)
            && self.limit.is_some_and(|limit| self.held < limit + extra)
    }

    pub fn was_busy_within(&self, time: Duration, now: Instant) -> bool {
        self.busy_at.is_some_and(|at| now - at < time)
    }

    /// How much it would have gained by its receipts, had it had a limit. That is at most one
    /// round's growth on what it held at its last, since a long light load proves no room for more.
    pub fn earned(&self) -> usize {
        self.earned
    }

    pub fn is_empty(&self) -> bool {
        self.held == 0
    }

    pub fn add(&mut self) {
        self.held += 1;
    }

    pub fn remove(&mut self) {
        self.held -= 1;
    }

    /// The endpoint has earned a receipt for what it was sent at `sent_at`.
    pub fn widen(&mut self, sent_at: Instant, now: Instant) {
        self.receipts = self.receipts.saturating_add(1);
        let next_round = (self.held + 1) * (1 + RISE_PER_RECEIPT);
        self.earned = next_round.min(self.earned + RISE_PER_RECEIPT);
        let Some(limit) = self.limit.map(|limit| limit.max(self.held)) else { return };
        let is_near_its_end = limit >= SMALL && self.was_busy_within(BUSY_MEMORY, now);
        let rise = match is_near_its_end {
            _ if Some(sent_at) < self.narrowed_at => 0,
            true => usize::from(self.receipts.is_multiple_of(RECEIPTS_PER_CAREFUL_RISE)),
            false => RISE_PER_RECEIPT,
        };
        self.limit = Some(limit + rise);
    }

    /// The endpoint is trusted again.
    pub fn lift_unless_busy(&mut self, now: Instant) {
        if !self.was_busy_within(BUSY_MEMORY, now) {
            self.limit = None;
        }
    }

    pub fn narrow_for_refusal(&mut self, now: Instant) {
        self.limit = Some(self.held.max(1));
        (self.narrowed_at, self.busy_at) = (Some(now), Some(now));
    }

    pub fn narrow_for_loss(&mut self, now: Instant) {
        let limit = self.limit.unwrap_or(usize::MAX);
        self.limit = Some(limit.min(self.held).max((limit / 4).clamp(1, AFTER_A_LOSS)));
        // Losses may trickle in for good, and must not void every receipt in between.
        if limit == usize::MAX {
            self.narrowed_at = Some(now);
        }
    }

    /// The endpoint is slow. When all are busy it is still needed, so it keeps what it has.
    pub fn hold_back(&mut self, now: Instant) {
        self.limit.get_or_insert(self.held.max(AFTER_A_LOSS));
        self.narrowed_at = Some(now);
    }
}
