//! A folder, which may be a mount that comes and goes.
//!
//! Each call opens the folder once, and finds all else through that handle. So it stays on one file
//! system, whatever is mounted meanwhile. A bare mount point is told from the archive like this:
//!
//! - It has neither the marker nor the validator's own folder, and then every call fails.
//! - If the validator was first started on it, it has that folder, and takes copies. But it has no
//!   marker, so it cannot be pinned, and no local copy is deleted for its sake.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use object_store::PutPayload;
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags};
use rustix::io::Errno;
use tidewater_storage::disk::{
    Buffer, Caching, Listed, Objects, Pieces, REQUEST_BYTES, create_folder, is_aligned,
    read_uncached,
};

use crate::PART_BYTES;
use crate::caller::{Caller, LISTING_TIMEOUT, patience_for, repeated};
use crate::parts::Parts;

/// The empty file with which an operator says that a folder is the intended archive.
pub const MARKER: &str = "tidewater-archive";
/// Where objects are written before they get their names, inside the validator's own folder.
const DRAFTS: &str = "drafts";
/// Each takes a thread. Even a disk that serves them one by one, at 50 ms each, keeps a client's deadline.
const READS_AT_ONCE: usize = 16;

#[derive(Clone)]
pub struct Folder {
    path: PathBuf,
    pinned: Option<Arc<File>>,
    /// What the names of our drafts start with. All others were left by a process that was killed.
    writer: String,
    caller: Arc<Caller>,
}

impl Folder {
    pub fn new(path: PathBuf, caller: Caller) -> Self {
        Self { path, pinned: None, writer: unique_name(), caller: caller.into() }
    }

    /// Does `work` in the open folder, if that is a place for `name`.
    fn enter<T, W>(&self, name: &str, work: W) -> impl Future<Output = io::Result<T>> + use<T, W>
    where
        T: Send + 'static,
        W: FnOnce(Arc<File>, &str) -> io::Result<T> + Send + 'static,
    {
        let (path, pinned, name) = (self.path.clone(), self.pinned.clone(), name.to_owned());
        blocking(move || {
            let failed = |reason: String| io::Error::other(format!("{}: {reason}", path.display()));
            let root = pinned.map_or_else(|| File::open(&path).map(Arc::new), Ok);
            let root = root.map_err(|error| failed(error.to_string()))?;
            if name.split_once('/').is_some_and(|(own, _)| !has(&root, own) && !has(&root, MARKER))
            {
                return Err(failed(unmarked()));
            }
            work(root, &name)
        })
    }

    fn request(
        &self,
        name: &str,
        range: Range<u64>,
        caching: Caching,
    ) -> impl Future<Output = io::Result<Bytes>> + use<> {
        let (Range { start, end }, is_pinned) = (range, self.pinned.is_some());
        self.enter(name, move |root, name| {
            let file = open(&root, name)?;
            // Whoever gave the name may have been killed before it had synced it.
            if let Some((folder, _)) = name.rsplit_once('/').filter(|_| is_pinned && start == 0) {
                open(&root, folder)?.sync_all()?;
            }
            let size_bytes = end.min(file.metadata()?.len()).saturating_sub(start);
            let mut bytes = Buffer::unfilled(size_bytes as usize);
            match caching {
                _ if bytes.is_empty() => {}
                Caching::Allowed => file.read_exact_at(&mut bytes, start)?,
                Caching::Bypassed => read_uncached(&file, start, &mut bytes)?,
            }
            Ok(bytes.into())
        })
    }
}

impl Objects for Folder {
    fn put(&self, name: &str, source: Pieces) -> io::Result<()> {
        let mut source = Parts::of(source);
        let (writer, timeout) = (self.writer.clone(), patience_for(PART_BYTES as u64));
        let begin = self.enter(name, move |root, name| Draft::begin(&root, name, &writer));
        let mut draft = self.caller.call(timeout, begin)?;
        loop {
            let part = source.take()?;
            if part.content_length() == 0 {
                return self.caller.call(timeout, blocking(move || draft.publish()));
            }
            draft = self.caller.call(timeout, blocking(move || draft.append(&part)))?;
        }
    }

