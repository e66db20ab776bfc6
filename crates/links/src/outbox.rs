//! The way out: a queue of frames for one peer on one lane, bounded in bytes.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Frame;

/// How much is taken for one write. With the frame that crosses it, this is what the writer holds
/// beyond the queue's bound.
const WRITE_BYTES: usize = 256 * 1024;

pub(crate) struct Outbox {
    queue: Mutex<Queue>,
    filled: Notify,
    limit_bytes: usize,
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<Frame>,
    size_bytes: usize,
    is_open: bool,
}

impl Outbox {
    pub(crate) fn new(limit_bytes: usize) -> Self {
        Self { queue: Mutex::default(), filled: Notify::new(), limit_bytes }
    }

    /// Queues `frame` unless the link is down or the queue full, and says whether it did.
    pub(crate) fn push(&self, frame: &Frame) -> bool {
        let mut queue = self.queue.lock();
        if !queue.is_open || queue.size_bytes >= self.limit_bytes {
            return false;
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
            taken.push(frame);
        }
        self.size_bytes -= taken_bytes;
    }
}
