//! The file that holds a validator's [`Mark`], outside its data folder.
//!
//! It has two slots, which are overwritten in turn, so a torn write spoils only a mark whose
//! signature has not left. The higher of the two counts. A slot's checksum is keyed, so another
//! validator's mark is as good as none.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tidewater_protocol::{Digest, codec};
use tidewater_validator::Mark;

use super::ValidatorKeys;
use super::files::{FileError, InFile};

/// A page, so that writing one slot never touches the other's sectors.
const SLOT_BYTES: usize = 4096;

/// Where the mark is unless the settings say otherwise: `validator.mark` for `validator.key`.
pub(crate) fn beside(keys: &Path) -> PathBuf {
    let name = keys.file_name().unwrap_or_default().to_string_lossy();
    keys.with_file_name(name.replacen(".key", "", 1) + ".mark")
}

pub(crate) struct MarkFile {
    path: PathBuf,
    secret: [u8; 32],
    /// What each slot durably holds.
    slots: Mutex<[Mark; 2]>,
    file: File,
}

impl MarkFile {
    /// Opens the mark of `keys`. One that is missing becomes a file that holds a lost mark, so that
    /// a place that cannot be written stops the start, and not a vote.
    pub(crate) fn open(path: &Path, keys: &ValidatorKeys) -> Result<Self, FileError> {
        let advice = |error| format!("{error}; `mark` must name a file that can be written");
        let (file, bytes) = open_or_create(path).map_err(advice).in_file(path)?;
        let secret = keys.storage_secret();
        let slots = [0, SLOT_BYTES].map(|at| decode(&bytes[at..], &secret).unwrap_or(Mark::Lost));
        Ok(Self { path: path.into(), secret, slots: Mutex::new(slots), file })
    }

    pub(crate) fn get(&self) -> Mark {
        let [first, second] = *self.slots.lock();
        first.max(second)
    }

    /// Makes `mark` durable, unless it is no higher than the present one. It has one caller.
    pub(crate) fn raise(&self, mark: Mark) -> Result<(), FileError> {
        let [first, second] = *self.slots.lock();
        if mark <= first.max(second) {
            Ok(())
        } else {
            self.write(usize::from(second < first), mark)
        }
    }

    /// Makes `mark` durable, whatever the file held.
    pub(crate) fn reset(&self, mark: Mark) -> Result<(), FileError> {
        (0..2).try_for_each(|slot| self.write(slot, mark))
    }

    fn write(&self, slot: usize, mark: Mark) -> Result<(), FileError> {
        let mut bytes = encode(mark, &self.secret);
        bytes.resize(SLOT_BYTES, 0);
        let written = self.file.write_all_at(&bytes, (slot * SLOT_BYTES) as u64);
        written.and_then(|()| self.file.sync_data()).in_file(&self.path)?;
        self.slots.lock()[slot] = mark;
        Ok(())
    }
}

/// The file has its full size afterwards, so that a full disk cannot refuse a later write. It is
/// synced, since after a kill its newest slot may be in the page cache alone.
fn open_or_create(path: &Path) -> io::Result<(File, Vec<u8>)> {
    let file = OpenOptions::new().write(true).create(true).truncate(false).open(path)?;
    let mut bytes = fs::read(path)?;
    let found_bytes = bytes.len().min(2 * SLOT_BYTES);
    bytes.resize(2 * SLOT_BYTES, 0);
    file.write_all_at(&bytes[found_bytes..], found_bytes as u64)?;
    file.sync_all()?;
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty());
    File::open(folder.unwrap_or(Path::new(".")))?.sync_all()?;
    Ok((file, bytes))
}

/// The checksum, the length of the mark, and the mark.
fn encode(mark: Mark, secret: &[u8; 32]) -> Vec<u8> {
    let body = codec::encode(&mark);
    [&Digest::of("mark 1", &(secret, mark)).0[..], &[body.len() as u8], &body].concat()
}

fn decode(slot: &[u8], secret: &[u8; 32]) -> Option<Mark> {
    let (&size_bytes, body) = slot[size_of::<Digest>()..].split_first()?;
    let mark = codec::decode(&body[..size_bytes.into()]).ok()?;
    slot.starts_with(&encode(mark, secret)).then_some(mark)
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::Epoch;

    use super::*;

    #[test]
    fn s7_a_torn_write_leaves_the_mark_before_and_anything_worse_is_a_lost_mark() {
        let (folder, keys) = (tempfile::tempdir().unwrap(), ValidatorKeys::generate());
        keys.write(&folder.path().join("validator.key")).unwrap();
        let path = folder.path().join("validator.mark");
        let open = |keys| MarkFile::open(&path, keys).unwrap();
        assert_eq!(open(&keys).get(), Mark::default());
        for epoch in [1, 2, 3, 1] {
            open(&keys).raise(Mark::entering(Epoch(epoch))).unwrap();
        }
        let (successor, stranger) = (keys.successor(), ValidatorKeys::generate());
        assert_eq!(open(&successor).get(), Mark::entering(Epoch(3)));
        assert_eq!(open(&stranger).get(), Mark::Lost);

        for (slot, left) in [(0, Mark::entering(Epoch(2))), (1, Mark::Lost)] {
            open(&keys).file.write_all_at(&[9], (slot * SLOT_BYTES + 34) as u64).unwrap();
            assert_eq!(open(&keys).get(), left);
        }
        fs::remove_file(&path).unwrap();
        assert_eq!([open(&keys).get(), open(&keys).get()], [Mark::Lost; 2]);
    }
}
