//! Whose a data folder is. It is checked before anything else in the folder is touched.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{NetworkId, codec};
use twox_hash::XxHash3_64;

use crate::Error;
use crate::disk::{Disk, SECTOR_BYTES, WriteMode};
use crate::names::is_own_name;
use crate::record::FolderKey;
use crate::volume::draft_name;

const FILE: &str = "identity";
const MAGIC: [u8; 8] = *b"TIDEWATR";
/// The format of the data folder and the archive.
pub const FORMAT: u32 = 6;
/// The file holds two copies, each in a sector of its own, because nothing can rebuild it.
const COPY_BYTES: usize = 512;
const COPY_OFFSETS: [usize; 2] = [0, SECTOR_BYTES];

/// The validator that a data folder belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    /// The hash of the network's genesis.
    pub network: NetworkId,
    /// Tells the validator from the others. It stays the same when its index and its keys change.
    pub owner: u64,
}

/// Every later format must begin with the same two fields, to be refused clearly.
#[derive(BorshSerialize, BorshDeserialize)]
struct Label {
    magic: [u8; 8],
    format: u32,
    identity: Identity,
    salt: u64,
    secret: [u8; 32],
}

impl Identity {
    /// Whose the folder is, or `None` if it has never been used.
    pub fn of(disk: &dyn Disk) -> Result<Option<Self>, Error> {
        Ok(read_label(disk)?.map(|label| label.identity))
    }

    /// Checks that the folder is ours, or labels an unused one so. Returns its key.
    pub(crate) fn claim(self, disk: &dyn Disk, secret: &[u8; 32]) -> Result<FolderKey, Error> {
        let Some(label) = read_label(disk)? else {
            let secret = blake3::keyed_hash(secret, &codec::encode(&self)).into();
            let salt = disk.random_salt();
            let label = Label { magic: MAGIC, format: FORMAT, identity: self, salt, secret };
            write_label(disk, &label).map_err(|source| Error::writing("write", FILE, source))?;
            return Ok(FolderKey { secret, salt });
        };
        let found = label.identity;
        if found.network != self.network {
            return Err(Error::WrongNetwork { found: found.network, expected: self.network });
        }
        if found.owner != self.owner {
            return Err(Error::WrongValidator);
        }
        Ok(FolderKey { secret: label.secret, salt: label.salt })
    }

    /// Labels the folder anew, unless the device gives back both copies.
    pub(crate) fn mend(self, disk: &dyn Disk, key: &FolderKey) -> Result<(), Error> {
        let FolderKey { secret, salt } = *key;
        let label = Label { magic: MAGIC, format: FORMAT, identity: self, salt, secret };
        let mut read = vec![0; SECTOR_BYTES + COPY_BYTES];
        match disk.open(FILE).and_then(|file| file.read_at_uncached(0, &mut read)) {
            Ok(()) if read == encode(&label) => return Ok(()),
            Err(error) if let passing @ Error::Unavailable(_) = Error::reading(FILE, 0, &error) => {
                return Err(passing);
            }
            _ => tracing::warn!("the identity file is lost or damaged; saving it again"),
        }
        write_label(disk, &label).map_err(|source| Error::writing("write", FILE, source))
    }
}

fn read_label(disk: &dyn Disk) -> Result<Option<Label>, Error> {
    let file = match disk.open(FILE) {
        Ok(file) => file,
        Err(error) if error.kind() == io::ErrorKind::NotFound => return expect_unused(disk),
        Err(source) => return Err(Error::io("open", FILE, source)),
    };
    let read_copy = |offset| {
        let mut copy = [0; COPY_BYTES];
        file.read_at(offset as u64, &mut copy).ok()?;
        let (fields, checksum) = copy.split_last_chunk()?;
        let label = Label::deserialize(&mut &*fields).ok()?;
        (XxHash3_64::oneshot(fields).to_le_bytes() == *checksum && label.magic == MAGIC)
            .then_some(label)
    };
    match COPY_OFFSETS.into_iter().find_map(read_copy).ok_or(Error::NoIdentity)? {
        label if label.format == FORMAT => Ok(Some(label)),
        label if label.format < FORMAT => Err(Error::NeedsUpgrade { found: label.format }),
        label => Err(Error::WrongFormat { found: label.format, expected: FORMAT }),
    }
}

/// Without a label, no file is provably ours. And if it is, a new salt would make its records look like damage.
fn expect_unused(disk: &dyn Disk) -> Result<Option<Label>, Error> {
    let names = disk.list().map_err(|source| Error::io("list", "the data folder", source))?;
    let is_in_the_way = |name: &String| is_own_name(name) && *name != draft_name(FILE);
    if names.iter().any(is_in_the_way) { Err(Error::NoIdentity) } else { Ok(None) }
}

fn encode(label: &Label) -> Vec<u8> {
    let mut copy = codec::encode(label);
    copy.resize(COPY_BYTES - 8, 0);
    copy.extend(XxHash3_64::oneshot(&copy).to_le_bytes());
    [&copy[..], &[0; SECTOR_BYTES - COPY_BYTES], &copy].concat()
}

fn write_label(disk: &dyn Disk, label: &Label) -> io::Result<()> {
    let file = disk.create(&draft_name(FILE), WriteMode::Buffered)?;
    file.append(&encode(label))?;
    file.sync()?;
    disk.rename(&draft_name(FILE), FILE)?;
    disk.sync_names()
}
