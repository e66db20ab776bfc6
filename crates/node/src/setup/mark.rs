//! The file that holds a validator's [`Mark`], outside its data folder.
//!
//! It has two slots, which are overwritten in turn, so a torn write spoils only a mark whose
//! signature has not left. The later of the two counts. Once a slot is synced it is copied to the
//! other, so that later damage to one cannot lower the mark. A slot's checksum is keyed, so another
//! validator's mark is as good as none.
//!
//! So is a mark that comes from a backup (S10). A slot records when its file was created, which no
//! copy can keep. The file is created anew at each start and stop, in each epoch and each minute,
//! so a backup from before that does not fit even if it is written over the file.
//!
//! The file also keeps a turn at maintenance (C10), since it needs no new room on a full disk.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tidewater_protocol::{Digest, NetworkId, Timestamp, codec};
use tidewater_validator::{Mark, TIME_TO_STOP};

use super::ValidatorKeys;
use super::files::{FileError, InFile};

/// A page, so that writing one slot never touches the other's sectors.
const SLOT_BYTES: usize = 4096;
/// How many networks a slot lists. Keys serve a second one only if a network is founded again.
const MAX_NETWORKS: usize = 16;
/// How long one file is written to. A younger backup may go unnoticed, and a new file costs two syncs.
const FILE_LIFETIME: Duration = Duration::from_secs(60);
/// How much longer than needed a turn is recorded, so that not every question costs a sync.
const TURN_MARGIN: Duration = Duration::from_secs(10);
const WITHOUT_TIMES: &str =
    "this file system keeps no times of creation, so a restored mark would not be noticed";
const IN_USE: &str = "another process uses this mark; never run two validators with the same keys";

/// What a file system tells of when a file was created.
pub type CreatedAt = fn(&File) -> Option<Timestamp>;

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
    /// Whether it has been found in another file. These keys may then have signed more than it says.
    is_copy: bool,
    /// Until when an operator may stop the validator, having been told that it is safe.
    turn_ends_at: Option<Timestamp>,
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
        let lists_all = self.lists_all && !self.is_copy && networks.len() <= MAX_NETWORKS;
        networks.truncate(MAX_NETWORKS);
        Self { is_copy: false, networks, lists_all, mark, ..self.clone() }
    }

    /// Whether no validator has started with it yet.
    fn is_first(&self) -> bool {
        self.sequence == 0
    }

    fn is_copied_to(&self, file_created_at: Option<Timestamp>) -> bool {
        self.file_created_at.zip(file_created_at).is_some_and(|(own, found)| own != found)
    }

    /// The checksum, and then the fields.
    fn encode(&self, secret: &[u8; 32]) -> Vec<u8> {
        codec::encode(&(Digest::of("mark 3", &(secret, self)), self))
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
    folder: File,
    /// Locked while a slot is written.
    held: Mutex<Held>,
    created_at: CreatedAt,
    secret: [u8; 32],
    network: NetworkId,
    /// The last that is durable. The lock is never held while the disk is waited for.
    newest: Mutex<Slot>,
}

struct Held {
    file: File,
    /// From then on, a write goes to a new file.
    until: Instant,
}

impl MarkFile {
    /// Writes the mark of keys that have never signed.
    pub(crate) fn create(path: &Path, keys: &ValidatorKeys) -> Result<(), FileError> {
        let file = open_or_create(path).in_file(path)?;
        let slot = Slot { lists_all: true, ..Slot::default() };
        slot.write(&file, &keys.storage_secret()).and_then(|()| file.sync_data()).in_file(path)
    }

    /// Opens the mark of `keys`, and writes no slot. One that is missing becomes a file that holds a
    /// lost mark, so that a place that cannot be written stops the start, and not a vote. If the data
    /// folder `has_history`, a mark with which no validator has started must come from a backup.
    pub(crate) fn open(
        path: &Path,
        keys: &ValidatorKeys,
        network: NetworkId,
        has_history: bool,
        created_at: CreatedAt,
    ) -> Result<Self, FileError> {
        let advice = |error| format!("{error}; `mark` must name a file that can be written");
        let file = open_or_create(path).map_err(advice).in_file(path)?;
        // Two writers would each erase what the other has signed, even in different networks.
        if !try_lock(&file, path).in_file(path)? {
            return Err(FileError::new(path, IN_USE));
        }
        let created_at = if is_steady(created_at, &file) { created_at } else { |_: &File| None };
        // Some tell the beginning of 1970 for every file.
        if created_at(&file).is_none_or(|it| it == Timestamp(0)) {
            tracing::warn!(file = %path.display(), "{WITHOUT_TIMES}");
        }
        let (bytes, secret) = (fs::read(path).in_file(path)?, keys.storage_secret());
        let slots = bytes.chunks(SLOT_BYTES).filter_map(|bytes| Slot::decode(bytes, &secret));
        let mut found = slots.max_by_key(|slot| slot.sequence);
        let is_copy = |slot: &&mut Slot| {
            slot.is_copied_to(created_at(&file)) || (slot.is_first() && has_history)
        };
        if let Some(copy) = found.as_mut().filter(is_copy) {
            tracing::warn!(file = %path.display(), "the mark is a copy, and so counts as lost");
            copy.is_copy = true;
        }
        let mut newest = found.unwrap_or_default();
        // A wipe is what a turn is for.
        newest.turn_ends_at.take_if(|_| !has_history);
        let path = path.canonicalize().in_file(path)?;
        let folder = open_folder_of(&path).in_file(&path)?;
        let held = Held { file, until: Instant::now() }.into();
        Ok(Self { path, folder, held, created_at, secret, network, newest: newest.into() })
    }

