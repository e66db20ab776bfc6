//! What an auditor reads beside blocks and batches.

use std::sync::Arc;

use tidewater_protocol::{Block, CertifiedResults};
use tidewater_storage::Error;

use super::Reader;

impl Reader {
    /// The signed results of those of `blocks` that have any intact, by whichever committee.
    pub fn results_of(&self, blocks: &[Arc<Block>]) -> Result<Vec<CertifiedResults>, Error> {
        let stored = blocks.iter().map(|block| self.shared.stored_signatures(block.height()));
        stored.filter_map(Result::transpose).collect()
    }
}
