//! A disk in memory that takes every liberty which the [`Disk`] trait leaves it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_storage::disk::{Disk, File, WriteMode};

use crate::content::Content;
use crate::{Packer, corruption};

/// What a real disk reports for a sector that it cannot read.
const EIO: i32 = 5;

pub(crate) type Inode = Arc<Mutex<Content>>;
type Names = BTreeMap<String, Inode>;

/// A simulated disk. Clones are the same disk.
///
/// Dropping a store and opening another is a crash; [`power_loss`](Self::power_loss) in between
/// makes it a power loss.
#[derive(Clone)]
pub struct MemoryDisk {
    device: Arc<Mutex<Device>>,
    seed: u64,
    alignment_bytes: usize,
}

/// A disk's files at one moment, for [`MemoryDisk::restore`]. The default is an empty disk.
#[derive(Clone, Default)]
pub struct Image(BTreeMap<String, Content>);

impl Image {
    /// Each file as it is in this image or in the other, by chance. For half of all seeds, files of
    /// one kind go together.
    pub fn mixed_with(&self, other: &Self, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (is_by_kind, mut choices) = (random.random::<bool>(), BTreeMap::new());
        let mut files = BTreeMap::new();
        for name in self.0.keys().chain(other.0.keys()) {
            let group = name.split_once('-').filter(|_| is_by_kind).map_or(&name[..], |it| it.0);
            let is_ours = *choices.entry(group).or_insert_with(|| random.random());
            let content = if is_ours { self } else { other }.0.get(name);
            files.extend(content.map(|it| (name.clone(), it.clone())));
        }
        Self(files)
    }
}

#[derive(Default)]
struct Device {
    names: Names,
    synced_names: Names,
    /// From `synced_names` to `names`.
    unsynced_changes: Vec<NameChange>,
    capacity_bytes: Option<u64>,
    operations_left: Option<u64>,
    reads_before_failure: Option<u64>,
    written_bytes: u64,
    read_bytes: u64,
}

/// A creation, a removal, or with both parts a renaming.
struct NameChange {
    removed: Option<String>,
    added: Option<(String, Inode)>,
}

impl NameChange {
    fn apply(&self, names: &mut Names) {
        if let Some(name) = &self.removed {
            names.remove(name);
        }
        names.extend(self.added.clone());
    }
}

impl MemoryDisk {
    /// An empty disk without limits.
    pub fn new(seed: u64) -> Self {
        Self { device: Arc::default(), seed, alignment_bytes: 1 }
    }

    /// Makes direct writes need padding, as they do on a real disk.
    pub fn with_alignment(self, alignment_bytes: usize) -> Self {
        Self { alignment_bytes, ..self }
    }

    /// Loses or tears unsynced writes, undoes some unsynced names, and ends any
    /// [`fail_after`](Self::fail_after). Files that were open no longer reach the disk.
    pub fn power_loss(&self, seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut device = self.device.lock();
        let mut names = device.synced_names.clone();
        let survivors = device.unsynced_changes.iter().filter(|_| random.random());
        survivors.for_each(|change| change.apply(&mut names));
        let survive =
            |(name, inode): (String, Inode)| (name, inode.lock().after_power_loss(&mut random));
        device.restore(Image(names.into_iter().map(survive).collect()));
    }

    /// The files as they are now. Costs little: bytes are shared until they change.
    pub fn image(&self) -> Image {
        let names = &self.device.lock().names;
        Image(names.iter().map(|(name, inode)| (name.clone(), inode.lock().clone())).collect())
    }

    /// Rolls the disk back to `image`. Files that were open no longer reach the disk.
    pub fn restore(&self, image: &Image) {
        self.device.lock().restore(image.clone());
    }

