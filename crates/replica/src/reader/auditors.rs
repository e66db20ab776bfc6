//! What an auditor reads.

use std::sync::Arc;

use tidewater_protocol::{Batch, BatchDigest, Block, CertifiedResults, Height, codec};
use tidewater_storage::Error;

use super::{ReadError, Reader};

impl Reader {
    /// A batch, from the write log or from its chunk.
    pub fn batch(&self, digest: BatchDigest) -> Option<Batch> {
        let shared = &self.shared;
        shared.find_batch(digest, |cut| shared.in_chunk(Ok(Some(cut)), |it| it.batch(digest)))
    }

    /// Blocks from `first` on, out of one chunk: about `budget_bytes` of them, and at least one.
    pub fn chunked_blocks(
        &self,
        first: Height,
        budget_bytes: usize,
    ) -> Result<Vec<Arc<Block>>, ReadError> {
        self.shared.in_chunk(self.shared.history.table().by_height(first), |chunk| {
            let (mut blocks, mut size_bytes) = (Vec::new(), 0);
            for height in (first.0..=chunk.heights().end().0).map(Height) {
                let block = chunk.block(height)?;
                size_bytes += codec::encoded_size(&block);
                if size_bytes > budget_bytes && !blocks.is_empty() {
                    break;
                }
                blocks.push(block);
            }
            Ok(blocks)
        })
    }

    /// The signed results of those of `blocks` that have any intact, by whichever committee.
    pub fn results_of(&self, blocks: &[Arc<Block>]) -> Result<Vec<CertifiedResults>, Error> {
        let stored = blocks.iter().map(|block| self.shared.stored_signatures(block.height()));
        stored.filter_map(Result::transpose).collect()
    }
}
