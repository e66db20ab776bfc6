//! Who holds how much of what all strangers share.
//!
//! The last eighth of each stock is kept for newcomers. Whoever needs some of it has the stranger
//! with the most turned out, which frees it again. So nobody keeps room just by having come first.

use std::collections::HashMap;
use std::sync::Arc;

use tokio::sync::Notify;

use super::Account;
use super::quota::{Held, Stock};
use crate::ClientId;

/// One of this many parts of each stock is kept for newcomers.
const PARTS: usize = 8;

/// The strangers that hold anything, each with what ends its connections.
#[derive(Debug, Default)]
pub(super) struct Crowd(HashMap<ClientId, (Held, Arc<Notify>)>);

impl Crowd {
    /// How much of `wanted` the stranger may take, if `free` of `limit` is left.
    pub fn make_room(
        &self,
        stranger: &Account,
        (stock, wanted): (Stock, usize),
        (free, limit): (usize, usize),
    ) -> usize {
        let open = free.saturating_sub(limit / PARTS);
        if wanted <= open {
            return wanted;
        }
        let own = self.0.get(&stranger.id).map_or(0, |(held, _)| held[stock as usize]);
        let holders = self.0.values().map(|(held, eviction)| (held[stock as usize], eviction));
        let Some((most, eviction)) = holders.max_by_key(|(held, _)| *held) else { return open };
        let granted = match stock {
            _ if most > own + wanted => wanted,
            // A part is of use here, or a large request would never get in.
            Stock::TransfersInFlight => (most / 2).saturating_sub(own),
            Stock::Calls | Stock::Bytes => 0,
        };
        if granted <= open {
            return open;
        }
        eviction.notify_waiters();
        granted.min(free)
    }

    pub fn change(&mut self, stranger: &Account, change: impl FnOnce(&mut Held)) {
        let new = || (Held::default(), stranger.eviction.clone());
        let (held, _) = self.0.entry(stranger.id).or_insert_with(new);
        change(held);
        if *held == Held::default() {
            self.0.remove(&stranger.id);
        }
    }
}
