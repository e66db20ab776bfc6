//! The way out: a queue of frames for one peer on one lane, bounded in bytes.

use std::collections::VecDeque;
use std::mem;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Frame;
use crate::frame::{EPOCH_BYTES, HEADER_BYTES};

/// How much is taken for one write. With the frame that crosses it, this is what the writer holds
/// beyond the queue's bound.
const WRITE_BYTES: usize = 256 * 1024;
/// What a frame takes beside its bytes: a place in a queue that grows by doubling, and a count of
/// its users.
const FRAME_OVERHEAD_BYTES: usize = 2 * size_of::<Frame>() + 32;

pub(crate) struct Outbox {
    queue: Mutex<Queue>,
    filled: Notify,
    limit_bytes: AtomicUsize,
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<Frame>,
    size_bytes: usize,
    is_open: bool,
    has_pong: bool,
}

impl Outbox {
    pub(crate) fn new(limit_bytes: usize) -> Self {
        Self { queue: Mutex::default(), filled: Notify::new(), limit_bytes: limit_bytes.into() }
    }

    /// What waits beyond a lower limit is still sent.
    pub(crate) fn set_limit(&self, limit_bytes: usize) {
        self.limit_bytes.store(limit_bytes, Relaxed);
    }

    /// Queues `frame` unless the link is down or the queue full, and says whether it did.
    pub(crate) fn push(&self, frame: &Frame) -> bool {
        let mut queue = self.queue.lock();
        let held_bytes = queue.size_bytes + FRAME_OVERHEAD_BYTES * queue.frames.len();
        if !queue.is_open || held_bytes >= self.limit_bytes.load(Relaxed) {
            return false;
        }
        // One answers all pings so far. More would let a peer crowd out the messages for it.
        if frame.is_pong() && mem::replace(&mut queue.has_pong, true) {
            return true;
        }
        let was_empty = queue.frames.is_empty();
        queue.size_bytes += frame.size_bytes();
        queue.frames.push_back(frame.clone());
        drop(queue);
        if was_empty {
            self.filled.notify_one();
        }
        true
    }

    /// Waits for frames, and moves one write's worth of them into the empty `taken`.
    pub(crate) async fn take(&self, taken: &mut Vec<Frame>) {
        loop {
            self.queue.lock().take(taken);
            if !taken.is_empty() {
                return;
            }
            self.filled.notified().await;
        }
    }

    pub(crate) fn open(&self) {
        self.queue.lock().is_open = true;
    }

    /// Drops what waits: by the time the peer is back it would be stale.
    pub(crate) fn close(&self) {
        *self.queue.lock() = Queue::default();
    }

    pub(crate) fn clear(&self) {
        let mut queue = self.queue.lock();
        *queue = Queue { is_open: queue.is_open, ..Queue::default() };
    }

    /// Drops the messages that wait and that `is_stale` picks. What the writer has taken is beyond recall.
    pub(crate) fn withdraw(&self, is_stale: impl Fn(&[u8]) -> bool) {
        let Queue { frames, size_bytes, .. } = &mut *self.queue.lock();
        frames.retain(|frame| {
            let message = frame.as_bytes().get(HEADER_BYTES + EPOCH_BYTES..);
            let is_stale = message.is_some_and(&is_stale);
            *size_bytes -= if is_stale { frame.size_bytes() } else { 0 };
            !is_stale
        });
    }

    pub(crate) fn is_open(&self) -> bool {
        self.queue.lock().is_open
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.queue.lock().size_bytes
    }
}

impl Queue {
    fn take(&mut self, taken: &mut Vec<Frame>) {
        let mut taken_bytes = 0;
        while taken_bytes < WRITE_BYTES
            && let Some(frame) = self.frames.pop_front()
        {
            taken_bytes += frame.size_bytes();
            self.has_pong &= !frame.is_pong();
            taken.push(frame);
        }
        self.size_bytes -= taken_bytes;
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::Epoch;

    use super::*;

    const LIMIT_BYTES: usize = 64 << 10;

    fn open_outbox() -> Outbox {
        let outbox = Outbox::new(LIMIT_BYTES);
        outbox.open();
        outbox
    }

    #[test]
    fn any_number_of_pings_leaves_one_pong_waiting_and_room_for_messages() {
        let outbox = open_outbox();
        for _ in 0..2 {
            (0..LIMIT_BYTES).for_each(|_| _ = outbox.push(&Frame::PONG));
            assert!(outbox.push(&Frame::encode(Epoch(0), 0, |_| {})));
            let mut taken = Vec::new();
            outbox.queue.lock().take(&mut taken);
            assert_eq!(taken.iter().map(Frame::is_pong).collect::<Vec<_>>(), [true, false]);
        }
    }

    #[test]
    fn the_smallest_frames_take_no_more_memory_than_the_limit() {
        let outbox = open_outbox();
        while outbox.push(&Frame::encode(Epoch(0), 0, |_| {})) {}
        let places_bytes = outbox.queue.lock().frames.capacity() * size_of::<Frame>();
        assert!(places_bytes + outbox.size_bytes() <= LIMIT_BYTES);
    }
}
