//! Long stretches of archived chunks, for those who read a block or a batch at a time, in order.
//!
//! A follower, an auditor or a peer that catches up would otherwise wait several round trips for each.

use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use tidewater_storage::disk::Caching;

use crate::{Archive, FileId};

/// A store sends this much in about the time that it takes to begin.
const STRETCH_BYTES: u64 = 2 << 20;
/// A reader needs up to five: three from its place on, the chunk's indexes and its hashes.
const STRETCHES: NonZeroUsize = NonZeroUsize::new(8).unwrap();

/// What it holds has not been checked.
pub(crate) struct ReadAhead(Mutex<LruCache<(FileId, u64), Stretch>>);

/// It is locked while it is fetched, and empty until then.
type Stretch = Arc<Mutex<Bytes>>;

impl Default for ReadAhead {
    fn default() -> Self {
        Self(LruCache::new(STRETCHES).into())
    }
}

impl ReadAhead {
    pub fn read(
        &self,
        archive: &Archive,
        id: FileId,
        range: Range<u64>,
        caching: Caching,
    ) -> io::Result<Vec<u8>> {
        let (first, mut bytes) = (range.start / STRETCH_BYTES * STRETCH_BYTES, Vec::new());
        for start in (first..range.end).step_by(STRETCH_BYTES as usize) {
            let held = self.0.lock().get_or_insert((id, start), Stretch::default).clone();
            let mut stretch = held.lock();
            if stretch.is_empty() {
                *stretch = self.fetch(archive, (id, start), caching)?;
            }
            let [from, to] = [range.start, range.end]
                .map(|it| stretch.len().min(it.saturating_sub(start) as usize));
            bytes.extend_from_slice(&stretch[from..to]);
        }
        Ok(bytes)
    }

    /// One who has read the stretch before gets the next two in the same round trip.
    fn fetch(
        &self,
        archive: &Archive,
        (id, start): (FileId, u64),
        caching: Caching,
    ) -> io::Result<Bytes> {
        let range = |start: u64| start..id.size_bytes.min(start + STRETCH_BYTES);
        let is_reading_on = self.0.lock().contains(&(id, start.wrapping_sub(STRETCH_BYTES)));
        if !is_reading_on || caching == Caching::Bypassed {
            return archive.read(id, range(start), caching);
        }
        let starts = (start..id.size_bytes).step_by(STRETCH_BYTES as usize).take(3);
        let starts =
            Vec::from_iter(starts.filter(|&it| it == start || !self.0.lock().contains(&(id, it))));
        let mut answers = archive.read_all(id, starts.iter().copied().map(range));
        for (&start, answer) in starts[1..].iter().zip(answers.drain(1..)) {
            self.0.lock().put((id, start), Arc::new(answer.unwrap_or_default().into()));
        }
        answers.remove(0)
    }

    /// After a failure, since the archive may be mended.
    pub fn forget(&self) {
        self.0.lock().clear();
    }
}
