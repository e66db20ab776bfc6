//! A turn at maintenance outlasts a crash (C10). It is kept in the data folder, so a wipe ends it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::{Timestamp, codec};
use tidewater_validator::TIME_TO_STOP;

use crate::FileError;

/// How much longer than needed a turn is recorded, so that not every question costs a sync.
const MARGIN: Duration = Duration::from_secs(10);

/// Holds the time until which an operator may stop the validator, or zero.
pub(crate) struct TurnFile {
    path: PathBuf,
    ends_at: Mutex<Timestamp>,
}

impl TurnFile {
    /// The file is made at once, so that a turn needs no new room on a disk that fills up later.
    pub(crate) fn open(data: &Path, now: Timestamp) -> Result<Self, FileError> {
        let file = Self { path: data.join("turn"), ends_at: Mutex::default() };
        // The clock may have been set back, or the file be damaged.
        let latest = now + TIME_TO_STOP + MARGIN;
        match fs::read(&file.path) {
            Ok(bytes) if !bytes.is_empty() => {
                *file.ends_at.lock() = codec::decode(&bytes).unwrap_or(latest).min(latest);
            }
            _ => file.write_unless_full(Timestamp(0))?,
        }
        Ok(file)
    }

    /// Until when an operator may still stop this validator, if one was told so.
    pub(crate) fn ends_at(&self) -> Option<Timestamp> {
        Some(*self.ends_at.lock()).filter(|&end| end > Timestamp(0))
    }

    /// Makes it durable that an operator is about to be told that it may stop this validator.
    pub(crate) fn on_turn(&self, now: Timestamp) -> Result<(), FileError> {
        let (mut ends_at, end) = (self.ends_at.lock(), now + TIME_TO_STOP);
        if *ends_at < end + MARGIN / 2 {
            self.write(end + MARGIN).map_err(|error| FileError::new(&self.path, error))?;
            *ends_at = end + MARGIN;
        }
        Ok(())
    }

    /// A validator that was told to stop has used up its turn.
    pub(crate) fn on_stop(&self) -> Result<(), FileError> {
        self.ends_at().map_or(Ok(()), |_| self.write_unless_full(Timestamp(0)))
    }

    /// A turn that stays on file only keeps the next operator waiting.
    fn write_unless_full(&self, end: Timestamp) -> Result<(), FileError> {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        match self.write(end) {
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => Ok(()),
            written => written.map_err(|error| FileError::new(&self.path, error)),
        }
    }

    fn write(&self, end: Timestamp) -> io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        file.write_all_at(&codec::encode(&end), 0)?;
        file.set_len(size_of::<Timestamp>() as u64)?;
        file.sync_all()?;
        File::open(self.path.with_file_name("."))?.sync_all()
    }
}
