//! `tidewater-lab bench`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;

use crate::Verdict;
use crate::options::{LoadOptions, NetworkOptions, ReportOptions};

/// Run real validators on this machine under load and faults, and check every answer
#[derive(Args)]
#[command(after_help = "Example:\n  tidewater-lab bench --validators 4 --rate 20000 --seconds 20")]
pub struct Bench {
    #[command(flatten)]
    network: NetworkOptions,
    #[command(flatten)]
    load: LoadOptions,
    /// Turn these on at every validator, to see what they cost
    #[arg(long, value_name = "EXTRAS", value_delimiter = ',')]
    with: Vec<tidewater_bench::Extra>,
    /// The validators' data goes in a new folder under this one [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Leave that folder behind, with the validators' logs
    #[arg(long)]
    keep: bool,
    /// Run the validators only on these CPUs, such as 0-3, so that the clients can have others
    #[arg(long, value_name = "LIST")]
    validator_cpus: Option<String>,
    #[command(flatten)]
    report: ReportOptions,
}

impl Bench {
    pub async fn run(self) -> Result<Verdict> {
        let cores = self.network.share_of_cores(self.validator_cpus.as_deref())?;
        let bench = tidewater_bench::Bench {
            validators: self.network.validators.into(),
            parameters: self.network.parameters(cores),
            wan: self.network.wan()?,
            aged_accounts: self.network.aged,
            has_least_memory: self.network.least_memory,
            load: self.load.load(
                self.network.validators.into(),
                self.network.wallets,
                self.network.seed,
            )?,
            extras: self.with,
            parent_folder: self.dir.unwrap_or_else(std::env::temp_dir),
            keep: self.keep,
            validator_cpus: self.validator_cpus,
            program: std::env::current_exe()?,
        };
        self.report.deliver(&tidewater_bench::bench(&bench).await?)
    }
}