    fn link(&self, name: &str, file: &Path) -> io::Result<()> {
        let file = file.to_owned();
        let link = self.enter(name, move |root, name| {
            let (folder, last_part) = name.rsplit_once('/').ok_or(io::ErrorKind::InvalidInput)?;
            let folder = make_folders(&root, folder.split('/'))?;
            let inode = |it: &File| it.metadata().map(|it| (it.dev(), it.ino()));
            match rustix::fs::linkat(rustix::fs::CWD, &file, &folder, last_part, AtFlags::empty()) {
                Err(Errno::EXIST)
                    if inode(&File::open(&file)?)? == inode(&open(&folder, last_part)?)? => {}
                linked => linked?,
            }
            // The file's count of names has changed too.
            open(&folder, last_part)?.sync_all()?;
            folder.sync_all()
        });
        self.caller.call(patience_for(0), link)
    }

    fn get(&self, name: &str, range: Range<u64>, caching: Caching) -> io::Result<Bytes> {
        self.caller.read(
            range.end.saturating_sub(range.start),
            caching,
            self.request(name, range, caching),
        )
    }

    fn get_all(&self, parts: &[(String, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        let read = |wave: &[(String, Range<u64>)]| {
            let size_bytes = wave.iter().map(|(_, it)| it.end.saturating_sub(it.start)).sum();
            let all = join_all(
                wave.iter()
                    .map(|(name, range)| self.request(name, range.clone(), Caching::Allowed)),
            );
            let answers = self.caller.read(size_bytes, Caching::Allowed, async { Ok(all.await) });
            answers.unwrap_or_else(|error| repeated(&error, wave.len()))
        };
        parts.chunks(READS_AT_ONCE).flat_map(read).collect()
    }

    fn reads_at_once(&self) -> usize {
        READS_AT_ONCE
    }

    fn list(&self, folder: &str, after: &str) -> io::Result<Vec<Listed>> {
        let after = after.to_owned();
        let name = if folder.is_empty() { ".".into() } else { format!("{folder}/") };
        let list = self.enter(&name, move |root, name| {
            let folder = match open(&root, name) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
                folder => folder?,
            };
            let described = names_in(&folder)?.into_iter().map(|name| describe(&folder, name));
            let mut listed =
                described.filter_map(Result::transpose).collect::<io::Result<Vec<_>>>()?;
            listed.retain(|it| it.name > after);
            listed.sort();
            Ok(listed)
        });
        self.caller.call(LISTING_TIMEOUT, list)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let remove = self.enter(name, |root, name| {
            match rustix::fs::unlinkat(&root, name, AtFlags::empty()) {
                Err(Errno::NOENT) => Ok(()),
                outcome => Ok(outcome?),
            }
        });
        self.caller.call(LISTING_TIMEOUT, remove)
    }

    fn available_bytes(&self) -> io::Result<Option<u64>> {
        let measure = self.enter(".", |root, _| Ok(rustix::fs::fstatvfs(&root)?));
        let space = self.caller.call(LISTING_TIMEOUT, measure)?;
        Ok(Some(space.f_bavail.saturating_mul(space.f_frsize)))
    }

    fn pin(self: Arc<Self>) -> io::Result<Arc<dyn Objects>> {
        let path = self.path.clone();
        // The operator who made the folder has not synced the names that lead to it.
        let open = self.enter(MARKER, move |root, marker| {
            has(&root, marker).then(|| create_folder(&path).map(|()| root)).transpose()
        });
        let root = self.caller.call(LISTING_TIMEOUT, open)?;
        let failed = || io::Error::other(format!("{}: {}", self.path.display(), unmarked()));
        Ok(Arc::new(Self { pinned: Some(root.ok_or_else(failed)?), ..Self::clone(&self) }))
    }

    fn close(&self) {
        self.caller.close();
    }
}

/// An object that is being written. Dropping it before it is published removes it.
struct Draft {
    file: File,
    size_bytes: u64,
    /// Its folder and name now, and once it is published.
    from: (File, String),
    to: (File, String),
}

impl Draft {
    fn begin(root: &File, name: &str, writer: &str) -> io::Result<Self> {
        let (folder, last_part) = name.rsplit_once('/').ok_or(io::ErrorKind::InvalidInput)?;
        let own = folder.split('/').take(1);
        let drafts = make_folders(root, own.chain([DRAFTS]))?;
        for leftover in names_in(&drafts)?.iter().filter(|it| !it.starts_with(writer)) {
            // Another thread may be first.
            _ = rustix::fs::unlinkat(&drafts, leftover, AtFlags::empty());
        }
        let to = (make_folders(root, folder.split('/'))?, last_part.into());
        let draft = format!("{writer}-{}", unique_name());
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let file = rustix::fs::openat(&drafts, &draft, flags, Mode::from_raw_mode(0o666))?.into();
        Ok(Self { file, size_bytes: 0, from: (drafts, draft), to })
    }

