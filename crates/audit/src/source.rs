//! Where a history comes from.

use std::sync::Arc;

use tidewater_history::{Archive, FileId};
use tidewater_protocol::{
    Batch, BatchDigest, Block, CertifiedHandover, CertifiedResults, CommitCertificate, CutNumber,
    Epoch, Height, Seal, SealedCut,
};

use crate::Kept;

/// Why a source could not answer.
pub type SourceError = Box<dyn std::error::Error + Send + Sync>;

/// Consecutive blocks with their proof, and whichever of their results are signed.
#[derive(Clone, Debug, Default)]
pub struct Stretch {
    /// The blocks.
    pub blocks: Vec<Arc<Block>>,
    /// For the last of them, unless they come from a chunk or their epoch has ended.
    pub proof: Option<CommitCertificate>,
    /// The cut that they lie in, if it is sealed.
    pub sealed: Option<SealedCut>,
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

    /// Whether it shows no block after `last` to be executed. Ordering runs ahead, so if that block ends
    /// an epoch, the later ones are not in the log, and the handover may be yet to come.
    fn may_end_at(&self, _last: Height) -> bool {
        false
    }

    /// The checkpoints in its archive, oldest first.
    fn kept(&self) -> Result<Vec<Kept>, SourceError> {
        Ok(Vec::new())
    }

    /// The archive that it reads, if any.
    fn archive(&self) -> Option<&Archive> {
        None
    }

    /// The first chunk before cut `end` that it holds, and that archive neither holds nor has coded.
    fn unarchived_chunk(&self, _end: CutNumber) -> Result<Option<FileId>, SourceError> {
        Ok(None)
    }

    /// The newest seal outside that archive.
    fn newest_seal(&self) -> Option<Seal> {
        None
    }

    /// The same history, for another thread.
    fn fork(&self) -> Option<Box<dyn Source + Send>> {
        None
    }
}
