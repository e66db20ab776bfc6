//! The commands that write a proposal. Each asks the network how things stand, and refuses to write
//! one that could not be accepted, so that nobody fetches an offline key in vain.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use serde_json::json;
use tidewater_node::{Custody, NodeConfig, SignerConfig, ValidatorKeys};
use tidewater_protocol::{
    self as protocol, Approved, Change, Configuration, Currency, Governance, GovernanceEntry,
    KeyChange, Member, NetworkId, Parameters, PublicKey, Timestamp,
};

use super::prepare::Listing;
use super::proposal::Proposal;
use crate::commands::signer;
use crate::connection::Connection;
use crate::files;
use crate::output::{self, Ending, Output};

#[derive(Args)]
pub struct Draft {
    /// Admit the firm whose application this is. May be repeated.
    #[arg(long, value_name = "FILE")]
    admit: Vec<PathBuf>,
    /// Remove this member. May be repeated.
    #[arg(long, value_name = "NAME")]
    remove: Vec<String>,
    /// Give a member a new governance key. May be repeated.
    #[arg(long, value_name = "NAME=ADDRESS", value_parser = pair::<PublicKey>)]
    governance_key: Vec<(String, PublicKey)>,
    /// Add the currency that `governance currency` wrote into this file. May be repeated.
    #[arg(long, value_name = "FILE")]
    add_currency: Vec<PathBuf>,
    /// Replace both keys of this currency's issuer.
    #[arg(long, value_name = "CURRENCY", requires_all = ["signing_key", "recovery_key"])]
    reset_issuer: Option<Currency>,
    /// The issuer's new signing key.
    #[arg(long, value_name = "ADDRESS", requires = "reset_issuer")]
    signing_key: Option<PublicKey>,
    /// The issuer's new recovery key.
    #[arg(long, value_name = "ADDRESS", requires = "reset_issuer")]
    recovery_key: Option<PublicKey>,
    /// Change a parameter. May be repeated.
    #[arg(long, value_name = "NAME=NUMBER", value_parser = pair::<u64>)]
    set: Vec<(String, u64)>,
    /// Raise the protocol version to this.
    #[arg(long, value_name = "VERSION")]
    raise_version: Option<u32>,
    /// Withdraw the pending amendment. Any other changes take its place.
    #[arg(long)]
    withdraw: bool,
    /// The amendment lapses unless it takes effect within this time.
    #[arg(long, value_name = "TIME", default_value = "7days", value_parser = tidewater_protocol::parse_duration)]
    valid_for: Duration,
    /// Where to write it.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

fn pair<T: std::str::FromStr<Err: std::fmt::Display>>(text: &str) -> Result<(String, T), String> {
    let (name, value) = text.rsplit_once('=').ok_or("it needs a name, `=` and a value")?;
    Ok((name.into(), value.parse().map_err(|error: T::Err| error.to_string())?))
}

impl Draft {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let client = self.connection.client().await?;
        let governance = client.governance().await?;
        let changes = self.changes(governance.configuration())?;
        match governance.pending_amendment().map(|it| it.amendment.number) {
            Some(number) => ensure!(
                self.withdraw,
                "amendment {number} is pending; wait for it, or replace it with --withdraw"
            ),
            None => ensure!(!changes.is_empty(), "name a change; --help lists them"),
        }
        let amendment = governance.draft(changes, client.now().await + self.valid_for);
        governance.check_changes(&amendment)?;
        write(&governance, GovernanceEntry::Amend(Approved::new(amendment)), &self.out, output)
    }

