//! The file that holds a validator's [`Mark`], outside its data folder.
//!
//! It has two slots, which are overwritten in turn, so a torn write spoils only a mark whose
//! signature has not left. The later of the two counts. Once a slot is synced it is copied to the
//! other, so that later damage to one cannot lower the mark. A slot's checksum is keyed, so another
//! validator's mark is as good as none.
//!
//! So is a mark that comes from a backup (S10). A slot records when its file was created, which no
//! copy can keep. The file is created anew at each start and in each epoch, so a backup from before
//! that does not fit even if it is written over the file.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tidewater_protocol::{Digest, NetworkId, Timestamp, codec};
use tidewater_validator::Mark;

use super::ValidatorKeys;
use super::files::{FileError, InFile};

/// A page, so that writing one slot never touches the other's sectors.
const SLOT_BYTES: usize = 4096;
/// How many networks a slot lists. Keys serve a second one only if a network is founded again.
const MAX_NETWORKS: usize = 16;
const IN_USE: &str = "another process uses this mark; never run two validators with the same keys";

/// Where the mark is unless the settings say otherwise: `validator.mark` for `validator.key`.
pub(crate) fn beside(keys: &Path) -> PathBuf {
    let name = keys.file_name().unwrap_or_default().to_string_lossy();
    keys.with_file_name(name.replacen(".key", "", 1) + ".mark")
}

/// The default is what a missing file says.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Slot {
    /// Rises by one with each write.
    sequence: u64,
    /// When the file was created that it was written to, if the file system tells. The first mark
    /// of new keys has none, since it must be moved to its place.
    file_created_at: Option<Timestamp>,
    /// Where these keys have signed, newest first.
    networks: Vec<NetworkId>,
    /// Whether they have signed nowhere else.
    lists_all: bool,
    /// How far they have come in the first of those networks.
    mark: Mark,
}

impl Slot {
    fn mark_in(&self, network: NetworkId) -> Mark {
        match self.networks.iter().position(|&listed| listed == network) {
            Some(0) => self.mark,
            None if self.lists_all => Mark::default(),
            _ => Mark::Lost,
        }
    }

    fn next(&self, network: NetworkId, mark: Mark) -> Self {
        let others = self.networks.iter().copied().filter(|&listed| listed != network);
        let mut networks: Vec<_> = [network].into_iter().chain(others).collect();
        let lists_all = self.lists_all && networks.len() <= MAX_NETWORKS;
        networks.truncate(MAX_NETWORKS);
        Self { networks, lists_all, mark, ..self.clone() }
    }

    /// Whether no validator has started with it yet.
    fn is_first(&self) -> bool {
        self.sequence == 0
    }

    fn is_copied_to(&self, file: &File) -> bool {
        self.file_created_at.zip(created_at(file)).is_some_and(|(own, found)| own != found)
    }

    /// Writes it as the next in `file`, and returns what was written.
    fn advance(&self, file: &File, secret: &[u8; 32]) -> io::Result<Self> {
        let (sequence, file_created_at) = (self.sequence + 1, created_at(file));
        let slot = Self { sequence, file_created_at, ..self.clone() };
        slot.write(file, secret).map(|()| slot)
    }

    /// The checksum, and then the fields.
    fn encode(&self, secret: &[u8; 32]) -> Vec<u8> {
        codec::encode(&(Digest::of("mark 2", &(secret, self)), self))
    }

    fn decode(bytes: &[u8], secret: &[u8; 32]) -> Option<Self> {
        let (_, slot) = <(Digest, Self)>::deserialize(&mut &*bytes).ok()?;
        bytes.starts_with(&slot.encode(secret)).then_some(slot)
    }

    fn write(&self, file: &File, secret: &[u8; 32]) -> io::Result<()> {
        let mut bytes = self.encode(secret);
        bytes.resize(SLOT_BYTES, 0);
        let offset = |sequence| sequence % 2 * SLOT_BYTES as u64;
        file.write_all_at(&bytes, offset(self.sequence))?;
        file.sync_data()?;
        // This costs no sync, since the next write goes to the same page.
        file.write_all_at(&bytes, offset(self.sequence + 1))
    }
}

/// A validator's mark in one network.
pub(crate) struct MarkFile {
    path: PathBuf,
    /// Locked while a slot is written.
    file: Mutex<File>,
    secret: [u8; 32],
    network: NetworkId,
    /// The last that is durable. The lock is never held while the disk is waited for.
    newest: Mutex<Slot>,
}

impl MarkFile {
    /// Writes the mark of keys that have never signed.
    pub(crate) fn create(path: &Path, keys: &ValidatorKeys) -> Result<(), FileError> {
        let file = open_or_create(path).in_file(path)?;
        let slot = Slot { lists_all: true, ..Slot::default() };
        slot.write(&file, &keys.storage_secret()).and_then(|()| file.sync_data()).in_file(path)
    }

