//! From the files to a validator that votes, and then to one that has its ledger.
//!
//! A start first takes its disk to be sound. It reads no closed segment, and loads the ledger while it votes, so that
//! a quorum waits for neither (W5). If the ledger cannot be loaded, it stops, and starts again thoroughly.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tidewater_api::Backend;
use tidewater_protocol::Epochs;
use tidewater_replica::{Cutter, Keeper, Loader, Replica};
use tidewater_scheduler::Priority;
use tidewater_storage::{Disk, Folder, Options, Store};
use tidewater_validator::Contact;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

use super::spawn_voting_threads;
use crate::archiving::Archiving;
use crate::clients::admission::AdmissionDriver;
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
use crate::{
    Custody, Hooks, MemoryPlan, NodeConfig, NodeError, SteadyClock, WallClock, Wrap, WrapLedger,
    WrapMachine, reports,
};

/// A validator that stores, vouches and votes. It executes nothing yet, and answers no client.
pub(super) struct Voter {
    // Dropped first, as in a `Node`.
    pub group: ThreadGroup,
    pub api: tidewater_api::Server,
    pub admin: TcpListener,
    pub runtime: Runtime,
    pub parts: Arc<Parts>,
    pub cutter: Cutter,
    pub keeper: Keeper,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Manner {
    Quick,
    /// It reads the whole write log, and loads a ledger before it connects.
    Thorough,
}

/// What outlasts an attempt: the [`Hooks`], and the lock on the data folder.
pub(super) struct Start<'a> {
    config: &'a NodeConfig,
    wrap_disk: Option<Wrap<Arc<dyn Disk>>>,
    disk: Option<Arc<dyn Disk>>,
    wrap_machine: Arc<Mutex<WrapMachine>>,
    first_ledger: WrapLedger,
    clocks: (SteadyClock, WallClock),
    newest_version: u32,
    may_lack_signer: bool,
}

impl<'a> Start<'a> {
    /// Gives back the one hook that it has no use for.
    pub fn new(config: &'a NodeConfig, hooks: Hooks) -> (Self, Wrap<Arc<dyn Backend>>) {
        let start = Self {
            config,
            wrap_disk: Some(hooks.disk),
            disk: None,
            wrap_machine: Arc::new(hooks.machine.into()),
            first_ledger: hooks.first_ledger,
            clocks: (hooks.steady_clock, hooks.wall_clock),
            newest_version: hooks.newest_version,
            may_lack_signer: hooks.may_lack_signer,
        };
        (start, hooks.backend)
    }

    /// Returns once the ledger is loaded.
    pub fn recover(&mut self) -> Result<Voter, NodeError> {
        let (voter, loader) = self.join(Manner::Quick)?;
        if loader.map_or(Ok(true), load_behind_the_votes)? {
            return Ok(voter);
        }
        drop(voter);
        self.join(Manner::Thorough).map(|(voter, _)| voter)
    }

