//! An object store in memory, which a test can look into, count the requests of, and break.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tidewater_storage::disk::{Caching, Listed, Objects, Pieces};

/// Short, so that every test meets a listing of several pages.
const PAGE_OBJECTS: usize = 3;

type Contents = BTreeMap<String, Vec<u8>>;

/// What is wrong with a [`MemoryObjects`].
#[derive(Clone, Debug, Default)]
pub struct ObjectFaults {
    /// Every call fails.
    pub is_unreachable: bool,
    /// It changes a byte of what it is given.
    pub is_careless: bool,
    /// It says that it has stored an object, and has not.
    pub is_forgetful: bool,
    /// It refuses to store anything.
    pub is_full: bool,
    /// So many more objects can be stored or removed, and then none.
    pub writes_left: Option<u32>,
    /// Objects with this in their name are listed, but give an error, as from a bad sector or cold
    /// storage. The empty text makes it a store without ranged reads.
    pub unreadable: Option<String>,
    /// Every call finds only the mount point.
    pub is_unmounted: bool,
    /// For each of the next calls, whether it finds only the mount point.
    pub unmounted: VecDeque<bool>,
}

/// How many calls of each kind there have been.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ObjectRequests {
    /// Objects stored.
    pub puts: usize,
    /// Reads of any kind.
    pub gets: usize,
    /// What they have asked for.
    pub got_bytes: u64,
    /// Those that a cache may answer.
    pub cached_gets: usize,
    /// The reads that shared the round trip of another.
    pub joined_gets: usize,
    /// Pages listed.
    pub lists: usize,
}

/// An object that was stored or removed.
#[derive(Clone, Debug)]
pub struct Written {
    /// Its name.
    pub name: String,
    /// Which of the two.
    pub is_removed: bool,
}

/// The store.
#[derive(Default)]
pub struct MemoryObjects {
    /// How it behaves from now on.
    pub faults: Mutex<ObjectFaults>,
    /// What it has been asked.
    pub requests: Mutex<ObjectRequests>,
    /// What it holds.
    pub objects: Mutex<Contents>,
    /// If there is a list, each object that is stored or removed is added.
    pub written: Mutex<Option<Vec<Written>>>,
    /// What lies under the mount point.
    pub hidden: Mutex<Contents>,
    /// What a read gets instead, unless it bypasses the cache.
    pub cached: Mutex<Contents>,
}

impl MemoryObjects {
    /// Changes every object with `part` in its name. There must be one.
    pub fn tamper(&self, part: &str, change: impl FnMut(&mut Vec<u8>)) {
        let mut objects = self.objects.lock();
        assert!(objects.keys().any(|name| name.contains(part)), "no object is called {part}");
        objects.iter_mut().filter(|it| it.0.contains(part)).map(|it| it.1).for_each(change);
    }

    /// Puts all that it holds in the cache, which then hides later damage.
    pub fn warm_cache(&self) {
        *self.cached.lock() = self.objects.lock().clone();
    }

    fn is_mounted(&self) -> bool {
        let mut faults = self.faults.lock();
        faults.unmounted.pop_front() != Some(true) && !faults.is_unmounted
    }

