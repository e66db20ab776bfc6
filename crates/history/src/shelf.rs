//! History's files in the data folder. Each appears whole or not at all.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_storage::Error;
use tidewater_storage::disk::{Buffer, Caching, Disk, File, REQUEST_BYTES, WriteMode};

use crate::{FileId, FileKind, PAGE_BYTES, Pages, Sums};

const FOLDER: &str = "the data folder";

/// The local chunks, sheets and files of state. Clones are the same shelf.
#[derive(Clone)]
pub struct Shelf {
    disk: Arc<dyn Disk>,
    reserve_bytes: u64,
    /// The chunks that this run has made, and that trimming has yet to pass.
    new_chunks: Arc<Mutex<BTreeMap<FileId, Checked>>>,
    /// Of the local chunks that this run has made: 2 kB for each GB.
    sums: Arc<Mutex<BTreeMap<FileId, Sums>>>,
}

/// How much of a new chunk has been read from a device.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Checked {
    Sample,
    LocalCopy,
    /// All of it, just before the local copy was deleted.
    ArchivedCopy,
}

impl Shelf {
    /// The shelf on `disk`. Its writes leave `reserve_bytes` free.
    pub fn new(disk: Arc<dyn Disk>, reserve_bytes: u64) -> Self {
        Self { disk, reserve_bytes, new_chunks: Arc::default(), sums: Arc::default() }
    }

    /// [Samples](Pages::sample) a chunk that has just been made. Unless that has covered all of it, it
    /// counts as unread until the archiver has read it, or trimming.
    pub fn sample_new(&self, id: FileId, head_bytes: u64) -> Result<(), Error> {
        self.pages(id, Caching::Bypassed).sample(head_bytes)?;
        let checked = if id.size_bytes > head_bytes { Checked::Sample } else { Checked::LocalCopy };
        self.new_chunks.lock().insert(id, checked);
        Ok(())
    }

    /// Spares the archiver the hashing of a chunk that has just been made.
    pub fn keep_sums(&self, id: FileId, sums: Sums) {
        if id.size_bytes > Pages::STEP_BYTES {
            self.sums.lock().insert(id, sums);
        }
    }

    pub(crate) fn sums(&self, id: FileId) -> Sums {
        self.sums.lock().get(&id).cloned().unwrap_or_default()
    }

    pub(crate) fn on_read_back(&self, id: FileId, checked: Checked) {
        self.new_chunks.lock().entry(id).and_modify(|it| *it = checked);
    }

    /// Whether a new chunk has been read back in full. `None` for any other, and for one that has vanished.
    pub fn is_read_back(&self, id: FileId) -> Option<bool> {
        let checked = *self.new_chunks.lock().get(&id)?;
        (checked == Checked::ArchivedCopy || self.has(id)).then_some(checked != Checked::Sample)
    }

    /// The new chunks that have not.
    pub fn unread(&self) -> Vec<FileId> {
        self.new_chunks
            .lock()
            .iter()
            .filter(|it| *it.1 == Checked::Sample)
            .map(|it| *it.0)
            .collect()
    }

    /// From now on, the chunks up to this one are no longer new.
    pub fn forget_new(&self, last: FileId) {
        self.new_chunks.lock().retain(|id, _| id.number > last.number);
    }

    /// Where a file lies, if it has a path.
    pub(crate) fn path_of(&self, id: FileId) -> Option<PathBuf> {
        Some(self.disk.path()?.join(id.name()))
    }

    /// A file's bytes. It is opened anew for each read, so a reader neither keeps a removed file's
    /// space nor misses a repair.
    pub fn pages(&self, id: FileId, caching: Caching) -> Pages {
        let (disk, name) = (self.disk.clone(), id.name());
        Pages::new(id, move |range: Range<u64>| {
            let (file, mut bytes) =
                (disk.open(&name)?, Buffer::unfilled((range.end - range.start) as usize));
            match caching {
                Caching::Allowed => file.read_at(range.start, &mut bytes)?,
                Caching::Bypassed => file.read_at_uncached(range.start, &mut bytes)?,
            }
            Ok(bytes)
        })
    }

    /// Whether there is a file of that name. Only reading it shows whether it is intact.
    pub fn has(&self, id: FileId) -> bool {
        self.disk.open(&id.name()).is_ok()
    }

