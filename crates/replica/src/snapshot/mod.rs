//! Snapshots: all that a validator needs in order to go on from one height.
//!
//! A snapshot file is a list of pieces and then a [`Trailer`]. A piece is a list of [`Item`]s, and
//! is the same bytes on every validator, so peers can vouch for the hashes in the manifest and
//! share the work of sending them. Beside the ledger, the items hold the blocks of the last batch
//! lifetime, from which ordering knows which batches are committed already. A start therefore
//! depends on nothing below the snapshot.
//!
//! A local snapshot has one more chunk before its trailer, with its [`Progress`].

mod install;
mod load;
mod loans;
mod schedule;
mod take;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::{Capture, Chunk};
use tidewater_protocol::{Block, Digest, Height};
use tidewater_validator::Description;

pub(crate) use self::install::{Installing, install};
pub(crate) use self::load::{State, is_shared, load, shared_description};
pub(crate) use self::loans::Loans;
pub(crate) use self::schedule::{Progress, Schedule};
pub(crate) use self::take::{Step, Taking};

/// A height that the ledger has been pinned at, so that a snapshot can be taken.
pub(crate) struct Pinned {
    pub capture: Capture,
    /// The hash of that height's record.
    pub record: Digest,
    /// The longest life of a batch, as of that height.
    pub lifetime: Duration,
    /// For a local snapshot: how near the next shared one is.
    pub progress: Option<Progress>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Item {
    Ledger(Chunk),
    /// These come newest first, from the parent of the snapshot's block.
    Block(Arc<Block>),
}

/// The last chunk of the file.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Trailer {
    pub description: Description,
    /// The blocks that this validator jumped over and had yet to fill in.
    pub unfilled: Range<Height>,
}
