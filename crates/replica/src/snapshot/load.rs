//! Reading a snapshot back.

use std::ops::Range;
use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewater_ledger::{Chunk, ChunkError, Ledger};
use tidewater_protocol::{Block, CommitCertificate, Committee, Digest, Height, codec};
use tidewater_storage::{Error, SnapshotReader, Store};
use tidewater_validator::{Description, Manifest};

use super::{Item, Progress, Trailer};

/// What a replica starts from.
pub(crate) struct State {
    pub ledger: Ledger,
    /// The hash of the record of the ledger's block.
    pub record: Digest,
    /// From a batch lifetime before the ledger's block, to that block or a little beyond.
    pub blocks: Vec<Arc<Block>>,
    /// For the last of them, unless their epoch has ended.
    pub proof: Option<CommitCertificate>,
    pub unfilled: Range<Height>,
    /// If it comes from a local snapshot.
    pub progress: Option<Progress>,
}

impl State {
    pub fn at_genesis(ledger: Ledger) -> Self {
        let (record, blocks, proof, unfilled, progress) = Default::default();
        Self { ledger, record, blocks, proof, unfilled, progress }
    }
}

/// Why a snapshot cannot be used.
#[derive(Debug, thiserror::Error)]
pub(crate) enum LoadError {
    #[error(transparent)]
    Storage(#[from] Error),
    #[error("a part of it is absent or malformed")]
    Malformed,
    #[error("its commit is not this committee's, so a handover must have been lost")]
    OtherEpoch,
    #[error(transparent)]
    Ledger(#[from] ChunkError),
}

/// Brings `ledger` forward to the snapshot at `height`.
pub(crate) fn load(
    store: &Store,
    height: Height,
    ledger: Ledger,
    newest: &Committee,
) -> Result<State, LoadError> {
    let file = store.snapshot(height)?.ok_or(LoadError::Malformed)?;
    let Trailer { description: Description { manifest, anchor }, unfilled } = read_trailer(&file)?;

    let mut blocks = Vec::new();
    let chunks = (0..manifest.pieces.len()).flat_map(|index| {
        let mut chunks: Vec<Result<Chunk, LoadError>> = Vec::new();
        match read::<Vec<Item>>(&file, index) {
            Ok(items) => items.into_iter().for_each(|item| match item {
                Item::Ledger(chunk) => chunks.push(Ok(chunk)),
                Item::Block(block) => blocks.push(block),
            }),
            Err(error) => chunks.push(Err(error)),
        }
        chunks
    });
    let ledger = ledger.restore(manifest.head, chunks)?;

    blocks.reverse();
    let proof = if manifest.head.height <= newest.root().height {
        // A peer may have sent this anchor, and of an ended epoch's only the first block is checked.
        blocks.extend(anchor.blocks.into_iter().take(1));
        None
    } else {
        let anchor = anchor.verify(newest).map_err(|_| LoadError::OtherEpoch)?.into_inner();
        blocks.extend(anchor.blocks);
        Some(anchor.proof)
    };
    let progress = is_local(&file, &manifest).then(|| read(&file, manifest.pieces.len()));
    let progress = progress.transpose()?;
    Ok(State { ledger, record: manifest.record, blocks, proof, unfilled, progress })
}

/// What peers may be told of a snapshot. No other validator could vouch for a local one.
pub(crate) fn shared_description(file: &SnapshotReader) -> Option<Description> {
    Some(read_trailer(file).ok()?.description).filter(|it| !is_local(file, &it.manifest))
}

pub(crate) fn is_shared(store: &Store, height: Height) -> bool {
    matches!(store.snapshot(height), Ok(Some(file)) if shared_description(&file).is_some())
}

fn is_local(file: &SnapshotReader, manifest: &Manifest) -> bool {
    file.chunk_count() > manifest.pieces.len() + 1
}

fn read_trailer(file: &SnapshotReader) -> Result<Trailer, LoadError> {
    read(file, file.chunk_count().saturating_sub(1))
}

fn read<T: BorshDeserialize>(file: &SnapshotReader, index: usize) -> Result<T, LoadError> {
    let bytes = file.chunk(index)?.ok_or(LoadError::Malformed)?;
    codec::decode(&bytes).map_err(|_| LoadError::Malformed)
}
