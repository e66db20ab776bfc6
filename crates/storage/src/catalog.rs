//! The catalog: one small object that says what a validator has in its archive.
//!
//! Its name and its checksum depend only on the validator's secret. So a validator that has lost
//! its disk can find it, and knows that it wrote it itself.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{Digest, Height, codec};

use crate::archive::{IfTaken, get_beside, put_and_compare};
use crate::index::RunSummary;
use crate::log::Stamp;
use crate::objects::Versions;
use crate::record::{FolderKey, Key, Kind, Record};
use crate::volume::Volume;
use crate::{Archive, Error};

const INHERITANCE_FILE: &str = "inherited";

/// A point up to which history is whole: every block, batch, execution record and id run is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// The last block.
    pub height: Height,
    /// The hash of its execution record, which depends on the whole log up to there.
    pub record: Digest,
}

/// What one data folder has put in the archive.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchivedFolder {
    pub salt: u64,
    /// The segments below this are there. The last run may speak of later ones, which are not.
    pub segment_count: u64,
    /// The tops of its index, oldest first.
    pub runs: Vec<RunSummary>,
    pub versions: Versions,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Catalog {
    /// The folder that wrote the catalog, and then those that it inherited, newest first.
    pub folders: Vec<ArchivedFolder>,
    /// How far they hold history together, if that is known.
    pub checkpoint: Option<Checkpoint>,
}

/// The archive of a validator's earlier data folders, which the present one has taken up.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Inheritance {
    /// Newest first.
    pub folders: Vec<ArchivedFolder>,
    pub checkpoint: Checkpoint,
}

/// The catalog's object, and the key that does not depend on any one data folder.
fn place(folder: FolderKey) -> (String, FolderKey) {
    let key = FolderKey { salt: 0, ..folder };
    (format!("catalog-{}", key.public_id()), key)
}

impl Catalog {
    /// `None` if the archive has none, or one that this validator did not write.
    pub fn fetch(
        archive: &dyn Archive,
        stamp: &Stamp,
        folder: FolderKey,
    ) -> Result<Option<Self>, Error> {
        let (object, key) = place(folder);
        let bytes = match get_beside(archive, &object, stamp.witness()) {
            Ok(bytes) => bytes,
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(error) => return Err(Error::Unavailable(format!("cannot read {object}: {error}"))),
        };
        let record = Record::decode(key.seal(&object), 0, bytes);
        let catalog = record.and_then(|record| codec::decode(&record.body).ok());
        if catalog.is_none() {
            tracing::error!(object, "the archive's catalog is damaged or forged, and is ignored");
        }
        Ok(catalog)
    }

    pub fn publish(
        &self,
        archive: &dyn Archive,
        stamp: &Stamp,
        folder: FolderKey,
    ) -> Result<(), Error> {
        let (object, key) = place(folder);
        let record = Record::encoding(Key::numbered(Kind::Catalog, 0), self);
        let bytes = record.encode_alone(key.seal(&object));
        put_and_compare(archive, &object, IfTaken::Replace, bytes, stamp.witness(), || {
            stamp.check()
        })
    }

    /// Whether it relies on the data folder with this key. If another folder wrote it, then this one
    /// has been restored from a backup.
    pub fn lists(&self, folder: FolderKey) -> bool {
        self.folders.iter().any(|listed| listed.salt == folder.salt)
    }

    /// What the data folder with this key had inherited, if that folder wrote it.
    pub fn inheritance_of(&self, folder: FolderKey) -> Option<Inheritance> {
        let folders = self.own_part(folder).map(|_| self.folders[1..].to_vec())?;
        let at_genesis = Checkpoint { height: Height(0), record: Digest::default() };
        let checkpoint = self.checkpoint.unwrap_or(at_genesis);
        (!folders.is_empty()).then_some(Inheritance { folders, checkpoint })
    }

    /// What it lists of the data folder with this key, if that folder wrote it.
    pub fn own_part(&self, folder: FolderKey) -> Option<&ArchivedFolder> {
        self.folders.first().filter(|first| first.salt == folder.salt)
    }
}

impl Inheritance {
    /// Fails if both copies are damaged.
    pub fn load(volume: &Volume) -> Result<Option<Self>, Error> {
        volume.load_either(INHERITANCE_FILE)
    }

    /// Removes the file, be it damaged or absent.
    pub fn remove(volume: &Volume) -> Result<(), Error> {
        volume.remove(INHERITANCE_FILE)
    }

    pub fn save(&self, volume: &Volume) -> Result<(), Error> {
        volume
            .save_twice(INHERITANCE_FILE, &Record::encoding(Key::numbered(Kind::Catalog, 0), self))
    }
}
