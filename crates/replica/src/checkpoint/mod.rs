//! Checkpoints, which hold all that a validator needs to go on from one cut (E13).
//!
//! A checkpoint is a list of files on the shelf, which are the same on every validator. Beside the
//! ledger's files there are the blocks of the last batch lifetime, from which ordering knows which
//! batches are committed already, and the [`Root`]. A start therefore depends on nothing older.

mod archived;
mod kept;
mod load;
mod take;

pub(crate) use tidewater_history::{Files, Root};

pub(crate) use self::archived::take_from_archive;
pub(crate) use self::kept::Checkpoints;
pub(crate) use self::load::{LoadError, State, load, load_ledger, outline};
pub(crate) use self::take::{STEP_BYTES, Step, Taking, remake};
