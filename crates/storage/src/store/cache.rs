//! The batches that are likely to be asked for next, within a budget of bytes.

use lru::LruCache;
use parking_lot::Mutex;
use tidewater_protocol::{Batch, BatchDigest};

/// What an entry costs beside its payload, so that tiny batches are bounded too.
const OVERHEAD_BYTES: usize = 256;

/// Batches just written are about to be executed. They have a budget of their own, so that a
/// peer or a client reading old history cannot push them out.
pub struct BatchCache {
    written: Mutex<Shelf>,
    read: Mutex<Shelf>,
}

impl BatchCache {
    pub fn new(budget_bytes: usize) -> Self {
        let cache = Self { written: Shelf::new(), read: Shelf::new() };
        cache.resize(budget_bytes);
        cache
    }

    pub fn resize(&self, budget_bytes: usize) {
        let read_bytes = budget_bytes / 4;
        self.written.lock().resize(budget_bytes - read_bytes);
        self.read.lock().resize(read_bytes);
    }

    pub fn get(&self, digest: &BatchDigest) -> Option<Batch> {
        let written = self.written.lock().batches.peek(digest).cloned();
        written.or_else(|| self.read.lock().batches.get(digest).cloned())
    }

    pub fn add_written(&self, batch: &Batch) {
        self.written.lock().add(batch);
    }

    pub fn add_read(&self, batch: &Batch) {
        self.read.lock().add(batch);
    }

    pub fn remove(&self, digest: &BatchDigest) {
        self.written.lock().remove(digest);
        self.read.lock().remove(digest);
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
    fn new() -> Mutex<Self> {
        Mutex::new(Self { batches: LruCache::unbounded(), used_bytes: 0, budget_bytes: 0 })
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

    fn remove(&mut self, digest: &BatchDigest) {
        self.used_bytes -= self.batches.pop(digest).as_ref().map_or(0, cost_bytes);
    }
}
