//! Many readers' round trips to a distant store, taken together and without threads.
//!
//! Readers are *rehearsed*: each runs until it needs a page that is not here. Those pages are fetched
//! at once, and the readers begin again. Afterwards the real reads find all that they need.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use lru::LruCache;
use parking_lot::Mutex;
use tidewater_protocol::Position;
use tidewater_storage::disk::{Caching, Objects};

use super::{Archive, file_name};
use crate::{Chunk, Error, FileId, History, PAGE_BYTES, Pages, Source, at_once};

/// 32 MiB, which is enough for all wide rehearsals.
const HELD_PAGES: NonZeroUsize = NonZeroUsize::new(8_192).unwrap();
/// So many may run at once. That bounds the connections to the store.
const WIDE_REHEARSALS: usize = 3;
/// One fetches 4 MiB a round at most, and no more rounds than the deepest reader needs.
const ROUND_PAGES: usize = 1_024;
const MOST_ROUNDS: usize = 10;
/// A longer read goes by itself. This is a group of 32 transfers of four times the usual size.
const MOST_READ_BYTES: u64 = 64 << 10;

/// So many coded chunks are read at once, by one reader at a time. Their pages lie with different
/// members, and all of them stay open.
const GATHERED_AT_ONCE: usize = 16;

/// An object's name, and a page's number.
type Page = (Arc<str>, u64);

/// Pages that clients are about to read. They have not been checked.
pub(super) struct Prefetched {
    objects: Arc<dyn Objects>,
    held: Mutex<LruCache<Page, Box<[u8]>>>,
    turns: [Mutex<()>; WIDE_REHEARSALS],
}

/// What readers have lacked in this round.
pub(super) struct Rehearsal {
    prefetched: Arc<Prefetched>,
    lacking: Mutex<BTreeSet<Page>>,
}

impl Prefetched {
    pub fn new(objects: Arc<dyn Objects>) -> Arc<Self> {
        let held = LruCache::sparse(HELD_PAGES).into();
        Arc::new(Self { objects, held, turns: Default::default() })
    }

    /// From here, or else from the store.
    pub fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.recall(name, &range)
            .map_or_else(|| self.objects.get(name, range, Caching::Allowed), Ok)
    }

    /// After a failure, since the archive may be mended.
    pub fn forget(&self, name: &str) {
        let mut held = self.held.lock();
        let pages = Vec::from_iter(held.iter().map(|it| it.0).filter(|it| *it.0 == *name).cloned());
        pages.iter().for_each(|page| _ = held.pop(page));
    }

    /// Repeats `round` until it lacks nothing that the store gives, or the time is up. Says whether it had a turn.
    pub fn rehearse(
        self: &Arc<Self>,
        has_time: &dyn Fn() -> bool,
        mut round: impl FnMut(&Arc<Rehearsal>),
    ) -> bool {
        let Some(_turn) = self.turns.iter().find_map(Mutex::try_lock) else { return false };
        let rehearsal = Arc::new(Rehearsal::new(self));
        for _ in 0..MOST_ROUNDS {
            round(&rehearsal);
            if !rehearsal.fetch(has_time).unwrap_or(false) {
                break;
            }
        }
        true
    }

    fn recall(&self, name: &str, range: &Range<u64>) -> Option<Bytes> {
        let (mut held, mut bytes) = (self.held.lock(), Vec::new());
        for page in pages(name, range) {
            bytes.extend_from_slice(held.get(&page)?);
        }
        let (start, size) = (range.start % PAGE_BYTES, range.end.checked_sub(range.start)?);
        Some(Bytes::from(bytes).slice(start as usize..(start + size) as usize))
    }
}

impl Rehearsal {
    fn new(prefetched: &Arc<Prefetched>) -> Self {
        Self { prefetched: prefetched.clone(), lacking: Mutex::default() }
    }

