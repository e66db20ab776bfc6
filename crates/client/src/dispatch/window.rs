//! How many transfers one endpoint may hold (F4).
//!
//! Even a refusal costs a validator CPU, and a censor refuses nothing. So an endpoint is sent as
//! much as it brings receipts for. Nothing that another endpoint says or does narrows this window,
//! and it is never under one.

use std::time::Instant;

/// While nothing is refused, a full window triples with each round of receipts.
const RISE_PER_RECEIPT: usize = 2;

#[derive(Clone, Debug)]
pub(super) struct Window {
    pub held: usize,
    pub size: usize,
    narrowed_at: Option<Instant>,
}

impl Window {
    pub const INITIAL: Self = Self { held: 0, size: 16, narrowed_at: None };

    /// The endpoint has earned a receipt for what it was sent at `sent_at`.
    pub fn widen(&mut self, sent_at: Instant, is_busy: bool) {
        let size = self.size.max(self.held);
        // What it took before it refused shows no room for more.
        let rise = if is_busy && Some(sent_at) < self.narrowed_at { 0 } else { RISE_PER_RECEIPT };
        // A long light load proves no room for a heavy one.
        let next_round = (self.held + 1) * (1 + RISE_PER_RECEIPT);
        self.size = (size + rise).min(next_round.max(size));
    }

    /// Cuts it to what the endpoint holds.
    pub fn narrow(&mut self, now: Instant) {
        (self.size, self.narrowed_at) = (self.held.max(1), Some(now));
    }
}
