//! Why a conversion stops. The old files are unharmed in every case.

use std::io;
use std::path::{Path, PathBuf};

use tidewater_node::{FileError, NodeError};
use tidewater_protocol::{HandoverError, Height};
use tidewater_storage as storage;

/// Why a conversion has stopped.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant and its fields are")]
pub enum Error {
    #[error("cannot use {}", path.display())]
    File { path: PathBuf, source: io::Error },

    #[error("cannot read {object} in the archive; run this again once it answers")]
    Archive { object: String, source: io::Error },

    #[error("cannot use {}; unless the disk is full, delete that file", path.display())]
    Index { path: PathBuf, source: Box<redb::Error> },

    #[error("the disk is full; add room and run this again, and it will carry on")]
    Full,

    #[error(
        "{} is in format {format}, which no release has written, and cannot be upgraded. Nothing has \
         been changed. Use the build that wrote it",
        path.display()
    )]
    Unreleased { path: PathBuf, format: u32 },

    #[error("{} belongs to another user, who could not use the new files; run this as that user", .0.display())]
    OtherUser(PathBuf),

    #[error(
        "{} holds old files beside a folder `before-upgrade`. If that is your own, move it away. If \
         the files were restored on top of an upgraded folder, restore them into an empty one",
        .0.display()
    )]
    Mixed(PathBuf),

    #[error("{} is not the old release's, and the new one needs its name; move it away", .0.display())]
    InTheWay(PathBuf),

    #[error(
        "replay gives other results for block {0} than the old program stored. Do not upgrade, and \
         tell the other members"
    )]
    Diverged(Height),

    #[error(
        "an earlier conversion has other results for block {0} than the old files have now. Delete \
         the folder `upgrade` in the data folder, and convert again"
    )]
    Abandoned(Height),

    #[error("the folder `upgrade` knows of block {0}, and neither it nor the old files lead there")]
    Unreached(Height),

    #[error("no member's folder or archive holds all of block {0}")]
    Lost(Height),

    #[error("it takes the {0} of {1} members to end the old protocol, and fewer are here")]
    TooFew(&'static str, usize),

    #[error("the former max_deadline_ahead_ms is still honoured; run this again in {0} s")]
    TooSoon(u64),

    #[error("the ledger has rejected the amendment that raises the version")]
    NotAmended,

    #[error("a stored handover is false")]
    Handover(#[from] HandoverError),

    #[error(transparent)]
    Storage(storage::Error),

    #[error(transparent)]
    Node(NodeError),

    #[error(transparent)]
    Setting(#[from] FileError),
}

impl Error {
    pub(crate) fn in_index(path: &Path, source: redb::Error) -> Self {
        Self::Index { path: path.into(), source: source.into() }
    }
}

impl From<storage::Error> for Error {
    fn from(error: storage::Error) -> Self {
        match error {
            storage::Error::Full => Self::Full,
            // Only the conversion has forked, so the old files and the archive must not be emptied.
            storage::Error::Forked(height) => Self::Abandoned(height),
            other => Self::Storage(other),
        }
    }
}

impl From<NodeError> for Error {
    fn from(error: NodeError) -> Self {
        if let NodeError::Storage(error) = error { error.into() } else { Self::Node(error) }
    }
}

pub(crate) trait In<T> {
    fn in_file(self, path: &Path) -> Result<T, Error>;
}

impl<T> In<T> for io::Result<T> {
    fn in_file(self, path: &Path) -> Result<T, Error> {
        self.map_err(|source| Error::File { path: path.into(), source })
    }
}
