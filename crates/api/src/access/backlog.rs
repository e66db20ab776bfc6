//! Whether a call waits in a long line: of its own client's calls, or of strangers.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewater_scheduler::SHORT_LINE;

/// Each client that waits holds a clone.
type Line = Arc<()>;

/// One client's waiting calls.
#[derive(Debug, Default)]
pub(super) struct Backlog {
    calls: Mutex<Weak<Line>>,
    line: Arc<Mutex<Weak<()>>>,
}

/// One call that waits.
pub(super) struct Wait {
    calls: Arc<Line>,
    /// The last calls of a flood have sat out a pause, and have no time left for a short line either.
    came_in_a_flood: bool,
}

impl Backlog {
    /// That of another client in the same line.
    pub fn of_another(&self) -> Self {
        Self { calls: Mutex::default(), line: self.line.clone() }
    }

    pub fn join(&self) -> Wait {
        let calls = share(&self.calls, || share(&self.line, || ()));
        Wait { came_in_a_flood: length(&calls) > 2 * SHORT_LINE, calls }
    }
}

impl Wait {
    pub fn is_in_long_line(&self) -> bool {
        self.came_in_a_flood || length(&self.calls) > SHORT_LINE
    }
}

fn length(calls: &Arc<Line>) -> usize {
    Arc::strong_count(calls).max(Arc::strong_count(&**calls))
}

fn share<T>(holders: &Mutex<Weak<T>>, first: impl FnOnce() -> T) -> Arc<T> {
    let mut holders = holders.lock();
    let held = holders.upgrade().unwrap_or_else(|| Arc::new(first()));
    *holders = Arc::downgrade(&held);
    held
}
