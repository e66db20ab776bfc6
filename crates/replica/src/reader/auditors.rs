//! What an auditor reads.

use std::sync::Arc;

use tidewater_history::{Caching, Chunk, FileId};
use tidewater_protocol::{Batch, BatchDigest, Block, CertifiedResults, Height};
use tidewater_storage::{Error, page_of};

use super::Reader;

impl Reader {
    /// A batch, from the write log or from its chunk.
    pub fn batch(&self, digest: BatchDigest) -> Option<Batch> {
        let shared = &self.shared;
        shared.find_batch(digest, |cut| shared.in_chunk(Ok(Some(cut)), |it| it.batch(digest)))
    }

    /// Blocks from `first` on, out of one chunk: about `budget_bytes` of them, and at least one. An
    /// audit must find what the disk has lost, so they are read past the cache.
    pub fn chunked_blocks(
        &self,
        first: Height,
        budget_bytes: usize,
    ) -> Result<Vec<Arc<Block>>, Error> {
        let Some(cut) = self.shared.history.table().by_height(first)? else {
            return Ok(Vec::new());
        };
        self.shared.history.read_on(FileId::chunk(&cut), Caching::Bypassed, |chunk| {
            let heights = (first.0..=cut.last_height.0).map(Height);
            page_of(heights.map(|height| chunk.block(height).map(Some)), budget_bytes)
        })
    }

    /// The first few of these batches, from their chunk as above, or else from the write log.
    pub fn batch_page(
        &self,
        digests: &[BatchDigest],
        budget_bytes: usize,
    ) -> Result<Vec<Batch>, Error> {
        let (shared, mut outcome) = (&self.shared, Ok(Vec::new()));
        for cut in digests.iter().take(1).flat_map(|first| shared.cuts_that_may_hold(*first)) {
            let read =
                |chunk: &Chunk| page_of(digests.iter().map(|it| chunk.batch(*it)), budget_bytes);
            match shared.history.read_on(FileId::chunk(&cut), Caching::Bypassed, read) {
                Ok(page) if page.is_empty() => {}
                Ok(page) => return Ok(page),
                Err(error) => outcome = Err(error),
            }
        }
        let logged = page_of(digests.iter().map(|it| shared.store.batch(*it)), budget_bytes)?;
        if logged.is_empty() { outcome } else { Ok(logged) }
    }

    /// The signed results of those of `blocks` that have any intact, by whichever committee.
    pub fn results_of(&self, blocks: &[Arc<Block>]) -> Result<Vec<CertifiedResults>, Error> {
        let stored = blocks.iter().map(|block| self.shared.stored_signatures(block.height()));
        stored.filter_map(Result::transpose).collect()
    }
}
