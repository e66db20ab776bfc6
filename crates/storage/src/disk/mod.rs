//! The little that storage asks of a disk: one flat folder of files that are each written once, from start to end.
//!
//! Nothing is durable until it is synced. A file's bytes survive a power loss after
//! [`File::sync`]; its name, or the removal of its name, after [`Disk::sync_names`]. Of the
//! rest, any part may survive, in any order. Everything above this module assumes no more,
//! and the simulated disk takes every liberty that this leaves.

mod buffer;
mod folder;
mod objects;
mod overlay;
mod uncached;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

pub use buffer::{Buffer, REQUEST_BYTES, is_aligned};
pub(crate) use buffer::{SECTOR_BYTES, WRITE_BYTES};
pub use folder::{Folder, create_folder};
pub use objects::{Caching, Listed, Objects, Pieces};
pub use overlay::Overlay;
pub use uncached::read_uncached;

/// How a new file will be written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteMode {
    /// In appends of any length.
    Buffered,
    /// In multiples of [`File::alignment_bytes`], past the page cache where that is possible.
    Direct,
}

/// A folder of files. A lack of space is [`io::ErrorKind::StorageFull`].
pub trait Disk: Send + Sync {
    /// Makes an empty file, in place of any of that name.
    fn create(&self, name: &str, mode: WriteMode) -> io::Result<Arc<dyn File>>;

    /// Opens a file to be written anew, as by [`WriteMode::Direct`], in the space that it has. Appends begin at
    /// its start, and its old bytes stay behind them. `None` if that cannot be done or would gain nothing.
    fn reuse(&self, _name: &str) -> Option<Arc<dyn File>> {
        None
    }

    /// Opens a file that exists. It stays readable after its name is removed.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// The names of all files, sorted.
    fn list(&self) -> io::Result<Vec<String>>;

    /// Gives a file another name, atomically, in place of any file of that name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Makes every creation, renaming and removal so far durable.
    fn sync_names(&self) -> io::Result<()>;

    /// How much more can be written.
    fn available_bytes(&self) -> io::Result<u64>;

    /// A number that no other party can guess, asked for once when a folder is first used.
    fn random_salt(&self) -> u64;

    /// Where the folder lies, if it is a real one.
    fn path(&self) -> Option<&Path> {
        None
    }
}

/// A file. One thread at a time writes it; any number read it meanwhile.
pub trait File: Send + Sync {
    /// The file's length.
    fn size_bytes(&self) -> io::Result<u64>;

    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// The same, but from the device and not from the kernel's cache. Every check reads this way.
    /// A file that has no cache need not implement it.
    fn read_at_uncached(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_at(offset, buffer)
    }

    /// What the length of every append must be a multiple of. Bytes whose address is one too may
    /// be spared a copy.
    fn alignment_bytes(&self) -> usize;

    /// Adds after the last append. After an error, some of the bytes may have been added.
    fn append(&self, bytes: &[u8]) -> io::Result<()>;

    /// Cuts the file to a shorter length.
    fn truncate(&self, size_bytes: u64) -> io::Result<()>;

    /// Gives back the space under `range`, which may read as zeros afterwards. No offset moves.
    fn discard(&self, range: Range<u64>) -> io::Result<()>;

    /// Makes the file's bytes durable.
    fn sync(&self) -> io::Result<()>;
}
