//! What a lane's thread does when it has run out of work. After a quiet spell it goes straight back
//! to its sockets. While it is busy it first rests, so that one wake-up serves many frames.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

pub(crate) struct Rest {
    gap: Duration,
    next_poll: Mutex<Instant>,
    shortened: Condvar,
    has_unflushed: AtomicBool,
}

impl Rest {
    pub(crate) fn new(gap: Duration) -> Self {
        let next_poll = Mutex::new(Instant::now());
        Self { gap, next_poll, shortened: Condvar::new(), has_unflushed: false.into() }
    }

    /// Blocks the lane's thread until the gap since its last rest has passed.
    pub(crate) fn take(&self) {
        let mut next_poll = self.next_poll.lock();
        let until = *next_poll;
        if Instant::now() < until {
            self.shortened.wait_until(&mut next_poll, until);
        }
        *next_poll = Instant::now() + self.gap;
    }

    pub(crate) fn on_queued(&self) {
        self.has_unflushed.store(true, Relaxed);
    }

    /// Ends this rest or the next, if frames have been queued since the last call.
    pub(crate) fn flush(&self) {
        if self.has_unflushed.swap(false, Relaxed) {
            *self.next_poll.lock() = Instant::now();
            self.shortened.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flush_ends_a_rest_only_if_a_frame_waits() {
        let rest = Rest::new(Duration::from_secs(3_600));
        rest.take();
        rest.flush();
        assert!(*rest.next_poll.lock() > Instant::now());
        std::thread::scope(|scope| {
            scope.spawn(|| rest.take());
            rest.on_queued();
            rest.flush();
        });
    }
}
