//! An object store in memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tidewater_storage::Archive;

/// How a [`MemoryArchive`] behaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Health {
    /// It works.
    #[default]
    Sound,
    /// Every call fails.
    Unreachable,
    /// It changes a byte of what it is given.
    Careless,
    /// What it is given goes to cold storage at once.
    Freezing,
}

/// An archive that a test can look into, count the requests of, and break.
#[derive(Default)]
pub struct MemoryArchive {
    /// How it behaves from now on.
    pub health: Mutex<Health>,
    /// How often a part of an object was read.
    pub range_requests: Mutex<usize>,
    /// How often a whole object was read.
    pub whole_requests: Mutex<usize>,
    /// Objects with this ending give an error, as if they had a bad sector. The stamp never does.
    pub unreadable: Mutex<Option<&'static str>>,
    /// A read of an object with this ending leaves the archive unreachable, as after a timeout.
    pub hanging: Mutex<Option<&'static str>>,
    /// Objects with these names give an error, as in cold storage.
    pub cold: Mutex<BTreeSet<String>>,
    /// For each of the next calls, whether it finds only the mount point.
    pub unmounted: Mutex<VecDeque<bool>>,
    /// What lies under the mount point, if that takes objects.
    pub hidden: Mutex<Option<BTreeMap<String, Vec<u8>>>>,
    /// Whether it cannot refuse a name that is taken.
    pub always_replaces: Mutex<bool>,
    /// What it holds.
    pub objects: Mutex<BTreeMap<String, Vec<u8>>>,
}

impl MemoryArchive {
    /// How many reads of any kind there have been.
    pub fn requests(&self) -> usize {
        *self.range_requests.lock() + *self.whole_requests.lock()
    }

    /// Changes every object whose name ends with `ending`. There must be one.
    pub fn tamper(&self, ending: &str, change: impl FnMut(&mut Vec<u8>)) {
        let mut objects = self.objects.lock();
        assert!(objects.keys().any(|name| name.ends_with(ending)), "no object is called {ending}");
        objects.iter_mut().filter(|it| it.0.ends_with(ending)).map(|it| it.1).for_each(change);
    }

    fn reach(&self) -> io::Result<MappedMutexGuard<'_, BTreeMap<String, Vec<u8>>>> {
        if self.unmounted.lock().pop_front() == Some(true) {
            let hidden = MutexGuard::try_map(self.hidden.lock(), Option::as_mut);
            return hidden.map_err(|_| io::ErrorKind::NotFound.into());
        }
        let is_up = *self.health.lock() != Health::Unreachable;
        let objects = || MutexGuard::map(self.objects.lock(), |objects| objects);
        is_up.then(objects).ok_or(io::ErrorKind::TimedOut.into())
    }

    fn store(&self, name: &str, mut bytes: Vec<u8>, replaces: bool) -> io::Result<()> {
        if let Some(first) = bytes.first_mut() {
            *first ^= u8::from(*self.health.lock() == Health::Careless);
        }
        if *self.health.lock() == Health::Freezing {
            self.cold.lock().insert(name.into());
        }
        let mut objects = self.reach()?;
        if !replaces && objects.contains_key(name) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        objects.insert(name.into(), bytes);
        Ok(())
    }

    fn object(&self, name: &str) -> io::Result<MappedMutexGuard<'_, Vec<u8>>> {
        if self.hanging.lock().is_some_and(|ending| name.ends_with(ending)) {
            *self.health.lock() = Health::Unreachable;
        }
        if self.unreadable.lock().is_some_and(|ending| name.ends_with(ending))
            && !name.ends_with("stamp")
        {
            return Err(io::Error::other("input/output error"));
        }
        if self.cold.lock().contains(name) {
            return Err(io::Error::other("the object must be restored first"));
        }
        let object = MappedMutexGuard::try_map(self.reach()?, |objects| objects.get_mut(name));
        object.map_err(|_| io::ErrorKind::NotFound.into())
    }
}

impl Archive for MemoryArchive {
    fn put(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        self.store(name, bytes, true)
    }

    fn create(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        let replaces = *self.always_replaces.lock();
        self.store(name, bytes, replaces)
    }

    fn get(&self, name: &str) -> io::Result<Vec<u8>> {
        *self.whole_requests.lock() += 1;
        Ok(self.object(name)?.clone())
    }

    fn get_range(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        *self.range_requests.lock() += 1;
        let object = self.object(name)?;
        let [start, end] = [range.start, range.end].map(|at| object.len().min(at as usize));
        Ok(object[start..end].to_vec())
    }

    fn close(&self) {
        *self.health.lock() = Health::Unreachable;
    }
}
