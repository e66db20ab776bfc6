//! The real disk: a folder that one process at a time may use.

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::buffer::{Buffer, SECTOR_BYTES, WRITE_BYTES, is_aligned};
use super::{Disk, File, Overlay, WriteMode};
use crate::Error;

const NOT_OURS: [io::ErrorKind; 3] = [
    io::ErrorKind::PermissionDenied,
    io::ErrorKind::InvalidInput,
    io::ErrorKind::ReadOnlyFilesystem,
];

/// A folder on a real filesystem, locked against other processes for as long as this lives.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    /// Holds the lock, and is what gets synced to make names durable.
    handle: fs::File,
    is_writable: bool,
}

impl Folder {
    /// Opens and locks the folder at `path`, making it first if need be.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        create_folder(path).map_err(|source| Error::io("open", &path.to_string_lossy(), source))?;
        Self::lock(path.to_owned(), true)
    }

    /// Opens and locks a folder that exists. Nothing in it changes, so it may be a read-only copy.
    pub fn open_to_read(path: impl AsRef<Path>) -> Result<Overlay, Error> {
        Ok(Overlay::new(Arc::new(Self::lock(path.as_ref().to_owned(), false)?)))
    }

    fn lock(path: PathBuf, is_writable: bool) -> Result<Self, Error> {
        let failed = |source| Error::io("open", &path.display().to_string(), source);
        let handle = fs::File::open(&path).map_err(failed)?;
        match handle.try_lock() {
            Ok(()) => Ok(Self { path, handle, is_writable }),
            Err(TryLockError::WouldBlock) => Err(Error::Locked { path }),
            Err(TryLockError::Error(source)) => Err(failed(source)),
        }
    }
}

impl Drop for Folder {
    /// Closing is not enough: a child process shares the lock from its fork until its exec.
    fn drop(&mut self) {
        let _ = self.handle.unlock();
    }
}

/// Makes a folder if need be, such that a power loss cannot take it or any name in it away.
///
/// A folder that exists is synced all the same: whoever made it may not have.
pub fn create_folder(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    fs::create_dir_all(&path)?;
    // Behind a symbolic link there are two chains of names, and the folder needs both.
    let (real, mut synced) = (path.canonicalize()?, BTreeSet::new());
    for folder in path.ancestors().chain(real.ancestors()).filter(|it| synced.insert(*it)) {
        match fs::File::open(folder).and_then(|folder| folder.sync_all()) {
            // One that we may not read or change is not ours, and is not new.
            Err(error) if NOT_OURS.contains(&error.kind()) => {}
            outcome => outcome?,
        }
    }
    Ok(())
}

impl Disk for Folder {
    fn create(&self, name: &str, mode: WriteMode) -> io::Result<Arc<dyn File>> {
        let path = self.path.join(name);
        let file = OpenOptions::new().read(true).append(true).create(true).open(&path)?;
        file.set_len(0)?;
        let direct = match mode {
            WriteMode::Direct => platform::open_direct(&path),
            WriteMode::Buffered => None,
        };
        Ok(Arc::new(RealFile { file, direct, end: AtomicU64::new(0) }))
    }

    fn reuse(&self, name: &str) -> Option<Arc<dyn File>> {
        let path = self.path.join(name);
        // Under another name, the file may be somebody's backup.
        fs::symlink_metadata(&path).ok().filter(|it| it.is_file() && it.nlink() == 1)?;
        let file = OpenOptions::new().read(true).write(true).open(&path).ok()?;
        let direct = Some(platform::open_direct(&path)?);
        Some(Arc::new(RealFile { file, direct, end: AtomicU64::new(0) }))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file =
            OpenOptions::new().read(true).append(self.is_writable).open(self.path.join(name))?;
        Ok(Arc::new(RealFile { file, direct: None, end: AtomicU64::new(0) }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            names.extend(entry?.file_name().into_string());
        }
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn available_bytes(&self) -> io::Result<u64> {
        let usage = rustix::fs::fstatvfs(&self.handle)?;
        Ok(usage.f_bavail.saturating_mul(usage.f_frsize))
    }

    fn random_salt(&self) -> u64 {
        // The standard hasher takes its keys from the operating system's generator.
        RandomState::new().hash_one(&self.path)
    }

    fn path(&self) -> Option<&Path> {
        Some(&self.path)
    }
}

struct RealFile {
    file: fs::File,
    /// A second handle, for appends that bypass the page cache.
    direct: Option<fs::File>,
    /// Where the next of those goes.
    end: AtomicU64,
}

impl File for RealFile {
    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn read_at_uncached(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        super::read_uncached(&self.file, offset, buffer)
    }

    fn alignment_bytes(&self) -> usize {
        if self.direct.is_some() { SECTOR_BYTES } else { 1 }
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let Some(direct) = &self.direct else { return (&self.file).write_all(bytes) };
        let write = |aligned: &[u8]| {
            direct.write_all_at(aligned, self.end.load(Relaxed))?;
            self.end.fetch_add(aligned.len() as u64, Relaxed);
            Ok(())
        };
        if is_aligned(bytes) {
            return write(bytes);
        }
        bytes.chunks(WRITE_BYTES).try_for_each(|part| {
            let mut aligned = Buffer::with_capacity(part.len());
            aligned.extend_from_slice(part);
            write(&aligned)
        })
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.file.set_len(size_bytes).map(|()| _ = self.end.fetch_min(size_bytes, Relaxed))
    }

    fn discard(&self, range: Range<u64>) -> io::Result<()> {
        // Part of a block would only be overwritten with zeros, which frees nothing.
        let block = SECTOR_BYTES as u64;
        let whole_blocks = range.start.next_multiple_of(block)..range.end / block * block;
        if whole_blocks.is_empty() {
            Ok(())
        } else {
            platform::punch_hole(&self.file, whole_blocks)
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

#[cfg(target_os = "linux")]
mod platform {
    use std::os::unix::fs::OpenOptionsExt;

    use rustix::fs::{FallocateFlags, OFlags};

    use super::{OpenOptions, Path, Range, fs, io};

    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

    /// `None` where direct writes are refused, or would only add padding and a copy.
    pub fn open_direct(path: &Path) -> Option<fs::File> {
        if rustix::fs::statfs(path).ok()?.f_type == TMPFS_MAGIC {
            return None;
        }
        OpenOptions::new()
            .write(true)
            .custom_flags(OFlags::DIRECT.bits().cast_signed())
            .open(path)
            .ok()
    }

    pub fn punch_hole(file: &fs::File, range: Range<u64>) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match rustix::fs::fallocate(file, flags, range.start, range.end - range.start) {
            Ok(()) | Err(rustix::io::Errno::OPNOTSUPP) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}

/// Other systems are for development: writes are buffered, and discarded space stays in use.
#[cfg(not(target_os = "linux"))]
mod platform {
    use super::{Path, Range, fs, io};

    pub fn open_direct(_: &Path) -> Option<fs::File> {
        None
    }

    pub fn punch_hole(_: &fs::File, _: Range<u64>) -> io::Result<()> {
        Ok(())
    }
}
