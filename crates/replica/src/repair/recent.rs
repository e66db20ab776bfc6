//! Mending the executed blocks that no sealed chunk holds yet, so that the write log is a copy of them.
//! An ending is made of that copy.

use std::collections::BTreeSet;

use tidewater_history::{Caching, Chunk, FileId};
use tidewater_protocol::{BatchHeader, Height};
use tidewater_storage::Error;

use crate::shared::{Shared, unless_fatal};

/// How many blocks are mended at once.
const MAX_LACKING: usize = 256;
/// About 2 s. The validator forgets what is missing at a handover, so it is told again.
const STEPS_BETWEEN_TRIES: u32 = 20;

/// Follows execution, and asks the index in memory for each block and batch.
#[derive(Default)]
pub(crate) struct RecentBlocks {
    /// The last block that has been looked for since the store's count of damage was `damage_count`.
    passed: Height,
    damage_count: u64,
    lacking: BTreeSet<Height>,
    steps: u32,
    /// Whether the chunked blocks have been looked for since then.
    has_passed_chunks: bool,
}

impl RecentBlocks {
    /// If nothing is lacking, returns the count of damage that this is true of.
    pub fn step(&mut self, shared: &Shared) -> Result<Option<u64>, Error> {
        let damage_count = shared.store.damage_count();
        if std::mem::replace(&mut self.damage_count, damage_count) != damage_count {
            (self.passed, self.has_passed_chunks) = (Height(0), false);
            shared.doubts.demand_review();
        }
        let chunked = shared.history.table().newest().map_or(Height(0), |cut| cut.last_height);
        self.lacking.retain(|&height| height > chunked && !is_held(shared, height));
        self.steps = (self.steps + 1) % STEPS_BETWEEN_TRIES;
        if self.steps == 0 && !self.has_passed_chunks {
            self.has_passed_chunks = unless_fatal(mend_from_chunks(shared, chunked))?.is_some();
        }
        if self.steps == 0 {
            self.lacking.iter().try_for_each(|&height| mend(shared, height))?;
        }
        self.passed = self.passed.max(chunked);
        let newest = shared.executed_height().min(shared.durable.height());
        while self.passed < newest && self.lacking.len() < MAX_LACKING {
            self.passed = self.passed.next();
            if !is_held(shared, self.passed) && self.lacking.insert(self.passed) {
                mend(shared, self.passed)?;
            }
        }
        Ok(self.lacking.is_empty().then_some(damage_count))
    }
}

fn holds_batch(shared: &Shared, header: &BatchHeader) -> bool {
    shared.store.holds_batch(header.digest())
}

fn is_held(shared: &Shared, height: Height) -> bool {
    let Some(record) = shared.uncut.read().at_height(height) else { return true };
    shared.store.holds_block(height)
        && record.block.batches().iter().all(|it| holds_batch(shared, it))
}

/// Writes again the last sealed block, and the chunked ones after it with their batches. Only the
/// local chunks serve, and only the cuts since the oldest checkpoint, so that this is soon done.
fn mend_from_chunks(shared: &Shared, chunked: Height) -> Result<(), Error> {
    let Shared { store, history, checkpoints, .. } = shared;
    let Some(oldest) = checkpoints.up_to(chunked).pop() else { return Ok(()) };
    let sealed = store.newest_seal().map_or(Height(0), |it| it.statement.seal.height);
    let start = sealed.max(oldest.height());
    for height in (start.max(store.root_height().next()).0..=chunked.0).map(Height) {
        let Some(cut) = history.table().by_height(height)? else { break };
        let chunk = || Chunk::open(history.shelf().pages(FileId::chunk(&cut), Caching::Allowed));
        let block = match shared.found(store.block(height)) {
            Some(block) => block,
            None => {
                let block = chunk()?.block(height)?;
                store.put_blocks(std::slice::from_ref(&block)).map(|()| block)?
            }
        };
        for header in block.batches().iter().filter(|it| height > start && !holds_batch(shared, it))
        {
            store.write_batches(chunk()?.batch(header.digest())?.as_slice())?;
        }
    }
    Ok(())
}

/// Writes again what is still in memory, and asks peers for the rest.
fn mend(shared: &Shared, height: Height) -> Result<(), Error> {
    let Some(record) = shared.uncut.read().at_height(height) else { return Ok(()) };
    if !shared.store.holds_block(height) {
        unless_fatal(shared.store.put_blocks(std::slice::from_ref(&record.block)))?;
    }
    let lacking = record.block.batches().iter().filter(|it| !holds_batch(shared, it));
    let at_hand = Vec::from_iter(lacking.filter_map(|it| shared.committed_batch(it)));
    if at_hand.is_empty() {
        return Ok(());
    }
    unless_fatal(shared.store.write_batches(&at_hand)).map(drop)
}
