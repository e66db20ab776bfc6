//! Files in which each page can be checked by itself, against the hash in the file's name.
//!
//! A file is its contents, in whole pages, and then the BLAKE3 hash of each page in order. That list
//! goes on over its own pages, up to the last page, which the name vouches for. So the file is a
//! hash tree with 128 children to a node, and a page of a 256 MiB file is three steps from the root.

use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use tidewater_protocol::{CutNumber, Digest, codec};
use tidewater_storage::Error;
use tidewater_storage::disk::Buffer;

use crate::{FileId, FileKind, Sums, page_hashes};

/// The size of a page. Every file is a whole number of them.
pub const PAGE_BYTES: u64 = 4_096;
pub(crate) const PAGE: usize = PAGE_BYTES as usize;
pub(crate) const HASH_BYTES: usize = size_of::<Digest>();
const HASHES_PER_PAGE: u64 = (PAGE / HASH_BYTES) as u64;

/// New pages are hashed while the processor's cache has them, and in numbers that fill its lanes.
const HASHED_TOGETHER_BYTES: usize = page_hashes::LANES * PAGE;

/// What an open file remembers: 512 kB.
const CACHED_PAGES: NonZeroUsize = NonZeroUsize::new(128).unwrap();
/// A longer read is of payload, and would only push hashes and indexes out.
const MOST_PAGES_TO_CACHE: u64 = 3;

/// Where a file's bytes come from. It is not trusted.
pub trait Source: Send + Sync {
    /// The bytes in `range`, or fewer if the file ends first.
    fn read(&self, range: Range<u64>) -> io::Result<Bytes>;

    /// Hears that `range` will be read once its hashes have been, so it may fetch both at once.
    fn expect(&self, _range: Range<u64>) {}

    /// Hears that the `page` which it gave for `offset` is wrong, and says whether to read again.
    fn reject(&self, _offset: u64, _page: &[u8]) -> bool {
        false
    }
}

impl<B: Into<Bytes>, F: Fn(Range<u64>) -> io::Result<B> + Send + Sync> Source for F {
    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        self(range).map(Into::into)
    }
}

impl Source for Vec<u8> {
    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let part = self.get(range.start as usize..range.end as usize);
        Ok(Bytes::copy_from_slice(part.unwrap_or_default()))
    }
}

/// Turns contents into a file, a part at a time.
#[derive(Default)]
pub struct PageWriter {
    /// The end of the contents, which has not been taken yet.
    buffer: Buffer,
    taken_bytes: usize,
    /// Of the pages that have been taken, and of most in the buffer.
    hashes: Vec<Digest>,
    /// Of the same pages.
    sums: Sums,
}

impl PageWriter {
    /// The name and the bytes of a file whose contents are all at hand.
    pub fn whole(kind: FileKind, number: CutNumber, contents: Vec<u8>) -> (FileId, Vec<u8>) {
        finish(kind, number, Vec::new(), contents)
    }

    /// The length of the contents so far.
    pub fn offset(&self) -> u64 {
        (self.taken_bytes + self.buffer.len()) as u64
    }

    /// Adds to the contents.
    pub fn write(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
        self.hash_if_over(HASHED_TOGETHER_BYTES);
    }

    /// Adds a value's encoding, and says where it lies.
    pub(crate) fn encode(&mut self, value: &impl BorshSerialize) -> Range<u64> {
        let start = self.offset();
        value.serialize(&mut self.buffer).expect("writing to memory cannot fail");
        self.hash_if_over(HASHED_TOGETHER_BYTES);
        start..self.offset()
    }

    /// Hashes as many multiples of `step_bytes` as are waiting.
    #[inline]
    fn hash_if_over(&mut self, step_bytes: usize) {
        let waiting = &self.buffer[self.hashes.len() * PAGE - self.taken_bytes..];
        if waiting.len() >= step_bytes {
            for pages in
                waiting[..waiting.len() / step_bytes * step_bytes].chunks(HASHED_TOGETHER_BYTES)
            {
                self.sums.add(pages);
                self.hashes.extend(page_hashes::of(pages));
            }
        }
    }

