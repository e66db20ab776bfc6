//! Finding a segment, in the data folder or else in the archive.

use std::num::NonZeroUsize;
use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;

use super::read_ahead::ReadAhead;
use crate::archive::get_beside;
use crate::objects::{Archived, Objects};
use crate::record::{FolderKey, Key, Location, Record};
use crate::record_file::RecordFile;
use crate::volume::Volume;
use crate::{Archive, Error, Options};

pub const FILE_PREFIX: &str = "segment-";

const MAX_OPEN_FILES: NonZeroUsize = NonZeroUsize::new(32).unwrap();

pub fn file_name(segment: u64) -> String {
    format!("{FILE_PREFIX}{segment:010}")
}

/// An empty file, which says that a start has closed this segment at this size.
fn short_name(segment: u64, size_bytes: u64) -> String {
    format!("short-{segment:010}-{size_bytes}")
}

pub fn damaged_at(location: Location) -> Error {
    Error::damaged(&file_name(location.segment), location.extent.offset)
}

pub struct Segments {
    volume: Volume,
    archive: Option<Arc<dyn Archive>>,
    objects: Arc<Objects>,
    pub(super) read_ahead: ReadAhead,
    full_bytes: u64,
    open_files: Mutex<LruCache<u64, RecordFile>>,
}

impl Segments {
    pub fn new(volume: Volume, objects: Arc<Objects>, options: &Options) -> Self {
        Self {
            volume,
            archive: options.archive.clone(),
            objects,
            read_ahead: ReadAhead::new(options.cache_bytes),
            full_bytes: options.segment_bytes,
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

    /// Whether reads of this segment of `folder` are served by the data folder.
    pub fn is_local(&self, folder: FolderKey, segment: u64) -> bool {
        folder.salt == self.volume.key().salt && matches!(self.local(segment), Ok(Some(_)))
    }

    /// The record under `key` at `location`, checked. `folder` is the data folder that wrote it.
    /// `None` if the record is there and only its body has changed.
    pub fn read(
        &self,
        folder: FolderKey,
        key: Key,
        location: Location,
    ) -> Result<Option<Record>, Error> {
        let Location { segment, extent } = location;
        let seal = folder.seal(&file_name(segment));
        let bytes = self.read_bytes(folder, segment, extent.offset, extent.size_bytes.into())?;
        let is_there = seal.decode_header(&bytes, extent.offset).is_some_and(|it| it.key == key)
            && bytes.len() == extent.size_bytes as usize;
        let record = Record::decode(seal, extent.offset, bytes).filter(|_| is_there);
        if record.is_none() {
            self.read_ahead.forget();
        }
        if is_there { Ok(record) } else { Err(damaged_at(location)) }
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
                .read(archive.as_ref(), &self.object(folder, segment), offset..offset + size_bytes)
                .map_err(|error| Error::reading(&name, offset, &error)),
            (None, None) => Err(Error::damaged(&name, offset)),
        }
    }

    /// A whole segment, unchecked. `None` if it is nowhere to be found.
    pub fn read_all(&self, segment: u64, witness: Option<&str>) -> Result<Option<Vec<u8>>, Error> {
        let name = file_name(segment);
        let outcome = match (self.local(segment)?, &self.archive) {
            (Some(file), _) => file.read_all_but_bad_sectors(),
            (None, Some(archive)) => {
                get_beside(archive.as_ref(), &self.object(self.volume.key(), segment), witness)
                    .map_err(|error| Error::reading(&name, 0, &error))
            }
            (None, None) => Err(Error::damaged(&name, 0)),
        };
        match outcome {
            Err(Error::Damaged { .. }) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// A file that is open stays readable after its name is lost.
    pub fn forget_reads(&self) {
        self.open_files.lock().clear();
        self.read_ahead.forget();
    }

    fn object(&self, folder: FolderKey, segment: u64) -> String {
        self.objects.name(folder, Archived::Segment(segment))
    }

    /// Remembers where a segment ends that is closed before it is full.
    pub fn close_early(&self, segment: u64, size_bytes: u64) -> Result<(), Error> {
        if self.is_cut_short(segment, size_bytes)? {
            self.volume.create(&short_name(segment, size_bytes))?;
        }
        Ok(())
    }

    /// Whether a closed segment may be smaller than it was when it was closed. Once it is in the
    /// archive, nothing tells one that was closed early from one that has lost its end.
    pub fn is_cut_short(&self, segment: u64, size_bytes: u64) -> Result<bool, Error> {
        Ok(size_bytes < self.full_bytes
            && self.volume.open(&short_name(segment, size_bytes))?.is_none())
    }

    /// Removes a segment that is in the archive.
    pub fn remove(&self, segment: u64, size_bytes: u64) -> Result<(), Error> {
        self.volume.remove(&file_name(segment))?;
        self.open_files.lock().pop(&segment);
        self.volume.remove(&short_name(segment, size_bytes))
    }
}
