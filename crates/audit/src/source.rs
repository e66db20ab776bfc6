//! Where a history comes from.

use tidewater_protocol::{Batch, BatchDigest, CertifiedResults, Commit, Height};
use tidewater_storage::Store;

/// How much a store is asked for at a time.
const STRETCH_BYTES: usize = 1 << 20;

/// Why a source could not answer.
pub type SourceError = Box<dyn std::error::Error + Send + Sync>;

/// Consecutive blocks with their proof, and whichever of their results are signed.
#[derive(Clone, Debug)]
pub struct Stretch {
    /// The blocks.
    pub commit: Commit,
    /// In any order.
    pub results: Vec<CertifiedResults>,
}

/// Hands out a history, truthfully or not.
pub trait Source {
    /// The height up to which it claims to hold everything.
    fn height(&mut self) -> Result<Height, SourceError>;

    /// Some blocks, starting with the one at `first`.
    fn stretch(&mut self, first: Height) -> Result<Option<Stretch>, SourceError>;

    /// The first few of these batches, in order. None if it lacks the very first.
    fn batches(&mut self, digests: &[BatchDigest]) -> Result<Vec<Batch>, SourceError>;
}

impl Source for Store {
    /// Batches are fetched after their commit, so only an executed block is sure to have them.
    fn height(&mut self) -> Result<Height, SourceError> {
        let committed = self.last_commit()?.map_or(Height(0), |commit| commit.tip().height);
        Ok(self.last_execution_height(committed)?.unwrap_or_default())
    }

    fn stretch(&mut self, first: Height) -> Result<Option<Stretch>, SourceError> {
        let Some(commit) = self.commit_from(first, STRETCH_BYTES)? else { return Ok(None) };
        Ok(Some(Stretch { results: self.results_of(&commit)?, commit }))
    }

    fn batches(&mut self, digests: &[BatchDigest]) -> Result<Vec<Batch>, SourceError> {
        let first = digests.first().map(|digest| self.batch(*digest)).transpose()?;
        Ok(Vec::from_iter(first.flatten()))
    }
}
