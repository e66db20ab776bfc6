//! `tidewater genesis`: founding a network without any secret leaving its owner.
//!
//! Each firm *joins*: it makes its keys and publishes a signed entry. Anyone
//! *assembles* the entries and the agreed charter, and gets the same genesis.
//! Everyone *checks* that they hold the same hash.

mod charter;
mod entry;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use serde::Serialize;
use serde_json::json;
use tidewater_node::{Network, NodeConfig, SignerConfig, ValidatorKeys};
use tidewater_protocol::{Digest, Genesis, Member, PublicKey};

use self::charter::Charter;
use self::entry::Application;
use crate::commands::signer;
use crate::output::{self, Ending, Output};
use crate::{files, wallet_file};

#[derive(Subcommand)]
pub enum Ceremony {
    /// Step 1, by each firm: make keys, settings and a signed entry to publish.
    Join(Join),
    /// Step 2, by anyone: make genesis from the charter and every firm's entry.
    Assemble(Assemble),
    /// Step 3, by everyone: check a genesis file, and print the hash to compare.
    Check(Check),
}

impl Ceremony {
    pub fn run(self, output: Output) -> anyhow::Result<Ending> {
        match self {
            Self::Join(join) => join.run(output),
            Self::Assemble(assemble) => assemble.run(output),
            Self::Check(check) => check.run(output),
        }?;
        Ok(Ending::Success)
    }
}

#[derive(Args)]
pub struct Join {
    /// The network's name in the charter.
    #[arg(long)]
    network: String,
    #[command(flatten)]
    firm: Firm,
}

impl Join {
    fn run(self, output: Output) -> anyhow::Result<()> {
        self.firm.set_up("entry.json", Vec::new(), output, |member, keys| {
            Application::sign(self.network, member, keys)
        })
    }
}

/// A founder, or a firm that joins later.
#[derive(Args)]
pub struct Firm {
    /// This firm's name.
    #[arg(long)]
    name: String,
    /// Where its validator is, for clients to choose one nearby.
    #[arg(long)]
    region: String,
    /// Where other validators reach it.
    #[arg(long, value_name = "HOST:PORT")]
    peer_address: String,
    /// Where clients reach it.
    #[arg(long, value_name = "URL")]
    client_url: String,
    /// Where its validator reaches its signer, which runs on another machine.
    #[arg(long, value_name = "HOST:PORT", value_parser = signer::host_and_port)]
    signer_address: Option<String>,
    /// The firm's governance key, from `tidewater wallet new` on an offline machine or from an HSM.
    /// Without this, one is made beside the validator's keys.
    #[arg(long, value_name = "ADDRESS")]
    governance_key: Option<PublicKey>,
    /// The validator's folder.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
}

impl Firm {
    pub fn signer_folder(&self) -> PathBuf {
        self.dir.join(signer::FOLDER)
    }

    /// Makes its keys and settings, and a public file of this name with what `sign` makes of them.
    pub fn set_up<T: Serialize>(
        self,
        file_name: &str,
        seeds: Vec<String>,
        output: Output,
        sign: impl FnOnce(Member, &ValidatorKeys) -> T,
    ) -> anyhow::Result<()> {
        let parts = self.peer_address.rsplit_once(':').filter(|(host, _)| !host.contains('/'));
        let port = parts.and_then(|(_, port)| port.parse().ok());
        let port = port.context("--peer-address must be a host and a port")?;
        let is_url = ["https://", "http://"].iter().any(|it| self.client_url.starts_with(it));
        ensure!(is_url, "--client-url must begin with https:// or http://");
        let mut config = NodeConfig::default();
        config.peers.listen = SocketAddr::from((Ipv4Addr::UNSPECIFIED, port));
        let signer = self.signer_folder();
        config.signer = self.signer_address.map(SignerConfig::Address);
        config.peers.seeds = seeds;
        let paths = [&config.keys, &"node.toml".into(), &file_name.into()];
        let paths = paths.map(|name| self.dir.join(name));
        for path in paths.iter().chain([&signer]) {
            ensure!(!path.exists(), "{} exists already; choose another --dir", path.display());
        }

        let mut rows = Vec::new();
        let governance_key = match self.governance_key {
            Some(key) => key,
            None => {
                let path = self.dir.join(Network::GOVERNANCE_KEY_FILE);
                rows.push([path.display().to_string(), "move offline, and back up".into()]);
                wallet_file::create(&path, None)?.wallet
            }
        };
        let keys = ValidatorKeys::generate();
        let voting_key = keys.voting_key().expect("the keys have just been made");
        let member = Member {
            name: self.name,
            region: self.region,
            public_key: voting_key.public_key(),
            proof_of_possession: voting_key.proof_of_possession(),
            link_key: keys.link_key(),
            peer_address: self.peer_address,
            client_url: self.client_url,
            governance_key,
        };
        let [keys_path, config_path, entry_path] = &paths;
        config.write(config_path)?;
        keys.entrust_new(&signer)?.write(keys_path)?;
        files::create_json(entry_path, &sign(member, &keys), files::PUBLIC)?;
        let notes = ["keep secret, and back up", "review", "send to the other members"];
        rows.extend(
            paths.iter().zip(notes).map(|(at, note)| [at.display().to_string(), note.into()]),
        );
        rows.push([signer.display().to_string(), signer::ADVICE.into()]);
        if config.signer.is_none() {
            output::note(format_args!("{}\n", signer::ADD_ADDRESS));
        }
        let value = json!({ "keys": keys_path, "config": config_path, "entry": entry_path, "signer": signer });
        output.show(&value, output::table(&rows))
    }
}

