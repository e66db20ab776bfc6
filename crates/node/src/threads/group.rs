//! Starts threads, and ensures that when one fails, all stop.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use tidewater_scheduler::Priority;
use tokio::sync::mpsc;

use crate::NodeError;
use crate::parts::Parts;
use crate::queues::Closed;

/// Why a thread ends.
#[derive(Debug)]
pub(crate) enum Stop {
    Asked,
    Failed(NodeError),
}

impl From<Closed> for Stop {
    fn from(_: Closed) -> Self {
        Self::Asked
    }
}

impl From<tidewater_storage::Error> for Stop {
    fn from(error: tidewater_storage::Error) -> Self {
        Self::Failed(error.into())
    }
}

/// The node's own threads. Dropping it stops them and waits for them.
pub(crate) struct ThreadGroup {
    parts: Arc<Parts>,
    threads: Vec<JoinHandle<()>>,
    failures: mpsc::Sender<NodeError>,
    first_failure: mpsc::Receiver<NodeError>,
}

impl ThreadGroup {
    pub(crate) fn new(parts: Arc<Parts>) -> Self {
        let (failures, first_failure) = mpsc::channel(1);
        Self { parts, threads: Vec::new(), failures, first_failure }
    }

    pub(crate) fn spawn(
        &mut self,
        name: &'static str,
        body: impl FnOnce(&Parts) -> Result<(), Stop> + Send + 'static,
    ) -> Result<(), NodeError> {
        let (parts, failures) = (self.parts.clone(), self.failures.clone());
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            let body = AssertUnwindSafe(|| body(&parts));
            let panicked = Err(Stop::Failed(NodeError::Panicked(name)));
            if let Err(Stop::Failed(error)) = catch_unwind(body).unwrap_or(panicked) {
                // Later failures are only consequences of the first.
                _ = failures.try_send(error);
                parts.mailboxes.close();
            }
        });
        self.threads.push(thread.map_err(NodeError::System)?);
        Ok(())
    }

    pub(crate) fn spawn_at(
        &mut self,
        priority: Priority,
        name: &'static str,
        body: impl FnOnce(&Parts) -> Result<(), Stop> + Send + 'static,
    ) -> Result<(), NodeError> {
        self.spawn(name, move |parts| {
            priority.assume();
            body(parts)
        })
    }

    /// Resolves when a thread has failed.
    pub(crate) async fn failure(&mut self) -> NodeError {
        self.first_failure.recv().await.expect("the group keeps a sender")
    }
}

impl Drop for ThreadGroup {
    fn drop(&mut self) {
        self.parts.mailboxes.close();
        self.parts.archiving.interrupt();
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
