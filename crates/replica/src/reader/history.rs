//! Finding things on the disk, and making results trees again from what is stored.
//!
//! Whatever should be on the disk and is not gets reported.

use std::num::NonZeroUsize;
use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;
use tidewater_ledger::{ExecutedBatch, Line};
use tidewater_protocol::{
    Block, BlockResults, CertifiedResults, Height, Inclusion, MerkleTree, Position, Timestamp,
    Transfer,
};
use tidewater_validator::{Asker, Missing};

use super::ReadError;
use crate::record::{BatchPlace, Record};
use crate::shared::Shared;

const UNSIGNED_LOOK_AHEAD: u64 = 64;
const CACHED_RESULTS: NonZeroUsize = NonZeroUsize::new(4_096).unwrap();
const CACHED_BLOCKS: NonZeroUsize = NonZeroUsize::new(8).unwrap();
const CACHED_BATCHES: NonZeroUsize = NonZeroUsize::new(16).unwrap();

/// An executed block, without its batches.
pub(super) struct StoredBlock {
    pub record: Record,
    block: Arc<Block>,
    top: MerkleTree,
}

/// An executed batch, with all that it takes to prove its entries.
pub(super) struct StoredBatch {
    pub block: Arc<StoredBlock>,
    pub place: BatchPlace,
    /// Those that have a position, in order.
    pub transfers: Vec<Transfer>,
    pub lines: Vec<Line>,
    pub executed: ExecutedBatch,
    /// With the transfers that have no position.
    pub size_bytes: usize,
}

impl StoredBatch {
    /// The place among its entries of `position`, which it must hold.
    pub fn offset_of(&self, position: Position) -> usize {
        (position.0 - self.place.first_position.0) as usize
    }

    /// The offsets of up to `limit` entries from `position` on.
    pub fn offsets(&self, position: Position, limit: usize) -> impl Iterator<Item = usize> {
        (self.offset_of(position)..self.transfers.len()).take(limit)
    }

    /// A copy, so that one transfer does not keep its whole batch in memory.
    pub fn transfer(&self, offset: usize) -> Transfer {
        Transfer::parse(self.transfers[offset].bytes().to_vec().into())
            .expect("it was a transfer before")
    }

    pub fn inclusion(&self, offset: usize) -> Inclusion {
        self.executed.inclusion(offset, &self.block.top, self.place.leaf)
    }
}

pub(super) struct History {
    shared: Arc<Shared>,
    results: Cache<Height, BlockResults>,
    blocks: Cache<Height, Arc<StoredBlock>>,
    /// By first position.
    batches: Cache<Position, Arc<StoredBatch>>,
}

