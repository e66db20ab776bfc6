//! A disk that is only read. Whatever is written to it stays in memory.
//!
//! Opening a store cuts a torn write and completes the index. An auditor needs both, and must
//! leave the folder as it found it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};

use super::{Disk, File, WriteMode};

/// Shows the files of another disk, and never changes that disk.
pub struct Overlay {
    below: Arc<dyn Disk>,
    /// The names that were changed. A file that was removed is `None`.
    changes: Mutex<BTreeMap<String, Option<Arc<dyn File>>>>,
}

impl Overlay {
    /// Lays an empty overlay over `below`.
    pub fn new(below: Arc<dyn Disk>) -> Self {
        Self { below, changes: Mutex::default() }
    }
}

impl Disk for Overlay {
    fn create(&self, name: &str, _: WriteMode) -> io::Result<Arc<dyn File>> {
        let file = Arc::new(OverlaidFile::default());
        self.changes.lock().insert(name.into(), Some(file.clone()));
        Ok(file)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if let Some(changed) = self.changes.lock().get(name) {
            return changed.clone().ok_or(io::ErrorKind::NotFound.into());
        }
        let below = self.below.open(name)?;
        let contents = RwLock::new(Contents { below_bytes: below.size_bytes()?, added: vec![] });
        Ok(Arc::new(OverlaidFile { below: Some(below), contents }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let (mut names, changes) = (self.below.list()?, self.changes.lock());
        names.retain(|name| !changes.contains_key(name));
        names.extend(changes.iter().filter(|it| it.1.is_some()).map(|it| it.0.clone()));
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let file = self.open(from)?;
        self.changes.lock().extend([(from.into(), None), (to.into(), Some(file))]);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.changes.lock().insert(name.into(), None);
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        Ok(())
    }

    fn available_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }

    fn random_salt(&self) -> u64 {
        self.below.random_salt()
    }
}

/// A change to a file of the disk below is seen only through the handle that made it.
#[derive(Default)]
struct OverlaidFile {
    below: Option<Arc<dyn File>>,
    contents: RwLock<Contents>,
}

/// The start of the file below, and then what was appended.
#[derive(Default)]
struct Contents {
    below_bytes: u64,
    added: Vec<u8>,
}

impl OverlaidFile {
    fn read_by(
        &self,
        offset: u64,
        buffer: &mut [u8],
        read: impl Fn(&dyn File, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let Contents { below_bytes, added } = &*self.contents.read();
        let old_bytes = below_bytes.saturating_sub(offset).min(buffer.len() as u64);
        let (old, new) = buffer.split_at_mut(old_bytes as usize);
        self.below.iter().try_for_each(|below| read(below.as_ref(), old))?;
        let start = offset.saturating_sub(*below_bytes) as usize;
        let added = added.get(start..start + new.len()).ok_or(io::ErrorKind::UnexpectedEof)?;
        new.copy_from_slice(added);
        Ok(())
    }
}

impl File for OverlaidFile {
    fn size_bytes(&self) -> io::Result<u64> {
        let contents = self.contents.read();
        Ok(contents.below_bytes + contents.added.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_by(offset, buffer, |below, old| below.read_at(offset, old))
    }

    fn read_at_uncached(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_by(offset, buffer, |below, old| below.read_at_uncached(offset, old))
    }

    fn alignment_bytes(&self) -> usize {
        1
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.contents.write().added.extend_from_slice(bytes);
        Ok(())
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        let Contents { below_bytes, added } = &mut *self.contents.write();
        *below_bytes = size_bytes.min(*below_bytes);
        added.truncate((size_bytes - *below_bytes) as usize);
        Ok(())
    }

    fn discard(&self, _: Range<u64>) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
