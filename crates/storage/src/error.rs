//! What can go wrong, sorted by what the caller should do about it.

use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::io::Errno;
use tidewater_protocol::{Height, NetworkId};

/// How a device or a file system says that bytes are lost: plainly, as a medium error, as a failed
/// integrity check or checksum, or as a spoiled structure.
const BAD_SECTOR: &[Errno] = &[
    Errno::IO,
    Errno::NODATA,
    Errno::ILSEQ,
    Errno::BADMSG,
    #[cfg(target_os = "linux")]
    Errno::UCLEAN,
];

/// How often the log says that no file can be opened. Every writer keeps trying meanwhile.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// A storage failure. The first three can be recovered from; see [`Error::is_fatal`].
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// There is no room for this write. Reads still work, and so will the write once there is.
    #[error("the disk is full")]
    Full,

    /// What was asked for was stored and no longer passes its checksum. Writing it again,
    /// from a peer's copy, repairs it.
    #[error("{file} is damaged at byte {offset}")]
    Damaged {
        /// The file's name in the data folder.
        file: String,
        /// Where the damaged record starts.
        offset: u64,
    },

    /// There is no telling just now: the error may pass, as when the archive is out of reach.
    #[error("storage cannot answer yet: {0}")]
    Unavailable(String),

    /// The disk refused a write or a sync, so what it holds is no longer known.
    #[error("cannot {operation} {file}: {source}")]
    Io {
        /// What was tried.
        operation: &'static str,
        /// The file or folder that it was tried on.
        file: String,
        /// The operating system's reason.
        source: io::Error,
    },

    /// An earlier write or sync failed. A second sync could report success for bytes that the
    /// kernel has already dropped, so none is tried.
    #[error("storage stopped after a failed write; check the disk, then restart the validator")]
    Stopped,

    /// Another process has the folder open.
    #[error("another process is using the data folder {}; stop it, or choose another folder", path.display())]
    Locked {
        /// The folder.
        path: PathBuf,
    },

    /// The folder was written in an earlier format.
    #[error(
        "the data folder was written by an earlier version, in format {found}; convert it with \
         `tidewater upgrade`"
    )]
    NeedsUpgrade {
        /// The folder's format.
        found: u32,
    },

    /// The folder was written in a later format.
    #[error("the data folder is in format {found}, but this version reads format {expected}")]
    WrongFormat {
        /// The folder's format.
        found: u32,
        /// This version's format.
        expected: u32,
    },

    /// The folder belongs to another network.
    #[error("the data folder belongs to network {found}, but the genesis given is of {expected}")]
    WrongNetwork {
        /// The folder's network id.
        found: NetworkId,
        /// The network id that was asked for.
        expected: NetworkId,
    },

    /// The folder belongs to another validator of the same network.
    #[error(
        "the data folder belongs to another validator: the key given did not write it, and is not \
         a successor of the key that did"
    )]
    WrongValidator,

    /// The folder does not say whose it is.
    #[error(
        "the data folder's identity file is missing or damaged; restore the folder from a \
         backup, or empty it and let the validator catch up. If its files are not a validator's, \
         set `data` to a new folder"
    )]
    NoIdentity,

    /// The folder holds another log than a quorum has signed, at this height or below.
    #[error(
        "the data folder forks the network's log at or below height {0}, so more than f validators \
         have lied or been rolled back. Tell the other members, and keep a copy of the folder and \
         its archive: they may hold receipts that are void. Then empty both, and start again"
    )]
    Forked(Height),
}

impl Error {
    /// Whether the validator must stop.
    pub fn is_fatal(&self) -> bool {
        !matches!(self, Self::Full | Self::Damaged { .. } | Self::Unavailable(_))
    }

    pub(crate) fn io(operation: &'static str, file: &str, source: io::Error) -> Self {
        Self::Io { operation, file: file.to_owned(), source }
    }

    /// Damage to `file` at `offset`.
    pub fn damaged(file: &str, offset: u64) -> Self {
        Self::Damaged { file: file.to_owned(), offset }
    }

    /// Sorts a failure to write: a lack of space or of open files passes, anything else does not.
    pub fn writing(operation: &'static str, file: &str, source: io::Error) -> Self {
        if matches!(Errno::from_io_error(&source), Some(Errno::MFILE | Errno::NFILE)) {
            static WARNED_AT: Mutex<Option<Instant>> = Mutex::new(None);
            let mut warned_at = WARNED_AT.lock();
            if warned_at.is_none_or(|it| it.elapsed() >= WARNING_INTERVAL) {
                *warned_at = Some(Instant::now());
                tracing::warn!(error = %source, "cannot {operation} {file}, so the disk counts as full");
            }
            return Self::Full;
        }
        match source.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::io(operation, file, source),
        }
    }

    /// Sorts a failure to read: bytes that are gone are damage, anything else may pass.
    pub fn reading(file: &str, offset: u64, source: &io::Error) -> Self {
        let is_gone =
            matches!(source.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof);
        let is_bad_sector = Errno::from_io_error(source).is_some_and(|it| BAD_SECTOR.contains(&it));
        if is_gone || is_bad_sector {
            Self::damaged(file, offset)
        } else {
            Self::Unavailable(format!("cannot read {file}: {source}"))
        }
    }
}
