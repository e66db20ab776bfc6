//! The checkpoints that an archive keeps, from which an audit or a part of one can start.

use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewater_history::{Archive, Caching, Error, FileId, Manifest, Root};
use tidewater_ledger::{Ledger, Malformed};
use tidewater_protocol::{Block, Cut, CutNumber};

use crate::SourceError;

/// A checkpoint in an archive.
#[derive(Clone)]
pub struct Kept {
    /// The cut that names it. That is not verified yet.
    pub cut: Cut,
    archive: Arc<Archive>,
}

impl Kept {
    /// Those of `archive` whose cuts are known, oldest first.
    pub(crate) fn all(
        archive: &Arc<Archive>,
        cut: impl Fn(CutNumber) -> Result<Option<Cut>, Error>,
    ) -> Result<Vec<Self>, SourceError> {
        let mut all = Vec::new();
        for listed in archive.checkpoints()? {
            all.extend(cut(listed?.0)?.map(|cut| Self { cut, archive: archive.clone() }));
        }
        all.reverse();
        Ok(all)
    }

    /// The size of its files, which is about what it takes in memory.
    pub fn size_bytes(&self) -> Result<u64, SourceError> {
        Ok(self.manifest()?.files.iter().map(|it| it.size_bytes).fold(0, u64::saturating_add))
    }

    /// Its ledger, and the blocks whose batches may still be in force.
    pub(crate) fn load(&self) -> Result<(Ledger, Vec<Arc<Block>>), SourceError> {
        let read = |&file: &FileId| {
            Ok::<_, SourceError>(self.archive.pages(file, Caching::Bypassed).contents()?)
        };
        let root = read(self.manifest()?.files.last().ok_or(Malformed)?)?;
        let (files, mut recent) = (Root::deserialize(&mut &*root)?.files, Vec::new());
        let head = files.ledger.head();
        if (head.height, head.block) != (self.cut.last_height, self.cut.last_block) {
            return Err("the checkpoint is not of its cut's last block".into());
        }
        for (_, file) in &files.blocks {
            recent.extend(Vec::<Arc<Block>>::deserialize(&mut &*read(file)?)?);
        }
        Ok((Ledger::load(&files.ledger, read)?, recent))
    }

    fn manifest(&self) -> Result<Manifest, SourceError> {
        let manifest = self.archive.checkpoint(self.cut.number)?.manifest;
        let is_named = manifest.offer().manifest == self.cut.checkpoint;
        Ok(is_named
            .then_some(manifest)
            .ok_or("the checkpoint is not the one that its cut names")?)
    }
}
