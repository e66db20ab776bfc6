//! What the workers share, and the reads that report what they fail to find.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock};
use tidewater_ledger::{Bucket, Instruction, Ledger};
use tidewater_protocol::{
    Batch, Block, BlockResults, Certificate, CertifiedResults, Digest, Epochs, Height, codec,
};
use tidewater_storage::{Error, Store};
use tidewater_validator::{Missing, Places, RecordsWanted};

use crate::fresh::FreshBlocks;
use crate::late_runs::LateRuns;
use crate::patrol::{Rounds, SpotCheck};
use crate::record::Record;
use crate::snapshot::{Installing, Loans, Pinned, Progress};
use crate::upcoming::Upcoming;

/// The most missing things to remember. Others are reported by the next reader that meets them.
const MAX_MISSING: usize = 4_096;
/// How far to look above a block for the damaged one that keeps its commit from being read.
const MAX_DAMAGED_STRETCH: u64 = 1_024;

/// Each part has one writer, named beside it.
pub(crate) struct Shared {
    /// The handovers that are synced. Written by the log writer.
    pub epochs: RwLock<Epochs>,
    pub store: Store,
    /// Filled by the log writer, and emptied as blocks are prepared.
    pub upcoming: Upcoming,
    /// Written by the executor, one batch at a time. The keeper only pins and unpins it.
    pub ledger: RwLock<Ledger>,
    /// Held by the executor for a whole block, and by the keeper for one chunk of a snapshot.
    /// The ledger's own lock is released after each batch, for readers. Without this one, the
    /// keeper would take it each time, and execution would advance one batch for each chunk.
    pub turn: Mutex<()>,
    /// The last final block, and the hash of its record. Written by the executor.
    pub last_record: Mutex<(Height, Digest)>,
    /// The executor adds blocks, and their signatures are added as they come.
    pub fresh: RwLock<FreshBlocks>,
    /// The height of the newest synced commit. Written by the log writer.
    pub durable_height: AtomicU64,
    /// The blocks that a join jumped over and that are not filled in yet. Written by the keeper.
    pub unfilled: Mutex<Range<Height>>,
    /// How many blocks the keeper knew to be lacking after its last step, once it has done one.
    pub unswept_blocks: Mutex<Option<u64>>,
    /// How often batches that execution had taken from memory may have been missed by a scrub.
    /// Written by the keeper.
    pub doubts: AtomicU64,
    /// A peer's snapshot, which the log writer is writing.
    pub installing: Mutex<Option<Installing>>,
    /// The snapshots that peers are downloading. Readers add them, and the keeper ends them.
    pub loans: Mutex<Loans>,
    /// Filled by the executor, and emptied by the keeper.
    pub late_runs: LateRuns,
    /// How near the next shared snapshot is, after the last final block. Written by the executor.
    pub progress: Mutex<Progress>,
    /// Our own next snapshot, on its way from the executor to the keeper.
    pub pinned: Mutex<Option<Pinned>>,
    /// Whether the keeper is writing it.
    pub is_taking: AtomicBool,
    /// Of the slow scrub. Written by its readers and by the keeper.
    pub rounds: Mutex<Rounds>,
    /// Written by the same readers.
    pub spot_check: SpotCheck,
    /// On its way from any worker to the keeper.
    pub trouble: Mutex<Trouble>,
}

/// What has been found wrong since the keeper last looked.
#[derive(Default)]
pub(crate) struct Trouble {
    /// What peers can supply.
    pub missing: Vec<Missing>,
    /// The old blocks that clients want signed again. They take no room from repairs.
    pub unsigned: Places,
    /// A block that sealed an id run which is no longer whole.
    pub lost_run: Option<Height>,
}

impl Shared {
    pub fn head(&self) -> BlockResults {
        *self.ledger.read().head()
    }

    pub fn executed_height(&self) -> Height {
        self.ledger.read().head().height
    }

    pub fn durable_height(&self) -> Height {
        Height(self.durable_height.load(Ordering::Acquire))
    }

    pub fn doubts(&self) -> u64 {
        self.doubts.load(Ordering::Acquire)
    }

    /// Pins the ledger for a snapshot of its last final block, and says whether it could.
    pub fn pin(&self, ledger: &mut Ledger, progress: Option<Progress>) -> bool {
        // A snapshot needs a commit of the newest epoch, for ordering to start from.
        let has_commit = ledger.head().height > self.store.root_height();
        let Some(capture) = has_commit.then(|| ledger.pin()).flatten() else { return false };
        let (_, record) = *self.last_record.lock();
        // After an epoch's last block, the ledger has the next epoch's parameters already.
        let lifetime = self.epochs.read().newest().parameters().max_batch_lifetime();
        *self.pinned.lock() = Some(Pinned { capture, record, lifetime, progress });
        true
    }

    pub fn report(&self, lost: Missing) {
        let missing = &mut self.trouble.lock().missing;
        if missing.len() < MAX_MISSING && !missing.contains(&lost) {
            missing.push(lost);
        }
    }

    /// Whether all the batches of the largest block could still be reported.
    pub fn has_room_to_report(&self) -> bool {
        self.trouble.lock().missing.len() < MAX_MISSING / 4
    }

    /// What a read found. The store itself takes note of damage to history.
    pub fn found<T>(&self, read: Result<Option<T>, Error>) -> Option<T> {
        read.inspect_err(|error| tracing::debug!(%error, "a read failed")).ok().flatten()
    }