    /// Those of the contents so far.
    pub fn sums(&self) -> Sums {
        self.sums.clone()
    }

    pub(crate) fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// The file's next pages, as far as they are full.
    pub fn take(&mut self) -> Bytes {
        self.hash_if_over(PAGE);
        let (full, rest) = self.buffer.as_chunks::<PAGE>();
        let full_bytes = size_of_val(full);
        let mut next = Buffer::with_capacity(full_bytes);
        next.extend_from_slice(rest);
        self.buffer.truncate(full_bytes);
        self.taken_bytes += full_bytes;
        std::mem::replace(&mut self.buffer, next).into()
    }

    /// Fills the last page with zeros. Returns the file's name, and all of it that was not taken.
    pub fn finish(mut self, kind: FileKind, number: CutNumber) -> (FileId, Vec<u8>) {
        self.hashes.truncate(self.taken_bytes / PAGE);
        finish(kind, number, self.hashes, self.buffer.to_vec())
    }
}

/// Ends a file whose contents are the pages with these `hashes`, and then `rest`.
fn finish(
    kind: FileKind,
    number: CutNumber,
    mut hashes: Vec<Digest>,
    mut rest: Vec<u8>,
) -> (FileId, Vec<u8>) {
    rest.resize(rest.len().max(hashes.is_empty().into()).next_multiple_of(PAGE), 0);
    hashes.extend(page_hashes::of(&rest));
    let mut listed = 0;
    while listed + 1 < hashes.len() {
        let (start, end) = (rest.len(), hashes.len().min(listed + HASHES_PER_PAGE as usize));
        rest.extend(hashes[listed..end].iter().flat_map(|hash| hash.0));
        rest.resize(start + PAGE, 0);
        hashes.push(Digest::blake3(&rest[start..]));
        listed = end;
    }
    let size_bytes = (hashes.len() * PAGE) as u64;
    (FileId { kind, number, hash: root(size_bytes, hashes[listed]), size_bytes }, rest)
}

/// The size fixes the tree's shape, so no page can pass for one of another level.
fn root(size_bytes: u64, last_page: Digest) -> Digest {
    Digest::of("pages", &(size_bytes, last_page))
}

/// Consecutive pages of one file. There is at least one.
#[derive(Clone, Copy)]
struct Span<'a> {
    file: &'a FileId,
    first: u64,
    end: u64,
}

impl<'a> Span<'a> {
    fn covering(file: &'a FileId, range: &Range<u64>) -> Result<Self, Error> {
        let is_inside = !range.is_empty() && range.end <= file.size_bytes;
        if !is_inside || !file.size_bytes.is_multiple_of(PAGE_BYTES) {
            return Err(file.damaged_at(range.start));
        }
        Ok(Self { file, first: range.start / PAGE_BYTES, end: range.end.div_ceil(PAGE_BYTES) })
    }

    fn size_bytes(self) -> usize {
        (self.end - self.first) as usize * PAGE
    }

    /// The pages that hold these pages' hashes. The last page has none.
    fn parents(self) -> Option<Self> {
        let (end, base) = (self.end.min(last_page(self.file)), content_pages(self.file));
        (self.first < end).then(|| Self {
            file: self.file,
            first: base + self.first / HASHES_PER_PAGE,
            end: base + end.div_ceil(HASHES_PER_PAGE),
        })
    }

    /// Checks `bytes`, given the checked bytes of [`Self::parents`].
    fn check(self, bytes: &[u8], parents: &[u8]) -> Result<(), Error> {
        let mut pages = page_hashes::of(bytes);
        let mut listed = parents.chunks(HASH_BYTES).skip((self.first % HASHES_PER_PAGE) as usize);
        let mut is_sound = |number| match pages.next() {
            Some(hash) if number < last_page(self.file) => listed.next() == Some(&hash.0),
            hash => hash.is_some_and(|it| root(self.file.size_bytes, it) == self.file.hash),
        };
        let spoiled = (self.first..self.end).find(|&number| !is_sound(number));
        spoiled.map_or(Ok(()), |number| Err(self.file.damaged_at(number * PAGE_BYTES)))
    }

