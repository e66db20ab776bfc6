//! What the client side of the node can ask of the validator side, without ever delaying it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_replica::Reader;
use tidewater_validator::{Hindrance, Input, Status};
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::NodeConfig;
use crate::clock::Clock;
use crate::mailboxes::Mailboxes;
use crate::reports::members::Standing;

/// The core reports at least once a second, so this long without a report means that it hangs.
const STUCK_AFTER: Duration = Duration::from_secs(10);
/// How long a reader waits for witnesses: enough for links to come up after a start, or for a handover.
const WITNESS_WAIT: Duration = Duration::from_secs(3);
/// Meanwhile it asks this often.
const WITNESS_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The status that the core last published.
pub(crate) struct Progress {
    pub(crate) status: Status,
    pub(crate) is_shunned: bool,
    /// Whether execution has long stood still before a final block.
    pub(crate) lacks_blocks: bool,
    /// By index.
    pub(crate) members: Arc<[Standing]>,
    pub(crate) is_member: bool,
    published: Instant,
}

impl Progress {
    pub(crate) fn new(
        status: Status,
        is_member: bool,
        is_shunned: bool,
        members: Arc<[Standing]>,
    ) -> Self {
        Self {
            status,
            is_shunned,
            lacks_blocks: false,
            members,
            is_member,
            published: Instant::now(),
        }
    }

    pub(crate) fn at_start() -> Self {
        let status = Status { hindrance: Some(Hindrance::Starting), ..Status::default() };
        Self::new(status, false, false, Arc::default())
    }

    pub(crate) fn is_stuck(&self) -> bool {
        self.published.elapsed() > STUCK_AFTER
    }
}

#[derive(Clone)]
pub(crate) struct Queries {
    pub(crate) reader: Reader,
    pub(crate) progress: watch::Receiver<Progress>,
    /// Whether the operator has it tell of its log without witnesses.
    is_alone: bool,
    /// When a reader was last turned away for lack of them.
    unwitnessed_at: Arc<Mutex<Option<Instant>>>,
    pub(crate) clock: Arc<Clock>,
    mailboxes: Arc<Mailboxes>,
    runtime: Handle,
}

impl Queries {
    pub(crate) fn new(
        reader: Reader,
        progress: watch::Receiver<Progress>,
        config: &NodeConfig,
        clock: &Arc<Clock>,
        mailboxes: &Arc<Mailboxes>,
        runtime: &Handle,
    ) -> Self {
        let (unwitnessed_at, clock, mailboxes) = (Arc::default(), clock.clone(), mailboxes.clone());
        let (is_alone, runtime) = (config.is_alone, runtime.clone());
        Self { reader, progress, is_alone, unwitnessed_at, clock, mailboxes, runtime }
    }

    /// Whether fresh commits come, however far its executor lags. The status runs out by itself, so
    /// that a core that has paused or hangs vouches for nothing.
    pub(crate) fn hears_commits(&self) -> bool {
        let (now, fault) = (self.clock.now().uptime, self.clock.fault());
        let status = &self.progress.borrow().status;
        now < status.silent_from && fault.is_none() && !status.is_stopping()
    }

    pub(crate) fn is_caught_up(&self) -> bool {
        self.hears_commits() && self.progress.borrow().status.readiness.is_caught_up()
    }

    /// Whether it has caught up as a member. A guest only polls for commits, and is always late.
    pub(crate) fn seems_current(&self) -> bool {
        self.is_caught_up() && self.progress.borrow().is_member
    }

    /// Whether clients may be told what its log holds (H11). If not, it looks for witnesses.
    pub(crate) fn may_tell_of_log(&self) -> bool {
        let until = self.progress.borrow().status.witnessed_until;
        let may_tell = self.is_alone || self.clock.now().uptime < until;
        if !may_tell {
            self.mailboxes.tell_core(Input::FindWitnesses);
        }
        may_tell
    }

    /// The same, after a wait for them. If that has just been in vain, the client is better served
    /// elsewhere, and hears so at once.
    pub(crate) async fn wait_for_witnesses(&self) -> bool {
        let (began, mut progress) = (Instant::now(), self.progress.clone());
        while !self.may_tell_of_log() {
            let was_in_vain =
                self.unwitnessed_at.lock().is_some_and(|at| at.elapsed() < WITNESS_WAIT);
            let news = tokio::time::timeout(WITNESS_POLL_INTERVAL, progress.changed());
            if was_in_vain || began.elapsed() >= WITNESS_WAIT || matches!(news.await, Ok(Err(_))) {
                *self.unwitnessed_at.lock() = Some(Instant::now());
                return false;
            }
        }
        true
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