    /// A committed batch.
    pub fn batch(&self, certificate: &Certificate) -> Option<Batch> {
        self.found_batch(certificate, self.store.batch(certificate.statement.digest()))
    }

    /// The same for a sweep, which must not take the cache for the disk. A refill may, since what
    /// it finds there has just been written.
    pub fn durable_batch(&self, height: Height, certificate: &Certificate) -> Option<Batch> {
        if self.unfilled.lock().contains(&height) {
            return self.batch(certificate);
        }
        self.found_batch(certificate, self.store.durable_batch(certificate.statement.digest()))
    }

    fn found_batch(
        &self,
        certificate: &Certificate,
        read: Result<Option<Batch>, Error>,
    ) -> Option<Batch> {
        let batch = self.found(read);
        if batch.is_none() {
            self.report(Missing::Batch(certificate.clone()));
        }
        batch
    }

    /// Whether a sealed bucket's run is whole, or is still being written.
    pub fn has_run(&self, bucket: Bucket) -> Result<bool, Error> {
        Ok(self.late_runs.get(bucket).is_some() || self.store.has_ids(bucket.0)?)
    }

    /// A batch, ready to execute. The executor itself reports one that is lost.
    pub fn instructions(&self, certificate: &Certificate) -> Option<Vec<Instruction>> {
        let digest = certificate.statement.digest();
        let from_store = || self.found(self.store.batch(digest)).as_ref().map(Instruction::all_of);
        self.upcoming.take(&digest).or_else(from_store)
    }

    /// A committed block. One that is only waiting to be written is not reported.
    pub fn block(&self, height: Height) -> Option<Arc<Block>> {
        let block = self.found(self.store.block(height));
        if block.is_none() && height <= self.durable_height() {
            if height > self.store.root_height() {
                self.report(Missing::Commit(height));
            } else if let Some(record) = self.record(height) {
                self.report(Missing::Block(height, record.results.block));
            }
        }
        block
    }

    /// Whether the newest committee made these signatures. Clients believe no others (H8).
    pub fn is_current(&self, certified: &CertifiedResults) -> bool {
        certified.statement.epoch == self.store.epoch()
    }

    /// The newest committee's signatures on a block's results, if they are stored.
    pub fn signatures(&self, height: Height) -> Option<CertifiedResults> {
        self.found(self.stored_signatures(height)).filter(|certified| self.is_current(certified))
    }

    /// Any committee's. They can be made again, so damaged ones count as absent. That is noted only
    /// where a scrub would make them, or every audit would start one in vain.
    pub fn stored_signatures(&self, height: Height) -> Result<Option<CertifiedResults>, Error> {
        match self.store.results(height) {
            Err(Error::Damaged { .. }) => {
                if self.stored_record(height).is_some_and(|it| self.needs_signatures(&it.results)) {
                    self.store.damage().add(height);
                }
                Ok(None)
            }
            read => Ok(read?.map(|certified| certified.into_inner())),
        }
    }

    /// A whole history needs none for a block that has no entries, or whose epoch has ended: then
    /// they are made when a client asks.
    pub fn needs_signatures(&self, results: &BlockResults) -> bool {
        results.entry_count > 0 && results.height > self.store.root_height()
    }

    /// Whether a block has all the signatures that a whole history needs.
    pub fn has_signatures(&self, results: &BlockResults) -> bool {
        !self.needs_signatures(results) || self.signatures(results.height).is_some()
    }

    /// Reports the block that keeps a commit from being read, starting at `from`.
    pub fn report_damaged_commit(&self, from: Height) {
        let last = self.durable_height().min(from + MAX_DAMAGED_STRETCH);
        (from.0..=last.0).find(|&height| self.block(Height(height)).is_none());
    }

    /// The record of an executed block. One that a join jumped over is left to the refill.
    pub fn record(&self, height: Height) -> Option<Record> {
        let read = self.store.execution(height);
        let record = self.found(read).and_then(|bytes| codec::decode(&bytes).ok());
        if record.is_none() && !self.unfilled.lock().contains(&height) {
            self.report_lost_records(height..=height);
        }
        record
    }

    /// The same, but one that is absent is not reported.
    pub fn stored_record(&self, height: Height) -> Option<Record> {
        codec::decode(&self.found(self.store.execution(height))?).ok()
    }

    /// Asks for these records, and for the lost ones above them.
    ///
    /// A peer's copy can be checked only against an intact record above it, or else against the
    /// hash of the last record, which is in memory. However far up that is, a few reads find one:
    /// in steps that double, and then by bisection.
    pub fn report_lost_records(&self, heights: RangeInclusive<Height>) {
        let (last, last_hash) = *self.last_record.lock();
        let (mut lost, mut step) = (*heights.end(), 1);
        let (mut intact, mut newest) = (last.next(), last_hash);
        while lost.next() < intact {
            let probe = lost + step.min((intact.0 - lost.0) / 2);
            match self.stored_record(probe) {
                Some(record) => (intact, newest) = (probe, record.previous),
                None => (lost, step) = (probe, 2 * step),
            }
        }
        if lost <= last {
            let heights = *heights.start()..=lost;
            self.report(Missing::Records(RecordsWanted { heights, newest }));
        }
    }
}

/// Separates what must stop the validator from what may work at the next try, which is `None`.
pub(crate) fn unless_fatal<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(error) if !error.is_fatal() => {
            tracing::debug!(%error, "storage put some work off");
            Ok(None)
        }
        result => result.map(Some),
    }
}
