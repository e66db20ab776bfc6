//! Brings a local network that an earlier build made to this protocol version.

use std::path::Path;

use anyhow::Context;
use tidewater_node::{Network, NodeConfig};
use tidewater_upgrade::OldFolder;

use crate::commands::upgrade::progress;
use crate::output::Output;
use crate::wallet_file;

/// Members that were admitted later count too, if their folders are beside the founders'.
pub fn run(folder: &Path, output: Output) -> anyhow::Result<()> {
    let mut homes =
        folder.read_dir()?.map(|it| Ok(it?.path())).collect::<std::io::Result<Vec<_>>>()?;
    homes.sort();
    let configs: Vec<_> =
        homes.iter().flat_map(|it| NodeConfig::read(&it.join("node.toml"))).collect();
    let mut old = Vec::new();
    for config in &configs {
        old.extend(OldFolder::open(&config.data)?.map(|_| config));
    }
    if old.is_empty() {
        return Ok(());
    }
    output.say("Upgrading the network. Its old files are kept in data/before-upgrade.\n")?;
    let keys = homes.iter().map(|home| home.join(Network::GOVERNANCE_KEY_FILE));
    let keys = keys.filter(|path| path.exists()).map(|path| Ok(wallet_file::read(&path)?.key));
    let keys = keys.collect::<anyhow::Result<Vec<_>>>()?;
    tidewater_upgrade::end_old_protocol(&configs, &keys, &mut progress(output))
        .context("cannot upgrade the network, whose old files are unchanged")?;
    Ok(())
}

/// Its genesis would not be understood either, but its data tells which build to use.
pub fn refuse_too_old(folder: &Path) -> anyhow::Result<()> {
    let first = Network::config_path(folder, tidewater_protocol::ValidatorIndex(0));
    Ok(OldFolder::open(&first.with_file_name(NodeConfig::default().data)).map(drop)?)
}
