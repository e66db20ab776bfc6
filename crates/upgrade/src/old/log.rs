//! The history in old data folders and their archives.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewater_audit::{Source, SourceError, Stretch};
use tidewater_history::Chunk;
use tidewater_protocol::{
    Batch, BatchDigest, Block, BlockResults, CertifiedHandover, CertifiedResults,
    CommitCertificate, Committee, Digest, Epoch, Epochs, Height, codec,
};
use tidewater_storage::disk::Objects;

use super::chunks::Chunks;
use super::index::{Index, Location};
use super::record::{Key, Kind};
use super::segments::{Archive, Segments, Windows};
use super::{OldFolder, catalog};
use crate::{Error, Progress};

/// How many blocks an audit is given at a time, unless the log ends.
pub(super) const AUDITED_AT_ONCE: usize = 256;

/// Final blocks, and the proof for the last of them unless it is in a chunk or its epoch has ended.
pub(crate) type FinalBlocks = (Vec<Arc<Block>>, Option<CommitCertificate>);

/// One validator's old history, or that of several together. What is damaged counts as absent.
pub struct OldLog {
    /// Where a record has several copies, the first of these that holds an intact one is believed.
    segments: Vec<Segments>,
    chunks: Vec<Chunks>,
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
        let (mut segments, mut chunks, mut snapshot) = (Vec::new(), Vec::new(), None);
        for (folder, archive) in folders {
            snapshot = snapshot.max(folder.numbered("snapshot-")?.pop());
            if folder.has_chunks() {
                chunks.push(Chunks::open(folder, archive.as_ref())?);
            }
            let archive = Archive(archive.clone().filter(|_| !folder.has_chunks()));
            segments.extend(catalog::segments_of(folder, &archive)?);
        }
        let index = Index::build(index_path, &segments, progress)?;
        let last = |kind| index.last(kind).map_err(|it| Error::in_index(index_path, it));
        // A block may be executed a moment before its commit is written.
        let committed = last(Kind::CommitProof)?.max(epochs.newest().root().height);
        // Format 5 keeps no record of an execution, only of its signed results.
        let sign = if chunks.is_empty() { Kind::Execution } else { Kind::Results };
        let executed = last(sign)?.min(committed);
        let cuts = chunks.iter().map(Chunks::last_height);
        let executed = cuts.chain(snapshot.map(Height)).fold(executed, Height::max);
        let (index_path, windows) = (index_path.into(), Windows::default());
        Ok(Self { segments, chunks, index, index_path, windows, epochs, executed })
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
            let (height, proof_key) = (key(Kind::Block).height(), key(Kind::CommitProof));
            let logged = self.get(key(Kind::Block), whole)?;
            let cut = self.in_chunks(|it| it.at(height, Chunk::block))?;
            let is_cut = cut.is_some();
            let Some(block) = cut.or(logged) else { return Ok(None) };
            if epoch < self.epochs.newest().epoch() {
                return Ok(Some((vec![block], None)));
            }
            let proof = self.get(proof_key, whole)?;
            blocks.push(block);
            if proof.is_some() || is_cut {
                return Ok(Some((blocks, proof)));
            }
        }
    }

    pub(crate) fn batch(&mut self, digest: BatchDigest) -> Result<Option<Batch>, Error> {
        // Its checksum has no key, so only its digest shows a forgery.
        let decode = |body: &[u8]| whole::<Batch>(body).filter(|batch| batch.digest() == digest);
        match self.get(Key::of_batch(digest), decode)? {
            None => self.in_chunks(|it| it.batch(digest)),
            logged => Ok(logged),
        }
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
        match self.get(Key::at(Kind::Execution, height), decode)? {
            None => self.in_chunks(|it| it.at(height, Chunk::results)),
            Some((_, results)) => Ok(Some(results)),
        }
    }

    fn in_chunks<T>(
        &mut self,
        read: impl Fn(&mut Chunks) -> Result<Option<T>, Error>,
    ) -> Result<Option<T>, Error> {
        self.chunks.iter_mut().find_map(|chunks| read(chunks).transpose()).transpose()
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
