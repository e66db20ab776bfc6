//! Snapshots: the checkpoints, which hold all that a validator needs to go on from one cut.
//!
//! A snapshot file is a list of pieces and then a [`Trailer`]. A piece is a list of [`Item`]s, and
//! is the same bytes on every validator, so peers can vouch for the hashes in the manifest and
//! share the work of sending them. Beside the ledger, the items hold the end of the table of cuts,
//! and the blocks of the last batch lifetime, from which ordering knows which batches are committed
//! already. A start therefore depends on nothing below the snapshot.

mod install;
mod load;
mod loans;
mod schedule;
mod take;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_history::Tail;
use tidewater_ledger::Chunk;
use tidewater_protocol::{Block, BlockResults, Cut};
use tidewater_validator::Description;

pub(crate) use self::install::{Installing, install};
pub(crate) use self::load::{State, description, load};
pub(crate) use self::loans::Loans;
pub(crate) use self::schedule::Schedule;
pub(crate) use self::take::{Step, Taking, must_hurry};

#[derive(BorshSerialize, BorshDeserialize)]
enum Item {
    Ledger(Chunk),
    /// These come newest first, from the snapshot's block.
    Block(Arc<Block>),
    /// The table before the snapshot's cut, and that cut, which lacks only this snapshot's hash.
    Cuts(Box<(Tail, Cut)>),
}

/// The last record of the file.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Trailer {
    pub description: Description,
    /// The last block that this validator executed before it joined, until history has shown that
    /// the block is the network's (H10).
    pub own_past: Option<BlockResults>,
}
