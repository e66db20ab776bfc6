//! Puts the parts together, and takes them apart again.

mod start;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_ordering::LONGEST_LEAVING;
use tidewater_replica::{Cutter, Keeper, LogWriter, Prepared, VoteWriter};
use tidewater_scheduler::Priority;
use tidewater_validator::{Input, Readiness};
use tokio::runtime::Runtime;

pub(crate) use self::start::open_store;
use self::start::{Start, Voter};
use crate::clients::backend::NodeBackend;
use crate::parts::Parts;
use crate::threads::{self, ThreadGroup};
use crate::{Hooks, NodeConfig, NodeError, reports};

/// How often a stop looks whether it may go on.
const DRAIN_INTERVAL: Duration = Duration::from_millis(20);

/// A running validator. Dropping it stops it, and frees its ports and its data folder.
///
/// Starting and dropping block, so neither belongs inside an asynchronous task.
pub struct Node {
    // Dropped in this order: first nothing more is decided, then clients go, then peers.
    group: ThreadGroup,
    runtime: Runtime,
    admin_runtime: Runtime,
    parts: Arc<Parts>,
}

impl Node {
    /// Checks every file and port, recovers from the data folder, and joins the network.
    pub fn start(config: &NodeConfig, hooks: Hooks) -> Result<Self, NodeError> {
        Self::start_with(config, hooks, || Ok(())).map(|(node, ())| node)
    }

    /// Also runs `when_recovered` inside the runtime, once recovery is over.
    pub(crate) fn start_with<T>(
        config: &NodeConfig,
        hooks: Hooks,
        when_recovered: impl FnOnce() -> std::io::Result<T>,
    ) -> Result<(Self, T), NodeError> {
        let (mut start, wrap_backend) = Start::new(config, hooks);
        let Voter { mut group, runtime, parts, api, admin, cutter, keeper } = start.recover()?;
        let made = runtime.block_on(async { when_recovered() }).map_err(NodeError::System)?;
        spawn_ledger_threads(&mut group, cutter, keeper, config)?;

        let seat = parts.seat();
        let backend =
            wrap_backend(Arc::new(NodeBackend(parts.clone())), &seat.committee, seat.me());
        runtime.spawn(api.serve(backend, std::future::pending()));
        let admin_runtime = reports::serve(admin, config, &parts)?;
        log_start(config, &parts);
        Ok((Self { group, runtime, admin_runtime, parts }, made))
    }

    /// C12: sends new transfers elsewhere, passes the lead on, and hands out the receipts that clients
    /// wait for. It begins when it is first polled, and takes at most [`LONGEST_LEAVING`].
    pub fn drain(&self) -> impl Future<Output = ()> + use<> {
        let parts = self.parts.clone();
        async move {
            parts.mailboxes.tell_core(Input::Stop);
            // What is not archived while it still votes adds to the time for which it is down.
            parts.archiving.archiver.hurry();
            let end = Instant::now() + LONGEST_LEAVING;
            let mut is_done = false;
            while !is_done && Instant::now() < end {
                let waiting = parts.admission.waiting();
                is_done = parts.queries.progress.borrow().status.may_stop(waiting);
                // After the last look too, so that the last receipts leave.
                tokio::time::sleep(DRAIN_INTERVAL).await;
            }
        }
    }

    /// Runs until `stop` resolves or the validator fails, and then stops it. It succeeds only if the
    /// archive could then rebuild the data folder (A1).
    pub fn run_until(mut self, stop: impl Future<Output = ()>) -> Result<(), NodeError> {
        self.runtime.block_on(async {
            tokio::select! {
                error = self.group.failure() => Err(error),
                () = stop => Ok(()),
            }
        })?;
        drop(self.group);
        // It would record a turn anew.
        drop(self.admin_runtime);
        self.parts.turn.on_stop()?;
        let (signer, seat) = (self.parts.signer.clone(), self.parts.seat());
        let genesis = self.parts.identity.genesis.clone();
        let (synced, archiving) =
            (self.parts.store.sync_for_a_stop(), self.parts.archiving.clone());
        let readiness = self.parts.queries.progress.borrow().status.readiness;
        // Clients and peers should turn elsewhere at once.
        drop((self.runtime, self.parts));
        let archived = archiving.finish(readiness != Readiness::Starting);
        signer.erase_retired(&seat, &genesis, archiving.archiver.archived_epoch());
        match synced {
            Err(error) if error.is_fatal() => Err(error.into()),
            _ => archived,
        }
    }
}