    /// What goes through the page cache is synced part by part, so that no sync takes longer than its
    /// deadline, or holds up the votes of a validator that shares the disk.
    fn append(mut self, part: &PutPayload) -> io::Result<Self> {
        let mut is_cached = false;
        for piece in part {
            if !self.write_directly(piece)? {
                self.file.write_all_at(piece, self.size_bytes)?;
                is_cached = true;
            }
            self.size_bytes += piece.len() as u64;
        }
        if is_cached && part.content_length() == PART_BYTES {
            self.file.sync_data()?;
        }
        Ok(self)
    }

    /// Says whether it could.
    fn write_directly(&self, piece: &[u8]) -> io::Result<bool> {
        if !is_aligned(piece) || set_direct(&self.file, true).is_err() {
            return Ok(false);
        }
        let mut requests =
            piece.chunks(REQUEST_BYTES).zip((self.size_bytes..).step_by(REQUEST_BYTES));
        let written =
            requests.try_for_each(|(bytes, offset)| self.file.write_all_at(bytes, offset));
        set_direct(&self.file, false)?;
        match written {
            // Some file systems take the flag, and refuse the write. Most refuse an odd offset.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(false),
            written => written.map(|()| true),
        }
    }

    fn publish(self) -> io::Result<()> {
        let Self { file, from, to, .. } = &self;
        file.sync_data()?;
        rustix::fs::renameat(&from.0, &from.1, &to.0, &to.1)?;
        to.0.sync_all()
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        _ = rustix::fs::unlinkat(&self.from.0, &self.from.1, AtFlags::empty());
    }
}

/// Whether writes bypass the page cache, which would only copy what nobody reads from there.
#[cfg(target_os = "linux")]
fn set_direct(file: &File, is_direct: bool) -> io::Result<()> {
    Ok(rustix::fs::fcntl_setfl(file, if is_direct { OFlags::DIRECT } else { OFlags::empty() })?)
}

#[cfg(not(target_os = "linux"))]
fn set_direct(_: &File, _: bool) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

fn unmarked() -> String {
    format!("it has no file `{MARKER}`; check that its disk is mounted, and then create that file")
}

fn unique_name() -> String {
    // The standard hasher takes its keys from the operating system's generator.
    format!("{:016x}", RandomState::new().hash_one(()))
}

fn has(folder: &File, name: &str) -> bool {
    rustix::fs::statat(folder, name, AtFlags::empty()).is_ok()
}

fn open(folder: &File, name: &str) -> io::Result<File> {
    Ok(rustix::fs::openat(folder, name, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?.into())
}

/// Opens the last folder of a path. Each name is synced, also if whoever made it did not do that.
fn make_folders<'a>(root: &File, mut path: impl Iterator<Item = &'a str>) -> io::Result<File> {
    path.try_fold(root.try_clone()?, |parent, name| {
        match rustix::fs::mkdirat(&parent, name, Mode::from_raw_mode(0o777)) {
            Ok(()) | Err(Errno::EXIST) => parent.sync_all().and_then(|()| open(&parent, name)),
            Err(error) => Err(error.into()),
        }
    })
}

fn names_in(folder: &File) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in Dir::read_from(folder)? {
        names.extend(entry?.file_name().to_str().ok().map(String::from));
    }
    names.retain(|name| name != "." && name != "..");
    Ok(names)
}

/// `None` if it has gone meanwhile.
fn describe(folder: &File, name: String) -> io::Result<Option<Listed>> {
    Ok(match rustix::fs::statat(folder, &name, AtFlags::empty()) {
        Err(Errno::NOENT) => None,
        Ok(status) if FileType::from_raw_mode(status.st_mode).is_dir() => {
            Some(Listed { name: name + "/", size_bytes: 0 })
        }
        status => Some(Listed { name, size_bytes: status?.st_size as u64 }),
    })
}
