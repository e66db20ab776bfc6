//! The reads that the validator asks for, nearly all on behalf of its peers.

use std::ops::RangeInclusive;

use tidewater_protocol::{Batch, BatchDigest, Commit, Height, ValidatorIndex};
use tidewater_storage::Error;
use tidewater_validator::{Assignment, Description, HistoryReply, HistoryRequest, Loaded, Read};

use super::Reader;
use crate::{Prepared, snapshot};

/// The limits on a reply of records, which holds at least one all the same.
const RECORDS_REPLY_BYTES: usize = 1 << 20;
const RECORDS_PER_REPLY: usize = 1_024;

impl Reader {
    /// Carries out one of the validator's reads. What is absent or damaged is left out.
    pub fn read(&self, read: Read) -> Loaded {
        match read {
            Read::OwnBatch(digest) => Loaded::OwnBatch(digest, self.batch(digest)),
            Read::Batches { peer, digests, budget_bytes } => {
                Loaded::Batches { peer, batches: self.batches(&digests, budget_bytes), digests }
            }
            Read::Chain { peer, from, budget_bytes } => {
                Loaded::Chain { peer, commits: Vec::from_iter(self.commit(from, budget_bytes)) }
            }
            Read::Results { peer, heights } => self.results(peer, heights),
            Read::History { peer, request } => Loaded::History { peer, reply: self.past(request) },
        }
    }

    /// Reads a block's batches ahead of the executor, which does without if this is not called.
    pub fn prepare(&self, assignment: Assignment) -> Prepared {
        Prepared::read(&self.shared, assignment)
    }

    fn batch(&self, digest: BatchDigest) -> Option<Batch> {
        self.shared.found(self.shared.store.batch(digest))
    }

    fn batches(&self, digests: &[BatchDigest], budget_bytes: usize) -> Vec<Batch> {
        let (mut batches, mut size_bytes) = (Vec::new(), 0);
        for batch in digests.iter().filter_map(|&digest| self.batch(digest)) {
            size_bytes += batch.payload().len();
            if size_bytes > budget_bytes && !batches.is_empty() {
                break;
            }
            batches.push(batch);
        }
        batches
    }

    fn commit(&self, from: Height, budget_bytes: usize) -> Option<Commit> {
        let read = self.shared.store.commit_from(from, budget_bytes);
        if let Err(Error::Damaged { .. }) = read {
            self.shared.report_damaged_commit(from);
        }
        self.shared.found(read)
    }

    fn results(&self, peer: ValidatorIndex, heights: Vec<Height>) -> Loaded {
        let executed = Height(1)..=self.head().height;
        let (mut certified, mut uncertified) = (Vec::new(), Vec::new());
        for height in heights.into_iter().filter(|height| executed.contains(height)) {
            let stored = self.shared.found(self.shared.store.results(height));
            match stored {
                Some(results) => certified.push(results.into_inner()),
                None => uncertified.extend(self.history.results(height).ok()),
            }
        }
        Loaded::Results { peer, certified, uncertified }
    }

    fn past(&self, request: HistoryRequest) -> Option<HistoryReply> {
        Some(match request {
            HistoryRequest::Offers => {
                let heights = self.shared.store.snapshots().ok()?.into_iter().rev();
                let described = heights.filter_map(|height| self.description(height));
                HistoryReply::Offers(described.map(|it| it.manifest.offer()).collect())
            }
            HistoryRequest::Description(height) => {
                HistoryReply::Description(Box::new(self.description(height)?))
            }
            HistoryRequest::Piece(height, index) => {
                let file = self.shared.found(self.shared.store.snapshot(height))?;
                HistoryReply::Piece(height, index, self.shared.found(file.chunk(index as usize))?)
            }
            HistoryRequest::Records(heights) => HistoryReply::Records(self.records(heights)),
        })
    }

    fn description(&self, height: Height) -> Option<Description> {
        let file = self.shared.found(self.shared.store.snapshot(height))?;
        Some(snapshot::read_trailer(&file).ok()?.description)
    }

    fn records(&self, heights: RangeInclusive<Height>) -> Vec<Vec<u8>> {
        let (mut records, mut size_bytes) = (Vec::new(), 0);
        for height in (heights.start().0..=heights.end().0).rev().take(RECORDS_PER_REPLY) {
            let read = self.shared.store.execution(Height(height));
            let Some(record) = self.shared.found(read) else { break };
            size_bytes += record.len();
            if size_bytes > RECORDS_REPLY_BYTES && !records.is_empty() {
                break;
            }
            records.push(record);
        }
        records
    }
}
