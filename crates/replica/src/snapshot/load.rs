//! Reading a snapshot back.

use borsh::BorshDeserialize;
use tidewater_ledger::{ChunkError, Ledger};
use tidewater_protocol::{Commit, Height, Verified, codec};
use tidewater_storage::{SnapshotReader, Store};

use super::{Piece, Trailer};
use crate::Error;
use crate::record::Link;

/// The state at a snapshot's height.
pub(crate) struct Loaded {
    pub ledger: Ledger,
    pub link: Link,
    /// From a batch lifetime before the snapshot, to its own block or a little beyond.
    pub commit: Verified<Commit>,
}

/// Why a snapshot cannot be used.
#[derive(Debug, thiserror::Error)]
pub(crate) enum LoadError {
    #[error(transparent)]
    Storage(#[from] Error),
    #[error("a part of it is absent or malformed")]
    Malformed,
    #[error(transparent)]
    Ledger(#[from] ChunkError),
}

/// Brings `ledger` forward to the snapshot at `height`.
pub(crate) fn load(store: &Store, height: Height, ledger: Ledger) -> Result<Loaded, LoadError> {
    let file = store.snapshot(height)?.ok_or(LoadError::Malformed)?;
    let Trailer { manifest, anchor } = read(&file, file.chunk_count().saturating_sub(1))?;

    let mut blocks = Vec::new();
    let chunks = (0..manifest.pieces.len()).filter_map(|index| match read(&file, index) {
        Ok(Piece::Ledger(chunk)) => Some(Ok(chunk)),
        Ok(Piece::Blocks(older)) => {
            blocks.extend(older);
            None
        }
        Err(error) => Some(Err(error)),
    });
    let ledger = ledger.restore(manifest.head, chunks)?;

    blocks.reverse();
    blocks.extend(anchor.blocks);
    let commit = Verified::assume(Commit { blocks, proof: anchor.proof });
    Ok(Loaded { ledger, link: manifest.link, commit })
}

fn read<T: BorshDeserialize>(file: &SnapshotReader, index: usize) -> Result<T, LoadError> {
    let bytes = file.chunk(index)?.ok_or(LoadError::Malformed)?;
    codec::decode(&bytes).map_err(|_| LoadError::Malformed)
}
