//! Brings a local network that an earlier build made to this protocol version.

use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, ensure};
use tidewater_node::{Network, NodeConfig, set_up_signer};
use tidewater_protocol::{Genesis, Rules, ValidatorIndex, WalletKey};
use tidewater_upgrade::{OldFolder, end_old_protocol, prepare_first_start};

use crate::commands::upgrade::progress;
use crate::output::Output;
use crate::{files, wallet_file};

pub fn run(folder: &Path, output: Output) -> anyhow::Result<()> {
    // If it is too old, its genesis is not understood either, but its data names the format.
    let first = Network::config_path(folder, ValidatorIndex(0));
    OldFolder::open(&first.with_file_name(NodeConfig::default().data))?;
    let genesis = files::read_json::<Genesis>(&Network::genesis_path(folder), "a genesis");
    if !genesis.is_ok_and(|genesis| !Rules::of(genesis.version).live) {
        return Ok(());
    }
    let _lock = super::folder::lock(folder)?;
    let paths = settings_of_members(folder)?;
    let configs = paths.iter().map(|it| NodeConfig::read(it)).collect::<Result<Vec<_>, _>>()?;
    ensure!(
        configs.iter().any(|config| config.data.read_dir().is_ok_and(|mut it| it.next().is_some())),
        "{} holds the genesis of an earlier build, and no ledger; delete it to start afresh",
        folder.display()
    );
    let old = configs.iter().map(|it| OldFolder::open(&it.data)).collect::<Result<Vec<_>, _>>()?;
    if old.iter().all(Option::is_none) {
        return Ok(());
    }

    let aside = OldFolder::ASIDE;
    output.say(format!("Upgrading the network. Its old files are kept in data/{aside}.\n"))?;
    let (keys, mut progress) = (governance_keys(folder)?, progress(output));
    end_old_protocol(&configs, &keys, SystemTime::now().into(), &mut progress)
        .context("cannot upgrade the network, whose old files are unchanged")?;
    for (path, config) in paths.iter().zip(configs) {
        if config.signer.is_none() {
            let home = path.parent().and_then(Path::file_name).unwrap_or_default();
            let name = home.to_string_lossy().replace("validator-", "");
            set_up_signer(path, &folder.join(format!("signer-{name}")), None)?;
        }
        prepare_first_start(&NodeConfig::read(path)?, &mut progress)?;
    }
    Ok(())
}

/// Those that lie in the members' folders, and not in an HSM.
pub fn governance_keys(folder: &Path) -> anyhow::Result<Vec<WalletKey>> {
    let settings = settings_of_members(folder)?;
    let paths = settings.iter().map(|path| path.with_file_name(Network::GOVERNANCE_KEY_FILE));
    let present = paths.filter(|path| path.exists());
    present.filter_map(|path| wallet_file::read_secret(&path).transpose()).collect()
}

/// Members that were admitted later count too, if their folders are beside the founders'.
fn settings_of_members(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = folder.read_dir()?.map(|entry| Ok(entry?.path().join("node.toml")));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.exists());
    paths.sort();
    Ok(paths)
}
