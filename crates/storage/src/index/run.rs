//! A run: the index of some consecutive segments, in a file that never changes.
//!
//! A *leaf* holds pages of sorted entries. A *branch* holds only a list of other runs, which are
//! in the archive. Both end with their [`Contents`], twice, so that one damaged sector does not
//! hide which keys the run is about.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lru::LruCache;
use parking_lot::Mutex;

use super::{Entry, KeyRanges};
use crate::Error;
use crate::disk::WriteMode;
use crate::record::{Extent, Key, Kind, Record};
use crate::record_file::RecordFile;
use crate::scan::Scan;
use crate::volume::{Draft, Volume};

const FILE_PREFIX: &str = "index-";
/// About 16 KB.
const ENTRIES_PER_PAGE: usize = 256;
/// Enough for a reader of consecutive blocks, who needs a page for each kind of record.
const CACHED_PAGES: NonZeroUsize = NonZeroUsize::new(8).unwrap();
/// A run is synced in steps of this size: one large flush would hold up the log's syncs.
const SYNC_STEP_BYTES: u64 = 1 << 20;

pub fn file_name(segments: &Range<u64>) -> String {
    format!("{FILE_PREFIX}{:010}-{:010}", segments.start, segments.end)
}

fn parse_file_name(name: &str) -> Option<Range<u64>> {
    let (start, end) = name.strip_prefix(FILE_PREFIX)?.split_once('-')?;
    Some(start.parse().ok()?..end.parse().ok()?)
}

/// What a run consists of.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Contents {
    /// Each page's first key, and where the page lies.
    Leaf(Vec<(Key, Extent)>),
    /// Oldest first.
    Branch(Vec<RunSummary>),
}

/// Enough to tell whether a run matters to a search, and to read it from the archive if it does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RunSummary {
    pub segments: Range<u64>,
    /// Zero for a leaf. A branch is one above the highest of its children.
    pub level: u8,
    pub keys: KeyRanges,
    /// Where the two copies of its contents lie.
    pub contents: [Extent; 2],
}

/// The body of each of a run's last two records.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Footer {
    pub contents: Contents,
    level: u8,
    keys: KeyRanges,
    is_second_copy: bool,
    own_offset: u64,
}

/// Decodes a record of the run in the file called `name`.
pub fn decode<T: BorshDeserialize>(name: &str, record: &Record) -> Result<T, Error> {
    T::try_from_slice(&record.body).map_err(|_| Error::damaged(name, 0))
}

/// A run in the data folder.
pub struct Run {
    pub file: RecordFile,
    pub summary: RunSummary,
    pub contents: Contents,
    /// The pages that were last searched, by their offsets.
    cache: Mutex<LruCache<u64, Arc<Vec<Entry>>>>,
}