    /// Opens the mark of `keys`. One that is missing becomes a file that holds a lost mark, so that
    /// a place that cannot be written stops the start, and not a vote. If the data folder
    /// `has_history`, a mark with which no validator has started must come from a backup.
    pub(crate) fn open(
        path: &Path,
        keys: &ValidatorKeys,
        network: NetworkId,
        has_history: bool,
    ) -> Result<Self, FileError> {
        let advice = |error| format!("{error}; `mark` must name a file that can be written");
        let file = open_or_create(path).map_err(advice).in_file(path)?;
        // Two writers would each erase what the other has signed, even in different networks.
        if !try_lock(&file, path).in_file(path)? {
            return Err(FileError::new(path, IN_USE));
        }
        let (bytes, secret) = (fs::read(path).in_file(path)?, keys.storage_secret());
        let slots = bytes.chunks(SLOT_BYTES).filter_map(|bytes| Slot::decode(bytes, &secret));
        let mut found = slots.max_by_key(|slot| slot.sequence);
        let is_copy =
            |slot: &&mut Slot| slot.is_copied_to(&file) || (slot.is_first() && has_history);
        if let Some(copy) = found.as_mut().filter(is_copy) {
            tracing::warn!(file = %path.display(), "the mark is a copy, and so counts as lost");
            *copy = Slot { sequence: copy.sequence, ..Slot::default() };
        }
        let (path, newest) =
            (path.canonicalize().in_file(path)?, found.clone().unwrap_or_default());
        let opened = Self { path, file: file.into(), secret, network, newest: newest.into() };
        if let Some(slot) = found {
            let written = opened.write_to_new_file(&mut opened.file.lock(), &slot);
            unless_full(written).in_file(&opened.path)?;
        }
        Ok(opened)
    }

    pub(crate) fn get(&self) -> Mark {
        self.newest.lock().mark_in(self.network)
    }

    /// Makes `mark` durable.
    pub(crate) fn set(&self, mark: Mark) -> Result<(), FileError> {
        self.write(mark).in_file(&self.path)
    }

    /// The same, or else says that the disk is full. One that copies on write needs room even for this.
    pub(crate) fn set_unless_full(&self, mark: Mark) -> Result<bool, FileError> {
        unless_full(self.write(mark)).in_file(&self.path)
    }

    fn write(&self, mark: Mark) -> io::Result<()> {
        let mut file = self.file.lock();
        let slot = self.newest.lock().next(self.network, mark);
        match (self.get(), mark) {
            (old, new) if old == new => Ok(()),
            (Mark::At(old, _), Mark::At(new, _)) if old == new => self.write_in_place(&file, &slot),
            _ => self.write_to_new_file(&mut file, &slot),
        }
    }

    fn write_in_place(&self, file: &File, slot: &Slot) -> io::Result<()> {
        let written = slot.advance(file, &self.secret)?;
        *self.newest.lock() = written;
        Ok(())
    }

    /// Keeps the old file if no other can take its place, as on a full disk or in a mount of one file.
    fn write_to_new_file(&self, file: &mut File, slot: &Slot) -> io::Result<()> {
        let replaced = self.replace_file(file, slot);
        let replaced = replaced.map(|(new, written)| (std::mem::replace(file, new), written));
        sync_folder_of(&self.path)?;
        let Ok((old, written)) = replaced else { return self.write_in_place(file, slot) };
        *self.newest.lock() = written;
        // A hard link to it would be a stale mark that fits its file.
        old.set_len(0)
    }

    /// Returns the file that has taken the place of `old`, and what it holds.
    fn replace_file(&self, old: &File, slot: &Slot) -> io::Result<(File, Slot)> {
        let path = self.path.with_added_extension("new");
        let _ = fs::remove_file(&path);
        let (file, like) = (File::create_new(&path)?, old.metadata()?);
        // Root may run `accept-loss`, and the validator must still be able to write the file.
        if file.metadata()?.uid() != like.uid() {
            std::os::unix::fs::fchown(&file, Some(like.uid()), None)?;
        }
        file.set_permissions(like.permissions())?;
        file.try_lock()?;
        let written = slot.advance(&file, &self.secret)?;
        file.sync_all()?;
        fs::rename(&path, &self.path).map(|()| (file, written))
    }
}

impl Drop for MarkFile {
    /// Closing is not enough: a child process shares the lock from its fork until its exec.
    fn drop(&mut self) {
        let _ = self.file.get_mut().unlock();
    }
}

/// The file has its full size afterwards, so that a later write needs no more room. It is
/// synced, since after a kill its newest slot may be in the page cache alone.
fn open_or_create(path: &Path) -> io::Result<File> {
    let file = OpenOptions::new().write(true).create(true).truncate(false).open(path)?;
    let found_bytes = file.metadata()?.len();
    let lacking_bytes = (2 * SLOT_BYTES).saturating_sub(found_bytes as usize);
    file.write_all_at(&vec![0; lacking_bytes], found_bytes)?;
    file.sync_all()?;
    sync_folder_of(path).map(|()| file)
}

fn sync_folder_of(path: &Path) -> io::Result<()> {
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty());
    File::open(folder.unwrap_or(Path::new(".")))?.sync_all()
}

/// Says whether `file` is now ours alone. Its last owner may just have put another at `path`.
fn try_lock(file: &File, path: &Path) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(file.metadata()?.ino() == fs::metadata(path)?.ino()),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

fn created_at(file: &File) -> Option<Timestamp> {
    file.metadata().and_then(|it| it.created()).ok().map(Timestamp::from)
}

/// Says whether it was written.
fn unless_full(written: io::Result<()>) -> io::Result<bool> {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    match written {
        Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

#[cfg(test)]
mod tests;