#[derive(Args)]
pub struct Assemble {
    /// The agreed name, currencies and opening balances, in TOML (docs/ceremony.md).
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,
    /// Where to write genesis and the opening balances.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// Every firm's entry, in any order.
    #[arg(required = true)]
    entries: Vec<PathBuf>,
}

impl Assemble {
    fn run(self, output: Output) -> anyhow::Result<()> {
        let charter: Charter = toml::from_str(&files::read(&self.charter)?)
            .with_context(|| format!("{} is not a charter", self.charter.display()))?;
        let member = |path: &PathBuf| {
            let entry: Application = files::read_json(path, "an entry")?;
            entry.verify(&charter.name).with_context(|| format!("bad entry {}", path.display()))
        };
        let members = self.entries.iter().map(member).collect::<Result<_, _>>()?;
        let (genesis, balances) = charter.found(members)?;
        let names = NodeConfig::default();
        files::create(&self.dir.join(names.genesis), genesis.to_json().as_bytes(), files::PUBLIC)?;
        files::create(&self.dir.join(names.opening_balances), balances.bytes(), files::PUBLIC)?;
        summarise(&genesis, output)
    }
}

#[derive(Args)]
pub struct Check {
    /// The genesis file.
    #[arg(default_value = "genesis.json")]
    file: PathBuf,
    /// Fail unless it has this hash.
    #[arg(long)]
    hash: Option<Digest>,
    /// Fail unless it holds this entry, unchanged. May be repeated.
    #[arg(long, value_name = "FILE")]
    entry: Vec<PathBuf>,
}

impl Check {
    fn run(self, output: Output) -> anyhow::Result<()> {
        let genesis = Genesis::from_json(&files::read(&self.file)?)?;
        genesis.configuration().check_workable()?;
        let hash = genesis.committee()?.genesis_hash();
        ensure!(
            self.hash.is_none_or(|expected| expected == hash),
            "--hash does not match: its hash is {hash}"
        );
        for path in &self.entry {
            let member =
                files::read_json::<Application>(path, "an entry")?.verify(&genesis.name)?;
            let is_listed = genesis.validators.contains(&member);
            ensure!(is_listed, "it does not hold the entry of {}", member.name);
        }
        summarise(&genesis, output)
    }
}

fn summarise(genesis: &Genesis, output: Output) -> anyhow::Result<()> {
    let mut rows = vec![["index", "name", "region", "peers", "clients"].map(String::from)];
    for (index, member) in genesis.validators.iter().cloned().enumerate() {
        let Member { name, region, peer_address, client_url, .. } = member;
        rows.push([index.to_string(), name, region, peer_address, client_url]);
    }
    let heading = ["currency", "digits", "reserve", "issuer", "issuer's recovery key"];
    let mut currencies = vec![heading.map(String::from)];
    currencies.extend(genesis.currencies.iter().map(|it| {
        let (code, reserve) = (it.currency.into(), it.format_amount(it.reserve));
        [code, it.exponent.to_string(), reserve, it.issuer.into(), it.recovery_key.into()]
    }));
    let (size, max_faulty) = (genesis.validators.len(), genesis.committee()?.max_faulty());
    if max_faulty == 0 {
        output::note(format_args!(
            "warning: with only {size} validators, f = 0: one that lies can forge receipts. \
             It takes 4 to tolerate one fault.\n"
        ));
    }
    let (name, hash) = (&genesis.name, genesis.hash());
    let (validators, currencies) = (output::table(&rows), output::table(&currencies));
    let text = format!(
        "{validators}\n\n{currencies}\n\n{max_faulty} of the {size} validators may fail or lie.\n\
         The genesis of {} has the hash\n{hash}",
        output::plain(name)
    );
    let value = json!({
        "name": name,
        "hash": hash,
        "network": genesis.network(),
        "max_faulty": max_faulty,
        "currencies": genesis.currencies,
    });
    output.show(&value, text)
}
