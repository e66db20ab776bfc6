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

    /// Like [`Self::put`], but if the name is taken it fails with [`io::ErrorKind::AlreadyExists`].
    /// What has that name is then durable too. A store that has no such call does a plain put.
    fn create(&self, name: &str, bytes: Vec<u8>) -> io::Result<()>;

    /// Reads a whole object.
    fn get(&self, name: &str) -> io::Result<Vec<u8>>;

    /// Like [`Self::get`], but only in a place that has the object `witness` too. Any other gives an
    /// error that is not "not found". A store that cannot tie two reads to one place does a plain get.
    fn get_beside(&self, name: &str, _witness: &str) -> io::Result<Vec<u8>> {
        self.get(name)
    }

    /// Reads a part of an object. A range that runs past its end is cut short.
    fn get_range(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>>;

    /// Makes every call that is waiting, and every later one, fail at once.
    fn close(&self);
}

/// Reads a whole object, beside the witness if there is one.
pub(crate) fn get_beside(
    archive: &dyn Archive,
    object: &str,
    witness: Option<&str>,
) -> io::Result<Vec<u8>> {
    witness.map_or_else(|| archive.get(object), |witness| archive.get_beside(object, witness))
}

/// What becomes of an object that has the name already.
#[derive(Clone, Copy)]
pub(crate) enum IfTaken {
    Replace,
    /// It stays, and is no error if it holds the same bytes: an earlier try may have stored it.
    Keep,
}

/// Stores an object, and makes sure that it reads back unchanged.
///
/// A mount point takes objects and gives them back too. So it is read beside `witness`, which only
/// the right archive has. Not every store can do that, so `check_place` must also find the right
/// archive between the two calls, and after them (W11).
pub(crate) fn put_and_compare(
    archive: &dyn Archive,
    object: &str,
    if_taken: IfTaken,
    bytes: Vec<u8>,
    witness: Option<&str>,
    check_place: impl Fn() -> Result<(), Error>,
) -> Result<(), Error> {
    let failed = |reason: &str| Error::Unavailable(format!("cannot archive {object}: {reason}"));
    let hash = xxh3_128(&bytes);
    let outcome = match if_taken {
        IfTaken::Replace => archive.put(object, bytes),
        IfTaken::Keep => archive.create(object, bytes),
    };
    let mismatch = match outcome {
        Ok(()) => "it read back changed",
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => "its name has been taken",
        Err(error) => return Err(failed(&error.to_string())),
    };
    check_place()?;
    match get_beside(archive, object, witness) {
        Ok(stored) if xxh3_128(&stored) == hash => check_place(),
        Ok(_) => Err(failed(mismatch)),
        Err(error) => Err(failed(&error.to_string())),
    }
}
