//! The commits that tell a loss block what the lost blocks had replaced (S15).
//!
//! Each is a file in a folder of its own, and is synced. One that is damaged counts as none.

use std::fs::{self, File};
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, fallocate};
use tidewater_protocol::{Commit, Digest, Epoch, NetworkId, codec};

use crate::files::{blame, sync_name};

const FOLDER: &str = "signer.commits";
/// Beyond either limit the oldest go. That leaves about a thousand elections among 100 busy validators.
pub const MOST_COMMITS: usize = 4_096;
/// The limit on their sizes together.
pub const MOST_COMMIT_BYTES: u64 = 64 << 20;
/// A page ends with the commit that brings it to this, so it fits a frame.
const PAGE_BYTES: usize = 2 << 20;

/// Room that is given up when the disk is full, since the signer goes on voting then.
const RESERVE_FILE: &str = "signer.reserve";
/// That is 1,024 small commits, or six of the largest.
const RESERVE_BYTES: u64 = 4 << 20;
const BLOCK_BYTES: u64 = 4_096;

type Record = (NetworkId, Epoch, Commit);

#[derive(Clone)]
pub(crate) struct LandmarkFolder(PathBuf);

impl LandmarkFolder {
    pub(crate) fn of(folder: &Path) -> Self {
        Self(folder.join(FOLDER))
    }

    /// The files' numbers and sizes, oldest first.
    fn list(&self) -> io::Result<Vec<(u64, u64)>> {
        let mut files = Vec::new();
        if fs::exists(&self.0)? {
            for entry in fs::read_dir(&self.0)? {
                let entry = entry?;
                if let Some(number) = entry.file_name().to_str().and_then(|it| it.parse().ok()) {
                    files.push((number, entry.metadata()?.len()));
                }
            }
        }
        files.sort_unstable();
        Ok(files)
    }

    fn path_of(&self, number: u64) -> PathBuf {
        self.0.join(number.to_string())
    }

    pub(crate) fn keep(&self, record: &Record) -> io::Result<()> {
        self.try_keep(record).map_err(blame(&self.0))
    }

    fn try_keep(&self, record: &Record) -> io::Result<()> {
        let (files, bytes) = (self.list()?, codec::encode(&(record, Digest::of(FOLDER, record))));
        if files.is_empty() {
            fs::create_dir_all(&self.0).and_then(|()| sync_name(&self.0))?;
        }
        let path = self.path_of(files.last().map_or(0, |(number, _)| number.saturating_add(1)));
        self.with_room_for(bytes.len() as u64, || write_whole(&path, &bytes))?;
        sync_name(&path)?;
        let mut total_bytes = bytes.len() as u64;
        for (newer, &(number, size_bytes)) in (1..).zip(files.iter().rev()) {
            total_bytes += size_bytes;
            if newer >= MOST_COMMITS || total_bytes > MOST_COMMIT_BYTES {
                fs::remove_file(self.path_of(number))?;
            }
        }
        Ok(())
    }

    /// Has `write` draw on the reserve if the disk is full, and refills that if it is not.
    fn with_room_for(&self, size_bytes: u64, write: impl Fn() -> io::Result<()>) -> io::Result<()> {
        let mut options = File::options();
        let options = options.write(true).create(true).truncate(false);
        let reserve = options.open(self.0.with_file_name(RESERVE_FILE));
        match (write(), reserve) {
            (Ok(()), Ok(reserve)) => {
                _ = fallocate(reserve, FallocateFlags::empty(), 0, RESERVE_BYTES);
                Ok(())
            }
            (Err(error), Ok(reserve)) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                let needed_bytes = size_bytes.next_multiple_of(BLOCK_BYTES);
                let left_bytes =
                    reserve.metadata()?.len().checked_sub(needed_bytes).ok_or(error)?;
                tracing::warn!(left_bytes, "the disk is full, so a commit draws on the reserve");
                reserve.set_len(left_bytes).and_then(|()| reserve.sync_all())?;
                write()
            }
            (written, _) => written,
        }
    }

    /// Those of `epoch` and later ones, with their numbers, from the number `first` on. The last page is empty.
    pub(crate) fn page(
        &self,
        network: NetworkId,
        epoch: Epoch,
        first: u64,
    ) -> io::Result<Vec<(u64, Epoch, Commit)>> {
        let (mut page, mut page_bytes) = (Vec::new(), 0);
        for (number, _) in self.list().map_err(blame(&self.0))? {
            if number < first || page_bytes >= PAGE_BYTES {
                continue;
            }
            let bytes = fs::read(self.path_of(number)).unwrap_or_default();
            match codec::decode::<(Record, Digest)>(&bytes) {
                Ok((record, sum)) if sum == Digest::of(FOLDER, &record) => {
                    if record.0 == network && record.1 >= epoch {
                        page.push((number, record.1, record.2));
                        page_bytes += bytes.len();
                    }
                }
                _ => tracing::warn!(file = %self.path_of(number).display(), "a commit is damaged"),
            }
        }
        Ok(page)
    }
}

/// A failure leaves no file, which would count towards the limit and push out a true one.
fn write_whole(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    let written = file.write_all(bytes).and_then(|()| file.sync_all());
    written.inspect_err(|_| _ = fs::remove_file(path))
}

#[cfg(test)]
mod tests;
