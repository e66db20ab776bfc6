//! Snapshots: all that a validator needs in order to go on from one height.
//!
//! A snapshot file is a list of [`Piece`]s and then a [`Trailer`]. The pieces are the same bytes
//! on every validator, and the [`Manifest`] in the trailer holds their hashes. Beside the ledger
//! they hold the blocks of the last batch lifetime, which ordering needs in order to know which
//! batches are committed already. A restart thus depends on nothing below the snapshot.

mod load;
mod take;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::{Capture, Chunk};
use tidewater_protocol::{Block, BlockResults, Commit, Digest};

pub(crate) use self::load::{Loaded, load};
pub(crate) use self::take::{Step, Taking};
use crate::record::Link;

/// A height that the ledger has been pinned at, so that a snapshot can be taken.
pub(crate) struct Pinned {
    pub capture: Capture,
    pub link: Link,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Piece {
    Ledger(Chunk),
    /// Newest first, within the piece and from one piece to the next.
    Blocks(Vec<Arc<Block>>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub head: BlockResults,
    pub link: Link,
    pub pieces: Vec<Digest>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Trailer {
    manifest: Manifest,
    /// From the snapshot's own block up to the first that this validator has a proof for.
    anchor: Commit,
}
