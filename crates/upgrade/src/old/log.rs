//! The history in old data folders and their archives.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewater_audit::{Source, SourceError, Stretch};
use tidewater_protocol::{
    Batch, BatchDigest, Block, BlockResults, CertifiedHandover, CertifiedResults,
    CommitCertificate, Committee, Digest, Epoch, Epochs, Height, codec,
};
use tidewater_storage::disk::Objects;

use super::index::{Index, Location};
use super::record::{Key, Kind};
use super::segments::{Archive, Segments, Windows};
use super::{OldFolder, catalog};
use crate::{Error, Progress};

/// How many blocks an audit is given at a time, unless the log ends.
const AUDITED_AT_ONCE: usize = 256;

/// Final blocks, and the proof for the last of them unless its epoch has ended.
pub(crate) type FinalBlocks = (Vec<Arc<Block>>, Option<CommitCertificate>);

/// One validator's old history, or that of several together. What is damaged counts as absent.
pub struct OldLog {
    /// Where a record has several copies, the first of these that holds an intact one is believed.
    segments: Vec<Segments>,
    index: Index,
    index_path: PathBuf,
    windows: Windows,
    epochs: Epochs,
    executed: Height,
}

impl OldLog {
    /// Scans the folders and their archives into an index, which is kept in the file `index_path`.
    pub fn open(
        folders: &[(OldFolder, Option<Arc<dyn Objects>>)],
        founders: Arc<Committee>,
        index_path: &Path,
        progress: &mut dyn FnMut(Progress),
    ) -> Result<Self, Error> {
        // A running validator writes these after what they vouch for, so they are read before it.
        let epochs = Self::epochs_of(folders.iter().map(|(folder, _)| folder), founders)?;
        let (mut segments, mut snapshot) = (Vec::new(), None);
        for (folder, archive) in folders {
            snapshot = snapshot.max(folder.numbered("snapshot-")?.pop());
            segments.extend(catalog::segments_of(folder, &Archive(archive.clone()))?);
        }
        let index = Index::build(index_path, &segments, progress)?;
        let last = |kind| index.last(kind).map_err(|it| Error::in_index(index_path, it));
        // A block may be executed a moment before its commit is written.
        let committed = last(Kind::CommitProof)?.max(epochs.newest().root().height);
        let executed = last(Kind::Execution)?.min(committed).max(Height(snapshot.unwrap_or(0)));
        let (index_path, windows) = (index_path.into(), Windows::default());
        Ok(Self { segments, index, index_path, windows, epochs, executed })
    }

    /// Verifies the handovers that any of the folders holds.
    pub(crate) fn epochs_of<'a>(
        folders: impl IntoIterator<Item = &'a OldFolder>,
        founders: Arc<Committee>,
    ) -> Result<Epochs, Error> {
        let mut epochs = Epochs::new(founders);
        for folder in folders {
            folder.check_network(epochs.first().network())?;
            while let Some(handover) = folder.handover(epochs.newest().epoch().next().0)? {
                epochs.extend(handover)?;
            }
        }
        Ok(epochs)
    }

    pub(crate) fn epochs(&self) -> &Epochs {
        &self.epochs
    }

    /// Takes later handovers too. Without them, blocks beyond an epoch's last would pass for final.
    pub(crate) fn learn(&mut self, epochs: Epochs) {
        if epochs.newest().epoch() > self.epochs.newest().epoch() {
            self.epochs = epochs;
        }
    }

    /// The last block that the old program is known to have executed. All up to it should be here.
    pub(crate) fn executed(&self) -> Height {
        self.executed
    }

    /// The fewest blocks from `first` on that are proven final. Those that an epoch ordered beyond
    /// its last are under a key that is never asked for (H2).
    pub(crate) fn final_blocks(&mut self, first: Height) -> Result<Option<FinalBlocks>, Error> {
        let (epoch, mut blocks) = (self.epochs.epoch_at(first), Vec::new());
        loop {
            let key = |kind| Key::in_epoch(kind, first + blocks.len() as u64, epoch);
            let proof_key = key(Kind::CommitProof);
            let Some(block) = self.get(key(Kind::Block), whole)? else { return Ok(None) };
            if epoch < self.epochs.newest().epoch() {
                return Ok(Some((vec![block], None)));
            }
            let proof = self.get(proof_key, whole)?;
            blocks.push(block);
            if proof.is_some() {
                return Ok(Some((blocks, proof)));
            }
        }
    }

    pub(crate) fn batch(&mut self, digest: BatchDigest) -> Result<Option<Batch>, Error> {
        // Its checksum has no key, so only its digest shows a forgery.
        let decode = |body: &[u8]| whole::<Batch>(body).filter(|batch| batch.digest() == digest);
        self.get(Key::of_batch(digest), decode)
    }

    pub(crate) fn signed_results(
        &mut self,
        height: Height,
    ) -> Result<Option<CertifiedResults>, Error> {
        self.get(Key::at(Kind::Results, height), whole)
    }

    /// What the old program's own execution gave.
    pub(crate) fn own_results(&mut self, height: Height) -> Result<Option<BlockResults>, Error> {
        let decode = |mut body: &[u8]| <(Digest, BlockResults)>::deserialize(&mut body).ok();
        Ok(self.get(Key::at(Kind::Execution, height), decode)?.map(|(_, results)| results))
    }

    fn get<T>(
        &mut self,
        key: Key,
        decode: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<Option<T>, Error> {
        let copies = self.index.copies(key).map_err(|it| Error::in_index(&self.index_path, it))?;
        let is_believed = |it: &&Segments| key.is(Kind::Batch) || key.height() <= it.last_height;
        for segments in self.segments.iter().filter(is_believed) {
            for copy in copies.iter().filter(|copy| copy.salt == segments.key.salt) {
                let Location { segment, offset, size_bytes, .. } = *copy;
                let bytes =
                    segments.read(segment, offset..offset + size_bytes, &mut self.windows)?;
                let record = segments.file_key(segment).record(&bytes, offset);
                if let Some(value) =
                    record.filter(|it| it.key == key).and_then(|it| decode(it.body?))
                {
                    return Ok(Some(value));
                }
            }
        }
        Ok(None)
    }
}

fn whole<T: BorshDeserialize>(body: &[u8]) -> Option<T> {
    codec::decode(body).ok()
}

impl Source for OldLog {
    fn height(&mut self) -> Result<Height, SourceError> {
        Ok(self.executed)
    }

    fn stretch(&mut self, first: Height) -> Result<Option<Stretch>, SourceError> {
        let mut stretch = Stretch::default();
        while stretch.blocks.len() < AUDITED_AT_ONCE
            && let next = first + stretch.blocks.len() as u64
            && self.epochs.epoch_at(next) == self.epochs.epoch_at(first)
            && let Some((blocks, proof)) = self.final_blocks(next)?
        {
            for block in &blocks {
                stretch.results.extend(self.signed_results(block.height())?);
            }
            stretch.blocks.extend(blocks);
            stretch.proof = proof;
        }
        Ok((!stretch.blocks.is_empty()).then_some(stretch))
    }

    fn handovers(&mut self, after: Epoch) -> Result<Vec<CertifiedHandover>, SourceError> {
        Ok(self.epochs.handovers_after(after).iter().map(|it| (**it).clone()).collect())
    }

    fn batches(&mut self, digests: &[BatchDigest]) -> Result<Vec<Batch>, SourceError> {
        let first = digests.first().map(|digest| self.batch(*digest)).transpose()?;
        Ok(Vec::from_iter(first.flatten()))
    }
}
