//! Where old segments go when they leave the data folder.

use std::io;
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_128;

use crate::Error;

/// The name of an object with which an operator says that this is the intended archive.
pub const ARCHIVE_MARKER: &str = "tidewater-archive";

/// An object store. Calls may block, but must give up when it is out of reach.
///
/// It is not trusted: an object is read back and compared before the local copy is removed,
/// and every record that comes from it later is checked like one from the disk.
/// An object that does not exist is [`io::ErrorKind::NotFound`].
pub trait Archive: Send + Sync {
    /// Stores a whole object durably, in place of any of that name.
    fn put(&self, name: &str, bytes: Vec<u8>) -> io::Result<()>;

    /// Reads a whole object.
    fn get(&self, name: &str) -> io::Result<Vec<u8>>;

    /// Reads a part of an object. A range that runs past its end is cut short.
    fn get_range(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>>;

    /// Makes every call that is waiting, and every later one, fail at once.
    fn close(&self);
}

/// Stores an object, and makes sure that it reads back unchanged.
///
/// A mount point takes objects and gives them back too. So `check_place` must find the right
/// archive between the two calls, and after them (W11).
pub(crate) fn put_and_compare(
    archive: &dyn Archive,
    object: &str,
    bytes: Vec<u8>,
    check_place: impl Fn() -> Result<(), Error>,
) -> Result<(), Error> {
    let failed = |reason: &str| Error::Unavailable(format!("cannot archive {object}: {reason}"));
    let hash = xxh3_128(&bytes);
    archive.put(object, bytes).map_err(|error| failed(&error.to_string()))?;
    check_place()?;
    match archive.get(object) {
        Ok(stored) if xxh3_128(&stored) == hash => check_place(),
        Ok(_) => Err(failed("it read back changed")),
        Err(error) => Err(failed(&error.to_string())),
    }
}
