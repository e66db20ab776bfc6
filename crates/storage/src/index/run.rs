//! A run: the sorted entries of some segments, in a file that is searched where it lies.
//!
//! The file is a row of pages of one size, each a checksummed record. The last is marked, so a
//! file that has lost its end is known to be damaged.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use borsh::BorshDeserialize;

use super::Entry;
use crate::Error;
use crate::disk::WriteMode;
use crate::record::{Extent, HEADER_BYTES, Key, Kind, Record};
use crate::record_file::RecordFile;
use crate::volume::{Draft, Volume};

const FILE_PREFIX: &str = "index-";
const PAGE_BYTES: usize = 1024;
/// An entry takes at most 54 bytes, and the count before them four.
const ENTRIES_PER_PAGE: usize = (PAGE_BYTES - HEADER_BYTES - 4) / 54;
const PAGES_PER_WRITE: usize = 256;
/// How many levels of a run's binary search are remembered, in 9 KB at most.
const SIGNPOSTED_LEVELS: u32 = 8;
/// The tag of a run's last page.
const LAST_PAGE: u64 = 1;

fn file_name(segments: &Range<u64>) -> String {
    format!("{FILE_PREFIX}{:010}-{:010}", segments.start, segments.end)
}

fn parse_file_name(name: &str) -> Option<Range<u64>> {
    let (start, end) = name.strip_prefix(FILE_PREFIX)?.split_once('-')?;
    Some(start.parse().ok()?..end.parse().ok()?)
}

pub struct Run {
    file: RecordFile,
    segments: Range<u64>,
    page_count: u64,
    /// The first keys of the pages that searches come to first, as a binary heap from index 1.
    signposts: Box<[OnceLock<Key>]>,
}

impl Run {
    fn new(file: RecordFile, segments: Range<u64>, page_count: u64) -> Self {
        let signpost_count = page_count.next_power_of_two().min(1 << SIGNPOSTED_LEVELS);
        let signposts = (0..signpost_count).map(|_| OnceLock::new()).collect();
        Self { file, segments, page_count, signposts }
    }

    /// The runs on disk, oldest first. Those that are damaged, or that a finished merge left
    /// behind, are removed.
    pub fn load_all(volume: &Volume) -> Result<Vec<Self>, Error> {
        let mut listed: Vec<_> =
            volume.list()?.iter().filter_map(|name| parse_file_name(name)).collect();
        listed.sort_by_key(|segments| (segments.start, std::cmp::Reverse(segments.end)));
        let mut runs: Vec<Self> = Vec::new();
        for segments in listed {
            let name = file_name(&segments);
            let is_covered = runs.last().is_some_and(|run| segments.start < run.segments.end);
            let file = if is_covered { None } else { volume.open(&name)? };
            match file.map(|file| Self::check(file, segments)) {
                Some(Ok(run)) => runs.push(run),
                None | Some(Err(Error::Damaged { .. })) => volume.remove(&name)?,
                Some(Err(error)) => return Err(error),
            }
        }
        Ok(runs)
    }

    fn check(file: RecordFile, segments: Range<u64>) -> Result<Self, Error> {
        let last_page = (file.size_bytes()? / PAGE_BYTES as u64).saturating_sub(1);
        let extent = page_extent(last_page);
        if file.read(extent)?.tag != LAST_PAGE {
            return Err(Error::damaged(file.name(), extent.offset));
        }
        Ok(Self::new(file, segments, last_page + 1))
    }

    pub fn name(&self) -> &str {
        self.file.name()
    }

    pub fn segments(&self) -> Range<u64> {
        self.segments.clone()
    }

    /// The last entry whose key is at most `key`.
    pub fn last_up_to(&self, key: &Key) -> Result<Option<Entry>, Error> {
        let page = self.page_for(key)?;
        let body = self.file.read(page_extent(page))?.body;
        let (unread, mut last) = (&mut &body[..], None);
        for _ in 0..self.decode::<u32>(page, unread)? {
            let entry: Entry = self.decode(page, unread)?;
            if entry.key > *key {
                break;
            }
            last = Some(entry);
        }
        Ok(last)
    }