    fn reach(&self, is_mounted: bool) -> io::Result<MutexGuard<'_, Contents>> {
        if self.faults.lock().is_unreachable {
            return Err(io::ErrorKind::TimedOut.into());
        }
        Ok(if is_mounted { self.objects.lock() } else { self.hidden.lock() })
    }

    fn begin_write(&self, name: &str, is_removed: bool) -> io::Result<()> {
        if let Some(left) = &mut self.faults.lock().writes_left {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::TimedOut)?;
        }
        self.written
            .lock()
            .iter_mut()
            .for_each(|it| it.push(Written { name: name.into(), is_removed }));
        Ok(())
    }

    fn store(&self, is_mounted: bool, name: &str, source: Pieces) -> io::Result<()> {
        self.requests.lock().puts += 1;
        let (faults, mut bytes) = (self.faults.lock().clone(), Vec::new());
        for piece in source {
            bytes.extend_from_slice(&piece?);
        }
        let middle = bytes.len() / 2;
        if let Some(byte) = bytes.get_mut(middle) {
            *byte ^= u8::from(faults.is_careless);
        }
        let mut objects = self.reach(is_mounted)?;
        if faults.is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if !faults.is_forgetful {
            self.begin_write(name, false)?;
            objects.insert(name.into(), bytes);
        }
        Ok(())
    }

    fn read(
        &self,
        is_mounted: bool,
        name: &str,
        range: Range<u64>,
        caching: Caching,
    ) -> io::Result<Vec<u8>> {
        self.requests.lock().gets += 1;
        self.requests.lock().got_bytes += range.end.saturating_sub(range.start);
        self.requests.lock().cached_gets += usize::from(caching == Caching::Allowed);
        let part = |object: &Vec<u8>| {
            let [start, end] = [range.start, range.end].map(|at| object.len().min(at as usize));
            object[start..end].to_vec()
        };
        if let (Caching::Allowed, Some(object)) = (caching, self.cached.lock().get(name)) {
            return Ok(part(object));
        }
        if self.faults.lock().unreadable.as_ref().is_some_and(|it| name.contains(it)) {
            return Err(io::Error::other("input/output error"));
        }
        self.reach(is_mounted)?.get(name).map(part).ok_or(io::ErrorKind::NotFound.into())
    }

    fn delete(&self, is_mounted: bool, name: &str) -> io::Result<()> {
        self.begin_write(name, true)?;
        self.reach(is_mounted)?.remove(name);
        self.cached.lock().remove(name);
        Ok(())
    }

    fn page(&self, is_mounted: bool, folder: &str, after: &str) -> io::Result<Vec<Listed>> {
        self.requests.lock().lists += 1;
        let objects = self.reach(is_mounted)?;
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        let inside = objects.range(format!("{prefix}{after}")..).map_while(|(name, bytes)| {
            let name = name.strip_prefix(&prefix)?.split_inclusive('/').next()?;
            let size_bytes = if name.ends_with('/') { 0 } else { bytes.len() as u64 };
            Some(Listed { name: name.into(), size_bytes })
        });
        let mut last = after.to_owned();
        let wanted = inside.filter(|it| std::mem::replace(&mut last, it.name.clone()) != it.name);
        Ok(wanted.take(PAGE_OBJECTS).collect())
    }
}

impl Objects for MemoryObjects {
    fn put(&self, name: &str, source: Pieces) -> io::Result<()> {
        self.store(self.is_mounted(), name, source)
    }

    fn get(&self, name: &str, range: Range<u64>, caching: Caching) -> io::Result<Bytes> {
        self.read(self.is_mounted(), name, range, caching).map(Bytes::from)
    }

    fn get_all(&self, parts: &[(String, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        self.requests.lock().joined_gets += parts.len().saturating_sub(1);
        parts.iter().map(|(name, range)| self.get(name, range.clone(), Caching::Allowed)).collect()
    }

    fn list(&self, folder: &str, after: &str) -> io::Result<Vec<Listed>> {
        self.page(self.is_mounted(), folder, after)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.delete(self.is_mounted(), name)
    }

    fn pin(self: Arc<Self>) -> io::Result<Arc<dyn Objects>> {
        if self.is_mounted() {
            Ok(Arc::new(Pinned(self)))
        } else {
            Err(io::Error::other("no marker"))
        }
    }

    fn close(&self) {
        self.faults.lock().is_unreachable = true;
    }
}

struct Pinned(Arc<MemoryObjects>);

impl Objects for Pinned {
    fn put(&self, name: &str, source: Pieces) -> io::Result<()> {
        self.0.store(true, name, source)
    }

    fn get(&self, name: &str, range: Range<u64>, caching: Caching) -> io::Result<Bytes> {
        self.0.read(true, name, range, caching).map(Bytes::from)
    }

    fn list(&self, folder: &str, after: &str) -> io::Result<Vec<Listed>> {
        self.0.page(true, folder, after)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.delete(true, name)
    }

    fn pin(self: Arc<Self>) -> io::Result<Arc<dyn Objects>> {
        Ok(self)
    }

    fn close(&self) {
        self.0.close();
    }
}
