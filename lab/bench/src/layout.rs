//! Where everything of one run is: the validators' addresses, and the files under its folder.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tidewater_scenario::Placement;
use tidewater_testkit::claim_ports;

use crate::{Extra, files};

/// One network, as every step of a run sees it. It is kept in `lab.json` in the run's folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    /// The run's folder.
    #[serde(skip)]
    pub folder: PathBuf,
    /// Decides the keys of validators and wallets.
    pub seed: u64,
    /// How many wallets genesis funds.
    pub wallets: u32,
    /// How many more accounts the ledger starts with, as if credits had opened them.
    #[serde(default)]
    pub aged_accounts: u32,
    /// Whether validators get the lowest memory setting that they accept, and not the default.
    #[serde(default)]
    pub has_least_memory: bool,
    /// Where each validator listens: the founders, and then the newcomers.
    pub sites: Vec<Site>,
    /// How many of them are newcomers, which start only when an amendment admits them.
    #[serde(default)]
    pub newcomers: usize,
    /// Whether the run changes the committee, its keys or its rules.
    #[serde(default)]
    pub has_changes: bool,
    /// Which region each validator is in.
    pub placement: Placement,
    /// Whether traffic passes through relays, which delay and disturb it.
    pub relayed: bool,
    /// The validators that run with the lab's hooks, in place of the shipped program.
    pub hooked: BTreeSet<u16>,
    /// Whether those keep unsynced writes from the kernel, so that killing them loses these.
    pub may_lose_power: bool,
    /// What runs beside the main job.
    pub extras: Vec<Extra>,
}

/// A validator's host, and the first of its block of ports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// A name or an IP address.
    pub host: String,
    /// The first of [`Site::PORTS`] ports.
    pub first_port: u16,
}

/// What a validator listens for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// Other validators.
    Peers,
    /// Clients.
    Clients,
    /// Its operator: metrics and health.
    Admin,
}

/// One process that holds a validator's key. An equivocator has two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instance {
    /// Its number, which for a founder is its index in genesis.
    pub validator: u16,
    /// Whether this is the second process with that key.
    pub twin: bool,
}

impl From<u16> for Instance {
    fn from(validator: u16) -> Self {
        Self { validator, twin: false }
    }
}

impl Site {
    /// Three ports for the validator, three for its twin, and two relays.
    pub const PORTS: u16 = 8;

    /// Deals validators to hosts in order, as evenly as they go.
    pub fn spread(hosts: &[String], validators: usize, first_port: u16) -> Result<Vec<Self>> {
        let mut sites = Vec::new();
        for (index, host) in hosts.iter().enumerate() {
            for _ in (Shard { index, count: hosts.len() }).validators(validators) {
                let neighbours = sites.iter().filter(|site: &&Self| site.host == *host).count();
                let first = usize::from(first_port) + neighbours * usize::from(Self::PORTS);
                ensure!(first + usize::from(Self::PORTS) <= 65_536, "{host} runs out of ports");
                sites.push(Self { host: host.clone(), first_port: first as u16 });
            }
        }
        Ok(sites)
    }

    /// Claims free ports on this machine.
    pub fn on_loopback(validators: usize) -> Result<Vec<Self>> {
        let ports = claim_ports(validators * usize::from(Self::PORTS))
            .with_context(|| format!("this machine has no ports for {validators} validators"))?;
        Self::spread(&[Ipv4Addr::LOCALHOST.to_string()], validators, ports.start)
    }
}

/// One host's part of a run, written `INDEX/COUNT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shard {
    /// Which one, from 0.
    pub index: usize,
    /// Of how many.
    pub count: usize,
}

impl Shard {
    /// The whole of a run on one machine.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// The validators that run on its host, out of a committee of this size.
    pub fn validators(self, committee: usize) -> Vec<u16> {
        let bound = |index| (index * committee / self.count) as u16;
        (bound(self.index)..bound(self.index + 1)).collect()
    }
}