    fn changes(&self, current: &Configuration) -> anyhow::Result<Vec<Change>> {
        let mut changes = Vec::new();
        for name in &self.remove {
            changes.push(Change::Remove(find(current, name)?.governance_key));
        }
        for path in &self.admit {
            changes.push(Change::Admit(files::read_json(path, "an application")?));
        }
        for (name, new_key) in &self.governance_key {
            let member = find(current, name)?.governance_key;
            changes.push(Change::ReplaceGovernanceKey { member, new_key: *new_key });
        }
        for path in &self.add_currency {
            let Listing { rules, consent } = files::read_json(path, "a currency")?;
            changes.push(Change::AddCurrency { rules, consent: Some(consent) });
        }
        if let (Some(currency), Some(signing_key), Some(recovery_key)) =
            (self.reset_issuer, self.signing_key, self.recovery_key)
        {
            let rules = current.currencies.iter().find(|it| it.currency == currency);
            let issuer = rules.with_context(|| format!("there is no currency {currency}"))?.issuer;
            changes.push(Change::ResetIssuer { issuer, signing_key, recovery_key });
        }
        if !self.set.is_empty() {
            changes.push(Change::SetParameters(self.parameters(&current.parameters)?));
        }
        changes.extend(self.raise_version.map(Change::RaiseVersion));
        Ok(changes)
    }

    fn parameters(&self, current: &Parameters) -> anyhow::Result<Parameters> {
        let mut parameters = json!(current);
        self.set.iter().for_each(|(name, value)| parameters[name] = json!(value));
        serde_json::from_value(parameters)
            .context("--set names no parameter, or its value is too large")
    }
}

#[derive(Args)]
pub struct ChangeKeys {
    /// Your name as a member.
    #[arg(long, value_name = "NAME")]
    member: String,
    /// The validator's key file. Leave it out only if it is lost.
    #[arg(long, value_name = "FILE", required_unless_present = "new_keys")]
    keys: Option<PathBuf>,
    /// Make new keys in this file. A running validator finds it only beside the old one, with the
    /// same name and a suffix, such as `validator.key.2`. If the file exists, its keys are used,
    /// unless they are the present ones.
    /// Without this option, the keys stay.
    #[arg(long, value_name = "FILE")]
    new_keys: Option<PathBuf>,
    /// The signer is lost or stolen: make a new one. The new keys still open the data folder and the
    /// archive.
    #[arg(long, requires = "new_keys")]
    new_signer: bool,
    /// The validator's settings, which name its signer [default: node.toml beside the key file].
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// A thief has the validator, or its data is gone. The change then waits for no other member's
    /// refill. Never say so of a sound validator: it may hold the last true copy of a block.
    #[arg(long, requires = "new_keys")]
    stolen_or_lost: bool,
    /// Where other validators are to reach it.
    #[arg(long, value_name = "HOST:PORT")]
    peer_address: Option<String>,
    /// Where clients are to reach it.
    #[arg(long, value_name = "URL")]
    client_url: Option<String>,
    /// Its new region.
    #[arg(long)]
    region: Option<String>,
    /// Where to write the change.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

impl ChangeKeys {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let governance = self.connection.client().await?.governance().await?;
        let old = find(governance.configuration(), &self.member)?.clone();
        self.check_pending(&governance, &old)?;
        let (settings, network) = (self.settings()?, governance.network());
        let keys = self.keys(&settings, network, &old)?;
        let member = Member {
            peer_address: self.peer_address.unwrap_or(old.peer_address),
            client_url: self.client_url.unwrap_or(old.client_url),
            region: self.region.unwrap_or(old.region),
            ..old
        };
        let sequence = governance.next_sequence(member.governance_key);
        let applicant = Custody::applicant(&settings, network, &keys, member)?;
        let change = KeyChange { sequence, applicant, is_stolen_or_lost: self.stolen_or_lost };
        governance.check_key_change(&change)?;
        write(&governance, GovernanceEntry::ChangeKeys(Approved::new(change)), &self.out, output)
    }

    /// A change holds the whole entry. So this one would undo a pending one that takes effect first.
    fn check_pending(&self, governance: &Governance, old: &Member) -> anyhow::Result<()> {
        let mut entries = governance.pending_key_changes().map(|it| &it.member);
        let Some(new) = entries.find(|it| it.governance_key == old.governance_key) else {
            return Ok(());
        };
        for (option, given, old, new) in [
            ("--peer-address", &self.peer_address, &old.peer_address, &new.peer_address),
            ("--client-url", &self.client_url, &old.client_url, &new.client_url),
            ("--region", &self.region, &old.region, &new.region),
        ] {
            ensure!(
                given.is_some() || old == new,
                "a change from {old:?} to {new:?} is pending; give {option} with the one that you mean"
            );
        }
        Ok(())
    }

