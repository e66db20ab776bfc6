//! The one way to read executed history: from memory and the write log while it is recent, and else
//! from its chunk, which is local or archived. Whatever should be there and is not gets reported.

use std::sync::Arc;

use tidewater_history::{Caching, Chunk, FileId, Run};
use tidewater_ledger::{Bucket, Fingerprint, Instruction};
use tidewater_protocol::{
    Batch, BatchDigest, BatchHeader, Block, BlockResults, Commit, Cut, CutNumber, Epoch, Height,
    MerklePath, Position, Seal,
};
use tidewater_storage::Error;
use tidewater_validator::Missing;

use crate::ReadError;
use crate::shared::Shared;

/// How far to look above a block for the damaged one that keeps its commit from being read.
const MAX_DAMAGED_STRETCH: u64 = 1_024;

impl Shared {
    /// Reads the chunk of a cut that the table has found. If no copy here can be read, the peers'
    /// are (W16).
    pub fn in_chunk<T>(
        &self,
        cut: Result<Option<Cut>, Error>,
        read: impl Fn(&Chunk) -> Result<T, Error>,
    ) -> Result<T, ReadError> {
        let id = FileId::chunk(&self.found(cut).ok_or(ReadError::Behind)?);
        let own = self.found(self.history.read(id, Caching::Allowed, &read).map(Some));
        own.or_else(|| self.history.borrow(id, &read).ok()).ok_or(ReadError::Behind)
    }

    /// The same without peers, for execution and for the peers themselves, who read in order.
    fn in_own_chunk<T>(
        &self,
        cut: Result<Option<Cut>, Error>,
        read: impl Fn(&Chunk) -> Result<T, Error>,
    ) -> Result<T, ReadError> {
        let id = FileId::chunk(&self.found(cut).ok_or(ReadError::Behind)?);
        self.found(self.history.read_on(id, Caching::Allowed, read).map(Some))
            .ok_or(ReadError::Behind)
    }

    /// A committed block.
    pub fn block(&self, height: Height) -> Result<Arc<Block>, ReadError> {
        let uncut = self.uncut.read().at_height(height).map(|record| record.block.clone());
        match uncut.or_else(|| self.found(self.store.block(height))) {
            Some(block) => Ok(block),
            None => {
                self.in_own_chunk(self.history.table().by_height(height), |it| it.block(height))
            }
        }
    }

    /// The results of an executed block.
    pub fn results(&self, height: Height) -> Result<BlockResults, ReadError> {
        let uncut = self.uncut.read().results_at(height);
        let from_chunk =
            || self.in_chunk(self.history.table().by_height(height), |it| it.results(height));
        uncut.map_or_else(from_chunk, Ok)
    }

    /// The path from the results of the block at `height` to the results root of the cut that ends
    /// at `last`. That cut need not be written yet, since clients wait for this after a handover.
    pub fn results_path(&self, height: Height, last: Height) -> Result<MerklePath, ReadError> {
        let (table, uncut) = (self.history.table(), self.uncut.read());
        let trees = uncut.trees_up_to(last).unwrap_or_default();
        let (next_cut, later) =
            (uncut.next_cut, Vec::from_iter(trees.iter().map(|it| it.1.root())));
        let in_memory = trees.iter().zip(next_cut.0..).filter(|((first, _), _)| *first <= height);
        let in_memory = in_memory.last().map(|((first, tree), number)| {
            (CutNumber(number), tree.path((height.0 - first.0) as usize))
        });
        drop(uncut);
        let find = |height| self.found(table.by_height(height)).ok_or(ReadError::Behind);
        let sealed = later.is_empty().then(|| find(last)).transpose()?;
        if height > last || sealed.is_some_and(|cut| cut.last_height != last) {
            return Err(ReadError::Behind);
        }
        let (number, path) = in_memory.map(Ok).unwrap_or_else(|| {
            let cut = find(height)?;
            Ok((cut.number, self.in_chunk(Ok(Some(cut)), |chunk| chunk.results_path(height))?))
        })?;
        let count = sealed.map_or(next_cut, |cut| cut.number.next()).0;
        table.results_path_beyond(path, number, count, &later).map_err(|_| ReadError::Behind)
    }

    /// The seal of the last finished cut.
    pub fn newest_seal(&self) -> Option<Seal> {
        let number = self.uncut.read().next_cut.0.checked_sub(1)?;
        self.found(self.history.table().seal(CutNumber(number)))
    }

