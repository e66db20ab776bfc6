//! Reading a snapshot back.

use std::ops::Range;

use borsh::BorshDeserialize;
use tidewater_ledger::{Chunk, ChunkError, Ledger};
use tidewater_protocol::{Commit, Digest, Height, Verified, codec};
use tidewater_storage::{Error, SnapshotReader, Store};
use tidewater_validator::Description;

use super::{Item, Trailer};

/// What a replica starts from.
pub(crate) struct State {
    pub ledger: Ledger,
    /// The hash of the record of the ledger's block.
    pub record: Digest,
    /// From a batch lifetime before the ledger's block, to that block or a little beyond. If the
    /// block's epoch has ended, the proof and the blocks beyond are worthless.
    pub commit: Option<Verified<Commit>>,
    pub unfilled: Range<Height>,
}

impl State {
    pub fn at_genesis(ledger: Ledger) -> Self {
        Self { ledger, record: Digest::default(), commit: None, unfilled: Range::default() }
    }
}

/// Why a snapshot cannot be used.
#[derive(Debug, thiserror::Error)]
pub(crate) enum LoadError {
    #[error(transparent)]
    Storage(#[from] Error),
    #[error("a part of it is absent or malformed")]
    Malformed,
    #[error("the handover that begins its epoch is lost")]
    UnknownEpoch,
    #[error(transparent)]
    Ledger(#[from] ChunkError),
}

/// Brings `ledger` forward to the snapshot at `height`.
pub(crate) fn load(store: &Store, height: Height, ledger: Ledger) -> Result<State, LoadError> {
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
    let epoch = ledger.governance().epoch() - u32::from(ledger.head_handover().is_some());
    if epoch > store.epoch() {
        return Err(LoadError::UnknownEpoch);
    }

    blocks.reverse();
    blocks.extend(anchor.blocks);
    let commit = Some(Verified::assume(Commit { blocks, proof: anchor.proof }));
    Ok(State { ledger, record: manifest.record, commit, unfilled })
}

pub(crate) fn read_trailer(file: &SnapshotReader) -> Result<Trailer, LoadError> {
    read(file, file.chunk_count().saturating_sub(1))
}

fn read<T: BorshDeserialize>(file: &SnapshotReader, index: usize) -> Result<T, LoadError> {
    let bytes = file.chunk(index)?.ok_or(LoadError::Malformed)?;
    codec::decode(&bytes).map_err(|_| LoadError::Malformed)
}
