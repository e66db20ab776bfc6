//! What the client side of the node can ask of the validator side, without ever delaying it.

use std::time::{Duration, Instant};

use tidewater_replica::Reader;
use tidewater_validator::Status;
use tokio::runtime::Handle;
use tokio::sync::watch;

/// The core reports at least once a second, so this long without a report means that it hangs.
const STUCK_AFTER: Duration = Duration::from_secs(10);

/// The status that the core last published.
pub(crate) struct Progress {
    pub(crate) status: Status,
    published: Instant,
}

impl Progress {
    pub(crate) fn new(status: Status) -> Self {
        Self { status, published: Instant::now() }
    }

    pub(crate) fn is_stuck(&self) -> bool {
        self.published.elapsed() > STUCK_AFTER
    }
}

#[derive(Clone)]
pub(crate) struct Queries {
    pub(crate) reader: Reader,
    pub(crate) progress: watch::Receiver<Progress>,
    runtime: Handle,
}

impl Queries {
    pub(crate) fn new(
        reader: Reader,
        progress: watch::Receiver<Progress>,
        runtime: Handle,
    ) -> Self {
        Self { reader, progress, runtime }
    }

    pub(crate) fn is_caught_up(&self) -> bool {
        self.progress.borrow().status.readiness.is_caught_up()
    }

    /// Does something brief after `delay`, with no thread waiting meanwhile.
    pub(crate) fn after(&self, delay: Duration, act: impl FnOnce() + Send + 'static) {
        self.runtime.spawn(async move {
            tokio::time::sleep(delay).await;
            act();
        });
    }

    /// Runs a task beside the client API.
    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(task);
    }
}
