//! Finding a segment, in the data folder or else in the archive.

use std::num::NonZeroUsize;
use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;

use super::read_ahead::ReadAhead;
use crate::archive::put_and_compare;
use crate::record::{FolderKey, Key, Location, Record};
use crate::record_file::RecordFile;
use crate::volume::Volume;
use crate::{Archive, Error, Options};

pub const FILE_PREFIX: &str = "segment-";

const MAX_OPEN_FILES: NonZeroUsize = NonZeroUsize::new(32).unwrap();

pub fn file_name(segment: u64) -> String {
    format!("{FILE_PREFIX}{segment:010}")
}

pub struct Segments {
    volume: Volume,
    archive: Option<Arc<dyn Archive>>,
    read_ahead: ReadAhead,
    open_files: Mutex<LruCache<u64, RecordFile>>,
}

impl Segments {
    pub fn new(volume: Volume, options: &Options) -> Self {
        Self {
            volume,
            archive: options.archive.clone(),
            read_ahead: ReadAhead::new(options.cache_bytes / 16),
            open_files: Mutex::new(LruCache::new(MAX_OPEN_FILES)),
        }
    }

    /// The segment's file, unless it has left the data folder.
    pub fn local(&self, segment: u64) -> Result<Option<RecordFile>, Error> {
        let mut open_files = self.open_files.lock();
        if let Some(file) = open_files.get(&segment) {
            return Ok(Some(file.clone()));
        }
        let file = self.volume.open(&file_name(segment))?;
        Ok(file.inspect(|file| drop(open_files.put(segment, file.clone()))))
    }

    /// The record under `key` at `location`, checked. `folder` is the data folder that wrote it.
    pub fn read(&self, folder: FolderKey, key: Key, location: Location) -> Result<Record, Error> {
        let Location { segment, extent } = location;
        let name = file_name(segment);
        let bytes = self.read_bytes(folder, segment, extent.offset, extent.size_bytes.into())?;
        Record::decode(folder.seal(&name), extent.offset, bytes)
            // A data folder that was restored from a backup writes its later segments anew.
            .filter(|record| record.key == key)
            .ok_or_else(|| Error::damaged(&name, extent.offset))
            .inspect_err(|_| self.read_ahead.forget())
    }

    /// A part of a segment, unchecked.
    pub fn read_bytes(
        &self,
        folder: FolderKey,
        segment: u64,
        offset: u64,
        size_bytes: u64,
    ) -> Result<Vec<u8>, Error> {
        let is_own = folder.salt == self.volume.key().salt;
        let name = file_name(segment);
        match (if is_own { self.local(segment)? } else { None }, &self.archive) {
            (Some(file), _) => file.read_bytes(offset, size_bytes),
            (None, Some(archive)) => self
                .read_ahead
                .read(archive.as_ref(), &folder.object_name(&name), offset..offset + size_bytes)
                .map_err(|error| Error::reading(&name, offset, &error)),
            (None, None) => Err(Error::damaged(&name, offset)),
        }
    }

    /// A whole segment, unchecked. `None` if it is nowhere to be found.
    pub fn read_all(&self, segment: u64) -> Result<Option<Vec<u8>>, Error> {
        let name = file_name(segment);
        let outcome = match (self.local(segment)?, &self.archive) {
            (Some(file), _) => file.read_all_but_bad_sectors(),
            (None, Some(archive)) => archive
                .get(&self.volume.key().object_name(&name))
                .map_err(|error| Error::reading(&name, 0, &error)),
            (None, None) => Err(Error::damaged(&name, 0)),
        };
        match outcome {
            Err(error @ Error::Damaged { .. }) => {
                tracing::error!(%error, "a whole segment is lost");
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    /// Copies a closed segment to the archive, reads it back, and only then removes the file.
    pub fn move_to(&self, archive: &dyn Archive, segment: u64) -> Result<(), Error> {
        let Some(file) = self.local(segment)? else { return Ok(()) };
        let object = self.volume.key().object_name(file.name());
        put_and_compare(archive, &object, file.read_all_but_bad_sectors()?)?;
        self.volume.remove(file.name())?;
        self.open_files.lock().pop(&segment);
        Ok(())
    }
}
