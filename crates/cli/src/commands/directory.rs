//! `tidewater directory`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow, ensure};
use clap::Args;
use serde_json::json;

use super::pass::LONGEST_LIFETIME;
use crate::connection::GenesisFile;
use crate::output::{Ending, Output};
use crate::{files, wallet_file};

#[derive(Args)]
pub struct Directory {
    /// A JSON list in which each firm has its `bic`, `wallet`, `url` and `keys`.
    firms: PathBuf,
    /// The publisher's key file. It needs no account.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The file to write. It may replace an earlier directory.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// How long it is valid. The most is a year.
    #[arg(long, default_value = "30d", value_name = "TIME", value_parser = tidewater_protocol::parse_duration)]
    valid_for: Duration,
    #[command(flatten)]
    genesis: GenesisFile,
}

impl Directory {
    pub fn run(self, output: Output) -> anyhow::Result<Ending> {
        use tidewater_connector::Directory;
        ensure!(self.valid_for <= LONGEST_LIFETIME, "a directory can be valid for a year at most");
        let (text, name) = (files::read(&self.firms)?, self.firms.display());
        let firms = serde_json::from_str(text.trim_start_matches('\u{feff}'));
        let firms = firms.with_context(|| format!("{name} is not a list of firms"))?;
        let directory = Directory::new(firms, SystemTime::now() + self.valid_for);
        let directory = directory.map_err(|why| anyhow!("{name}: {why}"))?;
        let key = wallet_file::read(&self.key)?.key;
        let text =
            serde_json::to_string_pretty(&directory.sign(self.genesis.read()?.network(), &key)?)?;
        files::replace(&self.out, &text, |old| serde_json::from_str::<Directory>(old).is_ok())?;
        let advice = format!("Connectors take it with --directory-publisher {}", key.id());
        output.show(&json!({ "publisher": key.id() }), advice)?;
        Ok(Ending::Success)
    }
}
