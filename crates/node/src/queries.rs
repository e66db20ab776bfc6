//! What the client side of the node can ask of the validator side, without ever delaying it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_api::Unavailable;
use tidewater_replica::Reader;
use tidewater_validator::Status;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::task::JoinHandle;

/// Reads that may run or wait at once. Beyond that, clients hear "busy".
const MAX_READS: usize = 1024;
/// The core reports at least once a second, so this long without means that it hangs.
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
    turns: Arc<Semaphore>,
}

/// The right to one run on the threads that may wait for the disk.
pub(crate) struct Turn<'a> {
    runtime: &'a Handle,
    permit: OwnedSemaphorePermit,
}

impl Queries {
    pub(crate) fn new(
        reader: Reader,
        progress: watch::Receiver<Progress>,
        runtime: Handle,
    ) -> Self {
        Self { reader, progress, runtime, turns: Arc::new(Semaphore::new(MAX_READS)) }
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

    pub(crate) fn try_turn(&self) -> Result<Turn<'_>, Unavailable> {
        let permit = self.turns.clone().try_acquire_owned().map_err(|_| Unavailable::Busy)?;
        Ok(Turn { runtime: &self.runtime, permit })
    }
}

impl Turn<'_> {
    pub(crate) fn spawn<T: Send + 'static>(
        self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        let permit = self.permit;
        self.runtime.spawn_blocking(move || {
            let _until_done = permit;
            read()
        })
    }
}
