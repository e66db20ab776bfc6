//! How many transfers one endpoint may hold (F4).
//!
//! Even a refusal costs a validator CPU, and a censor refuses nothing. So an endpoint is sent as
//! much as it brings receipts for. Nothing that another endpoint says or does narrows this window,
//! and it is never under one.

use std::time::Instant;

/// While nothing is refused, a full window triples with each round of receipts.
const RISE_PER_RECEIPT: usize = 2;
/// For a busy endpoint that holds only while its window is this small. Otherwise it grows by a
/// quarter, since most of a larger rise would be refused.
const SMALL: usize = 64;
const RECEIPTS_PER_CAREFUL_RISE: usize = 4;

#[derive(Clone, Debug)]
pub(super) struct Window {
    pub held: usize,
    pub size: usize,
    receipts: usize,
    narrowed_at: Option<Instant>,
}

impl Window {
    pub const INITIAL: Self = Self { held: 0, size: 16, receipts: 0, narrowed_at: None };

    /// The endpoint has earned a receipt for what it was sent at `sent_at`.
    pub fn widen(&mut self, sent_at: Instant, is_busy: bool) {
        self.receipts = self.receipts.wrapping_add(1);
        let size = self.size.max(self.held);
        let rise = match is_busy {
            // What it took before it refused shows no room for more.
            true if Some(sent_at) < self.narrowed_at => 0,
            true if size >= SMALL => {
                usize::from(self.receipts.is_multiple_of(RECEIPTS_PER_CAREFUL_RISE))
            }
            _ => RISE_PER_RECEIPT,
        };
        // A long light load proves no room for a heavy one.
        let next_round = (self.held + 1) * (1 + RISE_PER_RECEIPT);
        self.size = (size + rise).min(next_round.max(size));
    }

    /// Cuts it to what the endpoint holds.
    pub fn narrow(&mut self, now: Instant) {
        (self.size, self.narrowed_at) = (self.held.max(1), Some(now));
    }
}
