//! Who holds how much of what all strangers share.
//!
//! The last eighth of each stock is kept for newcomers. Whoever needs some of it has the stranger
//! with the most turned out, which frees it again. So nobody keeps room just by having come first.
//!
//! Of memory, only what a stranger has held for a while counts in that. Otherwise a page would be the
//! first to go among many small holders, before its client could take it.

use std::collections::{BinaryHeap, HashMap};
use std::sync::Arc;

use tokio::sync::Notify;

use super::Account;
use super::quota::{Held, Stock};
use crate::ClientId;

/// One of this many parts of each stock is kept for newcomers.
const PARTS: usize = 8;
/// A generation ends when one of this many parts of the memory has been handed out. Bytes are new for
/// up to two generations, so at most half of the memory is.
const GENERATIONS: usize = 4;
/// Nobody is turned out for a stranger that would hold more than one of this many parts of the memory,
/// unless it holds still more.
const LARGEST_CLAIM_PARTS: usize = 16;

/// The strangers that hold anything.
#[derive(Debug)]
pub(super) struct Crowd {
    holders: HashMap<ClientId, Holder>,
    generation_bytes: u64,
    handed_out_bytes: u64,
}

#[derive(Debug)]
struct Holder {
    held: Held,
    /// Ends its connections.
    eviction: Arc<Notify>,
    /// For an even and an odd generation, which it was, and the memory that it took then.
    gains: [(u64, usize); 2],
}

impl Crowd {
    pub fn new(limit_bytes: usize) -> Self {
        let generation_bytes = (limit_bytes / GENERATIONS) as u64;
        Self { holders: HashMap::new(), generation_bytes, handed_out_bytes: 0 }
    }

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
        let own = self.holders.get(&stranger.id).map_or(0, |it| it.held[stock as usize]);
        if matches!(stock, Stock::Bytes)
            && wanted <= free
            && own + wanted <= limit / LARGEST_CLAIM_PARTS
        {
            let is_freed =
                self.free_old_bytes(stranger, own + wanted, wanted + limit / PARTS - free);
            return if is_freed { wanted } else { open };
        }
        let counted = |holder: &Holder| match stock {
            Stock::Bytes => self.old_bytes(holder),
            _ => holder.held[stock as usize],
        };
        let holders = self.holders.values().map(|it| (counted(it), &it.eviction));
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

    /// Turns out those with the most old memory, if they have more than the stranger, until `lacking_bytes`
    /// will be free. Says whether there were any.
    fn free_old_bytes(&self, stranger: &Account, claim_bytes: usize, lacking_bytes: usize) -> bool {
        let own = self.holders.get(&stranger.id).map_or(0, |it| self.old_bytes(it));
        let ranks = self.holders.iter().map(|(id, holder)| (self.old_bytes(holder), id));
        let (mut ranks, mut freed_bytes) =
            (BinaryHeap::from_iter(ranks.filter(|it| it.0 > own)), 0);
        while freed_bytes < lacking_bytes
            && let Some((_, id)) = ranks.pop()
            // To replace one holding by its equal would only waste the work that is done.
            && self.holders[id].held[Stock::Bytes as usize] != claim_bytes
        {
            freed_bytes += self.holders[id].held[Stock::Bytes as usize];
            self.holders[id].eviction.notify_waiters();
        }
        freed_bytes > 0
    }

    fn generation(&self) -> u64 {
        self.handed_out_bytes / self.generation_bytes
    }

    fn old_bytes(&self, holder: &Holder) -> usize {
        let new = holder.gains.iter().filter(|(generation, _)| generation + 1 >= self.generation());
        holder.held[Stock::Bytes as usize].saturating_sub(new.map(|(_, bytes)| bytes).sum())
    }

    pub fn change(&mut self, stranger: &Account, change: impl FnOnce(&mut Held)) {
        let generation = self.generation();
        let new = || Holder {
            held: Held::default(),
            eviction: stranger.eviction.clone(),
            gains: Default::default(),
        };
        let Holder { held, gains, .. } = self.holders.entry(stranger.id).or_insert_with(new);
        let before = held[Stock::Bytes as usize];
        change(held);
        let gained_bytes = held[Stock::Bytes as usize].saturating_sub(before);
        let gain = &mut gains[generation as usize % 2];
        *gain = (generation, gained_bytes + if gain.0 == generation { gain.1 } else { 0 });
        self.handed_out_bytes += gained_bytes as u64;
        if *held == Held::default() {
            self.holders.remove(&stranger.id);
        }
    }
}
