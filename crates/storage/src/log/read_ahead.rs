//! Reading the archive in large pieces.
//!
//! A request to an object store takes tens of milliseconds whatever its size, and those who read
//! old history, auditors and peers that fill it in, mostly read one record after another.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use lru::LruCache;
use parking_lot::Mutex;

use crate::Archive;

const WINDOW_BYTES: u64 = 1 << 20;
/// There is room for one window for each so many bytes of the cache.
const CACHE_BYTES_PER_WINDOW: usize = 16 * WINDOW_BYTES as usize;

/// An object, and an offset in it.
type Place = (String, u64);

/// The last few windows that were read.
pub struct ReadAhead {
    windows: Mutex<LruCache<Place, Arc<Vec<u8>>>>,
    capacity: AtomicUsize,
}

impl ReadAhead {
    pub fn new(cache_bytes: usize) -> Self {
        Self {
            windows: Mutex::new(LruCache::unbounded()),
            capacity: (cache_bytes / CACHE_BYTES_PER_WINDOW).into(),
        }
    }

    pub fn resize(&self, cache_bytes: usize) {
        self.capacity.store(cache_bytes / CACHE_BYTES_PER_WINDOW, Relaxed);
        self.forget();
    }

    /// The part of `range` that the object has.
    pub fn read(
        &self,
        archive: &dyn Archive,
        object: &str,
        range: Range<u64>,
    ) -> io::Result<Vec<u8>> {
        if self.capacity.load(Relaxed) == 0 {
            return archive.get_range(object, range);
        }
        let mut bytes = Vec::new();
        for start in
            (range.start / WINDOW_BYTES * WINDOW_BYTES..range.end).step_by(WINDOW_BYTES as usize)
        {
            let window = self.window(archive, object, start)?;
            let [from, to] = [range.start, range.end]
                .map(|at| window.len().min(at.saturating_sub(start) as usize));
            bytes.extend_from_slice(&window[from..to]);
        }
        Ok(bytes)
    }

    /// Drops what may have been garbled on its way here, so that the next read asks again.
    pub fn forget(&self) {
        self.windows.lock().clear();
    }

    fn window(&self, archive: &dyn Archive, object: &str, start: u64) -> io::Result<Arc<Vec<u8>>> {
        let key = (object.to_owned(), start);
        if let Some(window) = self.windows.lock().get(&key) {
            return Ok(window.clone());
        }
        let window = Arc::new(archive.get_range(object, start..start + WINDOW_BYTES)?);
        let mut windows = self.windows.lock();
        windows.put(key, window.clone());
        if windows.len() > self.capacity.load(Relaxed) {
            windows.pop_lru();
        }
        Ok(window)
    }
}