impl History {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            results: Cache::new(CACHED_RESULTS),
            blocks: Cache::new(CACHED_BLOCKS),
            batches: Cache::new(CACHED_BATCHES),
        }
    }

    /// The record of an executed block.
    pub fn record(&self, height: Height) -> Result<Record, ReadError> {
        self.shared.record(height).ok_or(ReadError::Behind)
    }

    /// The results of an executed block.
    pub fn results(&self, height: Height) -> Result<BlockResults, ReadError> {
        if let Some(fresh) = self.shared.fresh.read().at_height(height) {
            return Ok(*fresh.executed.results());
        }
        self.results.get_or_make(height, || Ok(self.record(height)?.results))
    }

    /// The first executed block whose timestamp is at least `time`.
    pub fn first_block_from(&self, time: Timestamp) -> Result<Height, ReadError> {
        let before = self.shared.found(self.shared.store.block_before(time));
        self.first_block(before.map(Height::next), |results| results.timestamp >= time)
    }

    /// The executed block that holds the entry at `position`.
    pub fn block_holding(&self, position: Position) -> Result<Height, ReadError> {
        let fresh = self.shared.fresh.read().holding(position).map(|it| it.block.height());
        let guess = fresh.or_else(|| self.shared.found(self.shared.store.block_holding(position)));
        self.first_block(guess, |results| results.next_position() > position)
    }

    /// The first executed block that `has_reached` holds for. It must hold for all after it too.
    ///
    /// Unless `guess` is right, the records are bisected. That takes some thirty reads in an old log.
    fn first_block(
        &self,
        guess: Option<Height>,
        has_reached: impl Fn(&BlockResults) -> bool,
    ) -> Result<Height, ReadError> {
        let head = *self.shared.ledger.read().head();
        if !has_reached(&head) {
            return Err(ReadError::Behind);
        }
        let has = |height| self.results(height).map(|results| has_reached(&results));
        if let Some(guess) = guess.filter(|&guess| guess <= head.height)
            && has(guess) == Ok(true)
            && (guess == Height(1) || has(guess - 1) == Ok(false))
        {
            return Ok(guess);
        }
        // Going bit by bit, every search probes the same round heights first, which stay cached.
        // A block that cannot be read is stepped over upwards, since history fills from the top.
        let (mut before, mut is_certain) = (Height(0), true);
        for bit in (0..u64::BITS - head.height.0.leading_zeros()).rev() {
            let probe = before + (1 << bit);
            if probe < head.height {
                let results = self.results(probe);
                if !results.as_ref().is_ok_and(&has_reached) {
                    (before, is_certain) = (probe, results.is_ok());
                }
            }
        }
        if is_certain { Ok(before.next()) } else { Err(ReadError::Behind) }
    }

    pub fn block(&self, height: Height) -> Result<Arc<StoredBlock>, ReadError> {
        self.blocks.get_or_make(height, || {
            let record = self.record(height)?;
            // A fresh block may have been executed before its commit was written.
            let fresh = self.shared.fresh.read().at_height(height).map(|it| it.block.clone());
            let block = fresh.or_else(|| self.shared.block(height)).ok_or(ReadError::Behind)?;
            Ok(Arc::new(StoredBlock { top: record.top_tree(), record, block }))
        })
    }

    /// The batch that holds the entry at `position`.
    pub fn batch_holding(&self, position: Position) -> Result<Arc<StoredBatch>, ReadError> {
        let block = self.block(self.block_holding(position)?)?;
        let begun = block.record.places().take_while(|place| place.first_position <= position);
        self.batch(&block, begun.last().ok_or(ReadError::Behind)?)
    }

    pub fn batch(
        &self,
        block: &Arc<StoredBlock>,
        place: BatchPlace,
    ) -> Result<Arc<StoredBatch>, ReadError> {
        self.batches.get_or_make(place.first_position, || {
            let certificate = &block.block.certificates()[place.index];
            let batch = self.shared.batch(certificate).ok_or(ReadError::Behind)?;
            let stored = &block.record.batches[place.index];
            let (transfers, lines): (Vec<_>, Vec<_>) = stored.logged(&batch).unzip();
            // Followers of the log read every batch just after its execution has hashed it.
            let executed = self.fresh_batch(block, place).unwrap_or_else(|| {
                ExecutedBatch::new(place.first_position, transfers.iter().map(Transfer::id), &lines)
            });
            assert_eq!(executed.root(), stored.root, "a stored batch must give its stored root");
            let (block, size_bytes) = (block.clone(), batch.payload().len());
            Ok(Arc::new(StoredBatch { block, place, transfers, lines, executed, size_bytes }))
        })
    }

    fn fresh_batch(&self, block: &StoredBlock, place: BatchPlace) -> Option<ExecutedBatch> {
        let fresh = self.shared.fresh.read().at_height(block.block.height())?.executed.clone();
        fresh.batches().get(place.leaf).cloned()
    }

    /// The newest committee's signatures on an executed block's results. `is_reading_on` says that
    /// the blocks after it will be wanted next.
    pub fn certified(
        &self,
        results: &BlockResults,
        is_reading_on: bool,
        asker: Option<Asker>,
    ) -> Result<CertifiedResults, ReadError> {
        let (height, shared) = (results.height, &self.shared);
        let is_of_newest_epoch = height > shared.store.root_height();
        let fresh = shared.fresh.read().at_height(height).map(|it| it.certified.clone());
        match fresh {
            Some(Some(certified)) if shared.is_current(&certified) => {
                return Ok((*certified).clone());
            }
            // Its signatures are being gathered already.
            Some(_) if is_of_newest_epoch => return Err(ReadError::Uncertified),
            _ => {}
        }
        // If they are only out of reach, nobody should wait while they are gathered again.
        let stored = shared.stored_signatures(height);
        if stored.is_err() {
            self.report_unsigned(height, height, asker);
        }
        let stored = stored.map_err(|_| ReadError::Behind)?;
        stored.filter(|certified| shared.is_current(certified)).ok_or_else(|| {
            // Signing an old block again takes work from the whole committee.
            let ahead = if is_of_newest_epoch || is_reading_on { UNSIGNED_LOOK_AHEAD } else { 0 };
            self.report_unsigned(height, height + ahead, asker);
            ReadError::Uncertified
        })
    }

    /// Signatures are lacking in stretches, as when a validator crashes while it catches up. A
    /// client that reads the log would otherwise wait a round trip for each block.
    fn report_unsigned(&self, first: Height, last: Height, asker: Option<Asker>) {
        let last = self.shared.executed_height().min(last);
        let root = self.shared.store.root_height();
        for results in (first.0..=last.0).map_while(|height| self.results(Height(height)).ok()) {
            if results.entry_count > 0 && self.shared.signatures(results.height).is_none() {
                match asker.filter(|_| results.height <= root) {
                    Some(asker) => _ = self.shared.trouble.lock().unsigned.take(asker, results),
                    None => self.shared.report(Missing::Signatures(results)),
                }
            }
        }
    }
}

/// A bounded cache whose lock is not held while a value is made.
struct Cache<K, V>(Mutex<LruCache<K, V>>);

impl<K: std::hash::Hash + Eq, V: Clone> Cache<K, V> {
    fn new(capacity: NonZeroUsize) -> Self {
        Self(Mutex::new(LruCache::sparse(capacity)))
    }

    fn get_or_make(
        &self,
        key: K,
        make: impl FnOnce() -> Result<V, ReadError>,
    ) -> Result<V, ReadError> {
        if let Some(value) = self.0.lock().get(&key) {
            return Ok(value.clone());
        }
        let value = make()?;
        self.0.lock().put(key, value.clone());
        Ok(value)
    }
}
