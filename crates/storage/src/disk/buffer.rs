//! Memory for bulk reads and writes: aligned as the kernel wants it, and used again.
//!
//! The allocator gives a large block back to the kernel, which clears it anew a page at a time. That
//! cost more than hashing it (`journal/a-leaner-transfer.md`).

use std::collections::VecDeque;
use std::io;
use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use parking_lot::Mutex;

/// Direct reads and writes must be aligned to the device's block, and no common one is larger.
pub const BLOCK_BYTES: usize = 4096;
/// The allocator keeps smaller blocks by itself.
const LEAST_KEPT_BYTES: usize = 512 << 10;

/// The longest unused comes first.
static SPARE: Mutex<VecDeque<Vec<u8>>> = Mutex::new(VecDeque::new());

/// Bytes that begin on a multiple of the disk's block size.
#[derive(Default)]
pub struct Buffer {
    memory: Vec<u8>,
    start: usize,
    size_bytes: usize,
}

impl Buffer {
    /// The most that a process keeps for later use: enough to write, check and archive one chunk each.
    pub const SPARE_BYTES: usize = 24 << 20;

    /// Its bytes are left from an earlier use, so the caller must overwrite them all.
    pub fn unfilled(size_bytes: usize) -> Self {
        let is_kept = size_bytes >= LEAST_KEPT_BYTES;
        let total_bytes =
            BLOCK_BYTES + if is_kept { size_bytes.next_power_of_two() } else { size_bytes };
        let spare = is_kept.then(|| {
            let mut spare = SPARE.lock();
            let newest = spare.iter().rposition(|memory| memory.len() == total_bytes)?;
            spare.remove(newest)
        });
        let memory = spare.flatten().unwrap_or_else(|| vec![0; total_bytes]);
        Self { start: memory.as_ptr().align_offset(BLOCK_BYTES), memory, size_bytes }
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
        if self.start + after > self.memory.len() {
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
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if (LEAST_KEPT_BYTES + BLOCK_BYTES..Self::SPARE_BYTES).contains(&self.memory.len()) {
            let mut spare = SPARE.lock();
            spare.push_back(std::mem::take(&mut self.memory));
            while spare.iter().map(Vec::len).sum::<usize>() > Self::SPARE_BYTES {
                spare.pop_front();
            }
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.memory[self.start..self.start + self.size_bytes]
    }
}

impl DerefMut for Buffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..self.start + self.size_bytes]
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
    bytes.as_ptr().addr().is_multiple_of(BLOCK_BYTES) && bytes.len().is_multiple_of(BLOCK_BYTES)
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
        assert!(SPARE.lock().iter().map(Vec::len).sum::<usize>() <= Buffer::SPARE_BYTES);
    }
}
