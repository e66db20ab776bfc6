//! The memory of long frames, used again.
//!
//! Batches have many sizes, and are freed on other threads. Left to itself, the allocator gave a quarter
//! of their pages back to the kernel, and fetched them anew (`journal/four-microseconds.md`).

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;

/// The most that a process keeps for later frames.
pub const SPARE_FRAMES_BYTES: usize = 32 << 20;
/// The allocator keeps smaller blocks by itself.
const LEAST_KEPT_BYTES: usize = 32 << 10;

static SPARE: Mutex<Spare> = Mutex::new(Spare { blocks: VecDeque::new(), size_bytes: 0 });

struct Spare {
    /// The longest unused comes first.
    blocks: VecDeque<Vec<u8>>,
    size_bytes: usize,
}

/// An empty vector with room for a frame. Like the allocator, it rounds up by a quarter at most.
pub(crate) fn take(size_bytes: usize) -> Vec<u8> {
    if size_bytes < LEAST_KEPT_BYTES {
        return Vec::with_capacity(size_bytes);
    }
    let capacity = size_bytes.next_multiple_of(1 << (size_bytes.ilog2() - 2));
    let mut spare = SPARE.lock();
    let newest = spare.blocks.iter().rposition(|block| block.capacity() == capacity);
    let block =
        newest.and_then(|it| spare.blocks.remove(it)).inspect(|_| spare.size_bytes -= capacity);
    drop(spare);
    block.unwrap_or_else(|| Vec::with_capacity(capacity))
}

/// Shares a frame. Its memory comes back here with the last clone.
pub(crate) fn lend(frame: Vec<u8>) -> Bytes {
    if frame.len() < LEAST_KEPT_BYTES { frame.into() } else { Bytes::from_owner(Lent(frame)) }
}

struct Lent(Vec<u8>);

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        self.0.clear();
        // Nothing is freed under the lock.
        let (mut surplus, mut spare) = (Vec::new(), SPARE.lock());
        spare.size_bytes += self.0.capacity();
        spare.blocks.push_back(std::mem::take(&mut self.0));
        while spare.size_bytes > SPARE_FRAMES_BYTES
            && let Some(oldest) = spare.blocks.pop_front()
        {
            spare.size_bytes -= oldest.capacity();
            surplus.push(oldest);
        }
        drop(spare);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_shows_nothing_of_an_earlier_one_and_what_is_kept_is_bounded() {
        for round in 0..3 {
            let frames = Vec::from_iter((0..100).map(|number| {
                let (size_bytes, mut frame) = (9_001 * number, take(9_001 * number));
                assert!(frame.is_empty());
                assert!((size_bytes..=size_bytes * 5 / 4).contains(&frame.capacity()));
                frame.resize(size_bytes, round);
                lend(frame)
            }));
            drop(frames);
            let spare = SPARE.lock();
            assert_eq!(spare.blocks.iter().map(Vec::capacity).sum::<usize>(), spare.size_bytes);
            assert!((1..=SPARE_FRAMES_BYTES).contains(&spare.size_bytes));
        }
    }
}
