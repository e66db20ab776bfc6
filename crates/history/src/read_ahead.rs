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

use crate::{FileId, Remote};

/// A store sends this much in about the time that it takes to begin.
const STRETCH_BYTES: u64 = 2 << 20;
/// A reader needs up to three: its place, the chunk's indexes and its hashes.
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
        archive: &dyn Remote,
        id: FileId,
        range: Range<u64>,
        caching: Caching,
    ) -> io::Result<Vec<u8>> {
        let (first, mut bytes) = (range.start / STRETCH_BYTES * STRETCH_BYTES, Vec::new());
        for start in (first..range.end).step_by(STRETCH_BYTES as usize) {
            let held = self.0.lock().get_or_insert((id, start), Stretch::default).clone();
            let whole = start..id.size_bytes.min(start + STRETCH_BYTES);
            let mut stretch = held.lock();
            if stretch.is_empty() {
                *stretch = archive.read(id, whole, caching)?;
            }
            let [from, to] = [range.start, range.end]
                .map(|it| stretch.len().min(it.saturating_sub(start) as usize));
            bytes.extend_from_slice(&stretch[from..to]);
        }
        Ok(bytes)
    }

    /// After a failure, since the archive may be mended.
    pub fn forget(&self) {
        self.0.lock().clear();
    }
}
