//! A validator whose conversion is not finished starts again when a start can do more for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use tidewater_protocol::{Commit, Now, Uptime, Verified};
use tidewater_storage::disk::Objects;
use tidewater_validator::{Action, Input, Machine, Readiness, Status};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Asks for a restart at once.
pub(crate) struct Restarting;

impl Machine for Restarting {
    fn handle(&mut self, _: Now, _: Input, actions: &mut Vec<Action>) {
        actions.push(Action::Restart);
    }

    fn next_wake(&self) -> Uptime {
        Uptime::NEVER
    }

    fn status(&self) -> Status {
        Status::default()
    }
}

/// Whether the archive answers, and is no bare mount point.
pub(crate) fn is_there(archive: &Arc<dyn Objects>) -> bool {
    archive.clone().pin().and_then(|it| it.list("", "")).is_ok()
}

/// Returns a flag that is set once the archive is there.
pub(crate) fn watch(archive: Arc<dyn Objects>) -> Arc<AtomicBool> {
    let is_back = Arc::<AtomicBool>::default();
    let wanted = Arc::downgrade(&is_back);
    thread::spawn(move || {
        while let Some(is_back) = wanted.upgrade() {
            thread::sleep(POLL_INTERVAL);
            if is_there(&archive) {
                return is_back.store(true, Relaxed);
            }
        }
    });
    is_back
}

/// Asks for a restart when the archive is back, unless peers have made up for it. They may all lack
/// theirs too, and only a start reads an old archive.
pub(crate) struct AwaitingArchive {
    pub validator: Box<dyn Machine>,
    pub is_back: Arc<AtomicBool>,
}

impl Machine for AwaitingArchive {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        let is_due = matches!(input, Input::Tick) && self.is_back.swap(false, Relaxed);
        self.validator.handle(now, input, actions);
        if is_due && self.status().readiness == Readiness::Starting {
            actions.push(Action::Restart);
        }
    }

    fn next_wake(&self) -> Uptime {
        self.validator.next_wake()
    }

    fn unsynced_commits(&self) -> Vec<Verified<Commit>> {
        self.validator.unsynced_commits()
    }

    fn status(&self) -> Status {
        self.validator.status()
    }
}