    /// Every file, with the size that it has now: by kind, and oldest first.
    pub fn list(&self) -> Result<Vec<FileId>, Error> {
        let names = self.disk.list().map_err(|error| Error::reading(FOLDER, 0, &error))?;
        let measure = |name: &String| {
            let id = FileId::parse(name)?;
            Some(FileId { size_bytes: self.disk.open(name).ok()?.size_bytes().ok()?, ..id })
        };
        Ok(names.iter().filter_map(measure).collect())
    }

    /// The same for one kind, without the sizes, which take a call each.
    pub fn names(&self, kind: FileKind) -> Result<Vec<FileId>, Error> {
        let names = self.disk.list().map_err(|error| Error::reading(FOLDER, 0, &error))?;
        Ok(names.iter().filter_map(|it| FileId::parse(it)).filter(|it| it.kind == kind).collect())
    }

    /// Removes a file, if it is there. It may come back after a power loss.
    pub fn remove(&self, id: FileId) -> Result<(), Error> {
        self.sums.lock().remove(&id);
        match self.disk.remove(&id.name()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome.map_err(|error| Error::writing("remove", &id.name(), error)),
        }
    }

    /// Starts a file. No two drafts may have one `label` at a time.
    pub fn draft(&self, label: &str) -> Result<Draft, Error> {
        let name = format!("{label}.draft");
        debug_assert!(tidewater_storage::is_own_name(&name), "no start would remove {name}");
        let file = self.disk.create(&name, WriteMode::Direct);
        let file = file.map_err(|error| Error::writing("create", &name, error))?;
        Ok(Draft { shelf: self.clone(), name, file, size_bytes: 0, is_published: false })
    }

    /// Copies a whole file to the shelf, in place of any that has its name.
    pub fn copy_from(&self, pages: &Pages) -> Result<(), Error> {
        let mut draft = self.draft(&format!("copy-of-{}", pages.id().name()))?;
        pages.parts_in_waves().try_for_each(|part| draft.append(&part?))?;
        draft.publish(pages.id())
    }

    /// All of a small file that is not named by its hash.
    pub(crate) fn load(&self, name: &str) -> io::Result<Vec<u8>> {
        let file = self.disk.open(name)?;
        let mut bytes = vec![0; file.size_bytes()? as usize];
        file.read_at(0, &mut bytes).map(|()| bytes)
    }
}

/// A file under a temporary name. Dropping it unpublished removes it, and so does the next start.
pub struct Draft {
    shelf: Shelf,
    name: String,
    file: Arc<dyn File>,
    size_bytes: u64,
    is_published: bool,
}

impl Draft {
    /// How much has been written.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Adds whole pages. After [`Error::Full`] none was added, and they can be offered again.
    pub fn append(&mut self, pages: &[u8]) -> Result<(), Error> {
        let (Shelf { disk, reserve_bytes, .. }, added_bytes) = (&self.shelf, pages.len() as u64);
        assert!(added_bytes.is_multiple_of(PAGE_BYTES), "a file is written in whole pages");
        let failed = |error| Error::writing("write", &self.name, error);
        if disk.available_bytes().map_err(failed)? < reserve_bytes.saturating_add(added_bytes) {
            return Err(Error::Full);
        }
        if self.file.size_bytes().map_err(failed)? > self.size_bytes {
            self.file.truncate(self.size_bytes).map_err(failed)?;
        }
        pages.chunks(REQUEST_BYTES).try_for_each(|it| self.file.append(it)).map_err(failed)?;
        self.size_bytes += added_bytes;
        Ok(())
    }

    /// Makes it the file `id`, durably. After [`Error::Full`] this can be tried again.
    pub fn publish(&mut self, id: FileId) -> Result<(), Error> {
        assert_eq!(self.size_bytes, id.size_bytes, "a file is published when it is whole");
        self.publish_as(&id.name())
    }

    pub(crate) fn publish_as(&mut self, name: &str) -> Result<(), Error> {
        // A second sync could report success for bytes that the kernel has dropped.
        let fatal = |source| Error::Io { operation: "sync", file: name.to_owned(), source };
        let disk = &self.shelf.disk;
        self.file.sync().map_err(fatal)?;
        disk.rename(&self.name, name).map_err(|error| Error::writing("rename", name, error))?;
        self.is_published = true;
        disk.sync_names().map_err(fatal)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !self.is_published {
            let _ = self.shelf.disk.remove(&self.name);
        }
    }
}