impl Run {
    /// The runs on disk, oldest first. Those that a finished merge left behind are removed. One
    /// that cannot be read is passed over, and stays until a rebuilt run covers it.
    pub fn load_all(volume: &Volume) -> Result<Vec<Self>, Error> {
        let mut listed: Vec<_> =
            volume.list()?.iter().filter_map(|name| parse_file_name(name)).collect();
        listed.sort_by_key(|segments| (segments.start, std::cmp::Reverse(segments.end)));
        let mut runs: Vec<Self> = Vec::new();
        for segments in listed {
            let name = file_name(&segments);
            if runs.last().is_some_and(|run| segments.start < run.summary.segments.end) {
                volume.remove(&name)?;
            } else if let Some(file) = volume.open(&name)? {
                match Self::load(file, segments) {
                    Ok(run) => runs.push(run),
                    Err(error @ Error::Damaged { .. }) => {
                        tracing::warn!(%error, "an index run will be rebuilt");
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(runs)
    }

    fn load(file: RecordFile, segments: Range<u64>) -> Result<Self, Error> {
        let (record, extent) = match file.read_last(Kind::IndexContents) {
            Err(error @ Error::Damaged { .. }) => {
                let bytes = file.read_all_but_bad_sectors()?;
                let mut records = Scan::of(file.seal(), &bytes).records.into_iter();
                let found = records
                    .find(|it| it.header.key.kind == Kind::IndexContents && it.body.is_some());
                let extent = found.ok_or(error)?.extent;
                (file.read(extent)?, extent)
            }
            outcome => outcome?,
        };
        let footer = decode(file.name(), &record)?;
        Ok(Self::new(file, segments, footer, extent))
    }

    fn new(file: RecordFile, segments: Range<u64>, footer: Footer, extent: Extent) -> Self {
        let Footer { contents, level, keys, is_second_copy, .. } = footer;
        let size_bytes = u64::from(extent.size_bytes);
        let first = extent.offset - if is_second_copy { size_bytes } else { 0 };
        let copies = [first, first + size_bytes].map(|offset| Extent { offset, ..extent });
        let summary = RunSummary { segments, level, keys, contents: copies };
        Self { file, summary, contents, cache: Mutex::new(LruCache::new(CACHED_PAGES)) }
    }

    /// Writes a branch over `children`, which are consecutive.
    pub fn write_branch(volume: &Volume, children: Vec<RunSummary>) -> Result<Self, Error> {
        let segments = children[0].segments.start..children[children.len() - 1].segments.end;
        let level = children.iter().map(|child| child.level + 1).max().unwrap_or(1);
        let keys = KeyRanges::union(children.iter().map(|child| &child.keys));
        RunWriter { keys, ..RunWriter::create(volume, segments)? }
            .publish(level, Contents::Branch(children))
    }

    pub fn name(&self) -> &str {
        self.file.name()
    }

    pub fn size_bytes(&self) -> u64 {
        self.summary.contents[1].end()
    }

    /// Whether `bytes` has every page of this run intact, and at least one copy of its contents.
    pub fn is_usable_copy(&self, bytes: &[u8]) -> bool {
        let is_intact = |extent: &Extent| self.file.seal().is_intact(bytes, *extent);
        self.summary.contents.iter().any(is_intact) && self.page_extents().all(is_intact)
    }

    fn page_extents(&self) -> impl Iterator<Item = &Extent> {
        let pages = if let Contents::Leaf(pages) = &self.contents { &pages[..] } else { &[] };
        pages.iter().map(|(_, extent)| extent)
    }

    pub fn page(&self, extent: Extent) -> Result<Arc<Vec<Entry>>, Error> {
        if let Some(page) = self.cache.lock().get(&extent.offset) {
            return Ok(page.clone());
        }
        let page = Arc::new(self.read_page(extent)?);
        self.cache.lock().put(extent.offset, page.clone());
        Ok(page)
    }

    fn read_page(&self, extent: Extent) -> Result<Vec<Entry>, Error> {
        decode(self.name(), &self.file.read(extent)?)
    }

    /// Every page, in order. A branch has none.
    pub fn pages(&self) -> impl Iterator<Item = Result<Vec<Entry>, Error>> {
        self.page_extents().map(|&extent| self.read_page(extent))
    }
}

/// Writes a leaf from entries that come in the order of their keys.
pub struct RunWriter {
    draft: Draft,
    segments: Range<u64>,
    keys: KeyRanges,
    pages: Vec<(Key, Extent)>,
    page: Vec<Entry>,
}

impl RunWriter {
    pub fn create(volume: &Volume, segments: Range<u64>) -> Result<Self, Error> {
        let draft = volume.draft(&file_name(&segments), WriteMode::Buffered)?;
        Ok(Self { draft, segments, keys: KeyRanges::default(), pages: vec![], page: vec![] })
    }

    pub fn push(&mut self, entry: Entry) -> Result<(), Error> {
        self.keys.push(&entry.key);
        self.page.push(entry);
        if self.page.len() == ENTRIES_PER_PAGE { self.write_page() } else { Ok(()) }
    }

    pub fn finish(mut self) -> Result<Run, Error> {
        self.write_page()?;
        let pages = std::mem::take(&mut self.pages);
        self.publish(0, Contents::Leaf(pages))
    }

    fn write_page(&mut self) -> Result<(), Error> {
        let Some(first) = self.page.first().map(|entry| entry.key) else { return Ok(()) };
        let record = Record::encoding(Key::numbered(Kind::IndexPage, 0), &self.page);
        let writer = &mut self.draft.writer;
        self.pages.push((first, writer.append(&[&record])?[0]));
        self.page.clear();
        if writer.unsynced_bytes() >= SYNC_STEP_BYTES { writer.sync() } else { Ok(()) }
    }

    fn publish(self, level: u8, contents: Contents) -> Result<Run, Error> {
        let Self { mut draft, segments, keys, .. } = self;
        let mut footer = Footer { contents, level, keys, is_second_copy: false, own_offset: 0 };
        let mut append_copy = |is_second_copy| {
            (footer.is_second_copy, footer.own_offset) =
                (is_second_copy, draft.writer.size_bytes());
            let record = Record::encoding(Key::numbered(Kind::IndexContents, 0), &footer);
            draft.writer.append(&[&record]).map(|extents| extents[0])
        };
        append_copy(false)?;
        let extent = append_copy(true)?;
        Ok(Run::new(draft.publish()?, segments, footer, extent))
    }
}