    /// Up to `limit` entries from `position` on, or fewer if their batch ends.
    pub fn run(&self, position: Position, limit: usize) -> Result<Run, ReadError> {
        if position >= self.head().next_position() {
            return Err(ReadError::Behind);
        }
        let Some(record) = self.uncut.read().holding(position) else {
            let cut = self.history.table().by_position(position);
            return self.in_chunk(cut, |chunk| chunk.run(position, limit));
        };
        // Followers of the log read every batch just after its execution has hashed it.
        let fresh = self.fresh.read().holding(position).map(|fresh| fresh.executed.clone());
        let run = record.run(position, limit, fresh.as_deref(), |it| self.committed_batch(it));
        run.ok_or(ReadError::Behind)
    }

    /// The same for one who will want the entries after them too.
    pub fn run_on(&self, position: Position, limit: usize) -> Result<Run, ReadError> {
        let is_chunked = position < self.uncut.read().before.next_position();
        let cut = is_chunked.then(|| self.found(self.history.table().by_position(position)));
        let Some(cut) = cut.flatten() else { return self.run(position, limit) };
        let read = |chunk: &Chunk| chunk.run(position, limit);
        let borrow = |own| self.history.borrow(FileId::chunk(&cut), read).map_err(|_| own);
        self.in_own_chunk(Ok(Some(cut)), read).or_else(borrow)
    }

    /// Looks in a bucket that execution has sealed. `None` is proof of absence (E10).
    pub fn find_id(
        &self,
        bucket: Bucket,
        fingerprint: &Fingerprint,
    ) -> Result<Option<Position>, ReadError> {
        let uncut = self.uncut.read().find_id(bucket, fingerprint);
        uncut.map(Ok).unwrap_or_else(|| {
            let cut = self.history.table().by_time(bucket.end());
            self.in_chunk(cut, |chunk| chunk.find_id(bucket, fingerprint))
        })
    }

    /// A batch that is in the write log, or in a chunk of the time in which it was in force.
    pub fn batch(&self, digest: BatchDigest) -> Option<Batch> {
        self.find_batch(digest, |cut| self.in_own_chunk(Ok(Some(cut)), |it| it.batch(digest)))
    }

    /// The same, with the caller's way of looking in a cut's chunk.
    pub fn find_batch(
        &self,
        digest: BatchDigest,
        look_in: impl Fn(Cut) -> Result<Option<Batch>, ReadError>,
    ) -> Option<Batch> {
        self.found(self.store.batch(digest))
            .or_else(|| self.cuts_that_may_hold(digest).find_map(|cut| look_in(cut).ok()?))
    }

    pub fn cuts_that_may_hold(&self, digest: BatchDigest) -> impl Iterator<Item = Cut> {
        let table = self.history.table();
        let first = self.found(table.by_time(digest.expiry() - self.longest_lifetime()));
        let cuts = std::iter::successors(first, |cut| self.found(table.get(cut.number.next())));
        cuts.take_while(move |cut| cut.first_timestamp <= digest.expiry())
    }

    /// Of a batch, in any epoch.
    fn longest_lifetime(&self) -> std::time::Duration {
        let epochs = self.durable.epochs();
        let later = epochs.handovers_after(Epoch(0)).iter().map(|it| &it.statement.configuration);
        let lifetimes = later.map(|it| it.parameters.max_batch_lifetime());
        lifetimes.fold(epochs.first().parameters().max_batch_lifetime(), Ord::max)
    }

    /// The batch of an executed block. Peers are asked for one that cannot be read.
    pub fn committed_batch(&self, header: &BatchHeader) -> Option<Batch> {
        let batch = self.batch(header.digest());
        if batch.is_none() {
            self.doubts.report(Missing::Batch(*header));
        }
        batch
    }

    /// A batch, ready to execute. The executor itself reports one that is lost.
    pub fn instructions(&self, header: &BatchHeader) -> Option<Vec<Instruction>> {
        let digest = header.digest();
        self.upcoming.take(&digest).or_else(|| self.batch(digest).as_ref().map(Instruction::all_of))
    }

    /// The blocks from `height` to the next with a proof, for ordering to start from. An epoch that
    /// has ended needs none.
    pub fn anchor(&self, height: Height) -> Result<Option<Commit>, ReadError> {
        let commit = self.found(self.store.commit_from(height, 0));
        let is_lacking = commit.is_none() && height > self.store.root_height();
        if is_lacking { Err(ReadError::Behind) } else { Ok(commit) }
    }

    /// Reports what keeps the write log from giving the commit that starts at `from`.
    pub fn report_damaged_commit(&self, from: Height) {
        let last = self.durable.height().min(from + MAX_DAMAGED_STRETCH);
        let is_lost = |height: &Height| self.found(self.store.block(*height)).is_none();
        if from <= last {
            self.doubts.report(Missing::Commit(
                (from.0..=last.0).map(Height).find(is_lost).unwrap_or(from),
            ));
        }
    }
}
