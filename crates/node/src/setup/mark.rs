//! The file that holds a validator's [`Mark`], outside its data folder.
//!
//! It has two slots, which are overwritten in turn, so a torn write spoils only a mark whose
//! signature has not left. The later of the two counts. A slot's checksum is keyed, so another
//! validator's mark is as good as none.

use std::fs::{self, File, OpenOptions};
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
        file.write_all_at(&bytes, self.sequence % 2 * SLOT_BYTES as u64)?;
        file.sync_data()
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
}

impl MarkFile {
    /// Writes the mark of keys that have never signed.
    pub(crate) fn create(path: &Path, keys: &ValidatorKeys) -> Result<(), FileError> {
        let (file, _) = open_or_create(path).in_file(path)?;
        let slot = |sequence| Slot { sequence, lists_all: true, ..Slot::default() };
        (0..2).try_for_each(|it| slot(it).write(&file, &keys.storage_secret())).in_file(path)
    }

    /// Opens the mark of `keys`. One that is missing becomes a file that holds a lost mark, so that
    /// a place that cannot be written stops the start, and not a vote.
    pub(crate) fn open(
        path: &Path,
        keys: &ValidatorKeys,
        network: NetworkId,
    ) -> Result<Self, FileError> {
        let advice = |error| format!("{error}; `mark` must name a file that can be written");
        let (file, bytes) = open_or_create(path).map_err(advice).in_file(path)?;
        let secret = keys.storage_secret();
        let slots = bytes.chunks(SLOT_BYTES).filter_map(|bytes| Slot::decode(bytes, &secret));
        let newest = slots.max_by_key(|slot| slot.sequence).unwrap_or_default();
        Ok(Self { path: path.into(), file, secret, network, newest: Mutex::new(newest) })
    }

    pub(crate) fn get(&self) -> Mark {
        self.newest.lock().mark_in(self.network)
    }

    /// Makes `mark` durable. Only one thread may call this.
    pub(crate) fn set(&self, mark: Mark) -> Result<(), FileError> {
        if mark != self.get() {
            let slot = self.newest.lock().next(self.network, mark);
            slot.write(&self.file, &self.secret).in_file(&self.path)?;
            *self.newest.lock() = slot;
        }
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
    fn s7_a_torn_write_leaves_the_mark_before_and_anything_worse_is_a_lost_mark() {
        let (folder, network) =
            (tempfile::tempdir().unwrap(), TestNetwork::new(1).committee.network());
        let (keys, path) = fresh(folder.path());
        let open = |keys| MarkFile::open(&path, keys, network).unwrap();
        assert_eq!(open(&keys).get(), Mark::default());
        (1..=3).for_each(|epoch| open(&keys).set(at(epoch)).unwrap());
        let (successor, stranger) = (keys.successor(), ValidatorKeys::generate());
        assert_eq!([open(&successor).get(), open(&stranger).get()], [at(3), Mark::Lost]);

        for (slot, left) in [(0, at(2)), (1, Mark::Lost)] {
            open(&keys).file.write_all_at(&[9], (slot * SLOT_BYTES + 34) as u64).unwrap();
            assert_eq!(open(&keys).get(), left);
        }
        fs::remove_file(&path).unwrap();
        assert_eq!([open(&keys).get(), open(&keys).get()], [Mark::Lost; 2]);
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