    fn settings(&self) -> anyhow::Result<NodeConfig> {
        let key_files = self.new_keys.iter().chain(&self.keys);
        let beside = key_files.map(|it| it.with_file_name("node.toml")).find(|it| it.exists());
        let path = self.config.clone().or(beside);
        Ok(path.map(|path| NodeConfig::read(&path)).transpose()?.unwrap_or_default())
    }

    fn keys(
        &self,
        settings: &NodeConfig,
        network: NetworkId,
        member: &Member,
    ) -> anyhow::Result<ValidatorKeys> {
        let old = self.keys.as_deref().map(ValidatorKeys::read).transpose()?;
        match &self.new_keys {
            Some(path) if path.exists() => {
                let (keys, name) = (ValidatorKeys::read(path)?, path.display());
                ensure!(
                    keys.link_key() != member.link_key,
                    "{name} holds the keys that {} has now, so nothing would change. Move it over \
                    the old key file, as after each change, and run this again",
                    member.name
                );
                ensure!(
                    !self.new_signer,
                    "{name} exists, so its signer is not new; name a new file"
                );
                Ok(keys)
            }
            Some(path) => {
                let model = self.keys.as_ref().unwrap_or(path);
                if let Some(old) = old.as_ref().filter(|_| !self.new_signer) {
                    let keys = Custody::successor(settings, network, old).context(
                        "the signer has made no new key; if it is gone for good, add --new-signer",
                    )?;
                    return Ok(keys.write_like(path, model).map(|()| keys)?);
                }
                let keys = old.map_or_else(ValidatorKeys::generate, |old| old.successor());
                let folder = match &settings.signer {
                    Some(SignerConfig::Folder(folder)) => folder.clone(),
                    _ => path.with_file_name(signer::FOLDER),
                };
                let genesis = self.connection.chain.genesis.read()?;
                tidewater_signer::check_network(&folder, &genesis)?;
                let kept = keys.entrust_new(&folder)?;
                tidewater_signer::name_network(&folder, &genesis)?;
                kept.write_like(path, model)?;
                output::note(format_args!("{}  {}\n", folder.display(), signer::ADVICE));
                if settings.signer.is_none() {
                    output::note(format_args!("{}\n", signer::ADD_ADDRESS));
                }
                Ok(keys)
            }
            None => old.filter(|keys| keys.link_key() == member.link_key).with_context(|| {
                format!("--keys does not hold the keys that {} has now", member.name)
            }),
        }
    }
}

#[derive(Args)]
pub struct GoWithout {
    /// The members for whom the pending amendment need not wait.
    #[arg(required = true, value_name = "NAME")]
    members: Vec<String>,
    /// Where to write the order.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

impl GoWithout {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let governance = self.connection.client().await?.governance().await?;
        let amendment = governance.pending_amendment().context("no amendment is pending")?.hash;
        let next = governance.next_configuration();
        let keys = self.members.iter().map(|name| Ok(find(&next, name)?.governance_key));
        let order =
            protocol::GoWithout { amendment, members: keys.collect::<anyhow::Result<_>>()? };
        governance.check_go_without(&order)?;
        write(&governance, GovernanceEntry::GoWithout(Approved::new(order)), &self.out, output)
    }
}

fn find<'a>(configuration: &'a Configuration, name: &str) -> anyhow::Result<&'a Member> {
    let member = configuration.validators.iter().find(|it| it.name == name);
    member.with_context(|| format!("no member is called {name}; `governance status` lists them"))
}

fn write(
    governance: &Governance,
    entry: GovernanceEntry,
    path: &Path,
    output: Output,
) -> anyhow::Result<Ending> {
    let proposal = Proposal { network: governance.network(), entry };
    proposal.check_network(governance)?;
    proposal.check_proofs()?;
    proposal.transfer(Timestamp(0))?;
    files::create_json(path, &proposal, files::PUBLIC)?;
    let text = proposal.text(Some(governance.configuration()));
    let value = json!({ "file": path, "hash": proposal.hash() });
    output.done(&value, format!("{text}\nWritten to {}", path.display()))
}
