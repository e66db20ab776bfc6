//! A run: an immutable file of entries, sorted by key. One key has fewer than a page holds.
//!
//! ```text
//! run     = segment … ‖ directory      the directory has each segment's first key
//! segment = summary ‖ page …           the summary has a Bloom filter, and each page's first key
//! ```
//!
//! Each of those blocks ends in a checksum that is bound to its run and its place, and is checked
//! whenever the block is read. So a damaged or misplaced block is an error, and never a missing key.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{BookEntry, Reference};
use twox_hash::XxHash3_64;

const KEY_BYTES: usize = 16;
const ENTRY_BYTES: usize = 24;
const CHECKSUM_BYTES: usize = 8;
const PAGE_ENTRIES: usize = 128;
const SEGMENT_PAGES: usize = 16;
const SEGMENT_ENTRIES: usize = SEGMENT_PAGES * PAGE_ENTRIES;
/// 16 bits for each key. About one absent key in 200 then costs a read of a page.
const FILTER_BYTES: usize = 2 * SEGMENT_ENTRIES;
const SUMMARY_BYTES: usize = FILTER_BYTES + SEGMENT_PAGES * KEY_BYTES;
/// A run with no more entries is read whole, so that a thousand small books keep no files open.
const MOST_IN_MEMORY: usize = 4 * SEGMENT_ENTRIES;
/// A process keeps so many summaries: 270 MB, for 130 million keys. Others are read for each search.
const MOST_CACHED_SUMMARIES: usize = 1 << 16;

static CACHED_SUMMARIES: AtomicUsize = AtomicUsize::new(0);

type Key = [u8; KEY_BYTES];

/// What a copy's manifest says of a run.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct RunName {
    id: u64,
    count: usize,
}

impl RunName {
    pub fn path(self, folder: &Path) -> PathBuf {
        folder.join(format!("{:016x}.run", self.id))
    }
}

pub(super) struct Run {
    pub name: RunName,
    /// It has none if the folder could not be written.
    pub path: Option<PathBuf>,
    /// Whether a manifest has named it. If not, its file goes with it.
    pub is_listed: AtomicBool,
    bytes: Bytes,
    first_keys: Vec<Key>,
    summaries: Vec<OnceLock<Vec<u8>>>,
}

enum Bytes {
    Memory(Vec<u8>),
    File(File),
}

impl Run {
    /// Writes `entries`, which are sorted. A folder that cannot be written
    /// costs memory, and is no error.
    pub fn create<Entries>(folder: &Path, entries: impl Fn() -> Entries) -> io::Result<Self>
    where
        Entries: Iterator<Item = io::Result<BookEntry>>,
    {
        let id = rand::random();
        let path = RunName { id, count: 0 }.path(folder);
        let on_disk = || {
            fs::create_dir_all(folder)?;
            let count = write(id, entries(), BufWriter::new(File::create_new(&path)?))?;
            Self::open(folder, RunName { id, count })
        };
        on_disk().inspect(|run| run.is_listed.store(false, Relaxed)).or_else(|error| {
            tracing::debug!(%error, "keeping a part of a book in memory");
            _ = fs::remove_file(&path);
            let mut bytes = Vec::new();
            let count = write(id, entries(), &mut bytes)?;
            Self::new(RunName { id, count }, None, Bytes::Memory(bytes))
        })
    }

    pub fn open(folder: &Path, name: RunName) -> io::Result<Self> {
        let path = name.path(folder);
        let bytes = match name.count {
            ..=MOST_IN_MEMORY => Bytes::Memory(fs::read(&path)?),
            _ => Bytes::File(File::open(&path)?),
        };
        Self::new(name, Some(path), bytes)
    }

    fn new(name: RunName, path: Option<PathBuf>, bytes: Bytes) -> io::Result<Self> {
        let segments = name.count.div_ceil(SEGMENT_ENTRIES);
        let mut run = Self {
            name,
            path,
            is_listed: true.into(),
            bytes,
            first_keys: Vec::new(),
            summaries: (0..segments).map(|_| OnceLock::new()).collect(),
        };
        let directory = run.block(bytes_of(name.count), segments * KEY_BYTES)?;
        run.first_keys = directory.as_chunks().0.into();
        Ok(run)
    }

    pub fn len(&self) -> usize {
        self.name.count
    }

    /// Adds the key's entries to those that were `found`.
    pub fn get(&self, Reference(key): Reference, found: &mut Vec<BookEntry>) -> io::Result<()> {
        let Some(segment) = last_up_to(&self.first_keys, &key) else { return Ok(()) };
        let page = self.with_summary(segment, |summary| {
            let (filter, first_keys) = summary.split_at(FILTER_BYTES);
            let (word, bits) = filter_bits(&key, FILTER_BYTES / 8);
            let is_possible = u64::from_le_bytes(filter.as_chunks().0[word]) & bits == bits;
            is_possible.then(|| last_up_to(first_keys.as_chunks().0, &key))?
        })?;
        let Some(page) = page else { return Ok(()) };
        let page = ((self.len() - 1) / PAGE_ENTRIES).min(segment * SEGMENT_PAGES + page);
        let mut entries = self.page(page)?;
        if page > 0 && key_of(&entries[0]) == key {
            entries.extend(self.page(page - 1)?);
        }
        found.extend(entries.into_iter().filter(|it| key_of(it) == key));
        Ok(())
    }

