//! A disk together with what every file on it shares: the key and the [`Fuse`].

use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewater_protocol::codec;

use crate::Error;
use crate::disk::{Disk, File, SECTOR_BYTES, WriteMode};
use crate::fuse::Fuse;
use crate::names::{DRAFT_ENDING, is_numbered, is_own_name};
use crate::record::{FolderKey, Record};
use crate::record_file::{RecordFile, RecordWriter};
use crate::scan::Scan;

/// Cheap to clone; clones are the same volume.
#[derive(Clone)]
pub struct Volume {
    disk: Arc<dyn Disk>,
    key: FolderKey,
    fuse: Fuse,
}

/// A file that waits to be overwritten. It has a draft's name, so a start removes it.
pub struct Spare {
    pub name: String,
    file: Arc<dyn File>,
}

impl Volume {
    pub fn new(disk: Arc<dyn Disk>, key: FolderKey) -> Self {
        Self { disk, key, fuse: Fuse::default() }
    }

    fn records(&self, name: &str, file: Arc<dyn File>) -> RecordFile {
        RecordFile::new(name, self.key.seal(name), file, self.fuse.clone())
    }

    pub fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    pub fn key(&self) -> &FolderKey {
        &self.key
    }

    pub fn list(&self) -> Result<Vec<String>, Error> {
        self.disk.list().map_err(|source| Error::writing("list", "the data folder", source))
    }

    /// The numbers of the files that are called `prefix` and then a number, in rising order.
    pub fn list_numbered(&self, prefix: &str) -> Result<Vec<u64>, Error> {
        let number = |name: &String| {
            name.strip_prefix(prefix)?.parse().ok().filter(|_| is_numbered(name, prefix))
        };
        let mut numbers: Vec<u64> = self.list()?.iter().filter_map(number).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub fn available_bytes(&self) -> Result<u64, Error> {
        self.disk
            .available_bytes()
            .map_err(|source| Error::io("measure", "the data folder", source))
    }

    /// Fails with [`Error::Full`] unless `bytes` can be written.
    pub fn require_space(&self, bytes: u64) -> Result<(), Error> {
        if self.available_bytes()? < bytes { Err(Error::Full) } else { Ok(()) }
    }

    /// `None` if there is no such file.
    pub fn open(&self, name: &str) -> Result<Option<RecordFile>, Error> {
        match self.disk.open(name) {
            Ok(file) => Ok(Some(self.records(name, file))),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(Error::reading(name, 0, &error)),
        }
    }

    /// Starts a log file, whose name is durable at once.
    fn create(&self, name: &str) -> Result<RecordWriter, Error> {
        let file = self.fuse.write("create", name, || self.disk.create(name, WriteMode::Direct))?;
        self.sync_names()?;
        Ok(RecordWriter::new(self.records(name, file)))
    }

    /// Takes a log file out of use, but keeps its space. `None` if the disk cannot do that.
    pub fn set_aside(&self, name: &str) -> Result<Option<Spare>, Error> {
        let Some(file) = self.disk.reuse(name) else { return Ok(None) };
        let spare = Spare { name: draft_name(name), file };
        Ok(self.try_rename(name, &spare.name)?.then_some(spare))
    }

    /// Starts a log file in the space of a spare one, if there is any. The name comes first: under the old one, new
    /// records would look like damage.
    pub fn create_in(&self, spare: Option<Spare>, name: &str) -> Result<RecordWriter, Error> {
        let Some(spare) = spare else { return self.create(name) };
        if !self.try_rename(&spare.name, name)? {
            self.remove(&spare.name)?;
            return self.create(name);
        }
        self.sync_names()?;
        Ok(RecordWriter::new(self.records(name, spare.file)))
    }

    /// Says whether it did. It does not if the file has gone, or the folder has no room for the name.
    fn try_rename(&self, from: &str, to: &str) -> Result<bool, Error> {
        let renamed = self.fuse.write("rename", from, || match self.disk.rename(from, to) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            outcome => outcome.map(|()| true),
        });
        if matches!(renamed, Err(Error::Full)) { Ok(false) } else { renamed }
    }

    /// Writes a small file that holds `record` twice, so that one bad sector does not lose it. It appears
    /// whole or not at all.
    pub fn save_twice(&self, name: &str, record: &Record) -> Result<(), Error> {
        let (Self { disk, fuse, .. }, draft) = (self, draft_name(name));
        let file = fuse.write("create", name, || disk.create(&draft, WriteMode::Buffered))?;
        let mut writer = RecordWriter::new(self.records(name, file));
        let mut save = || {
            writer.append_aligned(&[record], SECTOR_BYTES)?;
            writer.append(&[record])?;
            writer.sync()?;
            fuse.write("rename", name, || disk.rename(&draft, name))
        };
        // If that fails too, the next start removes it.
        save().inspect_err(|_| _ = disk.remove(&draft))?;
        self.sync_names()
    }

    /// What [`Self::save_twice`] wrote, if there is such a file. Fails if both copies are damaged.
    pub fn load_either<T: BorshDeserialize>(&self, name: &str) -> Result<Option<T>, Error> {
        let Some(file) = self.open(name)? else { return Ok(None) };
        let bytes = file.read_all_but_bad_sectors()?;
        let mut copies = Scan::of(file.seal(), &bytes).records.into_iter();
        let intact = copies.find_map(|copy| codec::decode(copy.body?).ok());
        intact.map(Some).ok_or_else(|| Error::damaged(name, 0))
    }

    /// Removes a file that is no longer needed. It may come back after a power loss.
    pub fn remove(&self, name: &str) -> Result<(), Error> {
        self.fuse.write("remove", name, || match self.disk.remove(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        })
    }

    pub fn remove_drafts(&self) -> Result<(), Error> {
        let names = self.list()?;
        names
            .iter()
            .filter(|name| name.ends_with(DRAFT_ENDING) && is_own_name(name))
            .try_for_each(|name| self.remove(name))
    }

    pub fn sync_names(&self) -> Result<(), Error> {
        self.fuse.insist("sync", "the data folder", || self.disk.sync_names())
    }
}

pub fn draft_name(name: &str) -> String {
    format!("{name}{DRAFT_ENDING}")
}
