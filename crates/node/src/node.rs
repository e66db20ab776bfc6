//! Puts the parts together, and takes them apart again.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tidewater_admission::Admission;
use tidewater_api::Backend;
use tidewater_replica::Replica;
use tidewater_storage::{Disk, Folder, Options, Store};
use tidewater_validator::{Status, Validator};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

use crate::admission::AdmissionDriver;
use crate::backend::NodeBackend;
use crate::clock::Clock;
use crate::evidence::EvidenceLocker;
use crate::mailboxes::Mailboxes;
use crate::memory::Sizes;
use crate::metrics::Metrics;
use crate::parts::Parts;
use crate::ports::Ports;
use crate::queries::{Progress, Queries};
use crate::setup::Identity;
use crate::threads::{self, Core, Crew, Decoder, Priority};
use crate::{Hooks, MemoryPlan, NodeConfig, NodeError, admin};

/// More would check signatures faster than the one executor can use them.
const MOST_WORKERS: usize = 12;

/// A running validator. Dropping it stops it, and frees its ports and its data folder.
///
/// Starting and dropping block, so neither belongs inside an asynchronous task.
pub struct Node {
    // Dropped in this order: first nothing more is decided, then clients go, then peers.
    crew: Crew,
    runtime: Runtime,
    _admin_runtime: Runtime,
    parts: Arc<Parts>,
}

impl Node {
    /// Checks every file and port, recovers from the data folder, and joins the network.
    pub fn start(config: &NodeConfig, hooks: Hooks) -> Result<Self, NodeError> {
        Self::start_with(config, hooks, || Ok(())).map(|(node, ())| node)
    }

    /// Also runs `before_joining` inside the runtime, once recovery is over.
    pub(crate) fn start_with<T>(
        config: &NodeConfig,
        hooks: Hooks,
        before_joining: impl FnOnce() -> std::io::Result<T>,
    ) -> Result<(Self, T), NodeError> {
        let (identity, opening_balances) = Identity::read(config)?;
        let memory = MemoryPlan::fit(config, &identity.genesis, opening_balances.iter().len())?;
        let sizes = &memory.sizes;
        let (committee, signer) = (identity.committee.clone(), identity.signer.clone());
        // The folder's lock comes before the ports, because it tells a second process more.
        let disk = (hooks.disk)(Arc::new(Folder::open(&config.data)?), &committee, &signer);
        let cores = config.resources.planned_cores().ceil() as usize;
        let runtime = client_runtime(cores).map_err(NodeError::System)?;
        let ports = runtime.block_on(Ports::bind(config, sizes))?;

        let store = open_store(disk.clone(), &identity, config, sizes)?;
        let snapshot_interval_bytes = u64::from(config.snapshots.interval_mb.get()) * 1_000_000;
        let settings = tidewater_replica::Config { snapshot_interval_bytes };
        let Replica { restored, votes, writer, executor, reader, keeper } =
            Replica::open(store.clone(), committee.clone(), &opening_balances, settings)?;
        let evidence = EvidenceLocker::open(disk, &committee).map_err(NodeError::System)?;
        let clock = Arc::new(Clock::new(hooks.wall_clock));
        let settings = validator_settings(config, sizes);
        let validator =
            Validator::new(committee.clone(), signer.clone(), settings, restored, clock.now());
        let machine = (hooks.machine)(Box::new(validator), &committee, &signer);

        let made = runtime.block_on(async { before_joining() }).map_err(NodeError::System)?;
        let (mailboxes, metrics) = <(Arc<Mailboxes>, Arc<Metrics>)>::default();
        let (publisher, progress) = watch::channel(Progress::new(Status::default()));
        let queries = Queries::new(reader, progress, runtime.handle().clone());
        let (me, limits) = (signer.index(), sizes.admission);
        let admission = Admission::new(me, identity.committee.parameters(), limits);
        let admission = AdmissionDriver::new(admission, &clock, &queries, &mailboxes, &metrics);
        let decoder = Decoder { mailboxes: mailboxes.clone(), metrics: metrics.clone() };
        let links = threads::connect(&identity, &config.peers, sizes, ports.peers, decoder)?;
        let parts = Parts {
            identity,
            memory,
            clock,
            mailboxes,
            metrics,
            links,
            admission,
            evidence,
            queries,
            store,
        };
        let parts = Arc::new(parts);

        let mut crew = Crew::new(parts.clone());
        crew.spawn("core", |parts| Core::new(machine, parts, publisher).run())?;
        crew.spawn("votes", |parts| threads::persist_votes(parts, votes))?;
        crew.spawn("log", |parts| threads::write_log(parts, writer))?;
        let (prepared, ready) = std::sync::mpsc::sync_channel(1);
        crew.spawn("prepare", |parts| threads::prepare(parts, prepared))?;
        crew.spawn("executor", |parts| threads::execute(parts, executor, ready))?;
        crew.spawn_at(Priority::Background, "keeper", |parts| threads::keep(parts, keeper))?;
        for _ in 0..tidewater_archive::PARALLEL_SEGMENTS {
            crew.spawn_at(Priority::Background, "archive", threads::archive_segments)?;
        }
        crew.spawn_at(Priority::Background, "archive", threads::archive_index)?;
        crew.spawn("receipts", |parts| parts.admission.hand_out_receipts())?;
        crew.spawn("serve", threads::serve)?;
        spawn_workers(&mut crew, cores)?;

        let backend: Arc<dyn Backend> = Arc::new(NodeBackend(parts.clone()));
        let backend = (hooks.backend)(backend, &committee, &signer);
        runtime.spawn(ports.api.serve(backend, std::future::pending()));
        let _admin_runtime = admin::start(ports.admin, parts.clone()).map_err(NodeError::System)?;
        tracing::info!(
            validator = %signer.index(),
            genesis = %committee.genesis_hash(),
            peers = %config.peers.listen,
            api = %config.api.listen,
            admin = %config.admin.listen,
            memory_mib = parts.memory.bound_bytes >> 20,
            "started",
        );
        Ok((Self { crew, runtime, _admin_runtime, parts }, made))
    }

