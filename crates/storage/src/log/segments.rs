//! The files of the log.

use std::num::NonZeroUsize;

use lru::LruCache;
use parking_lot::Mutex;

use crate::Error;
use crate::record_file::RecordFile;
use crate::volume::Volume;

pub(super) const FILE_PREFIX: &str = "segment-";

const MAX_OPEN_FILES: NonZeroUsize = NonZeroUsize::new(32).unwrap();

pub fn file_name(segment: u64) -> String {
    format!("{FILE_PREFIX}{segment:010}")
}

pub struct Segments {
    volume: Volume,
    open_files: Mutex<LruCache<u64, RecordFile>>,
}

impl Segments {
    pub fn new(volume: Volume) -> Self {
        Self { volume, open_files: Mutex::new(LruCache::new(MAX_OPEN_FILES)) }
    }

    /// A segment that has gone counts as damaged.
    pub fn open(&self, segment: u64) -> Result<RecordFile, Error> {
        let open = || {
            let name = file_name(segment);
            self.volume.open(&name)?.ok_or_else(|| Error::damaged(&name, 0))
        };
        self.open_files.lock().try_get_or_insert(segment, open).cloned()
    }

    /// A file that is open stays readable after its name is lost.
    pub fn close(&self, segment: u64) {
        self.open_files.lock().pop(&segment);
    }

    pub fn remove(&self, segment: u64) -> Result<(), Error> {
        self.volume.remove(&file_name(segment))?;
        self.open_files.lock().pop(&segment);
        Ok(())
    }
}
