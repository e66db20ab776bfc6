//! Puts the parts together, and takes them apart again.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use tidewater_ordering::LONGEST_LEAVING;
use tidewater_protocol::Epochs;
use tidewater_replica::{Cutter, Keeper, LogWriter, Prepared, Replica, VoteWriter};
use tidewater_scheduler::Priority;
use tidewater_storage::{Disk, Folder, Options, Store};
use tidewater_validator::{Contact, Input, Readiness};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

use crate::archiving::Archiving;
use crate::clients::admission::AdmissionDriver;
use crate::clients::backend::NodeBackend;
use crate::clients::queries::{Progress, Queries};
use crate::clock::Clock;
use crate::identity::{Identity, newest_trusted_handover, store_trusted_handovers};
use crate::mailboxes::Mailboxes;
use crate::parts::{Parts, guests_of};
use crate::peers::evidence::EvidenceLocker;
use crate::peers::roster::Rosters;
use crate::ports::Ports;
use crate::reports::turn_file::TurnFile;
use crate::signer::Signer;
use crate::threads::{self, Core, Decoder, Machines, ThreadGroup};
use crate::{Custody, Hooks, MemoryPlan, NodeConfig, NodeError, WrapMachine, reports};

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

    /// Also runs `before_joining` inside the runtime, once recovery is over.
    pub(crate) fn start_with<T>(
        config: &NodeConfig,
        hooks: Hooks,
        before_joining: impl FnOnce() -> std::io::Result<T>,
    ) -> Result<(Self, T), NodeError> {
        let ((mut identity, mut opening), newest) = (Identity::read(config)?, hooks.newest_version);
        opening.wrap = Some(hooks.first_ledger);
        let founding = identity.seat_in(Epochs::new(identity.founders.clone()));
        // The folder's lock comes before the ports, because it tells a second process more.
        let folder = Arc::new(Folder::open(&config.data)?);
        let disk = (hooks.disk)(folder, &founding.committee, founding.me());
        let custody = Custody::at_start(config, identity.keyring.first(), hooks.may_lack_signer)?;
        let memory = plan_memory(&disk, &identity, config, opening.count)?;
        let runtime = client_runtime(config).map_err(NodeError::System)?;
        let mailboxes = Arc::new(Mailboxes::new(config.resources.planned_cores()));
        let ports = runtime.block_on(Ports::bind(config, &memory.sizes, &mailboxes))?;

        let store = open_store(disk.clone(), &identity, config, memory.sizes.cache_bytes)?;
        let archiving = Archiving::for_a_start(&config.archive, &identity, &store)?;
        let (loss, recall) = identity.recall_loss(config, &store, &*archiving.objects, &custody)?;
        let recover = || archiving.recover(&identity, &opening, identity.undone(Some(&loss)));
        let Replica { mut restored, votes, writer, executor, reader, cutter, keeper } =
            reports::telling_of_a_replay(&ports.admin, &archiving.history, recover)?;
        identity.go_by(loss, config, &store, &*archiving.objects)?;
        let seat = Arc::new(identity.seat_in(reader.epochs()));
        let guests = guests_of(&seat, &reader).len();
        let (committee, me, metrics) = (seat.committee.clone(), seat.me(), Arc::default());
        let evidence = EvidenceLocker::open(disk, &committee).map_err(NodeError::System)?;
        let clocks = (hooks.steady_clock, hooks.wall_clock);
        let clock = Arc::new(Clock::new(clocks, &restored, &seat, config.confirmed_date));
        let turn = TurnFile::open(&config.data, clock.now().ledger)?;
        restored.carryover.hold_turn_until(turn.ends_at().map(|it| clock.now().uptime_at(it)));
        let mut machines = machines(config, hooks.machine, newest);
        let memory = memory.for_epoch(&seat.epochs, guests, restored.executed_timestamp);
        let machine = machines.make(&seat, &memory, restored, clock.now());

        let made = runtime.block_on(async { before_joining() }).map_err(NodeError::System)?;
        let signer = Signer::connect(custody, recall, &seat, &mailboxes, &metrics)?;
        let (publisher, progress) = watch::channel(Progress::at_start());
        let queries = Queries::new(reader, progress, config, &clock, &mailboxes, runtime.handle());
        let decoder = Decoder { mailboxes: mailboxes.clone(), metrics: metrics.clone() };
        let rosters = Rosters::new(&identity.genesis, &config.peers);
        let roster = rosters.make(&seat, &[], &memory.sizes);
        let links = threads::connect(roster, &config.peers, ports.peers, &memory.sizes, decoder)?;
        let parts = Arc::new(Parts {
            admission: AdmissionDriver::new(&memory, &queries, &mailboxes, &metrics, newest),
            identity,
            newest_version: newest,
            seat: RwLock::new(seat),
            rosters,
            roster: Mutex::new(None),
            executor: Mutex::new(executor),
            memory: RwLock::new(memory),
            max_client_connections: ports.api.max_connections(),
            api_certificate: ports.api.certificate(),
            current_as_of: watch::Sender::default(),
            covered_as_of: watch::Sender::default(),
            clock,
            mailboxes,
            metrics,
            links,
            evidence,
            signer: signer.into(),
            turn,
            queries,
            store,
            archiving,
        });
        parts.update_roster()?;

        let mut group = ThreadGroup::new(parts.clone());
        group.spawn("core", |parts| Core::new((machine, machines), parts, publisher).run())?;
        spawn_disk_threads(&mut group, votes, writer, cutter, keeper, config)?;
        spawn_workers(&mut group, parts.mailboxes.workers.count)?;

        let backend = (hooks.backend)(Arc::new(NodeBackend(parts.clone())), &committee, me);
        runtime.spawn(ports.api.serve(backend, std::future::pending()));
        let admin_runtime = reports::serve(ports.admin, config, &parts)?;
        log_start(config, &parts);
        Ok((Self { group, runtime, admin_runtime, parts }, made))
    }

    /// C12: sends new transfers elsewhere, passes the lead on, and hands out the receipts that clients
    /// wait for. It begins when it is first polled, and takes at most [`LONGEST_LEAVING`].
    pub fn drain(&self) -> impl Future<Output = ()> + use<> {
        let parts = self.parts.clone();
        async move {
            parts.mailboxes.tell_core(Input::Stop);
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
        let (synced, archiving) = (self.parts.store.sync(), self.parts.archiving.clone());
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

/// Plans for the newest configuration that it knows. The setting must fit that one or that of
/// genesis: a network that has amended itself beyond our setting still needs us.
fn plan_memory(
    disk: &Arc<dyn Disk>,
    identity: &Identity,
    config: &NodeConfig,
    accounts: usize,
) -> Result<MemoryPlan, NodeError> {
    let secret = identity.keyring.first().storage_secret();
    let stored = Store::newest_handover(disk.clone(), identity.of_folder(), &secret)?;
    let trusted = config.trusted_handovers.as_deref().map(newest_trusted_handover).transpose()?;
    let known = stored
        .iter()
        .map(|it| &it.statement)
        .chain(trusted.iter().flatten().map(|it| &it.statement));
    let founding = identity.founders.configuration();
    let current = known.max_by_key(|it| it.epoch).map_or(founding, |it| &it.configuration);
    let memory = MemoryPlan::fit(config, current, accounts);
    if MemoryPlan::fit(config, founding, accounts).check(founding).is_err() {
        memory.check(current)?;
    }
    Ok(memory)
}

fn machines(config: &NodeConfig, wrap: WrapMachine, newest_version: u32) -> Machines {
    let join_lead = Duration::from_secs(config.snapshots.join_lead_s.into());
    let settings = tidewater_validator::Config { join_lead, ..Default::default() };
    Machines { settings, wrap, newest_version, signer: Contact::Unheard }
}

fn spawn_disk_threads(
    group: &mut ThreadGroup,
    votes: VoteWriter,
    writer: LogWriter,
    mut cutter: Cutter,
    keeper: Keeper,
    config: &NodeConfig,
) -> Result<(), NodeError> {
    group.spawn("votes", |parts| threads::persist_votes(parts, votes))?;
    let cores = config.resources.planned_cores();
    group.spawn_at(Priority::of_log(cores), "log", |parts| threads::write_log(parts, writer))?;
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
    group.spawn_at(Priority::Upkeep, "keeper", |parts| threads::keep(parts, keeper))?;
    for began in [Instant::now(); tidewater_archive::PARALLEL_FILES] {
        group.spawn_at(Priority::Upkeep, "archive", move |parts| threads::archive(parts, began))?;
    }
    group.spawn_at(Priority::Upkeep, "signposts", threads::put_up_signposts)?;
    group.spawn_at(Priority::Bulk, "serve", move |parts| threads::serve(parts, cores))?;
    Ok(())
}

fn spawn_workers(group: &mut ThreadGroup, count: usize) -> Result<(), NodeError> {
    group.spawn("receipts", |parts| parts.admission.hand_out_receipts())?;
    group.spawn("membership", threads::tend_membership)?;
    (0..count).try_for_each(|_| group.spawn_at(Priority::Bulk, "worker", threads::work))
}

fn client_runtime(config: &NodeConfig) -> std::io::Result<Runtime> {
    let cores = config.resources.planned_cores().ceil() as usize;
    let (api_threads, started) = ((cores / 4).clamp(1, 4), AtomicUsize::new(0));
    let name = move || if started.fetch_add(1, Relaxed) < api_threads { "api" } else { "read" };
    Builder::new_multi_thread()
        .thread_name_fn(move || name().into())
        .on_thread_start(|| {
            if std::thread::current().name() == Some("read") {
                Priority::Bulk.assume();
            }
        })
        .worker_threads(api_threads)
        // Each client's quota bounds its reads. A common limit would make one wait for another.
        .max_blocking_threads(usize::from(u16::MAX))
        // A thread that ended would take its time out of the CPU metrics.
        .thread_keep_alive(Duration::from_secs(365 * 24 * 3600))
        .enable_all()
        .build()
}

pub(crate) fn open_store(
    disk: Arc<dyn Disk>,
    identity: &Identity,
    config: &NodeConfig,
    cache_bytes: usize,
) -> Result<Store, NodeError> {
    let keys = identity.keyring.first();
    let secret = keys.storage_secret();
    let max_scrub_age = Duration::from_secs(config.scrub.max_age_s.get().into());
    /// These keep any disk busy, and each holds up to a segment.
    const MOST_START_THREADS: f64 = 16.0;
    // Half of them are waiting for the disk at any moment.
    let start_threads =
        (2.0 * config.resources.planned_cores()).ceil().min(MOST_START_THREADS) as usize;
    let options = Options {
        cache_bytes,
        secret,
        max_scrub_age,
        start_threads,
        ..config.archive.store_options()
    };
    let store = Store::open(disk, identity.of_folder(), options)?;
    tracing::info!(recovery = ?store.recovery(), "opened the data folder");
    if let Some(path) = &config.trusted_handovers {
        store_trusted_handovers(path, identity, &store)?;
    }
    Ok(store)
}

#[cfg(test)]
mod tests;
