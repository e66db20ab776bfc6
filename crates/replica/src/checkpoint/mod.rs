//! Checkpoints, which hold all that a validator needs to go on from one cut (E13).
//!
//! A checkpoint is a list of files on the shelf, which are the same on every validator. Beside the
//! ledger's files there are the blocks of the last batch lifetime, from which ordering knows which
//! batches are committed already, and the [`Root`]. A start therefore depends on nothing older.

mod archived;
mod kept;
mod load;
mod take;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_history::{FileId, Tail};
use tidewater_ledger::Layout;
use tidewater_protocol::{Cut, Height};

pub(crate) use self::archived::take_from_archive;
pub(crate) use self::kept::Checkpoints;
pub(crate) use self::load::{LoadError, State, load};
pub(crate) use self::take::{STEP_BYTES, Step, Taking, remake_keys};

/// The files that a checkpoint may hand on to the next.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Files {
    ledger: Layout<FileId>,
    /// Consecutive lists of blocks, each with the height of its last.
    blocks: Vec<(Height, FileId)>,
}

impl Files {
    pub fn all(&self) -> impl Iterator<Item = FileId> {
        self.ledger.files().copied().chain(self.blocks.iter().map(|&(_, file)| file))
    }
}

/// The last file of a checkpoint, which says what the others are.
#[derive(BorshSerialize, BorshDeserialize)]
struct Root {
    files: Files,
    /// The first of the blocks that belong to it.
    first_recent: Height,
    /// The table before its cut.
    tail: Tail,
    /// That cut, which lacks only this checkpoint's hash.
    cut: Cut,
}
