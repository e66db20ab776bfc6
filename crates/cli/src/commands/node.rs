//! `tidewater node`.

use std::path::PathBuf;
use std::{io, process, thread};

use clap::Args;
use tidewater_node::{Hooks, NodeConfig};

use crate::output::Ending;

#[derive(Args)]
pub struct Node {
    /// The validator's settings.
    #[arg(long, env = "TIDEWATER_CONFIG", default_value = "node.toml", value_name = "FILE")]
    config: PathBuf,
    /// Exit when standard input closes, so as not to outlive the program that started it.
    #[arg(long)]
    exit_with_stdin: bool,
}

impl Node {
    pub fn run(self) -> anyhow::Result<Ending> {
        let config = NodeConfig::read(&self.config)?;
        if self.exit_with_stdin {
            thread::spawn(|| {
                let _ = io::copy(&mut io::stdin(), &mut io::sink());
                // Nothing is promised before it is on disk, so any moment will do.
                process::exit(0);
            });
        }
        tidewater_node::run(&config, Hooks::default())?;
        Ok(Ending::Success)
    }
}