fn log_start(config: &NodeConfig, parts: &Parts) {
    let seat = parts.seat();
    tracing::info!(
        epoch = %seat.committee.epoch(),
        validator = %seat.me(),
        genesis = %seat.committee.genesis_hash(),
        peers = %config.peers.listen,
        api = %config.api.listen,
        admin = %config.admin.listen,
        memory_mib = parts.memory.read().bound_bytes >> 20,
        "started",
    );
}

/// What it takes to store, vouch and vote, besides the core. None of these waits for the ledger.
fn spawn_voting_threads(
    group: &mut ThreadGroup,
    (votes, writer): (VoteWriter, LogWriter),
    worker_count: usize,
    config: &NodeConfig,
) -> Result<(), NodeError> {
    group.spawn("votes", |parts| threads::persist_votes(parts, votes))?;
    let cores = config.resources.planned_cores();
    group.spawn_at(Priority::of_log(cores), "log", |parts| threads::write_log(parts, writer))?;
    group.spawn_at(Priority::Bulk, "serve", move |parts| threads::serve(parts, cores))?;
    group.spawn("receipts", |parts| parts.admission.hand_out_receipts())?;
    (0..worker_count).try_for_each(|_| group.spawn_at(Priority::Bulk, "worker", threads::work))
}

fn spawn_ledger_threads(
    group: &mut ThreadGroup,
    mut cutter: Cutter,
    keeper: Keeper,
    config: &NodeConfig,
) -> Result<(), NodeError> {
    let (line, ready) = std::sync::mpsc::sync_channel(Prepared::AT_ONCE - 1);
    for line in std::iter::repeat_n(Arc::new(Mutex::new(line)), Prepared::AT_ONCE) {
        group.spawn("prepare", move |parts| threads::prepare(parts, &line))?;
    }
    group.spawn("executor", |parts| threads::execute(parts, ready))?;
    let chunker = cutter.take_chunker();
    group.spawn_at(Priority::Bulk, "chunker", |parts| threads::chunk(parts, chunker))?;
    group.spawn_at(Priority::Bulk, "cutter", |parts| threads::cut(parts, cutter))?;
    let (repairer, readers) = (keeper.repairer(), config.scrub.readers.get().into());
    // A join must fetch state faster than its peers replace it.
    group.spawn_at(Priority::Bulk, "repair", |parts| threads::repair(parts, repairer))?;
    for scrubber in (0..readers).map(|_| keeper.scrubber(readers)) {
        group.spawn_at(Priority::Upkeep, "scrub", |parts| threads::scrub(parts, scrubber))?;
    }
    let coder = keeper.coder();
    group.spawn_at(Priority::Upkeep, "code", |parts| threads::code(parts, coder))?;
    group.spawn("gather", threads::gather)?;
    let tally = keeper.tally();
    group.spawn("tally", |parts| threads::tally(parts, tally))?;
    group.spawn_at(Priority::Bulk, "keeper", |parts| threads::keep(parts, keeper))?;
    for began in [Instant::now(); tidewater_archive::PARALLEL_FILES] {
        group.spawn_at(Priority::Upkeep, "archive", move |parts| threads::archive(parts, began))?;
    }
    group.spawn_at(Priority::Upkeep, "signposts", threads::put_up_signposts)?;
    group.spawn("membership", threads::tend_membership)
}

#[cfg(test)]
mod tests;