    /// Runs until `stop` resolves or the validator fails, and then stops it.
    pub fn run_until(mut self, stop: impl Future<Output = ()>) -> Result<(), NodeError> {
        self.runtime.block_on(async {
            tokio::select! {
                error = self.crew.failure() => Err(error),
                () = stop => Ok(()),
            }
        })?;
        drop(self.crew);
        // Nothing depends on this sync, but it spares the next start some signing and fetching.
        match self.parts.store.sync() {
            Err(error) if error.is_fatal() => Err(error.into()),
            _ => Ok(()),
        }
    }
}

fn validator_settings(config: &NodeConfig, sizes: &Sizes) -> tidewater_validator::Config {
    let join_lead = Duration::from_secs(config.snapshots.join_lead_s.into());
    let dissemination = sizes.dissemination;
    tidewater_validator::Config { dissemination, join_lead, ..Default::default() }
}

fn spawn_workers(crew: &mut Crew, cores: usize) -> Result<(), NodeError> {
    for _ in 0..cores.clamp(1, MOST_WORKERS) {
        crew.spawn("verifier", threads::work_urgently)?;
        crew.spawn_at(Priority::Bulk, "checker", threads::work_in_bulk)?;
    }
    Ok(())
}

fn client_runtime(cores: usize) -> std::io::Result<Runtime> {
    let (api_threads, started) = ((cores / 4).clamp(1, 4), AtomicUsize::new(0));
    let name = move || if started.fetch_add(1, Relaxed) < api_threads { "api" } else { "read" };
    Builder::new_multi_thread()
        .thread_name_fn(move || name().into())
        .worker_threads(api_threads)
        // Each client's quota bounds its reads. A common limit would make one wait for another.
        .max_blocking_threads(usize::from(u16::MAX))
        // A thread that ended would take its time out of the CPU metrics.
        .thread_keep_alive(Duration::from_secs(365 * 24 * 3600))
        .enable_all()
        .build()
}

fn open_store(
    disk: Arc<dyn Disk>,
    identity: &Identity,
    config: &NodeConfig,
    sizes: &Sizes,
) -> Result<Store, NodeError> {
    let (cache_bytes, secret) = (sizes.cache_bytes, identity.keys.storage_secret());
    let (network, owner) = (identity.committee.network(), identity.keys.owner());
    let options = Options { cache_bytes, secret, ..config.archive.store_options()? };
    let store = Store::open(disk, tidewater_storage::Identity { network, owner }, options)?;
    tracing::info!(recovery = ?store.recovery(), "opened the data folder");
    Ok(store)
}
