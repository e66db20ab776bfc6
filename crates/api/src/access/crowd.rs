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
        match self.0.values().max_by_key(|(held, _)| held[stock as usize]) {
            Some((most, eviction)) if most[stock as usize] > own + wanted => {
                eviction.notify_waiters();
                wanted.min(free)
            }
            _ => open,
        }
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
