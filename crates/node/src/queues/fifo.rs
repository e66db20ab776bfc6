//! The plain queue: first in, first out.

use std::collections::VecDeque;
use std::time::Instant;

use super::{Closed, Mailbox};

/// A mailbox that remembers since when each item has waited.
pub(crate) type Fifo<Item> = Mailbox<VecDeque<(Item, Instant)>>;

impl<Item> Fifo<Item> {
    pub(crate) fn push(&self, item: Item) {
        let entry = (item, Instant::now());
        self.put(|queue| queue.push_back(entry));
    }

    /// The item may lie there until the next [`Self::wake`].
    pub(crate) fn push_quietly(&self, item: Item) {
        let entry = (item, Instant::now());
        self.put_quietly(|queue| {
            queue.push_back(entry);
            false
        });
    }

    pub(crate) fn wake(&self) {
        self.put_quietly(|queue| !queue.is_empty());
    }

    /// Waits for the oldest item, and tells when it was pushed.
    pub(crate) fn pop(&self) -> Result<(Item, Instant), Closed> {
        self.take(VecDeque::pop_front)
    }

    pub(crate) fn pop_before(&self, deadline: Instant) -> Result<Option<Item>, Closed> {
        Ok(self.take_before(deadline, VecDeque::pop_front)?.map(|(item, _)| item))
    }

    /// Waits for an item, takes all that there are, and tells when the oldest was pushed.
    pub(crate) fn pop_all(&self) -> Result<(Vec<Item>, Instant), Closed> {
        self.take(|queue| {
            let oldest = queue.front()?.1;
            Some((queue.drain(..).map(|(item, _)| item).collect(), oldest))
        })
    }
}
