//! The reads that the validator asks for, nearly all on behalf of its peers.

use tidewater_protocol::{Batch, BatchDigest, Commit, Height, ValidatorIndex};
use tidewater_validator::{Loaded, Missing, Read};

use super::Reader;
use crate::Error;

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
        }
    }

    fn batch(&self, digest: BatchDigest) -> Option<Batch> {
        self.shared.store.batch(digest).ok().flatten()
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
            let is_damaged = |height: &Height| self.shared.store.block(*height).is_err();
            let damaged = (from.0..=self.head().height.0).map(Height).find(is_damaged);
            damaged.into_iter().for_each(|height| self.shared.report(Missing::Commit(height)));
        }
        read.ok().flatten()
    }

    fn results(&self, peer: ValidatorIndex, heights: Vec<Height>) -> Loaded {
        let executed = Height(1)..=self.head().height;
        let (mut certified, mut uncertified) = (Vec::new(), Vec::new());
        for height in heights.into_iter().filter(|height| executed.contains(height)) {
            let stored = self.shared.store.results(height).ok().flatten();
            match stored {
                Some(results) => certified.push(results.into_inner()),
                None => uncertified.extend(self.history.results(height).ok()),
            }
        }
        Loaded::Results { peer, certified, uncertified }
    }
}