    fn join(&mut self, manner: Manner) -> Result<(Voter, Option<Loader>), NodeError> {
        let (config, newest) = (self.config, self.newest_version);
        let (mut identity, mut opening) = Identity::read(config)?;
        opening.wrap = Some(self.first_ledger.clone());
        // The folder's lock comes before the ports, because it tells a second process more.
        let disk = self.lock_folder(&identity)?;
        let custody = Custody::at_start(config, identity.keyring.first(), self.may_lack_signer)?;
        let memory = plan_memory(&disk, &identity, config, opening.count)?;
        let runtime = client_runtime(config).map_err(NodeError::System)?;
        let mailboxes = Arc::new(Mailboxes::new(config.resources.planned_cores()));
        let ports = runtime.block_on(Ports::bind(config, &memory.sizes, &mailboxes))?;

        let store = open_in(manner, disk.clone(), &identity, config, memory.sizes.cache_bytes)?;
        let archiving = Archiving::for_a_start(&config.archive, &identity, &store)?;
        let (loss, recall) = identity.recall_loss(config, &store, &*archiving.objects, &custody)?;
        let (undone, is_quick) = (identity.undone(Some(&loss)), !store.options().reads_whole_log);
        let recover = || archiving.recover(&identity, &opening, undone, is_quick);
        let (Replica { mut restored, votes, writer, executor, reader, cutter, keeper }, loader) =
            reports::telling_of_a_replay(&ports.admin, &archiving.history, recover)?;
        identity.go_by(loss, config, &store, &*archiving.objects)?;
        let seat = Arc::new(identity.seat_in(reader.epochs()));
        let (guests, metrics) = (guests_of(&seat, &reader).len(), Arc::default());
        let evidence = EvidenceLocker::open(disk, &seat.committee).map_err(NodeError::System)?;
        let clock = Clock::new(self.clocks.clone(), &restored, &seat, config.confirmed_date);
        let clock = Arc::new(clock);
        let turn = TurnFile::open(&config.data, clock.now().ledger)?;
        restored.carryover.hold_turn_until(turn.ends_at().map(|it| clock.now().uptime_at(it)));
        let mut machines = self.machines();
        let memory = memory.for_epoch(&seat.epochs, guests, restored.executed_timestamp);
        let machine = machines.make(&seat, &memory, restored, clock.now());

        let signer = Signer::connect(custody, recall, &seat, &config.data, &mailboxes, &metrics)?;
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
            patience: Mutex::default(),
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
        // After an error this goes before the group, whose core may be waiting for it.
        let pending = loader;
        group.spawn("core", |parts| Core::new((machine, machines), parts, publisher).run())?;
        spawn_voting_threads(&mut group, (votes, writer), parts.mailboxes.workers.count, config)?;
        let (api, admin) = (ports.api, ports.admin);
        Ok((Voter { group, api, admin, runtime, parts, cutter, keeper }, pending))
    }

    fn lock_folder(&mut self, identity: &Identity) -> Result<Arc<dyn Disk>, NodeError> {
        if let Some(wrap) = self.wrap_disk.take() {
            let founding = identity.seat_in(Epochs::new(identity.founders.clone()));
            let folder = Arc::new(Folder::open(&self.config.data)?);
            self.disk = Some(wrap(folder, &founding.committee, founding.me()));
        }
        Ok(self.disk.clone().expect("the first attempt has locked it"))
    }

    fn machines(&self) -> Machines {
        let join_lead = Duration::from_secs(self.config.snapshots.join_lead_s.into());
        let wrap = self.wrap_machine.clone();
        Machines {
            settings: tidewater_validator::Config { join_lead, ..Default::default() },
            wrap: Box::new(move |machine, committee, me| wrap.lock()(machine, committee, me)),
            newest_version: self.newest_version,
            signer: Contact::Unheard,
        }
    }
}

/// Says whether it could. The load takes every core, so it must give way to the votes.
fn load_behind_the_votes(loader: Loader) -> Result<bool, NodeError> {
    tracing::info!("voting, and loading the ledger");
    let load = || {
        Priority::Bulk.assume();
        loader.load()
    };
    let loading = thread::Builder::new().name("load".into()).spawn(load);
    loading.map_err(NodeError::System)?.join().map_err(|_| NodeError::Panicked("load"))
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

/// Reads the whole write log, so that all damage is known.
pub(crate) fn open_store(
    disk: Arc<dyn Disk>,
    identity: &Identity,
    config: &NodeConfig,
    cache_bytes: usize,
) -> Result<Store, NodeError> {
    open_in(Manner::Thorough, disk, identity, config, cache_bytes)
}

fn open_in(
    manner: Manner,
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
        reads_whole_log: manner == Manner::Thorough,
        ..config.archive.store_options()
    };
    let mut store = Store::open(disk.clone(), identity.of_folder(), options.clone())?;
    // With no peer to turn to, a start must know what to take from its archive.
    if manner == Manner::Quick && !Replica::may_turn_to_peers(&store, &identity.founders) {
        let options = Options { reads_whole_log: true, ..options };
        store = Store::open(disk, identity.of_folder(), options)?;
    }
    tracing::info!(recovery = ?store.recovery(), "opened the data folder");
    if let Some(path) = &config.trusted_handovers {
        store_trusted_handovers(path, identity, &store)?;
    }
    Ok(store)
}
