//! The memory in which records are opened and sealed. A connection has some only while it has bytes
//! in it, so a thread that serves one peer after another uses the same buffer for all.

use std::cell::RefCell;

use super::MAX_RECORD_BYTES;

/// The most that one system call moves. It stays in a core's own cache.
pub(super) const BUFFER_BYTES: usize = 8 * MAX_RECORD_BYTES;

thread_local! {
    /// The last used is on top. They are never more than this thread's connections have had at once.
    static SPARE: RefCell<Vec<Box<[u8]>>> = const { RefCell::new(Vec::new()) };
}

/// Its bytes are at first those that some other connection has left.
#[derive(Default)]
pub(super) struct Buffer(Option<Box<[u8]>>);

impl Buffer {
    pub(super) fn bytes(&mut self) -> &mut [u8] {
        let fresh = || vec![0; BUFFER_BYTES].into();
        self.0.get_or_insert_with(|| SPARE.with_borrow_mut(Vec::pop).unwrap_or_else(fresh))
    }

    pub(super) fn give_back(&mut self) {
        SPARE.with_borrow_mut(|spare| spare.extend(self.0.take()));
    }
}
