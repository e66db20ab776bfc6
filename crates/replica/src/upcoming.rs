//! The instructions of the batches that are stored and still to be executed.
//!
//! A batch is on the disk for several round trips before it is committed. Its transfers are read
//! and hashed then, while they are still in the processor's cache, and not while clients wait for
//! the block's results. This is only a short cut: whatever is not here is made from the store.

use lru::LruCache;
use parking_lot::Mutex;
use tidewater_ledger::Instruction;
use tidewater_protocol::{Batch, BatchDigest};

/// What an entry costs beside its instructions, so that tiny batches are bounded too.
const OVERHEAD_BYTES: usize = 128;
/// It may take this part of the size of the store's cache, on top of that.
pub(crate) const PARTS_OF_CACHE: usize = 4;

pub(crate) struct Upcoming {
    held: Mutex<Held>,
}

struct Held {
    batches: LruCache<BatchDigest, Vec<Instruction>>,
    used_bytes: usize,
    budget_bytes: usize,
}

impl Held {
    fn trim(&mut self) {
        while self.used_bytes > self.budget_bytes
            && let Some((_, oldest)) = self.batches.pop_lru()
        {
            self.used_bytes -= cost_bytes(&oldest);
        }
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
        held.trim();
    }

    /// Takes note of a batch that has just been synced. The oldest make way, since some are never
    /// asked for: for example, those that are fetched to repair old history.
    pub fn add(&self, batch: &Batch) {
        let instructions = Instruction::all_of(batch);
        let needed_bytes = cost_bytes(&instructions);
        let mut held = self.held.lock();
        if needed_bytes > held.budget_bytes {
            return;
        }
        if held.batches.put(batch.digest(), instructions).is_none() {
            held.used_bytes += needed_bytes;
        }
        held.trim();
    }

    /// Hands a batch's instructions out, once.
    pub fn take(&self, digest: &BatchDigest) -> Option<Vec<Instruction>> {
        let mut held = self.held.lock();
        let instructions = held.batches.pop(digest)?;
        held.used_bytes -= cost_bytes(&instructions);
        Some(instructions)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    #[test]
    fn the_newest_that_fit_are_kept_and_each_is_handed_out_once() {
        let network = TestNetwork::new(4);
        let batch =
            |amount, count| network.batch(0, START, &vec![network.transfer(0, 1, amount); count]);
        let upcoming = Upcoming::new(2 * cost_bytes(&Instruction::all_of(&batch(1, 3))));
        let [first, second, third, too_large] =
            [batch(1, 3), batch(2, 3), batch(3, 3), batch(4, 9)];
        [&first, &second, &third, &third, &too_large].into_iter().for_each(|it| upcoming.add(it));

        for kept in [&second, &third] {
            assert_eq!(upcoming.take(&kept.digest()), Some(Instruction::all_of(kept)));
        }
        for gone in [&first, &second, &too_large] {
            assert_eq!(upcoming.take(&gone.digest()), None);
        }
        assert_eq!(upcoming.held.lock().used_bytes, 0);
        upcoming.add(&first);
        upcoming.resize(0);
        assert_eq!(upcoming.take(&first.digest()), None);
    }
}
