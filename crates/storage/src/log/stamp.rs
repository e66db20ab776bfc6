//! Telling the archive that this data folder has used from any other (W11).
//!
//! An empty mount point, or a mistyped bucket, takes objects and gives them back like the real
//! archive. So the first use puts a small object there, the *stamp*, and the data folder remembers
//! that it did. Where the stamp is missing, nothing is written and nothing is taken to be lost.
//! The first use has nothing to compare with, so there the operator's *marker* decides.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use crate::archive::{IfTaken, put_and_compare};
use crate::volume::Volume;
use crate::{ARCHIVE_MARKER, Archive, Error, Options};

const OBJECT: &str = "stamp";
/// An empty file in the data folder.
const FILE: &str = "stamped";
const MISSING: &str = "the archive is not the one that this data folder has used: mount it, or \
     correct its location; if it is lost for good, run `tidewater replace-archive`";

pub struct Stamp {
    volume: Volume,
    object: String,
    archive: Option<Arc<dyn Archive>>,
    needs_marker: bool,
    is_made: AtomicBool,
    /// What the archive said when it last answered.
    is_missing: AtomicBool,
    /// How often it has been found again after it was missing.
    returns: AtomicU64,
}

impl Stamp {
    pub fn load(volume: Volume, options: &Options) -> Result<Self, Error> {
        let is_made = volume.open(FILE)?.is_some().into();
        let (archive, needs_marker) = (options.archive.clone(), options.archive_needs_marker);
        let (is_missing, returns) = Default::default();
        let object = volume.key().object_name(OBJECT);
        Ok(Self { volume, object, archive, needs_marker, is_made, is_missing, returns })
    }

    /// Whether a segment that is not in the data folder may be elsewhere.
    pub fn may_have_archived(&self) -> bool {
        self.archive.is_some() || self.is_made.load(Ordering::Acquire)
    }

    /// An object that only the right archive has, once one has been used.
    pub fn witness(&self) -> Option<&str> {
        self.is_made.load(Ordering::Acquire).then_some(&self.object)
    }

    pub fn is_missing(&self) -> bool {
        self.is_missing.load(Ordering::Acquire)
    }

    pub fn returns(&self) -> u64 {
        self.returns.load(Ordering::Acquire)
    }

    /// Like [`Self::is_missing`], but unless the stamp is known to be missing, the archive is asked.
    pub fn turns_out_missing(&self) -> bool {
        // A reader is waiting, and the archive gives up on a range much sooner.
        let look = || self.look(|archive, object| archive.get_range(object, 0..1));
        self.is_missing() || (look().is_err() && self.is_missing())
    }

    /// Fails unless the archive is the right one, or none has been used yet.
    pub fn check(&self) -> Result<(), Error> {
        self.look(|archive, object| archive.get(object))
    }

    /// Passes on what a read has found just after a check. A mount may have been away for that call,
    /// so "absent" counts only if the stamp is still there, and the archive then says so again.
    pub fn confirm<T>(
        &self,
        found: Option<T>,
        read_again: impl FnOnce() -> Result<Option<T>, Error>,
    ) -> Result<Option<T>, Error> {
        if found.is_none() { self.check().and_then(|()| read_again()) } else { Ok(found) }
    }

    fn look(&self, get: impl Fn(&dyn Archive, &str) -> io::Result<Vec<u8>>) -> Result<(), Error> {
        if !self.is_made.load(Ordering::Acquire) {
            return Ok(());
        }
        let is_there = match self.archive.as_deref().map(|archive| get(archive, &self.object)) {
            Some(Ok(_)) => true,
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => {
                return Err(Error::Unavailable(format!("cannot reach the archive: {error}")));
            }
            _ => false,
        };
        if self.is_missing.swap(!is_there, Ordering::AcqRel) && is_there {
            self.returns.fetch_add(1, Ordering::AcqRel);
        }
        if is_there { Ok(()) } else { Err(Error::Unavailable(MISSING.into())) }
    }

    /// Like [`Self::check`], but at the first use it stamps the archive.
    pub fn check_or_make(&self, archive: &dyn Archive) -> Result<(), Error> {
        if self.is_made.load(Ordering::Acquire) {
            return self.check();
        }
        self.check_marker(archive)?;
        let marker = self.needs_marker.then_some(ARCHIVE_MARKER);
        put_and_compare(
            archive,
            &self.object,
            IfTaken::Replace,
            b"tidewater".into(),
            marker,
            || self.check_marker(archive),
        )?;
        self.volume.create(FILE)?;
        self.is_made.store(true, Ordering::Release);
        Ok(())
    }

    fn check_marker(&self, archive: &dyn Archive) -> Result<(), Error> {
        let Some(Err(error)) = self.needs_marker.then(|| archive.get(ARCHIVE_MARKER)) else {
            return Ok(());
        };
        Err(Error::Unavailable(if error.kind() == io::ErrorKind::NotFound {
            format!(
                "the archive's folder may be an empty mount point: see that it is mounted, and \
                 then create an empty file `{ARCHIVE_MARKER}` in it"
            )
        } else {
            format!("cannot reach the archive: {error}")
        }))
    }

    /// Lets the next use stamp whatever archive it finds.
    pub fn forget(volume: &Volume) -> Result<(), Error> {
        volume.remove(FILE)?;
        volume.sync_names()
    }
}
