//! The commands by which the lab starts its own processes.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use tidewater_bench::{Instance, Layout, process};

#[derive(Args)]
struct Helper {
    #[arg(long)]
    dir: PathBuf,
    /// Die with the parent
    #[arg(long)]
    tethered: bool,
}

impl Helper {
    fn enter(&self) -> Result<Layout> {
        if self.tethered {
            process::tether()?;
        }
        Layout::open(&self.dir)
    }
}

/// Become one validator of a run
#[derive(Args)]
pub struct Validator {
    #[command(flatten)]
    helper: Helper,
    #[arg(long)]
    index: u16,
    #[arg(long)]
    twin: bool,
}

impl Validator {
    pub fn run(self) -> Result<()> {
        let instance = Instance { validator: self.index, twin: self.twin };
        tidewater_bench::validator::run(self.helper.enter()?, instance)
    }
}

/// Relay the traffic to some validators of a run
#[derive(Args)]
pub struct Relay {
    #[command(flatten)]
    helper: Helper,
    #[arg(long)]
    first: u16,
}

impl Relay {
    const THREADS: usize = 3;

    pub fn run(self) -> Result<()> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(Self::THREADS).enable_all().build()?;
        runtime.block_on(tidewater_bench::relay::run(self.helper.enter()?, self.first))
    }
}

/// Take CPU time from one validator of a run
#[derive(Args)]
pub struct Throttle {
    #[command(flatten)]
    helper: Helper,
    #[arg(long)]
    index: u16,
}

impl Throttle {
    pub fn run(self) -> Result<()> {
        tidewater_bench::throttle::run(&self.helper.enter()?, self.index)
    }
}