    /// Limits what all files may hold together, or lifts the limit.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.device.lock().capacity_bytes = capacity_bytes;
    }

    /// Lets so many more writes and syncs succeed and fails all after them, or ends that.
    pub fn fail_after(&self, operations: Option<u64>) {
        self.device.lock().operations_left = operations;
    }

    /// Lets so many more reads succeed, and fails the next one alone with an I/O error.
    pub fn fail_one_read(&self, after_reads: u64) {
        self.device.lock().reads_before_failure = Some(after_reads);
    }

    /// Calls that failure off, and says whether it was still to come.
    pub fn cancel_read_failure(&self) -> bool {
        self.device.lock().reads_before_failure.take().is_some()
    }

    /// Changes `count` bytes, each drawn evenly from all that are stored. Returns how many.
    pub fn corrupt(&self, seed: u64, count: u64) -> u64 {
        self.corrupt_but(seed, count, |_| false)
    }

    /// The same, but some files are spared by their names.
    pub fn corrupt_but(&self, seed: u64, count: u64, is_spared: impl Fn(&str) -> bool) -> u64 {
        let mut names = self.device.lock().names.clone();
        names.retain(|name, _| !is_spared(name));
        let inodes: Vec<Inode> = names.into_values().collect();
        let sizes: Vec<u64> = inodes.iter().map(|inode| inode.lock().len() as u64).collect();
        let hits = corruption::draw(seed, count, &sizes);
        for hit in &hits {
            inodes[hit.file].lock().bytes_mut()[hit.offset as usize] ^= hit.mask;
        }
        hits.len() as u64
    }

    /// Lets a test change one file's bytes at will.
    pub fn tamper(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let inode = self.device.lock().inode(name)?;
        let mut content = inode.lock();
        change(content.bytes_mut());
        content.sync();
        Ok(())
    }

    /// Saves memory on the files whose names begin with `prefix`, but for the last, which is taken
    /// to be growing. Nothing else changes.
    pub fn pack(&self, prefix: &str, packer: &mut Packer) {
        let device = self.device.lock();
        let files = device.names.iter().filter(|(name, _)| name.starts_with(prefix));
        let closed = files.rev().skip(1).map(|(_, inode)| inode);
        closed.filter(|it| it.lock().unpacked().is_some()).for_each(|it| packer.pack(it.clone()));
    }

    /// What the files hold now, without what was discarded.
    pub fn used_bytes(&self) -> u64 {
        self.device.lock().used_bytes()
    }

    /// How much has ever been written.
    pub fn written_bytes(&self) -> u64 {
        self.device.lock().written_bytes
    }

    /// How much has ever been read.
    pub fn read_bytes(&self) -> u64 {
        self.device.lock().read_bytes
    }

    fn file(&self, inode: Inode, alignment_bytes: usize) -> Arc<dyn File> {
        Arc::new(MemoryFile {
            device: self.device.clone(),
            inode,
            alignment_bytes,
            end: Mutex::default(),
        })
    }
}

impl Device {
    fn restore(&mut self, image: Image) {
        let revive = |(name, mut content): (String, Content)| {
            content.sync();
            (name, Arc::new(Mutex::new(content)))
        };
        self.names = image.0.into_iter().map(revive).collect();
        self.synced_names = self.names.clone();
        self.unsynced_changes.clear();
        self.operations_left = None;
    }

    fn begin_operation(&mut self) -> io::Result<()> {
        if self.operations_left == Some(0) {
            return Err(io::Error::other("the simulated disk has failed"));
        }
        self.operations_left = self.operations_left.map(|left| left - 1);
        Ok(())
    }

    fn begin_read(&mut self, size_bytes: usize) -> io::Result<()> {
        self.read_bytes += size_bytes as u64;
        let left = self.reads_before_failure.take();
        self.reads_before_failure = left.and_then(|left| left.checked_sub(1));
        if left == Some(0) { Err(io::Error::from_raw_os_error(EIO)) } else { Ok(()) }
    }