impl FromStr for Shard {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("write a shard as INDEX/COUNT")?;
        let shard = Self { index: index.parse()?, count: count.parse()? };
        ensure!(shard.index < shard.count, "shards are counted from 0");
        Ok(shard)
    }
}

impl Layout {
    /// The folder of the signer that an instance runs.
    pub(crate) fn signer_folder(&self, instance: Instance) -> PathBuf {
        match instance.twin {
            true => self.home(instance).join("signer"),
            false => tidewater_node::Network::signer_folder(
                &self.folder,
                tidewater_protocol::ValidatorIndex(instance.validator),
            ),
        }
    }

    /// Reads the layout that `prepare` left in a folder.
    pub fn open(folder: &Path) -> Result<Self> {
        let layout = files::read_json(&folder.join("lab.json"));
        let layout = layout.context("no network here: run `tidewater-lab prepare` first")?;
        Ok(Self { folder: folder.canonicalize()?, ..layout })
    }

    pub(crate) fn save(&self) -> Result<()> {
        let path = self.folder.join("lab.json");
        files::write_json(&path, self)?;
        // The host may be about to lose power.
        Ok(std::fs::File::open(path)?.sync_all()?)
    }

    /// The size of the first committee.
    pub fn validators(&self) -> usize {
        self.sites.len() - self.newcomers
    }

    /// Every validator's number, newcomers included.
    pub fn everyone(&self) -> Range<u16> {
        0..self.sites.len() as u16
    }

    /// The validators on a shard's host. A run with newcomers has only one shard.
    pub(crate) fn local(&self, shard: Shard) -> Vec<u16> {
        shard.validators(self.sites.len())
    }

    pub(crate) fn secret(&self, purpose: &str) -> [u8; 32] {
        Sha256::digest(format!("lab {purpose} {}", self.seed)).into()
    }

    /// The port on which a process really listens.
    pub fn port(&self, instance: Instance, service: Service) -> u16 {
        self.site(instance.validator).first_port + 3 * u16::from(instance.twin) + service as u16
    }

    /// The address at which a process really listens, past any relay.
    pub fn address(&self, instance: Instance, service: Service) -> String {
        format!("{}:{}", self.site(instance.validator).host, self.port(instance, service))
    }

    /// The port of the relay in front of a validator's port for peers or for clients.
    pub(crate) fn relay_port(&self, validator: u16, service: Service) -> u16 {
        self.site(validator).first_port + 6 + service as u16
    }

    /// The folder with a process's configuration, key, log and data.
    pub fn home(&self, instance: Instance) -> PathBuf {
        let name = if instance.twin { "twin" } else { "validator" };
        self.folder.join(format!("{name}-{}", instance.validator))
    }

    /// If this folder exists, validators and clients note in it when they pass each phase.
    pub fn moments_folder(&self) -> PathBuf {
        self.folder.join("moments")
    }

    /// The folder with the log of the relay process that serves validators from `first` on.
    pub(crate) fn relay_home(&self, first: u16) -> PathBuf {
        self.folder.join(format!("relay-{first}"))
    }

    /// Where a lab validator says how many writes it has kept from the disk until their sync.
    pub(crate) fn held_writes_file(&self, instance: Instance) -> PathBuf {
        self.home(instance).join("held-writes.json")
    }

    /// A process's configuration file.
    pub fn config_file(&self, instance: Instance) -> PathBuf {
        self.home(instance).join("node.toml")
    }

    /// A process's disk.
    pub fn data_folder(&self, instance: Instance) -> PathBuf {
        self.home(instance).join("data")
    }

    pub(crate) fn site(&self, validator: u16) -> &Site {
        &self.sites[usize::from(validator)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validators_on_one_host_get_ports_of_their_own() {
        let sites = Site::spread(&["a".into(), "b".into()], 5, 7000).unwrap();
        let sites: Vec<_> = sites.iter().map(|site| (&*site.host, site.first_port)).collect();
        assert_eq!(sites, [("a", 7000), ("a", 7008), ("b", 7000), ("b", 7008), ("b", 7016)]);
    }
}
