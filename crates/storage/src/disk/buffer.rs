//! Memory for bulk reads and writes: aligned as the kernel wants it, in huge pages, and used again.
//!
//! The allocator gives a large block back to the kernel, which clears it anew a page at a time. That
//! cost more than hashing it (`journal/a-leaner-transfer.md`). And in small pages, each 4 kB is pinned
//! and described to the device by itself (`journal/passes-over-a-byte.md`).

use std::collections::VecDeque;
use std::io;
use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use memmap2::MmapMut;
use parking_lot::Mutex;

/// Direct reads and writes are aligned to this, and one bad sector spoils as much. No common device's is larger.
pub const SECTOR_BYTES: usize = 4096;
/// A larger write goes to the kernel in parts. Its aligned copy would need fresh memory just when the log is late.
pub const WRITE_BYTES: usize = 4 << 20;
/// The most that history or a check asks of a disk at a time. A sync takes several requests, and each may
/// queue behind so much (`journal/syncs-come-first.md`).
pub const REQUEST_BYTES: usize = 1 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The allocator keeps smaller blocks by itself.
const LEAST_KEPT_BYTES: usize = 512 << 10;

/// The longest unused comes first.
static SPARE: Mutex<VecDeque<MmapMut>> = Mutex::new(VecDeque::new());

/// Bytes that begin on a multiple of the disk's block size.
#[derive(Default)]
pub struct Buffer {
    /// The memory of a large one.
    mapped: Option<MmapMut>,
    /// That of a small one, from `start` on.
    allocated: Vec<u8>,
    start: usize,
    size_bytes: usize,
}

impl Buffer {
    /// The most that a process keeps for later use: enough to write, check and archive one chunk each.
    pub const SPARE_BYTES: usize = 48 << 20;

    /// Its bytes are left from an earlier use, so the caller must overwrite them all.
    pub fn unfilled(size_bytes: usize) -> Self {
        if size_bytes >= LEAST_KEPT_BYTES {
            let mapped = Some(map(size_bytes.next_power_of_two()));
            return Self { mapped, allocated: Vec::new(), start: 0, size_bytes };
        }
        let allocated = vec![0; SECTOR_BYTES + size_bytes];
        let start = allocated.as_ptr().align_offset(SECTOR_BYTES);
        Self { mapped: None, allocated, start, size_bytes }
    }

    /// An empty one for a single write. It is soon dropped, so a few blocks may take a whole huge page.
    pub(crate) fn for_one_write(size_bytes: usize) -> Self {
        let is_bulk = size_bytes > 8 * SECTOR_BYTES;
        Self::with_capacity(if is_bulk { size_bytes.max(HUGE_PAGE_BYTES) } else { size_bytes })
    }

    /// An empty one, with room for so much.
    pub fn with_capacity(capacity_bytes: usize) -> Self {
        let mut buffer = Self::unfilled(capacity_bytes);
        buffer.truncate(0);
        buffer
    }

    /// Keeps only so many bytes.
    pub fn truncate(&mut self, size_bytes: usize) {
        self.size_bytes = self.size_bytes.min(size_bytes);
    }

    /// Adds to the end.
    #[inline]
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        let (before, after) = (self.size_bytes, self.size_bytes + bytes.len());
        if after > self.memory().len() {
            self.grow(after);
        }
        self.size_bytes = after;
        self[before..].copy_from_slice(bytes);
    }

    #[cold]
    fn grow(&mut self, size_bytes: usize) {
        let mut larger = Self::with_capacity(size_bytes.next_power_of_two());
        larger.extend_from_slice(self);
        *self = larger;
    }

    #[inline]
    fn memory(&self) -> &[u8] {
        self.mapped.as_deref().unwrap_or(&self.allocated[self.start..])
    }
}

fn map(size_bytes: usize) -> MmapMut {
    let mut spare = SPARE.lock();
    if let Some(newest) = spare.iter().rposition(|memory| memory.len() == size_bytes) {
        return spare.remove(newest).expect("it was just found");
    }
    drop(spare);
    let memory = MmapMut::map_anon(size_bytes).expect("there is memory for a buffer");
    // Small pages serve if the kernel has no huge ones.
    #[cfg(target_os = "linux")]
    let _ = memory.advise(memmap2::Advice::HugePage);
    memory
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let Some(memory) = self.mapped.take().filter(|it| it.len() < Self::SPARE_BYTES) else {
            return;
        };
        // The log needs this lock, so nothing is unmapped under it.
        let (mut surplus, mut spare) = (Vec::new(), SPARE.lock());
        spare.push_back(memory);
        while spare.iter().map(|it| it.len()).sum::<usize>() > Self::SPARE_BYTES {
            surplus.extend(spare.pop_front());
        }
        drop(spare);
    }
}

impl Deref for Buffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.memory()[..self.size_bytes]
    }
}

impl DerefMut for Buffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        let memory = self.mapped.as_deref_mut().unwrap_or(&mut self.allocated[self.start..]);
        &mut memory[..self.size_bytes]
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl From<Buffer> for Bytes {
    fn from(buffer: Buffer) -> Self {
        Self::from_owner(buffer)
    }
}

impl io::Write for Buffer {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Whether the kernel can move these bytes without a copy.
pub fn is_aligned(bytes: &[u8]) -> bool {
    bytes.as_ptr().addr().is_multiple_of(SECTOR_BYTES) && bytes.len().is_multiple_of(SECTOR_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_stays_aligned_as_it_grows_and_shows_only_what_was_added() {
        for round in 0..3 {
            let (mut buffer, mut expected) = (Buffer::default(), Vec::new());
            for size_bytes in [1, 4_095, 0, 70_000, 600_000, 3, 2 << 20] {
                let part = vec![size_bytes as u8 ^ round; size_bytes];
                buffer.extend_from_slice(&part);
                expected.extend(part);
                assert!(*buffer == *expected && is_aligned(&buffer[..0]));
            }
        }
    }

    #[test]
    fn what_is_kept_for_later_is_bounded() {
        drop([1, 4, 4, 8, 8, 8, 16, 32].map(|mib| Buffer::unfilled(mib << 20)));
        assert!(SPARE.lock().iter().map(|it| it.len()).sum::<usize>() <= Buffer::SPARE_BYTES);
    }
}
