//! The steps of `bench` as commands of their own, for a run on many hosts.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use tidewater_bench::process::{self, Launcher};
use tidewater_bench::{Layout, Report, Site, Summary, files};
use tidewater_protocol::Parameters;
use tidewater_scenario::Wan;

use crate::Verdict;
use crate::options::{self, LoadOptions, NetworkOptions, ReportOptions, ShardOptions};

/// Write this host's part of a network. The same options give the same network on every host
#[derive(Args)]
pub struct Prepare {
    #[command(flatten)]
    part: ShardOptions,
    /// The hosts' names or addresses. Validators are dealt to them in order
    #[arg(long, required = true, value_delimiter = ',')]
    hosts: Vec<String>,
    /// Each validator on a host takes the next 8 ports from here on
    #[arg(long, default_value_t = 7400)]
    first_port: u16,
    #[command(flatten)]
    network: NetworkOptions,
    /// The faults that `load` will inject, so that their victims get the hooks for it
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// Have validators and clients note when they pass each phase, for scripts/phases
    #[arg(long)]
    moments: bool,
}

impl Prepare {
    pub fn run(self) -> Result<()> {
        let NetworkOptions { wallets, seed, .. } = self.network;
        let validators = self.network.validators.into();
        let faults = options::faults(self.faults.as_deref(), validators)?;
        fs::create_dir_all(&self.part.dir)?;
        // Hosts may differ, and each must write the same genesis.
        let is_one_host = self.hosts.iter().all(|host| *host == self.hosts[0]);
        let cores =
            if is_one_host { self.network.share_of_cores(None)? } else { Parameters::USUAL_CORES };
        let layout = Layout {
            folder: self.part.dir.canonicalize()?,
            seed,
            wallets,
            aged_accounts: self.network.aged,
            has_least_memory: self.network.least_memory,
            sites: Site::spread(&self.hosts, validators, self.first_port)?,
            newcomers: 0,
            has_changes: faults.has_changes(),
            placement: self.network.wan()?.unwrap_or_else(Wan::local).place(validators),
            relayed: false,
            hooked: tidewater_bench::needs_hooks(&faults, validators, seed),
            may_lose_power: false,
            extras: Vec::new(),
        };
        if self.moments {
            fs::create_dir_all(layout.moments_folder())?;
        }
        tidewater_bench::prepare(&layout, self.network.parameters(cores), self.part.shard)
    }
}

/// Start those of this host's validators that are not running, in the background
#[derive(Args)]
pub struct Start {
    #[command(flatten)]
    part: ShardOptions,
    /// Return only when they have caught up, which takes a quorum of all hosts
    #[arg(long)]
    wait: bool,
}

impl Start {
    pub async fn run(self) -> Result<()> {
        let layout = self.part.layout()?;
        tidewater_bench::start(&layout, self.part.shard, &launcher()?)?;
        if self.wait {
            tidewater_bench::await_ready(&layout, self.part.shard).await?;
        }
        Ok(())
    }
}

/// Send this host's shard of the load, inject its faults, and measure its validators
#[derive(Args)]
pub struct Load {
    #[command(flatten)]
    part: ShardOptions,
    /// When all shards start, in seconds since the Unix epoch. Leave a few seconds to get ready
    #[arg(long, value_name = "UNIX_S")]
    start_at: f64,
    #[command(flatten)]
    load: LoadOptions,
    /// Faults that you cause yourself, so that the check knows what they excuse
    #[arg(long, value_name = "FILE")]
    outside_faults: Option<PathBuf>,
    /// Play the clients of these validators, in place of this host's own
    #[arg(long, value_name = "VALIDATORS", value_delimiter = ',', num_args = 0..)]
    clients: Option<Vec<u16>>,
}

impl Load {
    pub async fn run(self) -> Result<()> {
        let layout = self.part.layout()?;
        let load = tidewater_bench::Load {
            outside_faults: options::faults(self.outside_faults.as_deref(), layout.validators())?,
            start_us: Some((self.start_at * 1e6) as u64),
            clients: self.clients,
            ..self.load.load(layout.validators(), layout.wallets, layout.seed)?
        };
        load.check(layout.validators())?;
        tidewater_bench::load(&layout, self.part.shard, &load, &launcher()?).await
    }
}

/// After `load` has ended on every host: read the logs back, judge them, and write a summary
#[derive(Args)]
pub struct Check {
    #[command(flatten)]
    part: ShardOptions,
    /// Where the summary goes. It is a few hundred kilobytes
    #[arg(long, value_name = "FILE")]
    summary: PathBuf,
    /// Also wait for the final outcome of every transfer that got no receipt in time
    #[arg(long)]
    resolve: bool,
    /// The members have accepted a loss, so a loss block is no violation
    #[arg(long)]
    accepted_loss: bool,
}

impl Check {
    pub async fn run(self) -> Result<Verdict> {
        let (layout, shard) = (self.part.layout()?, self.part.shard);
        let summary =
            tidewater_bench::check(&layout, shard, self.resolve, self.accepted_loss).await?;
        files::write_json(&self.summary, &summary)?;
        summary.violations().iter().for_each(|violation| println!("{violation}"));
        Ok(if summary.violations().is_empty() { Verdict::Held } else { Verdict::Broken })
    }
}

/// Merge the summaries of all shards into the report, and compare their logs
#[derive(Args)]
pub struct Merge {
    /// What `check` wrote on each host
    #[arg(required = true)]
    summaries: Vec<PathBuf>,
    #[command(flatten)]
    report: ReportOptions,
}

impl Merge {
    pub fn run(self) -> Result<Verdict> {
        let mut all: Summary = files::read_json(&self.summaries[0])?;
        for path in &self.summaries[1..] {
            all.merge(files::read_json(path)?).with_context(|| format!("at {}", path.display()))?;
        }
        self.report.deliver(&Report::new(&all)?)
    }
}

/// Kill all that was started on this host. The folder stays
#[derive(Args)]
pub struct Stop {
    /// The run's folder on this host
    #[arg(long)]
    dir: PathBuf,
}

impl Stop {
    pub async fn run(self) -> Result<()> {
        println!("{} stopped", process::stop_all(&Layout::open(&self.dir)?).await?);
        Ok(())
    }
}

/// Print the order in which validators would lead from now on
#[derive(Args)]
pub struct Leaders {
    /// The run's folder on this host
    #[arg(long)]
    dir: PathBuf,
}

impl Leaders {
    pub async fn run(self) -> Result<()> {
        println!("{:?}", tidewater_bench::next_leaders(&Layout::open(&self.dir)?, &[]).await?);
        Ok(())
    }
}

/// For scripts/bench/old-reads: read old history, and print how many records came in how many seconds
#[derive(Args)]
pub struct Read {
    #[arg(long)]
    dir: PathBuf,
    kind: String,
    #[arg(long, default_value_t = u64::MAX)]
    most: u64,
}

impl Read {
    pub async fn run(self) -> Result<()> {
        let layout = Layout::open(&self.dir)?;
        let (count, seconds) = tidewater_bench::read_old(&layout, &self.kind, self.most).await?;
        println!("[{count}, {seconds}]");
        Ok(())
    }
}

fn launcher() -> Result<Launcher> {
    Ok(Launcher { program: std::env::current_exe()?, tethered: false, validator_cpus: None })
}
