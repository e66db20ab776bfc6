//! Finding a segment, in the data folder or else in the archive.

use std::num::NonZeroUsize;
use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::read_ahead::ReadAhead;
use crate::record::{Location, Record};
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

    /// The record at `location`, checked.
    pub fn read(&self, Location { segment, extent }: Location) -> Result<Record, Error> {
        let name = file_name(segment);
        let bytes = self.read_bytes(segment, extent.offset, extent.size_bytes.into())?;
        Record::decode(self.volume.seal(&name), extent.offset, bytes)
            .ok_or_else(|| Error::damaged(&name, extent.offset))
            .inspect_err(|_| self.read_ahead.forget())
    }

    /// A part of a segment, unchecked.
    pub fn read_bytes(&self, segment: u64, offset: u64, size_bytes: u64) -> Result<Vec<u8>, Error> {
        match (self.local(segment)?, &self.archive) {
            (Some(file), _) => file.read_bytes(offset, size_bytes),
            (None, Some(archive)) => self
                .read_ahead
                .read(archive.as_ref(), &self.object_name(segment), offset..offset + size_bytes)
                .map_err(|error| Error::reading(&file_name(segment), offset, &error)),
            (None, None) => Err(Error::damaged(&file_name(segment), offset)),
        }
    }

    /// A whole segment, unchecked. One that is nowhere to be found reads as empty.
    pub fn read_all(&self, segment: u64) -> Result<Vec<u8>, Error> {
        let outcome = match (self.local(segment)?, &self.archive) {
            (Some(file), _) => file.read_all(),
            (None, Some(archive)) => archive
                .get(&self.object_name(segment))
                .map_err(|error| Error::reading(&file_name(segment), 0, &error)),
            (None, None) => Err(Error::damaged(&file_name(segment), 0)),
        };
        match outcome {
            Err(error @ Error::Damaged { .. }) => {
                tracing::error!(%error, "a whole segment is lost");
                Ok(Vec::new())
            }
            outcome => outcome,
        }
    }

    /// Copies a closed segment to the archive, reads it back, and only then removes the file.
    pub fn move_to(&self, archive: &dyn Archive, segment: u64) -> Result<(), Error> {
        let Some(file) = self.local(segment)? else { return Ok(()) };
        let object = self.object_name(segment);
        let failed =
            |reason: String| Error::Unavailable(format!("cannot archive {object}: {reason}"));
        let bytes = file.read_all()?;
        let checksum = xxh3_128(&bytes);
        let stored = archive.put(&object, bytes).and_then(|()| archive.get(&object));
        if xxh3_128(&stored.map_err(|error| failed(error.to_string()))?) != checksum {
            return Err(failed("it read back changed".into()));
        }
        self.volume.remove(file.name())?;
        self.open_files.lock().pop(&segment);
        Ok(())
    }

    /// Each data folder has a prefix of its own, so that validators can share a bucket and a
    /// wiped one overwrites nothing. It is derived from the salt and does not give it away.
    fn object_name(&self, segment: u64) -> String {
        let folder = self.volume.seal("archive").body_checksum(b"prefix");
        format!("{folder:016x}/{}", file_name(segment))
    }
}