    /// The part of its `bytes` that lies in `range` of the file.
    fn cut_out(self, bytes: &Bytes, range: Range<u64>) -> Bytes {
        let start = self.first * PAGE_BYTES;
        bytes.slice((range.start - start) as usize..(range.end - start) as usize)
    }
}

fn last_page(file: &FileId) -> u64 {
    (file.size_bytes / PAGE_BYTES).saturating_sub(1)
}

fn content_pages(file: &FileId) -> u64 {
    file.size_bytes / PAGE_BYTES - last_page(file).div_ceil(HASHES_PER_PAGE)
}

/// An open file. Whatever it returns has been checked.
pub struct Pages {
    /// Whether the source is memory, and has been checked already.
    is_held: bool,
    id: FileId,
    pub(crate) source: Box<dyn Source>,
    checked: Mutex<LruCache<u64, Bytes>>,
}

impl Pages {
    /// A whole file is read in steps of this size, which keep a distant store busy.
    pub const STEP_BYTES: u64 = 4 << 20;

    /// Opens the file `id`, without reading anything yet.
    pub fn new(id: FileId, source: impl Source + 'static) -> Self {
        Self {
            id,
            source: Box::new(source),
            is_held: false,
            checked: Mutex::new(LruCache::sparse(CACHED_PAGES)),
        }
    }

    /// Which file it is.
    pub fn id(&self) -> FileId {
        self.id
    }

    /// The length of its contents, with their padding.
    pub(crate) fn content_bytes(&self) -> u64 {
        content_pages(&self.id) * PAGE_BYTES
    }

    /// Any part of the file. Bytes that are wrong or absent are [`Error::Damaged`], and a source
    /// that fails is [`Error::Unavailable`].
    pub fn read(&self, range: Range<u64>) -> Result<Bytes, Error> {
        if range.start == range.end {
            return Ok(Bytes::new());
        }
        let span = Span::covering(&self.id, &range)?;
        if self.is_held {
            return Ok(self.source.read(range).expect("memory does not fail"));
        }
        Ok(span.cut_out(&self.read_span(span)?, range))
    }

    /// All of its contents, with their padding.
    pub fn contents(&self) -> Result<Bytes, Error> {
        self.read(0..self.content_bytes())
    }

    /// The value that fills `range`.
    pub(crate) fn decode<T: BorshDeserialize>(&self, range: Range<u64>) -> Result<T, Error> {
        codec::decode(&self.read(range.clone())?).map_err(|_| self.id.damaged_at(range.start))
    }

    fn read_span(&self, span: Span) -> Result<Bytes, Error> {
        let is_small = span.end - span.first <= MOST_PAGES_TO_CACHE;
        if is_small && let Some(bytes) = self.recall(span) {
            return Ok(bytes);
        }
        let start = span.first * PAGE_BYTES;
        self.source.expect(start..span.end * PAGE_BYTES);
        let parents = span.parents().map(|it| self.read_span(it)).transpose()?;
        let bytes = self.read_unchecked(span)?;
        match span.check(&bytes, &parents.unwrap_or_default()) {
            Err(Error::Damaged { offset, .. })
                if let Some(page) = bytes.chunks(PAGE).nth((offset - start) as usize / PAGE)
                    && self.source.reject(offset, page) =>
            {
                return self.read_span(span);
            }
            checked => checked?,
        }
        if is_small {
            let mut checked = self.checked.lock();
            for (number, page) in (span.first..).zip(bytes.chunks(PAGE)) {
                checked.put(number, Bytes::copy_from_slice(page));
            }
        }
        Ok(bytes)
    }

    fn read_unchecked(&self, span: Span) -> Result<Bytes, Error> {
        let start = span.first * PAGE_BYTES;
        let read = self.source.read(start..span.end * PAGE_BYTES);
        let mut bytes = read.map_err(|error| Error::reading(&self.id.name(), start, &error))?;
        bytes.truncate(span.size_bytes());
        Ok(bytes)
    }

    fn recall(&self, span: Span) -> Option<Bytes> {
        let mut checked = self.checked.lock();
        let mut pages = (span.first..span.end).map(|number| checked.get(&number).cloned());
        if span.end - span.first == 1 {
            return pages.next()?;
        }
        Some(pages.collect::<Option<Vec<_>>>()?.concat().into())
    }

