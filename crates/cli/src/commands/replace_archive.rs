//! `tidewater replace-archive`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Args;
use serde_json::json;
use tidewater_archive::MARKER;
use tidewater_node::NodeConfig;
use tidewater_storage::{Folder, Identity};

use crate::output::{Ending, Output};

#[derive(Args)]
pub struct ReplaceArchive {
    /// The settings of the validator, which must be stopped.
    #[arg(long, env = "TIDEWATER_CONFIG", default_value = "node.toml", value_name = "FILE")]
    config: PathBuf,
}

impl ReplaceArchive {
    pub fn run(self, output: Output) -> anyhow::Result<Ending> {
        let NodeConfig { data, archive, .. } = NodeConfig::read(&self.config)?;
        ensure!(data.is_dir(), "there is no folder {}", data.display());
        let folder = Folder::open(&data)?;
        Identity::of(&folder)?
            .with_context(|| format!("{} is not a data folder", data.display()))?;
        ensure!(
            archive.mark_if_allowed()?,
            "check that the new archive's disk is mounted, and create the file {}/{MARKER}",
            archive.location
        );
        let text = "At its next start the validator uses the archive that it finds. It checks all \
                    history, and fetches from its peers what is lacking.";
        output.done(&json!({ "status": "replaced" }), text)
    }
}
