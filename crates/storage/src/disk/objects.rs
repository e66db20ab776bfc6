//! The little that an archive asks of an object store.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

/// Whether a read may be answered from memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caching {
    /// It may. This is for readers who want the bytes.
    Allowed,
    /// It must reach the device. This is for checks, which want to know that they are still there.
    Bypassed,
}

/// An object in a listing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Listed {
    /// Its name inside the folder that was listed. That of an inner folder ends with a slash.
    pub name: String,
    /// Its length.
    pub size_bytes: u64,
}

/// The bytes of an object in order, in pieces of any length. A store passes them on without a copy.
pub type Pieces<'a> = &'a mut dyn Iterator<Item = io::Result<Bytes>>;

/// An object store, which is not trusted. Calls may block, but give up when it is out of reach.
///
/// A name is a path with `/` between its parts.
pub trait Objects: Send + Sync {
    /// Stores all of `source` durably, in place of any object of that name.
    ///
    /// The object appears whole or not at all. So a source that checks its bytes, and fails if they
    /// are wrong, never replaces a sound object with a spoiled one.
    fn put(&self, name: &str, source: Pieces) -> io::Result<()>;

    /// Makes a synced file, which never changes, a new object without a copy. Only a folder on its file system can.
    /// An object of that name must be that very file.
    fn link(&self, _name: &str, _file: &Path) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Reads a part of an object. A range that runs past its end is cut short. An object that does
    /// not exist is [`io::ErrorKind::NotFound`], and no other failure is.
    fn get(&self, name: &str, range: Range<u64>, caching: Caching) -> io::Result<Bytes>;

    /// Many such reads for a client. A distant store sends them all at once.
    fn get_all(&self, parts: &[(String, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        parts.iter().map(|(name, range)| self.get(name, range.clone(), Caching::Allowed)).collect()
    }

    /// How many of those take hardly longer than one.
    fn reads_at_once(&self) -> usize {
        usize::MAX
    }

    /// The next objects and folders right inside `folder` whose names sort after `after`, in order. The listing
    /// has ended when this is empty.
    fn list(&self, folder: &str, after: &str) -> io::Result<Vec<Listed>>;

    /// Deletes an object, if it is there. It may come back after a power loss.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// The free space on its disk, if that is one of this machine's.
    fn available_bytes(&self) -> io::Result<Option<u64>> {
        Ok(None)
    }

    /// The store as it is mounted now, whatever is mounted later. It fails unless this is the place
    /// that the operator has marked: a bare mount point takes objects too, and gives them back.
    fn pin(self: Arc<Self>) -> io::Result<Arc<dyn Objects>>;

    /// Makes every call that is waiting, and every later one, fail at once.
    fn close(&self);
}