    pub fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.prefetched.recall(name, &range).ok_or_else(|| {
            self.want(name, &range);
            io::ErrorKind::WouldBlock.into()
        })
    }

    pub fn want(&self, name: &str, range: &Range<u64>) {
        if range.end.saturating_sub(range.start) <= MOST_READ_BYTES {
            let mut held = self.prefetched.held.lock();
            self.lacking.lock().extend(pages(name, range).filter(|page| held.get(page).is_none()));
        }
    }

    /// Says whether anything new has come. It fails only if all of a wave of reads does.
    fn fetch(&self, has_time: &dyn Fn() -> bool) -> io::Result<bool> {
        let lacking = std::mem::take(&mut *self.lacking.lock()).into_iter().take(ROUND_PAGES);
        let parts =
            lacking.map(|(name, at)| (name.to_string(), at * PAGE_BYTES..(at + 1) * PAGE_BYTES));
        let parts = Vec::from_iter(parts.coalesce(|one, next| {
            let are_adjacent = one.0 == next.0 && one.1.end == next.1.start;
            if are_adjacent { Ok((one.0, one.1.start..next.1.end)) } else { Err((one, next)) }
        }));
        let mut has_any = false;
        for wave in parts.chunks(self.prefetched.objects.reads_at_once()).take_while(|_| has_time())
        {
            has_any |= self.fetch_wave(wave)?;
        }
        Ok(has_any)
    }

    fn fetch_wave(&self, parts: &[(String, Range<u64>)]) -> io::Result<bool> {
        let Prefetched { objects, held, .. } = &*self.prefetched;
        let mut answers = objects.get_all(parts);
        if answers.iter().all(Result::is_err) {
            return answers.pop().transpose().map(|_| false);
        }
        let (mut held, mut has_any) = (held.lock(), false);
        for ((name, range), answer) in parts.iter().zip(answers) {
            let bytes = answer.unwrap_or_default();
            for (page, bytes) in pages(name, range).zip(bytes.chunks_exact(PAGE_BYTES as usize)) {
                held.put(page, bytes.into());
                has_any = true;
            }
        }
        Ok(has_any)
    }
}

fn pages(name: &str, range: &Range<u64>) -> impl Iterator<Item = Page> + use<> {
    let name = Arc::<str>::from(name);
    (range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES)).map(move |at| (name.clone(), at))
}

struct Rehearsed(Arc<Rehearsal>, String);

impl Source for Rehearsed {
    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.0.read(&self.1, range)
    }

    fn expect(&self, range: Range<u64>) {
        self.0.want(&self.1, &range);
    }
}

struct ForClients(Rehearsal, String);

impl Source for ForClients {
    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.0.fetch(&|| true)?;
        self.0.prefetched.read(&self.1, range)
    }

    fn expect(&self, range: Range<u64>) {
        self.0.want(&self.1, &range);
    }
}

impl Archive {
    pub(crate) fn read_all(
        &self,
        id: FileId,
        ranges: impl Iterator<Item = Range<u64>>,
    ) -> Vec<io::Result<Bytes>> {
        self.objects.get_all(&Vec::from_iter(ranges.map(|it| (self.locate(&file_name(id)), it))))
    }

    /// A chunk whose pages come in the same round trip as their hashes.
    pub(crate) fn pages_for_clients(&self, id: FileId) -> Pages {
        Pages::new(id, ForClients(Rehearsal::new(&self.prefetched), self.locate(&file_name(id))))
    }
}

impl History {
    /// Fetches what `read` will need at the first few `positions`, and says at how many. Those are
    /// all coded, or none is. It is 0 while too many others do that.
    pub fn fetch_together(
        &self,
        positions: &[Position],
        has_time: &dyn Fn() -> bool,
        read: impl Fn(&Chunk, Position) -> Result<(), Error> + Sync,
    ) -> usize {
        let place = |&it| Some((FileId::chunk(&self.table().by_position(it).ok()??), it));
        let mut items = Vec::from_iter(positions.iter().map_while(place));
        let is_spare = items.first().is_some_and(|(id, _)| self.is_spare(*id));
        items.truncate(items.iter().take_while(|(id, _)| self.is_spare(*id) == is_spare).count());
        if !is_spare {
            let has_fetched =
                self.prefetch(items.iter().copied(), has_time, |chunk, &it| read(chunk, it));
            return if has_fetched { items.len() } else { 0 };
        }
        let Some(_turn) = self.gathering.try_lock() else { return 0 };
        items.truncate(GATHERED_AT_ONCE);
        _ = at_once(&items, |&(id, it)| self.read(id, Caching::Allowed, |chunk| read(chunk, it)));
        items.len()
    }

    /// Fetches what `read` will need of the archive, for all items in the round trips of one. It does
    /// nothing, and says so, while too many others do that.
    pub fn prefetch<T>(
        &self,
        items: impl Iterator<Item = (FileId, T)>,
        has_time: &dyn Fn() -> bool,
        read: impl Fn(&Chunk, &T) -> Result<(), Error>,
    ) -> bool {
        let Some(archive) = self.archive() else { return true };
        let open = |rehearsal: &Arc<Rehearsal>, id| {
            Chunk::open(Pages::new(
                id,
                Rehearsed(rehearsal.clone(), archive.locate(&file_name(id))),
            ))
        };
        let mut chunks = BTreeMap::<_, Vec<T>>::new();
        items.for_each(|(id, item)| chunks.entry(id).or_default().push(item));
        chunks.retain(|id, _| !self.shelf().has(*id) && !self.is_spare(*id));
        archive.prefetched.rehearse(has_time, |rehearsal| {
            chunks.retain(|id, items| {
                open(rehearsal, *id)
                    .iter()
                    .for_each(|it| items.retain(|item| read(it, item).is_err()));
                !items.is_empty()
            })
        })
    }
}
