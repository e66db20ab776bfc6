//! The instructions of the batches that are stored and still to be executed.
//!
//! A batch is on the disk for several round trips before it is committed. Its transfers are read
//! and hashed then, while they are still in the processor's cache, and not while clients wait for
//! the block's results. This is only a short cut: whatever is not here is made from the store.

use lru::LruCache;
use parking_lot::Mutex;
use tidewater_ledger::Instruction;
use tidewater_protocol::{Batch, BatchDigest, Timestamp};

/// What an entry costs beside its instructions, so that tiny batches are bounded too.
const OVERHEAD_BYTES: usize = 128;
/// It may take this part of the size of the store's cache, on top of that.
pub(crate) const PARTS_OF_CACHE: usize = 4;

pub(crate) struct Upcoming {
    held: Mutex<Held>,
}

struct Held {
    /// Each with its expiry, in the order in which they came.
    batches: LruCache<BatchDigest, (Timestamp, Vec<Instruction>)>,
    used_bytes: usize,
    budget_bytes: usize,
}

impl Held {
    fn drop_oldest_while(&mut self, is_due: impl Fn(&Self, Timestamp) -> bool) {
        while self.batches.peek_lru().is_some_and(|(_, &(expiry, _))| is_due(self, expiry))
            && let Some((_, (_, oldest))) = self.batches.pop_lru()
        {
            self.used_bytes -= cost_bytes(&oldest);
        }
    }

    fn has_room_for(&self, size_bytes: usize) -> bool {
        self.used_bytes + size_bytes <= self.budget_bytes
    }
}

fn cost_bytes(instructions: &[Instruction]) -> usize {
    instructions.iter().map(Instruction::size_bytes).sum::<usize>() + OVERHEAD_BYTES
}

impl Upcoming {
    pub fn new(budget_bytes: usize) -> Self {
        let held = Held { batches: LruCache::unbounded(), used_bytes: 0, budget_bytes };
        Self { held: Mutex::new(held) }
    }

    pub fn resize(&self, budget_bytes: usize) {
        let mut held = self.held.lock();
        held.budget_bytes = budget_bytes;
        held.drop_oldest_while(|held, _| !held.has_room_for(0));
    }

    /// Takes note of a batch that is being written, if there is room. The oldest stay, since an
    /// executor that lags needs them first (D22).
    pub fn add(&self, batch: &Batch) {
        let least_bytes = batch.header().transfer_count as usize * size_of::<Instruction>();
        if !self.held.lock().has_room_for(least_bytes) {
            return;
        }
        let instructions = Instruction::all_of(batch);
        let (needed_bytes, mut held) = (cost_bytes(&instructions), self.held.lock());
        if held.has_room_for(needed_bytes)
            && held.batches.put(batch.digest(), (batch.header().expiry, instructions)).is_none()
        {
            held.used_bytes += needed_bytes;
        }
    }

    /// Drops what no block after one of this `timestamp` can name, such as batches that were fetched to
    /// repair old history.
    pub fn on_executed(&self, timestamp: Timestamp) {
        self.held.lock().drop_oldest_while(|_, expiry| expiry < timestamp);
    }

    /// Hands a batch's instructions out, once.
    pub fn take(&self, digest: &BatchDigest) -> Option<Vec<Instruction>> {
        let mut held = self.held.lock();
        let (_, instructions) = held.batches.pop(digest)?;
        held.used_bytes -= cost_bytes(&instructions);
        Some(instructions)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    #[test]
    fn the_oldest_that_fit_are_kept_until_they_expire_and_each_is_handed_out_once() {
        let network = TestNetwork::new(4);
        let batch =
            |amount, count| network.batch(0, START, &vec![network.transfer(0, 1, amount); count]);
        let upcoming = Upcoming::new(2 * cost_bytes(&Instruction::all_of(&batch(1, 3))));
        let [first, second, third, too_large] =
            [batch(1, 3), batch(2, 3), batch(3, 3), batch(4, 9)];
        [&too_large, &first, &first, &second, &third].into_iter().for_each(|it| upcoming.add(it));

        for kept in [&first, &second] {
            assert_eq!(upcoming.take(&kept.digest()), Some(Instruction::all_of(kept)));
        }
        for gone in [&second, &third, &too_large] {
            assert_eq!(upcoming.take(&gone.digest()), None);
        }
        assert_eq!(upcoming.held.lock().used_bytes, 0);
        upcoming.add(&first);
        upcoming.on_executed(first.header().expiry);
        assert_eq!(upcoming.held.lock().batches.len(), 1);
        upcoming.on_executed(Timestamp::NEVER);
        assert_eq!(upcoming.held.lock().used_bytes, 0);
        upcoming.add(&first);
        upcoming.resize(0);
        assert_eq!(upcoming.take(&first.digest()), None);
    }
}
