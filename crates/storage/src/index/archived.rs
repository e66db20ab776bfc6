//! Reading the runs that are in the archive.

use std::hash::Hash;
use std::num::NonZeroUsize;
use std::sync::Arc;

use borsh::BorshDeserialize;
use lru::LruCache;
use parking_lot::Mutex;

use super::run::{Footer, decode, file_name};
use super::{Contents, Entry, Run, RunSummary, RunWriter};
use crate::objects::{Archived, Objects};
use crate::record::{Extent, FolderKey, Record};
use crate::volume::Volume;
use crate::{Archive, Error};

/// At the target rate a leaf's contents take 75 KB and a page 20 KB, so both caches hold 6 MB.
const CACHED: NonZeroUsize = NonZeroUsize::new(64).unwrap();

/// An object, and an offset in it.
type Place = (String, u64);

pub struct ArchivedRuns {
    archive: Option<Arc<dyn Archive>>,
    objects: Arc<Objects>,
    /// By object.
    contents: Mutex<LruCache<String, Arc<Contents>>>,
    pages: Mutex<LruCache<Place, Arc<Vec<Entry>>>>,
}

impl ArchivedRuns {
    pub fn new(archive: Option<Arc<dyn Archive>>, objects: Arc<Objects>) -> Self {
        let (contents, pages) = (LruCache::sparse(CACHED).into(), LruCache::sparse(CACHED).into());
        Self { archive, objects, contents, pages }
    }

    pub fn contents(&self, folder: FolderKey, run: &RunSummary) -> Result<Arc<Contents>, Error> {
        cached(&self.contents, self.object(folder, run), || {
            let footer: Footer = match self.read(folder, run, run.contents[0]) {
                Err(Error::Damaged { .. }) => self.read(folder, run, run.contents[1]),
                outcome => outcome,
            }?;
            Ok(footer.contents)
        })
    }

    pub fn page(
        &self,
        folder: FolderKey,
        run: &RunSummary,
        extent: Extent,
    ) -> Result<Arc<Vec<Entry>>, Error> {
        let place = (self.object(folder, run), extent.offset);
        cached(&self.pages, place, || self.read(folder, run, extent))
    }

    pub fn forget_reads(&self) {
        self.contents.lock().clear();
        self.pages.lock().clear();
    }

    /// Copies one of this data folder's own runs back from the archive, checking all of it.
    pub fn download(&self, volume: &Volume, run: &RunSummary) -> Result<Run, Error> {
        let (folder, name) = (volume.key(), file_name(&run.segments));
        let pages = match Arc::unwrap_or_clone(self.contents(folder, run)?) {
            Contents::Branch(children) => return Run::write_branch(volume, children),
            Contents::Leaf(pages) => pages,
        };
        let bytes = self.archive(&name)?.get(&self.object(folder, run));
        let bytes = bytes.map_err(|error| Error::reading(&name, 0, &error))?;
        let mut writer = RunWriter::create(volume, run.segments.clone())?;
        for (_, extent) in pages {
            let page = bytes.get(extent.offset as usize..extent.end() as usize).unwrap_or_default();
            let entries: Vec<Entry> = check(folder, &name, extent, page.to_vec())?;
            entries.into_iter().try_for_each(|entry| writer.push(entry))?;
        }
        writer.finish()
    }

    fn read<T: BorshDeserialize>(
        &self,
        folder: FolderKey,
        run: &RunSummary,
        extent: Extent,
    ) -> Result<T, Error> {
        let name = &file_name(&run.segments);
        let bytes =
            self.archive(name)?.get_range(&self.object(folder, run), extent.offset..extent.end());
        let bytes = bytes.map_err(|error| Error::reading(name, extent.offset, &error))?;
        check(folder, name, extent, bytes)
    }

    fn object(&self, folder: FolderKey, run: &RunSummary) -> String {
        self.objects.name(folder, Archived::Run(&run.segments))
    }

    fn archive(&self, name: &str) -> Result<&dyn Archive, Error> {
        self.archive.as_deref().ok_or_else(|| Error::damaged(name, 0))
    }
}

fn check<T: BorshDeserialize>(
    folder: FolderKey,
    name: &str,
    extent: Extent,
    bytes: Vec<u8>,
) -> Result<T, Error> {
    let record = Record::decode(folder.seal(name), extent.offset, bytes);
    decode(name, &record.ok_or_else(|| Error::damaged(name, extent.offset))?)
}

/// The lock is not held while the archive is read.
fn cached<K: Hash + Eq, V>(
    cache: &Mutex<LruCache<K, Arc<V>>>,
    key: K,
    read: impl FnOnce() -> Result<V, Error>,
) -> Result<Arc<V>, Error> {
    if let Some(value) = cache.lock().get(&key) {
        return Ok(value.clone());
    }
    let value = Arc::new(read()?);
    cache.lock().put(key, value.clone());
    Ok(value)
}
