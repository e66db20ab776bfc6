//! A meeting place between threads, around a queue of any shape.

use std::time::Instant;

use parking_lot::{Condvar, Mutex};

/// Holds a `Queue` that some threads fill and others wait on.
pub(crate) struct Mailbox<Queue> {
    /// `None` once closed.
    queue: Mutex<Option<Queue>>,
    filled: Condvar,
}

/// The node is stopping.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Closed;

impl<Queue: Default> Default for Mailbox<Queue> {
    fn default() -> Self {
        Self::new(Queue::default())
    }
}

impl<Queue> Mailbox<Queue> {
    pub(crate) fn new(queue: Queue) -> Self {
        Self { queue: Mutex::new(Some(queue)), filled: Condvar::new() }
    }

    /// Lets `fill` add to the queue, and wakes one waiting thread. Does nothing once closed.
    pub(crate) fn put(&self, fill: impl FnOnce(&mut Queue)) {
        self.queue.lock().as_mut().map(fill);
        self.filled.notify_one();
    }

    /// Like [`Self::put`], but wakes a thread only if `fill` returns true.
    pub(crate) fn put_quietly(&self, fill: impl FnOnce(&mut Queue) -> bool) {
        if self.queue.lock().as_mut().is_some_and(fill) {
            self.filled.notify_one();
        }
    }

    /// Waits until `take` finds something.
    pub(crate) fn take<T>(
        &self,
        mut take: impl FnMut(&mut Queue) -> Option<T>,
    ) -> Result<T, Closed> {
        let mut queue = self.queue.lock();
        loop {
            match take(queue.as_mut().ok_or(Closed)?) {
                Some(taken) => return Ok(taken),
                None => self.filled.wait(&mut queue),
            }
        }
    }

    /// Like [`Self::take`], but gives `None` at `deadline`.
    pub(crate) fn take_before<T>(
        &self,
        deadline: Instant,
        mut take: impl FnMut(&mut Queue) -> Option<T>,
    ) -> Result<Option<T>, Closed> {
        let mut queue = self.queue.lock();
        loop {
            let taken = take(queue.as_mut().ok_or(Closed)?);
            if taken.is_some() || self.filled.wait_until(&mut queue, deadline).timed_out() {
                return Ok(taken);
            }
        }
    }

    /// Drops what waits, and sends every waiting thread away.
    pub(crate) fn close(&self) {
        let dropped = self.queue.lock().take();
        self.filled.notify_all();
        drop(dropped);
    }
}