    fn change_name(
        &mut self,
        removed: Option<&str>,
        added: Option<(&str, Inode)>,
    ) -> io::Result<()> {
        self.begin_operation()?;
        let added = added.map(|(name, inode)| (name.to_owned(), inode));
        let change = NameChange { removed: removed.map(str::to_owned), added };
        change.apply(&mut self.names);
        self.unsynced_changes.push(change);
        Ok(())
    }

    fn inode(&self, name: &str) -> io::Result<Inode> {
        self.names.get(name).cloned().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| inode.lock().used_bytes()).sum()
    }

    fn available_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(u64::MAX, |capacity| capacity.saturating_sub(self.used_bytes()))
    }
}

impl Disk for MemoryDisk {
    fn create(&self, name: &str, mode: WriteMode) -> io::Result<Arc<dyn File>> {
        let inode = Inode::default();
        self.device.lock().change_name(None, Some((name, inode.clone())))?;
        Ok(self.file(inode, if mode == WriteMode::Direct { self.alignment_bytes } else { 1 }))
    }

    /// Like a real one, it does that only where writes are direct.
    fn reuse(&self, name: &str) -> Option<Arc<dyn File>> {
        let (device, alignment_bytes) = (self.device.clone(), self.alignment_bytes);
        let inode = device.lock().inode(name).ok().filter(|_| alignment_bytes > 1)?;
        Some(Arc::new(MemoryFile { device, inode, alignment_bytes, end: Some(0).into() }))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.file(self.device.lock().inode(name)?, 1))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.device.lock().names.keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut device = self.device.lock();
        let inode = device.inode(from)?;
        device.change_name(Some(from), Some((to, inode)))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut device = self.device.lock();
        device.inode(name)?;
        device.change_name(Some(name), None)
    }

    fn sync_names(&self) -> io::Result<()> {
        let device = &mut *self.device.lock();
        device.begin_operation()?;
        device.unsynced_changes.drain(..).for_each(|change| change.apply(&mut device.synced_names));
        Ok(())
    }

    fn available_bytes(&self) -> io::Result<u64> {
        Ok(self.device.lock().available_bytes())
    }

    fn random_salt(&self) -> u64 {
        // What has been written tells a wiped disk from its former self.
        ChaCha8Rng::seed_from_u64(self.seed ^ self.written_bytes().rotate_left(32)).random()
    }
}

struct MemoryFile {
    device: Arc<Mutex<Device>>,
    inode: Inode,
    alignment_bytes: usize,
    /// Where the next append goes, if the file is being reused.
    end: Mutex<Option<usize>>,
}

impl MemoryFile {
    fn change(&self, change: impl FnOnce(&mut Content)) -> io::Result<()> {
        self.device.lock().begin_operation()?;
        change(&mut self.inode.lock());
        Ok(())
    }
}

impl File for MemoryFile {
    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.inode.lock().len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.device.lock().begin_read(buffer.len())?;
        self.inode.lock().read(offset as usize, buffer)
    }

    fn alignment_bytes(&self) -> usize {
        self.alignment_bytes
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        assert!(bytes.len().is_multiple_of(self.alignment_bytes), "a direct write is misaligned");
        let (mut end, size_bytes) = (self.end.lock(), self.inode.lock().len());
        let start = end.map_or(size_bytes, |end| end.min(size_bytes));
        let room_bytes = self.device.lock().available_bytes();
        let fitting =
            room_bytes.saturating_add((size_bytes - start) as u64).min(bytes.len() as u64);
        self.change(|content| content.write(start, &bytes[..fitting as usize]))?;
        *end = end.map(|_| start + fitting as usize);
        self.device.lock().written_bytes += fitting;
        if fitting < bytes.len() as u64 { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.change(|content| content.truncate(size_bytes as usize))
    }

    fn discard(&self, range: Range<u64>) -> io::Result<()> {
        self.change(|content| content.discard(range.start as usize..range.end as usize))
    }

    fn sync(&self) -> io::Result<()> {
        self.change(Content::sync)
    }
}
