//! A whole run on one machine.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use tidewater_protocol::Parameters;
use tidewater_scenario::{FaultKind, Wan};
use tokio::signal::unix::{SignalKind, signal};

use crate::process::{self, Launcher};
use crate::{Extra, Layout, Load, Report, Shard, Site, needs_hooks, needs_relays, network, relay};

/// What to run.
#[derive(Clone, Debug)]
pub struct Bench {
    /// The size of the committee.
    pub validators: usize,
    /// The limits and intervals in genesis.
    pub parameters: Parameters,
    /// The delays between them. Without it, and without faults of the network, nothing is relayed.
    pub wan: Option<Wan>,
    /// See [`Layout::aged_accounts`].
    pub aged_accounts: u32,
    /// See [`Layout::has_least_memory`].
    pub has_least_memory: bool,
    /// The traffic and the faults.
    pub load: Load,
    /// What runs beside the main job.
    pub extras: Vec<Extra>,
    /// Where the run makes its own folder.
    pub parent_folder: PathBuf,
    /// Whether that folder is left behind, with the validators' logs and data.
    pub keep: bool,
    /// The `tidewater-lab` program.
    pub program: PathBuf,
    /// See [`Launcher::validator_cpus`].
    pub validator_cpus: Option<String>,
}

/// Prepares, starts, loads and checks a network. However it ends, it leaves no process behind.
pub async fn bench(bench: &Bench) -> Result<Report> {
    let Load { workload, faults, .. } = &bench.load;
    bench.load.check(bench.validators)?;
    bench.load.check_trace(bench.validators)?;
    let bears_faults = |it: &Extra| *it == Extra::Holds || Extra::FLOODS.contains(it);
    if !faults.faults.is_empty() && !bench.extras.iter().all(bears_faults) {
        bail!("of --with, only holds and the floods can be combined with --faults");
    }
    fs::create_dir_all(&bench.parent_folder)?;
    let mut builder = tempfile::Builder::new();
    let folder = builder.prefix("tidewater-lab-").disable_cleanup(bench.keep);
    let folder = folder.tempdir_in(&bench.parent_folder).context("cannot make the run's folder")?;
    let newcomers = faults.newcomer_count(bench.validators);
    let layout = Layout {
        folder: folder.path().canonicalize()?,
        seed: workload.seed,
        wallets: workload.wallets,
        aged_accounts: bench.aged_accounts,
        has_least_memory: bench.has_least_memory,
        sites: Site::on_loopback(bench.validators + newcomers)?,
        newcomers,
        has_changes: faults.has_changes(),
        placement: bench.wan.clone().unwrap_or_else(Wan::local).place(bench.validators + newcomers),
        relayed: bench.wan.is_some() || needs_relays(faults),
        hooked: needs_hooks(faults, bench.validators, workload.seed),
        may_lose_power: faults.faults.iter().any(|fault| fault.kind == FaultKind::PowerLoss),
        extras: bench.extras.clone(),
    };
    if bench.keep {
        eprintln!("{:<12}{}", "folder", layout.folder.display());
    }
    let report = tokio::select! {
        // First, so that the signals are caught before there is anything to clean up.
        biased;
        interrupted = interruption() => interrupted,
        report = run(bench, &layout) => report,
    };
    process::stop_all(&layout).await?;
    report
}

async fn run(bench: &Bench, layout: &Layout) -> Result<Report> {
    let Bench { program, validator_cpus, .. } = bench.clone();
    let launcher = Launcher { program, tethered: true, validator_cpus };
    network::prepare(layout, bench.parameters.clone(), Shard::WHOLE)?;
    relay::processes(layout).try_for_each(|first| launcher.relay(layout, first))?;
    let steps = async {
        network::start(layout, Shard::WHOLE, &launcher)?;
        network::await_ready(layout, Shard::WHOLE).await?;
        crate::load(layout, Shard::WHOLE, &bench.load, &launcher).await?;
        Report::new(&crate::check(layout, Shard::WHOLE, false, false).await?)
    };
    tokio::select! {
        report = steps => report,
        loss = relay::first_loss(layout) => Err(loss),
    }
}

async fn interruption() -> Result<Report> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        _ = interrupt.recv() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
    }
}