    pub(crate) fn get(&self) -> Mark {
        let newest = self.newest.lock();
        if newest.is_copy { Mark::Lost } else { newest.mark_in(self.network) }
    }

    /// How far these keys have come at least. Even a copy tells that.
    pub(crate) fn at_least(&self) -> Mark {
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

    /// Makes every backup so far useless. Returns until when an operator may still stop this
    /// validator, if a process that was told so has crashed.
    pub(crate) fn on_start(&self, now: Timestamp) -> Result<Option<Timestamp>, FileError> {
        // The clock may have been set back.
        let latest = now + TIME_TO_STOP + TURN_MARGIN;
        let end = self.newest.lock().turn_ends_at.map(|end| end.min(latest));
        self.replace_with_turn(end).map(|()| end)
    }

    /// The same, for a validator that was told to stop. That has used up its turn.
    pub(crate) fn on_stop(&self) -> Result<(), FileError> {
        self.replace_with_turn(None)
    }

    /// Makes it durable that an operator is about to be told that it may stop this validator (C10).
    pub(crate) fn on_turn(&self, now: Timestamp) -> Result<(), FileError> {
        let mut held = self.held.lock();
        let (slot, end) = (self.newest.lock().clone(), now + TIME_TO_STOP);
        if slot.turn_ends_at >= Some(end + TURN_MARGIN / 2) {
            return Ok(());
        }
        let slot = Slot { turn_ends_at: Some(end + TURN_MARGIN), ..slot };
        self.write_slot(&mut held, &slot).in_file(&self.path)
    }

    fn replace_with_turn(&self, turn_ends_at: Option<Timestamp>) -> Result<(), FileError> {
        let mut held = self.held.lock();
        let slot = Slot { turn_ends_at, ..self.newest.lock().clone() };
        // The file may hold the mark of other keys.
        if slot.is_first() && !slot.lists_all {
            return Ok(());
        }
        unless_full(self.write_to_new_file(&mut held, &slot)).map(drop).in_file(&self.path)
    }

    fn write(&self, mark: Mark) -> io::Result<()> {
        let mut held = self.held.lock();
        let slot = self.newest.lock().next(self.network, mark);
        match (self.get(), mark) {
            (old, new) if old == new => Ok(()),
            (Mark::At(old, _), Mark::At(new, _)) if old == new => self.write_slot(&mut held, &slot),
            _ => self.write_to_new_file(&mut held, &slot),
        }
    }

    fn write_slot(&self, held: &mut Held, slot: &Slot) -> io::Result<()> {
        if Instant::now() < held.until {
            self.write_in_place(&held.file, slot)
        } else {
            self.write_to_new_file(held, slot)
        }
    }

    fn write_in_place(&self, file: &File, slot: &Slot) -> io::Result<()> {
        let written = self.advance(file, slot)?;
        *self.newest.lock() = written;
        Ok(())
    }

    /// Keeps the old file if no other can take its place, as on a full disk or in a mount of one file.
    fn write_to_new_file(&self, held: &mut Held, slot: &Slot) -> io::Result<()> {
        // Until the folder is synced a power cut can undo a rename, so no write may count on one.
        held.until = Instant::now();
        let old = self.replace_file(&held.file, slot).ok().map(|(new, written)| {
            self.newest.lock().sequence = written.sequence;
            (std::mem::replace(&mut held.file, new), written)
        });
        self.folder.sync_all()?;
        held.until = Instant::now() + FILE_LIFETIME;
        let Some((old, written)) = old else { return self.write_in_place(&held.file, slot) };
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
        let written = self.advance(&file, slot)?;
        file.sync_all()?;
        fs::rename(&path, &self.path).map(|()| (file, written))
    }

    /// Writes `slot` as the next in `file`, and returns what was written.
    fn advance(&self, file: &File, slot: &Slot) -> io::Result<Slot> {
        let (sequence, file_created_at) = (slot.sequence + 1, (self.created_at)(file));
        let slot = Slot { sequence, file_created_at, ..slot.clone() };
        slot.write(file, &self.secret).map(|()| slot)
    }
}

impl Drop for MarkFile {
    /// Closing is not enough: a child process shares the lock from its fork until its exec.
    fn drop(&mut self) {
        let _ = self.held.get_mut().file.unlock();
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
    open_folder_of(path)?.sync_all().map(|()| file)
}

fn open_folder_of(path: &Path) -> io::Result<File> {
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty());
    File::open(folder.unwrap_or(Path::new(".")))
}

/// Says whether `file` is now ours alone. Its last owner may just have put another at `path`.
fn try_lock(file: &File, path: &Path) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(file.metadata()?.ino() == fs::metadata(path)?.ino()),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

pub(crate) fn created_at(file: &File) -> Option<Timestamp> {
    file.metadata().and_then(|it| it.created()).ok().map(Timestamp::from)
}

/// Some file systems tell the time of the last change as that of creation. There, every validator
/// would take its own mark for a copy.
fn is_steady(created_at: CreatedAt, file: &File) -> bool {
    let before = created_at(file);
    let _ = file.metadata().and_then(|it| file.set_len(it.len()));
    created_at(file) == before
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
