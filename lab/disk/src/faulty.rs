//! Power loss, a slow disk and a full disk for a real process on a real filesystem.
//!
//! Killing a process loses nothing that it has written, because the kernel still has it. So
//! this wrapper can hold writes in the process's own memory until they are synced, which makes
//! `kill -9` a power loss. Names are not held back: only the simulated disk loses those.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_storage::disk::{Disk, File, WriteMode};

/// Switches faults on and off while the disk is in use. Clones work the same switches.
#[derive(Clone, Default)]
pub struct Controls(Arc<Switches>);

#[derive(Default)]
struct Switches {
    holds_unsynced_writes: AtomicBool,
    sync_delay_us: AtomicU64,
    space_left_bytes: Mutex<Option<u64>>,
    held_writes: AtomicU64,
    delayed_syncs: AtomicU64,
    space_shortages: AtomicU64,
}

/// What the faults have really done so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Effects {
    /// Writes that were kept from the kernel until their sync.
    pub held_writes: u64,
    /// Syncs that were slowed.
    pub delayed_syncs: u64,
    /// Times that the validator wrote or asked for space while that was limited.
    pub space_shortages: u64,
}

impl Controls {
    /// From now on, killing the process loses what it has written and not synced.
    pub fn hold_unsynced_writes(&self) {
        self.0.holds_unsynced_writes.store(true, Relaxed);
    }

    /// Makes every sync of a file take this much longer.
    pub fn set_sync_delay(&self, delay: Duration) {
        self.0.sync_delay_us.store(delay.as_micros() as u64, Relaxed);
    }

    /// Lets only so much more be written, whatever is removed, or lifts the limit.
    pub fn set_space_left(&self, bytes: Option<u64>) {
        *self.0.space_left_bytes.lock() = bytes;
    }

    /// What the faults have really done so far.
    pub fn effects(&self) -> Effects {
        Effects {
            held_writes: self.0.held_writes.load(Relaxed),
            delayed_syncs: self.0.delayed_syncs.load(Relaxed),
            space_shortages: self.0.space_shortages.load(Relaxed),
        }
    }
}

impl Switches {
    /// Takes `bytes` of the space that is left, and returns what is left then.
    fn take_space(&self, bytes: u64) -> io::Result<u64> {
        let Some(left) = &mut *self.space_left_bytes.lock() else { return Ok(u64::MAX) };
        self.space_shortages.fetch_add(1, Relaxed);
        *left = left.checked_sub(bytes).ok_or(io::ErrorKind::StorageFull)?;
        Ok(*left)
    }
}

/// Passes everything on to another disk, but for the faults that its [`Controls`] switch on.
pub struct FaultyDisk {
    inner: Arc<dyn Disk>,
    switches: Arc<Switches>,
}

impl FaultyDisk {
    /// Wraps `inner`.
    pub fn new(inner: Arc<dyn Disk>, controls: &Controls) -> Self {
        Self { inner, switches: controls.0.clone() }
    }

    fn wrap(&self, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(FaultyFile { inner, switches: self.switches.clone(), held: Mutex::default() })
    }
}

impl Disk for FaultyDisk {
    fn create(&self, name: &str, mode: WriteMode) -> io::Result<Arc<dyn File>> {
        self.inner.create(name, mode).map(|file| self.wrap(file))
    }

    fn reuse(&self, name: &str) -> Option<Arc<dyn File>> {
        self.inner.reuse(name).map(|file| self.wrap(file))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.inner.open(name).map(|file| self.wrap(file))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.inner.sync_names()
    }

    fn available_bytes(&self) -> io::Result<u64> {
        Ok(self.inner.available_bytes()?.min(self.switches.take_space(0)?))
    }

    fn random_salt(&self) -> u64 {
        self.inner.random_salt()
    }

    fn path(&self) -> Option<&std::path::Path> {
        self.inner.path()
    }
}

/// Held bytes cannot be read back, which storage never tries before it has synced them.
struct FaultyFile {
    inner: Arc<dyn File>,
    switches: Arc<Switches>,
    held: Mutex<Vec<u8>>,
}

impl FaultyFile {
    fn pass_on_held(&self) -> io::Result<()> {
        self.inner.append(&std::mem::take(&mut *self.held.lock()))
    }
}

impl File for FaultyFile {
    fn size_bytes(&self) -> io::Result<u64> {
        self.inner.size_bytes()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read_at(offset, buffer)
    }

    fn read_at_uncached(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read_at_uncached(offset, buffer)
    }

    fn alignment_bytes(&self) -> usize {
        self.inner.alignment_bytes()
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.switches.take_space(bytes.len() as u64)?;
        if !self.switches.holds_unsynced_writes.load(Relaxed) {
            return self.inner.append(bytes);
        }
        self.switches.held_writes.fetch_add(1, Relaxed);
        self.held.lock().extend_from_slice(bytes);
        Ok(())
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.pass_on_held()?;
        self.inner.truncate(size_bytes)
    }

    fn discard(&self, range: Range<u64>) -> io::Result<()> {
        self.inner.discard(range)
    }

    fn sync(&self) -> io::Result<()> {
        let delay = Duration::from_micros(self.switches.sync_delay_us.load(Relaxed));
        if !delay.is_zero() {
            self.switches.delayed_syncs.fetch_add(1, Relaxed);
            std::thread::sleep(delay);
        }
        self.pass_on_held()?;
        self.inner.sync()
    }
}
