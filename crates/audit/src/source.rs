//! Where a history comes from.

use std::sync::Arc;

use tidewater_protocol::{
    Batch, BatchDigest, Block, Certificate, CertifiedHandover, CertifiedResults, CommitCertificate,
    Epoch, Height,
};
use tidewater_storage::Store;

/// How much a store is asked for at a time.
const STRETCH_BYTES: usize = 1 << 20;

/// Why a source could not answer.
pub type SourceError = Box<dyn std::error::Error + Send + Sync>;

/// Consecutive blocks with their proof, and whichever of their results are signed.
#[derive(Clone, Debug)]
pub struct Stretch {
    /// The blocks.
    pub blocks: Vec<Arc<Block>>,
    /// For the last of them, unless their epoch has ended.
    pub proof: Option<CommitCertificate>,
    /// In any order.
    pub results: Vec<CertifiedResults>,
}

/// Hands out a history, truthfully or not.
pub trait Source {
    /// The height up to which it claims to hold everything.
    fn height(&mut self) -> Result<Height, SourceError>;

    /// Some blocks, starting with the one at `first`.
    fn stretch(&mut self, first: Height) -> Result<Option<Stretch>, SourceError>;

    /// The next few handovers after this epoch, oldest first.
    fn handovers(&mut self, after: Epoch) -> Result<Vec<CertifiedHandover>, SourceError>;

    /// The first few of these batches, in order. None if it lacks the very first.
    fn batches(&mut self, digests: &[BatchDigest]) -> Result<Vec<Batch>, SourceError>;
}

impl Source for Store {
    /// Batches are fetched after their commit, so the newest blocks may lack some. A snapshot shows
    /// that its block was executed, even if the log has lost its end since.
    fn height(&mut self) -> Result<Height, SourceError> {
        let committed = self.last_commit()?.map_or(Height(0), |commit| commit.tip().height);
        let mut height = self.snapshots()?.pop().unwrap_or_default();
        let lacks = |it: &Certificate| matches!(self.has_batch(it.statement.digest()), Ok(false));
        while height < committed.max(self.root_height())
            && !self.block(height.next())?.is_some_and(|it| it.certificates().iter().any(lacks))
        {
            height = height.next();
        }
        Ok(height)
    }

    fn stretch(&mut self, first: Height) -> Result<Option<Stretch>, SourceError> {
        let (blocks, proof) = self.final_blocks_from(first, STRETCH_BYTES)?;
        let results = self.results_of(&blocks)?;
        Ok((!blocks.is_empty()).then_some(Stretch { blocks, proof, results }))
    }

    fn handovers(&mut self, after: Epoch) -> Result<Vec<CertifiedHandover>, SourceError> {
        let all = if after < self.epoch() { Store::handovers(self) } else { Vec::new() };
        Ok(all.into_iter().filter(|it| it.statement.epoch > after).collect())
    }

    fn batches(&mut self, digests: &[BatchDigest]) -> Result<Vec<Batch>, SourceError> {
        let first = digests.first().map(|digest| self.batch(*digest)).transpose()?;
        Ok(Vec::from_iter(first.flatten()))
    }
}
