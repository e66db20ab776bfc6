//! What the client side of the node can ask of the validator side, without ever delaying it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_replica::Reader;
use tidewater_validator::{Hindrance, Status};
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::clock::Clock;
use crate::reception::Reception;

/// The core reports at least once a second, so this long without a report means that it hangs.
const STUCK_AFTER: Duration = Duration::from_secs(10);

/// The status that the core last published.
pub(crate) struct Progress {
    pub(crate) status: Status,
    pub(crate) reception: Reception,
    is_member: bool,
    published: Instant,
}

impl Progress {
    pub(crate) fn new(status: Status, is_member: bool, reception: Reception) -> Self {
        Self { status, reception, is_member, published: Instant::now() }
    }

    pub(crate) fn at_start() -> Self {
        let status = Status { hindrance: Some(Hindrance::Starting), ..Status::default() };
        Self::new(status, false, Reception::Unknown)
    }

    pub(crate) fn is_stuck(&self) -> bool {
        self.published.elapsed() > STUCK_AFTER
    }
}

#[derive(Clone)]
pub(crate) struct Queries {
    pub(crate) reader: Reader,
    pub(crate) progress: watch::Receiver<Progress>,
    pub(crate) clock: Arc<Clock>,
    runtime: Handle,
}

impl Queries {
    pub(crate) fn new(
        reader: Reader,
        progress: watch::Receiver<Progress>,
        clock: &Arc<Clock>,
        runtime: Handle,
    ) -> Self {
        Self { reader, progress, clock: clock.clone(), runtime }
    }

    /// The status runs out by itself, so that a core that has paused or hangs vouches for nothing.
    pub(crate) fn is_caught_up(&self) -> bool {
        let (now, fault) = (self.clock.now().uptime, self.clock.fault());
        let status = &self.progress.borrow().status;
        status.readiness.is_caught_up() && now < status.silent_from && fault.is_none()
    }

    /// Whether it has caught up as a member. A guest only polls for commits, and is always late.
    pub(crate) fn seems_current(&self) -> bool {
        self.is_caught_up() && self.progress.borrow().is_member
    }

    /// Whether clients may be told what its log holds (H11). Just after a start, this waits to see.
    pub(crate) async fn may_tell_of_log(&self) -> bool {
        let mut progress = self.progress.clone();
        let known = progress.wait_for(|it| it.reception != Reception::Unknown).await;
        known.is_ok_and(|it| it.reception == Reception::Usual)
    }

    /// Does something brief after `delay`, with no thread waiting meanwhile.
    pub(crate) fn after(&self, delay: Duration, act: impl FnOnce() + Send + 'static) {
        self.runtime.spawn(async move {
            tokio::time::sleep(delay).await;
            act();
        });
    }

    /// Does something that may wait for a lock or the disk, on a thread of its own.
    pub(crate) fn run_blocking(&self, work: impl FnOnce() + Send + 'static) {
        self.runtime.spawn_blocking(work);
    }

    /// Runs a task beside the client API.
    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(task);
    }
}
