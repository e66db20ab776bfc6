//! The batches that are likely to be asked for next, within a budget of bytes.

use lru::LruCache;
use parking_lot::Mutex;
use tidewater_protocol::{Batch, BatchDigest};

/// What an entry costs beside its payload, so that tiny batches are bounded too.
const OVERHEAD_BYTES: usize = 256;
/// The most for batches that a chunk has, which slow peers and clients still ask for: about a second.
const MOST_SPENT_BYTES: usize = 128 << 20;
/// The same for those that were read from the disk.
const MOST_READ_BYTES: usize = 64 << 20;

/// Batches just written are about to be executed, and then copied to a chunk. They have a budget of
/// their own, so that a peer or a client reading old history cannot push them out. Only a backlog
/// fills it: to read that from the disk would slow a validator just when it is late.
pub struct BatchCache {
    written: Mutex<Written>,
    read: Mutex<Shelf>,
}

struct Written {
    awaited: Shelf,
    /// These have what the others leave of the budget.
    spent: Shelf,
}

impl Written {
    fn trim(&mut self) {
        let left_bytes = self.awaited.budget_bytes - self.awaited.used_bytes;
        self.spent.resize(left_bytes.min(MOST_SPENT_BYTES));
    }
}

impl BatchCache {
    pub fn new(budget_bytes: usize) -> Self {
        let written = Written { awaited: Shelf::new(), spent: Shelf::new() };
        let cache = Self { written: written.into(), read: Shelf::new().into() };
        cache.resize(budget_bytes);
        cache
    }

    pub fn resize(&self, budget_bytes: usize) {
        let read_bytes = MOST_READ_BYTES.min(budget_bytes / 4);
        self.read.lock().resize(read_bytes);
        let mut written = self.written.lock();
        written.awaited.resize(budget_bytes - read_bytes);
        written.trim();
    }

    pub fn get(&self, digest: &BatchDigest) -> Option<Batch> {
        let written = {
            let Written { awaited, spent } = &*self.written.lock();
            awaited.batches.peek(digest).or_else(|| spent.batches.peek(digest)).cloned()
        };
        written.or_else(|| self.read.lock().batches.get(digest).cloned())
    }

    pub fn fill(&self) -> f64 {
        let Shelf { used_bytes, budget_bytes, .. } = self.written.lock().awaited;
        (used_bytes + 1) as f64 / budget_bytes as f64
    }

    pub fn add_written(&self, batch: &Batch) {
        let mut written = self.written.lock();
        written.awaited.add(batch);
        written.trim();
    }

    pub fn spend(&self, digest: &BatchDigest) {
        let mut written = self.written.lock();
        if let Some(batch) = written.awaited.remove(digest) {
            written.trim();
            written.spent.add(&batch);
        }
    }

    pub fn add_read(&self, batch: &Batch) {
        self.read.lock().add(batch);
    }

    pub fn remove(&self, digest: &BatchDigest) {
        self.read.lock().remove(digest);
        let mut written = self.written.lock();
        written.awaited.remove(digest);
        written.spent.remove(digest);
    }
}

struct Shelf {
    batches: LruCache<BatchDigest, Batch>,
    used_bytes: usize,
    budget_bytes: usize,
}

fn cost_bytes(batch: &Batch) -> usize {
    batch.held_bytes() + OVERHEAD_BYTES
}

impl Shelf {
    fn new() -> Self {
        Self { batches: LruCache::unbounded(), used_bytes: 0, budget_bytes: 0 }
    }

    fn resize(&mut self, budget_bytes: usize) {
        self.budget_bytes = budget_bytes;
        self.trim();
    }

    fn add(&mut self, batch: &Batch) {
        if self.batches.put(batch.digest(), batch.clone()).is_none() {
            self.used_bytes += cost_bytes(batch);
        }
        self.trim();
    }

    fn trim(&mut self) {
        while self.used_bytes > self.budget_bytes
            && let Some((_, oldest)) = self.batches.pop_lru()
        {
            self.used_bytes -= cost_bytes(&oldest);
        }
    }

    fn remove(&mut self, digest: &BatchDigest) -> Option<Batch> {
        self.batches.pop(digest).inspect(|batch| self.used_bytes -= cost_bytes(batch))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    #[test]
    fn a_batch_that_a_chunk_has_makes_way_before_an_older_one_that_is_awaited() {
        let network = TestNetwork::new(4);
        let batches =
            [1, 2, 3, 4, 5].map(|it| network.batch(0, START, &[network.transfer(0, 1, it)]));
        let cache = BatchCache::new(4 * cost_bytes(&batches[0]));
        let held = || batches.each_ref().map(|it| cache.get(&it.digest()).is_some());
        batches[..3].iter().for_each(|it| cache.add_written(it));
        cache.spend(&batches[1].digest());
        assert_eq!(held(), [true, true, true, false, false]);
        cache.add_written(&batches[3]);
        assert_eq!(held(), [true, false, true, true, false]);
        cache.add_written(&batches[4]);
        assert_eq!(held(), [false, false, true, true, true]);
    }
}
