//! Why a validator's signer cannot be set up or used.

use std::io;

use crate::FileError;

/// One clear reason.
#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    /// A file that the configuration names is missing or wrong.
    #[error(transparent)]
    File(#[from] FileError),
    /// The data folder is in use, or the disk has failed.
    #[error(transparent)]
    Storage(#[from] tidewater_storage::Error),
    /// The signer cannot be run or reached, or refuses.
    #[error("signer: {0}")]
    Signer(io::Error),
    /// The voting key is still in the key file.
    #[error(
        "this validator has no signer, and cannot vote safely without one. Run `tidewater signer \
         set-up`, and start that signer on another machine. If these keys have had a signer before, \
         as after a restore, give that one's address, and never start a second"
    )]
    NoSigner,
}
