//! The file that holds a validator's [`Mark`], outside its data folder.
//!
//! It has two slots, which are overwritten in turn, so a torn write spoils only a mark whose
//! signature has not left. The later of the two counts. Once a slot is synced it is copied to the
//! other, so that later damage to one cannot lower the mark. A slot's checksum is keyed, so another
//! validator's mark is as good as none.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tidewater_protocol::{Digest, NetworkId, codec};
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
        Self { sequence: self.sequence + 1, networks, lists_all, mark }
    }

    /// The checksum, and then the fields.
    fn encode(&self, secret: &[u8; 32]) -> Vec<u8> {
        codec::encode(&(Digest::of("mark 1", &(secret, self)), self))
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
    file: File,
    secret: [u8; 32],
    network: NetworkId,
    /// The last that is durable. The lock is never held while the disk is waited for.
    newest: Mutex<Slot>,
    /// Held while a slot is written.
    writing: Mutex<()>,
}

impl MarkFile {
    /// Writes the mark of keys that have never signed.
    pub(crate) fn create(path: &Path, keys: &ValidatorKeys) -> Result<(), FileError> {
        let file = open_or_create(path).in_file(path)?;
        let slot = Slot { lists_all: true, ..Slot::default() };
        slot.write(&file, &keys.storage_secret()).and_then(|()| file.sync_data()).in_file(path)
    }

    /// Opens the mark of `keys`. One that is missing becomes a file that holds a lost mark, so that
    /// a place that cannot be written stops the start, and not a vote.
    pub(crate) fn open(
        path: &Path,
        keys: &ValidatorKeys,
        network: NetworkId,
    ) -> Result<Self, FileError> {
        let advice = |error| format!("{error}; `mark` must name a file that can be written");
        let file = open_or_create(path).map_err(advice).in_file(path)?;
        // Two writers would each erase what the other has signed, even in different networks.
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => Err(FileError::new(path, IN_USE)),
            outcome => outcome.in_file(path),
        }?;
        let (bytes, secret) = (fs::read(path).in_file(path)?, keys.storage_secret());
        let slots = bytes.chunks(SLOT_BYTES).filter_map(|bytes| Slot::decode(bytes, &secret));
        let newest = Mutex::new(slots.max_by_key(|slot| slot.sequence).unwrap_or_default());
        Ok(Self { path: path.into(), file, secret, network, newest, writing: Mutex::default() })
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
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        match self.write(mark) {
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => Ok(false),
            outcome => outcome.map(|()| true).in_file(&self.path),
        }
    }

    fn write(&self, mark: Mark) -> io::Result<()> {
        let _writing = self.writing.lock();
        if mark != self.get() {
            let slot = self.newest.lock().next(self.network, mark);
            slot.write(&self.file, &self.secret)?;
            *self.newest.lock() = slot;
        }
        Ok(())
    }
}

impl Drop for MarkFile {
    /// Closing is not enough: a child process shares the lock from its fork until its exec.
    fn drop(&mut self) {
        let _ = self.file.unlock();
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
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty());
    File::open(folder.unwrap_or(Path::new(".")))?.sync_all()?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::Epoch;
    use tidewater_testkit::TestNetwork;

    use super::*;

    fn at(epoch: u32) -> Mark {
        Mark::entering(Epoch(epoch))
    }

    /// Fresh keys, and where their mark is.
    fn fresh(folder: &Path) -> (ValidatorKeys, PathBuf) {
        let keys = ValidatorKeys::generate();
        keys.write(&folder.join("validator.key")).unwrap();
        (keys, folder.join("validator.mark"))
    }

    #[test]
    fn s7_one_spoiled_slot_leaves_the_mark_as_it_was_and_anything_worse_is_a_lost_mark() {
        let (folder, network) =
            (tempfile::tempdir().unwrap(), TestNetwork::new(1).committee.network());
        let (keys, path) = fresh(folder.path());
        let open = |keys| MarkFile::open(&path, keys, network).unwrap();
        assert_eq!(open(&keys).get(), Mark::default());
        (1..=3).for_each(|epoch| open(&keys).set(at(epoch)).unwrap());
        let (successor, stranger) = (keys.successor(), ValidatorKeys::generate());
        assert_eq!([&successor, &stranger].map(|it| open(it).get()), [at(3), Mark::Lost]);

        let sound = fs::read(&path).unwrap();
        for (slots, left) in [(0..1, at(3)), (1..2, at(3)), (0..2, Mark::Lost)] {
            let mut bytes = sound.clone();
            slots.for_each(|slot| bytes[slot * SLOT_BYTES + 34] ^= 9);
            fs::write(&path, bytes).unwrap();
            assert_eq!(open(&keys).get(), left);
        }
        fs::remove_file(&path).unwrap();
        assert_eq!([&keys; 2].map(|it| open(it).get()), [Mark::Lost; 2]);
    }

    /// A power loss can undo the copy, which is not synced.
    #[test]
    fn s7_of_two_sound_slots_the_later_counts() {
        let (folder, network) =
            (tempfile::tempdir().unwrap(), TestNetwork::new(1).committee.network());
        let (keys, path) = fresh(folder.path());
        let open = || MarkFile::open(&path, &keys, network).unwrap();
        for (epoch, copy) in [(1, 0..SLOT_BYTES), (2, SLOT_BYTES..2 * SLOT_BYTES)] {
            let before = fs::read(&path).unwrap();
            open().set(at(epoch)).unwrap();
            let mut bytes = fs::read(&path).unwrap();
            bytes[copy.clone()].copy_from_slice(&before[copy]);
            fs::write(&path, bytes).unwrap();
            assert_eq!(open().get(), at(epoch));
        }
    }

    #[test]
    fn s7_a_mark_serves_one_process_at_a_time_and_waits_for_a_full_disk() {
        let folder = tempfile::tempdir().unwrap();
        let (keys, path) = fresh(folder.path());
        let open = |size| MarkFile::open(&path, &keys, TestNetwork::new(size).committee.network());
        let mut mark = open(1).unwrap();
        assert_eq!(open(2).err().map(|error| error.problem).as_deref(), Some(IN_USE));

        let full = OpenOptions::new().write(true).open("/dev/full").unwrap();
        let roomy = std::mem::replace(&mut mark.file, full);
        assert_eq!((mark.set_unless_full(at(1)).unwrap(), mark.get()), (false, at(0)));
        mark.file = roomy;
        assert_eq!((mark.set_unless_full(at(1)).unwrap(), mark.get()), (true, at(1)));
    }

    #[test]
    fn s7_keys_may_found_another_network_but_have_forgotten_if_they_go_back() {
        let folder = tempfile::tempdir().unwrap();
        let (keys, path) = fresh(folder.path());
        let [first, second, third] = [1, 2, 3].map(|it| TestNetwork::new(it).committee.network());
        let open = |network| MarkFile::open(&path, &keys, network).unwrap();
        let marks = || [first, second, third].map(|network| open(network).get());
        open(first).set(at(5)).unwrap();
        assert_eq!(marks(), [at(5), at(0), at(0)]);
        open(second).set(at(1)).unwrap();
        assert_eq!(marks(), [Mark::Lost, at(1), at(0)]);

        fs::remove_file(&path).unwrap();
        open(third).set(at(2)).unwrap();
        assert_eq!(marks(), [Mark::Lost, Mark::Lost, at(2)]);
    }
}
