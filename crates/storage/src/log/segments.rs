//! The files of the log.
//!
//! New segments overwrite trimmed ones. A sync then changes nothing but bytes, so it waits for no commit
//! of the file system's journal, and no space is freed or allocated (`journal/syncs-come-first.md`).
//! Checksums are keyed by a file's name, so the old records mean nothing under the new one.

use std::num::NonZeroUsize;

use lru::LruCache;
use parking_lot::Mutex;

use crate::Error;
use crate::record_file::{RecordFile, RecordWriter};
use crate::volume::{Spare, Volume};

pub(super) const FILE_PREFIX: &str = "segment-";

const MAX_OPEN_FILES: NonZeroUsize = NonZeroUsize::new(32).unwrap();

pub fn file_name(segment: u64) -> String {
    format!("{FILE_PREFIX}{segment:010}")
}

pub struct Segments {
    volume: Volume,
    open_files: Mutex<LruCache<u64, RecordFile>>,
    /// The lock is never held across a call to the disk.
    spares: Mutex<Vec<Spare>>,
    /// Held while one is removed or gets a hole, since a late hole would be in its successor.
    pub freeing: Mutex<()>,
}

impl Segments {
    pub fn new(volume: Volume) -> Self {
        Self {
            volume,
            open_files: Mutex::new(LruCache::new(MAX_OPEN_FILES)),
            spares: Mutex::default(),
            freeing: Mutex::default(),
        }
    }

    pub fn create(&self, segment: u64) -> Result<RecordWriter, Error> {
        let spare = self.spares.lock().pop();
        self.volume.create_in(spare, &file_name(segment))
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
        // Closing a removed file frees its space, which readers must not wait for.
        let _closed = self.open_files.lock().pop(&segment);
    }

    /// Keeps its space for a later one, unless there are `most_spares` already.
    pub fn remove(&self, segment: u64, most_spares: usize) -> Result<(), Error> {
        let _freeing = self.freeing.lock();
        let (name, is_wanted) = (file_name(segment), self.spares.lock().len() < most_spares);
        match if is_wanted { self.volume.set_aside(&name)? } else { None } {
            Some(spare) => self.spares.lock().push(spare),
            None => self.volume.remove(&name)?,
        }
        self.close(segment);
        Ok(())
    }

    pub fn shed_spares(&self, most_spares: usize) -> Result<(), Error> {
        let mut spares = self.spares.lock();
        let kept_count = spares.len().min(most_spares);
        let surplus = spares.split_off(kept_count);
        drop(spares);
        surplus.into_iter().try_for_each(|spare| self.volume.remove(&spare.name))
    }
}