    fn steps(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let (end, step) = (self.id.size_bytes.max(1), Self::STEP_BYTES);
        (0..end).step_by(step as usize).map(move |it| it..end.min(it.saturating_add(step)))
    }

    /// The whole file in order, a few megabytes at a time. Each part is whole pages.
    pub fn parts(&self) -> impl Iterator<Item = Result<Bytes, Error>> {
        self.steps().map(|range| self.read(range))
    }

    /// The same, but a part is hashed only if these `sums` of the file do not vouch for it.
    pub fn parts_by(&self, sums: Sums) -> impl Iterator<Item = Result<Bytes, Error>> {
        self.steps().map(move |range| {
            let span = Span::covering(&self.id, &range)?;
            let bytes = self.read_unchecked(span)?;
            if !sums.vouch_for(range.start, &bytes) {
                let parents = span.parents().map(|it| self.read_span(it)).transpose()?;
                span.check(&bytes, &parents.unwrap_or_default())?;
            }
            Ok(bytes)
        })
    }

    /// The same with many requests at once, for a distant store.
    pub(crate) fn parts_in_waves(&self) -> impl Iterator<Item = Result<Bytes, Error>> {
        crate::in_waves(self.steps(), |range| self.read(range.clone()))
    }

    /// The same file, read whole. Reading it again costs no hashing, and seldom a copy.
    pub fn in_memory(&self) -> Result<Self, Error> {
        let parts = self.parts_in_waves().collect::<Result<Vec<_>, _>>()?;
        let source = move |Range { start, end }: Range<u64>| {
            let cut_out = |number: u64| {
                let (part, offset) = (&parts[number as usize], number * Self::STEP_BYTES);
                part.slice(
                    start.saturating_sub(offset) as usize..part.len().min((end - offset) as usize),
                )
            };
            let mut slices = Vec::from_iter(
                (start / Self::STEP_BYTES..end.div_ceil(Self::STEP_BYTES)).map(cut_out),
            );
            Ok(if slices.len() == 1 { slices.remove(0) } else { slices.concat().into() })
        };
        Ok(Self { is_held: true, ..Self::new(self.id, source) })
    }

    /// Reads the whole file.
    pub fn check(&self) -> Result<(), Error> {
        self.parts().try_for_each(|part| part.map(drop))
    }

    /// Reads its first `head_bytes`, and a page of every few megabytes. That finds a file that is lost, cut
    /// short or written to the wrong place, but seldom a single bad sector.
    pub fn sample(&self, head_bytes: u64) -> Result<(), Error> {
        self.read(0..head_bytes.min(self.id.size_bytes))?;
        self.steps().try_for_each(|range| self.read(range.end - 1..range.end).map(drop))
    }

    /// A part of the file for a peer, who needs nothing else to check it.
    pub fn excerpt(&self, range: Range<u64>) -> Result<Excerpt, Error> {
        let spans =
            std::iter::successors(Some(Span::covering(&self.id, &range)?), |it| it.parents());
        let parts = spans.map(|span| self.read_span(span)).collect::<Result<Vec<_>, _>>()?;
        Ok(Excerpt(parts.concat()))
    }
}

/// Some pages of a file, and then the pages of hashes that lead from them to its name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Excerpt(#[borsh(deserialize_with = "codec::read_bytes")] pub Vec<u8>);

impl Excerpt {
    /// The bytes in `range` of the file `id`, if this is their excerpt.
    pub fn verify(self, id: FileId, range: Range<u64>) -> Result<Bytes, Error> {
        let span = Span::covering(&id, &range)?;
        Self::check(span, &self.0)?;
        Ok(span.cut_out(&self.0.into(), range))
    }

    fn check(span: Span, bytes: &[u8]) -> Result<(), Error> {
        let (own, above) = bytes.split_at(span.size_bytes().min(bytes.len()));
        span.parents().map_or(Ok(()), |parents| Self::check(parents, above))?;
        span.check(own, above)
    }
}