    /// In the order of their keys.
    pub fn entries(&self) -> impl Iterator<Item = io::Result<BookEntry>> {
        use itertools::Itertools;
        (0..self.len().div_ceil(PAGE_ENTRIES)).map(|page| self.page(page)).flatten_ok()
    }

    fn with_summary<T>(&self, segment: usize, look: impl Fn(&[u8]) -> T) -> io::Result<T> {
        if let Some(summary) = self.summaries[segment].get() {
            return Ok(look(summary));
        }
        let summary = self.block(bytes_of(segment * SEGMENT_ENTRIES), SUMMARY_BYTES)?;
        let found = look(&summary);
        if CACHED_SUMMARIES.load(Relaxed) < MOST_CACHED_SUMMARIES
            && self.summaries[segment].set(summary).is_ok()
        {
            CACHED_SUMMARIES.fetch_add(1, Relaxed);
        }
        Ok(found)
    }

    fn page(&self, page: usize) -> io::Result<Vec<BookEntry>> {
        let first = page * PAGE_ENTRIES;
        let count = PAGE_ENTRIES.min(self.len() - first);
        let size = count * ENTRY_BYTES;
        let bytes = self.block(bytes_of(first + count) - size - CHECKSUM_BYTES, size)?;
        Ok(bytes.as_chunks().0.iter().copied().map(BookEntry).collect())
    }

    fn block(&self, offset: usize, size: usize) -> io::Result<Vec<u8>> {
        let mut block = vec![0; size + CHECKSUM_BYTES];
        match &self.bytes {
            Bytes::File(file) => file.read_exact_at(&mut block, offset as u64)?,
            Bytes::Memory(all) => {
                let part = all.get(offset..offset + block.len());
                block.copy_from_slice(part.ok_or(io::ErrorKind::UnexpectedEof)?);
            }
        }
        if block[size..] != checksum(self.name.id, offset, &block[..size]) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a block is damaged"));
        }
        block.truncate(size);
        Ok(block)
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        let cached = self.summaries.iter().filter(|it| it.get().is_some()).count();
        CACHED_SUMMARIES.fetch_sub(cached, Relaxed);
        if let Some(path) = self.path.as_ref().filter(|_| !self.is_listed.load(Relaxed)) {
            _ = fs::remove_file(path);
        }
    }
}

/// Gives the number of entries.
fn write(
    id: u64,
    mut entries: impl Iterator<Item = io::Result<BookEntry>>,
    mut output: impl Write,
) -> io::Result<usize> {
    let (mut offset, mut count, mut directory) = (0, 0, Vec::new());
    let mut append = |block: &[u8]| {
        output.write_all(block)?;
        output.write_all(&checksum(id, offset, block))?;
        offset += block.len() + CHECKSUM_BYTES;
        io::Result::Ok(())
    };
    loop {
        let segment = entries.by_ref().take(SEGMENT_ENTRIES).collect::<io::Result<Vec<_>>>()?;
        let Some(first) = segment.first() else { break };
        directory.push(key_of(first));
        count += segment.len();
        append(&summary_of(&segment))?;
        for page in segment.chunks(PAGE_ENTRIES) {
            append(Vec::from_iter(page.iter().map(|it| it.0)).as_flattened())?;
        }
    }
    append(directory.as_flattened())?;
    output.flush().map(|()| count)
}

/// The places of pages that the last segment lacks have the highest key.
fn summary_of(segment: &[BookEntry]) -> Vec<u8> {
    let mut filter = [0_u64; FILTER_BYTES / 8];
    for (word, bits) in segment.iter().map(|it| filter_bits(&key_of(it), FILTER_BYTES / 8)) {
        filter[word] |= bits;
    }
    let mut summary = Vec::from_iter(filter.into_iter().flat_map(u64::to_le_bytes));
    summary.extend(segment.iter().step_by(PAGE_ENTRIES).flat_map(key_of));
    summary.resize(SUMMARY_BYTES, u8::MAX);
    summary
}

/// Five bits in one word, so that a test reads one cache line.
pub(super) fn filter_bits(key: &Key, words: usize) -> (usize, u64) {
    let hash = XxHash3_64::oneshot(key);
    let bits = (0..5).fold(0, |bits, step| bits | 1 << (hash >> (6 * step) & 63));
    ((hash >> 32) as usize % words, bits)
}

/// The size of the summaries and the pages of a run's first `count` entries.
fn bytes_of(count: usize) -> usize {
    count.div_ceil(SEGMENT_ENTRIES) * (SUMMARY_BYTES + CHECKSUM_BYTES)
        + count.div_ceil(PAGE_ENTRIES) * CHECKSUM_BYTES
        + count * ENTRY_BYTES
}

fn checksum(id: u64, offset: usize, block: &[u8]) -> [u8; CHECKSUM_BYTES] {
    XxHash3_64::oneshot_with_seed(id.wrapping_add(offset as u64), block).to_le_bytes()
}

fn last_up_to(sorted: &[Key], key: &Key) -> Option<usize> {
    let key = u128::from_be_bytes(*key);
    sorted.partition_point(|it| u128::from_be_bytes(*it) <= key).checked_sub(1)
}

pub(super) fn key_of(entry: &BookEntry) -> Key {
    *entry.0.first_chunk().expect("an entry begins with its key")
}
