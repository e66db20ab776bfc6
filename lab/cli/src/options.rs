//! The options that several commands share.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, value_parser};
use tidewater_bench::{Layout, Load, Report, Shard};
use tidewater_protocol::{AddedParameter, Parameters};
use tidewater_scenario::{Banks, Burst, FaultPlan, HotSpot, HotWallets, Wan, Waves, Workload};

use crate::Verdict;

/// The network to make.
#[derive(Args)]
pub struct NetworkOptions {
    /// The size of the committee
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=1024))]
    pub validators: u16,
    /// How many wallets open with 1,000,000,000
    #[arg(long, value_name = "W", default_value_t = 4_000_000)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub wallets: u32,
    /// Start with so many more accounts, opened by credits. Half of all payments go to those
    #[arg(long, value_name = "ACCOUNTS", default_value_t = 0)]
    #[arg(value_parser = value_parser!(u32).range(..=1_900_000_000))]
    pub aged: u32,
    /// Decides keys, traffic and "random" victims
    #[arg(long, value_name = "K", default_value_t = 1)]
    pub seed: u64,
    /// Give each validator the lowest `resources.memory_mib` that it accepts
    #[arg(long)]
    pub least_memory: bool,
    /// Regions and the round trips between them, as in networks/kelpline-wan.toml
    #[arg(long, value_name = "FILE")]
    wan: Option<PathBuf>,
    /// Choose the intervals in genesis for validators with this many cores each [default: an even
    /// share of this machine's, or 4 on several hosts]
    #[arg(long, value_name = "CORES")]
    cores_per_validator: Option<f64>,
    /// Each author's rate cap, in megabytes a second [default: its share of a generous total]
    #[arg(long, value_name = "MB", value_parser = value_parser!(u64).range(1..=10_000))]
    author_rate_mb: Option<u64>,
    #[command(flatten)]
    intervals: IntervalOptions,
}

/// Intervals to put in genesis.
#[derive(Args)]
pub struct IntervalOptions {
    /// The time between one validator's batches
    #[arg(long, value_name = "MS", value_parser = value_parser!(u32).range(1..=2_000))]
    batch_interval_ms: Option<u32>,
    /// The least time between blocks
    #[arg(long, value_name = "MS", value_parser = value_parser!(u32).range(1..=2_000))]
    block_interval_ms: Option<u32>,
    /// The longest time between two cuts of the log
    #[arg(long, value_name = "MS", value_parser = value_parser!(u64).range(1..=480_000))]
    cut_interval_ms: Option<u64>,
}

impl IntervalOptions {
    pub fn apply(&self, parameters: &mut Parameters) {
        let Parameters { batch_interval_ms, block_interval_ms, .. } = parameters;
        *batch_interval_ms = self.batch_interval_ms.unwrap_or(*batch_interval_ms);
        *block_interval_ms = self.block_interval_ms.unwrap_or(*block_interval_ms);
        if let Some(interval_ms) = self.cut_interval_ms {
            *parameters = parameters.clone().with(AddedParameter::CutIntervalMs, interval_ms);
        }
    }
}

impl NetworkOptions {
    /// The limits in genesis, for validators that have `cores` each unless an option says otherwise.
    pub fn parameters(&self, cores: f64) -> Parameters {
        let cores = self.cores_per_validator.unwrap_or(cores);
        let mut parameters = Parameters::for_machines(self.validators.into(), cores);
        self.intervals.apply(&mut parameters);
        if let Some(rate_mb) = self.author_rate_mb {
            parameters.author_rate_bytes_per_s = rate_mb * 1_000_000;
            parameters.author_window_bytes = 6 * parameters.author_rate_bytes_per_s;
        }
        parameters
    }

    /// Each validator's even share of this machine, or of a list of its CPUs such as `0-3,8`.
    pub fn share_of_cores(&self, cpus: Option<&str>) -> Result<f64> {
        let count = |part: &str| -> Result<usize> {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            Ok((first.parse::<usize>()?..=last.parse()?).count())
        };
        let cores = match cpus {
            Some(list) => list.split(',').map(count).sum::<Result<_>>().context("in the CPUs")?,
            None => std::thread::available_parallelism()?.get(),
        };
        Ok(cores as f64 / f64::from(self.validators))
    }

    pub fn wan(&self) -> Result<Option<Wan>> {
        let load = |path: &Path| Wan::load(path).with_context(|| format!("in {}", path.display()));
        self.wan.as_deref().map(load).transpose()
    }
}

