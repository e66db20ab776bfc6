//! Reading a snapshot back.

use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewater_history::Tail;
use tidewater_ledger::{Chunk, ChunkError, Ledger};
use tidewater_protocol::{Block, BlockResults, Commit, Committee, Cut, Height, codec};
use tidewater_storage::{Error, SnapshotReader, Store};
use tidewater_validator::Description;

use super::{Item, Trailer};

/// What a replica starts from.
pub(crate) struct State {
    pub ledger: Ledger,
    /// Up to the ledger's cut.
    pub tail: Tail,
    /// From a batch lifetime before the ledger's block, to that block.
    pub recent: Vec<Arc<Block>>,
    /// From that block to one with a proof, unless its epoch has ended.
    pub anchor: Option<Commit>,
    pub own_past: Option<BlockResults>,
    pub size_bytes: u64,
}

impl State {
    pub fn at_genesis(ledger: Ledger) -> Self {
        let (tail, recent, anchor, own_past, size_bytes) = Default::default();
        Self { ledger, tail, recent, anchor, own_past, size_bytes }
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
    let Trailer { description: Description { manifest, anchor }, own_past } = read_trailer(&file)?;
    let anchor = if manifest.head.height <= newest.root().height {
        None
    } else {
        let verified = anchor.and_then(|anchor| anchor.verify(newest).ok());
        Some(verified.ok_or(LoadError::OtherEpoch)?.into_inner())
    };

    let (mut recent, mut cuts, mut size_bytes) = (Vec::new(), None, 0);
    let chunks = (0..manifest.pieces.len()).flat_map(|index| {
        let mut chunks: Vec<Result<Chunk, LoadError>> = Vec::new();
        match read::<Vec<Item>>(&file, index, &mut size_bytes) {
            Ok(items) => items.into_iter().for_each(|item| match item {
                Item::Ledger(chunk) => chunks.push(Ok(chunk)),
                Item::Block(block) => recent.push(block),
                Item::Cuts(both) => cuts = Some(*both),
            }),
            Err(error) => chunks.push(Err(error)),
        }
        chunks
    });
    let ledger = ledger.restore(manifest.head, chunks)?;

    recent.reverse();
    let (mut tail, cut) = cuts.ok_or(LoadError::Malformed)?;
    tail.push(Cut { checkpoint: manifest.offer().manifest, ..cut });
    Ok(State { ledger, tail, recent, anchor, own_past, size_bytes })
}

/// What peers are told of a snapshot.
pub(crate) fn description(file: &SnapshotReader) -> Option<Description> {
    Some(read_trailer(file).ok()?.description)
}

fn read_trailer(file: &SnapshotReader) -> Result<Trailer, LoadError> {
    read(file, file.chunk_count().saturating_sub(1), &mut 0)
}

fn read<T: BorshDeserialize>(
    file: &SnapshotReader,
    index: usize,
    read_bytes: &mut u64,
) -> Result<T, LoadError> {
    let bytes = file.chunk(index)?.ok_or(LoadError::Malformed)?;
    *read_bytes += bytes.len() as u64;
    codec::decode(&bytes).map_err(|_| LoadError::Malformed)
}