    /// The last page that starts at or before `key`, or else the first.
    fn page_for(&self, key: &Key) -> Result<u64, Error> {
        let (mut pages, mut signpost) = (0..self.page_count, 1);
        while pages.end - pages.start > 1 {
            let middle = pages.start.midpoint(pages.end);
            let is_later = self.first_key(middle, self.signposts.get(signpost))? <= *key;
            pages = if is_later { middle..pages.end } else { pages.start..middle };
            signpost = 2 * signpost + usize::from(is_later);
        }
        Ok(pages.start)
    }

    fn first_key(&self, page: u64, signpost: Option<&OnceLock<Key>>) -> Result<Key, Error> {
        if let Some(&first) = signpost.and_then(OnceLock::get) {
            return Ok(first);
        }
        let body = self.file.read(page_extent(page))?.body;
        let (_count, first) = self.decode::<(u32, Key)>(page, &mut &body[..])?;
        Ok(signpost.map_or(first, |signpost| *signpost.get_or_init(|| first)))
    }

    fn page(&self, page: u64) -> Result<Vec<Entry>, Error> {
        self.decode(page, &mut &self.file.read(page_extent(page))?.body[..])
    }

    fn decode<T: BorshDeserialize>(&self, page: u64, unread: &mut &[u8]) -> Result<T, Error> {
        T::deserialize(unread).map_err(|_| Error::damaged(self.name(), page_extent(page).offset))
    }
}

fn page_extent(page: u64) -> Extent {
    Extent { offset: page * PAGE_BYTES as u64, size_bytes: PAGE_BYTES as u32 }
}

/// Walks a run in the order of its keys.
pub struct Cursor {
    run: Arc<Run>,
    next_page: u64,
    entries: VecDeque<Entry>,
}

impl Cursor {
    /// Starts at the first entry whose key is at least `key`.
    pub fn at(run: Arc<Run>, key: &Key) -> Result<Self, Error> {
        let mut cursor = Self { next_page: run.page_for(key)?, run, entries: VecDeque::new() };
        cursor.advance()?;
        while cursor.peek().is_some_and(|entry| entry.key < *key) {
            cursor.advance()?;
        }
        Ok(cursor)
    }

    pub fn peek(&self) -> Option<Entry> {
        self.entries.front().copied()
    }

    pub fn advance(&mut self) -> Result<(), Error> {
        self.entries.pop_front();
        if self.entries.is_empty() && self.next_page < self.run.page_count {
            self.entries = self.run.page(self.next_page)?.into();
            self.next_page += 1;
        }
        Ok(())
    }
}

/// Writes a run from entries that come in the order of their keys.
pub struct RunWriter {
    draft: Draft,
    segments: Range<u64>,
    entries: Vec<Entry>,
    pages: Vec<Record>,
}

impl RunWriter {
    pub fn create(volume: &Volume, segments: Range<u64>) -> Result<Self, Error> {
        let draft = volume.draft(&file_name(&segments), WriteMode::Buffered)?;
        Ok(Self { draft, segments, entries: Vec::new(), pages: Vec::new() })
    }

    pub fn push(&mut self, entry: Entry) -> Result<(), Error> {
        // A page is closed only when more follows, so the last page is empty only in an empty run.
        if self.entries.len() == ENTRIES_PER_PAGE {
            self.close_page(0);
        }
        self.entries.push(entry);
        if self.pages.len() == PAGES_PER_WRITE { self.write_pages() } else { Ok(()) }
    }

    /// Flushes what has been written, so that finishing a large run is not one long stall.
    pub fn sync(&mut self) -> Result<(), Error> {
        self.draft.writer.sync()
    }

    pub fn finish(mut self) -> Result<Run, Error> {
        self.close_page(LAST_PAGE);
        self.write_pages()?;
        let page_count = self.draft.writer.size_bytes() / PAGE_BYTES as u64;
        Ok(Run::new(self.draft.publish()?, self.segments, page_count))
    }

    fn close_page(&mut self, tag: u64) {
        let mut page = Record::encoding(Key::numbered(Kind::IndexPage, 0), &self.entries);
        page.body.resize(PAGE_BYTES - HEADER_BYTES, 0);
        self.pages.push(Record { tag, ..page });
        self.entries.clear();
    }

    fn write_pages(&mut self) -> Result<(), Error> {
        self.draft.writer.append(&Vec::from_iter(&self.pages))?;
        self.pages.clear();
        Ok(())
    }
}