/// How the traffic is uneven.
#[derive(Args)]
pub struct ShapeOptions {
    /// Let this share of all traffic enter at one validator or a few, such as 0:0.25 or 0-3:0.8
    #[arg(long, value_name = "VALIDATOR:SHARE")]
    hot_spot: Option<HotSpot>,
    /// Make a few wallets this share of the senders and of the payees, such as 2:0.5
    #[arg(long, value_name = "COUNT:SHARE")]
    hot_wallets: Option<HotWallets>,
    /// Give the validators banks of very unequal size, the largest with this share, such as 0.25
    #[arg(long, value_name = "SHARE", conflicts_with = "hot_spot")]
    banks: Option<Banks>,
    /// Send every first attempt to the client's own validator, as `via` in a trace does
    #[arg(long)]
    via: bool,
    /// Make this share of the traffic payments of dollars for pesos through a provider, such as 0.2
    #[arg(long, value_name = "SHARE", value_parser = share)]
    multi_leg: Option<f64>,
    /// Let this share of the traffic claim its references in books, such as 0.5. Some claims are repeated
    #[arg(long, value_name = "SHARE", value_parser = share)]
    books: Option<f64>,
    /// Multiply the rate for a while, such as 15:1:3. May be repeated
    #[arg(long, value_name = "AT_S:FOR_S:FACTOR")]
    burst: Vec<Burst>,
    /// Let the rate swing by this part of its mean, such as 8:0.5
    #[arg(long, value_name = "PERIOD_S:DEPTH")]
    waves: Option<Waves>,
    /// Leave this many seconds out of rates and latencies. 0 measures the step from idle [default: 5]
    #[arg(long, value_name = "S")]
    warm_up: Option<u32>,
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|it| (0.0..=1.0).contains(it)).ok_or("a share is from 0 to 1")
}

impl ShapeOptions {
    /// Changes only what was asked for.
    pub fn apply(&self, workload: &mut Workload) {
        workload.hot_spot = self.hot_spot.or(workload.hot_spot);
        workload.hot_wallets = self.hot_wallets.or(workload.hot_wallets);
        workload.banks = self.banks.or(workload.banks);
        workload.is_via_home |= self.via;
        workload.multi_leg_share = self.multi_leg.unwrap_or(workload.multi_leg_share);
        workload.books_share = self.books.unwrap_or(workload.books_share);
        workload.bursts.extend(&self.burst);
        workload.waves = self.waves.or(workload.waves);
        workload.warm_up_s = self.warm_up.map_or(workload.warm_up_s, f64::from);
    }
}

/// The traffic to send, and what goes wrong meanwhile.
#[derive(Args)]
pub struct LoadOptions {
    /// Transfers a second, from all clients together
    #[arg(long, value_name = "R", required_unless_present = "trace")]
    rate: Option<f64>,
    /// For how long to send. This includes the warm-up
    #[arg(long, value_name = "S", required_unless_present = "trace")]
    seconds: Option<f64>,
    /// Send every row of this CSV at its time, whatever --rate and --seconds say
    #[arg(long, value_name = "FILE", conflicts_with_all = ["hot_spot", "hot_wallets", "banks", "via", "multi_leg", "books", "burst", "waves"])]
    trace: Option<PathBuf>,
    #[command(flatten)]
    shape: ShapeOptions,
    /// How long after its send time a transfer's deadline is. Over 58 serves only while the ledger's
    /// time is ahead, as after an accepted loss
    #[arg(long, value_name = "S", default_value_t = 50, value_parser = value_parser!(u64).range(1..=660))]
    deadline_s: u64,
    /// The faults to inject; see faults/
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
}

impl LoadOptions {
    pub fn load(&self, validators: usize, wallets: u32, seed: u64) -> Result<Load> {
        let mut workload =
            Workload::new(self.rate.unwrap_or(0.0), self.seconds.unwrap_or(0.0), wallets, seed);
        self.shape.apply(&mut workload);
        Ok(Load {
            workload,
            trace: self.trace.clone(),
            lifetime: Duration::from_secs(self.deadline_s),
            faults: faults(self.faults.as_deref(), validators)?,
            outside_faults: FaultPlan::default(),
            start_us: None,
            clients: None,
        })
    }
}

/// Which part of which run.
#[derive(Args)]
pub struct ShardOptions {
    /// The run's folder on this host
    #[arg(long)]
    pub dir: PathBuf,
    /// This host's place in the list of hosts, from 0, and the length of the list
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    pub shard: Shard,
}

impl ShardOptions {
    pub fn layout(&self) -> Result<Layout> {
        Layout::open(&self.dir)
    }
}

/// Where a report goes, besides the terminal.
#[derive(Args)]
pub struct ReportOptions {
    /// Write the full report here
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

impl ReportOptions {
    pub fn deliver(&self, report: &Report) -> Result<Verdict> {
        print!("{report}");
        if let Some(path) = &self.json {
            std::fs::write(path, serde_json::to_string_pretty(report)? + "\n")
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(if report.violations.is_empty() { Verdict::Held } else { Verdict::Broken })
    }
}

pub fn faults(path: Option<&Path>, validators: usize) -> Result<FaultPlan> {
    let load = |path: &Path| {
        FaultPlan::load(path, validators).with_context(|| format!("in {}", path.display()))
    };
    Ok(path.map(load).transpose()?.unwrap_or_default())
}
