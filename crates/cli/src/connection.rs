//! The options by which a command finds its network.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::Args;
use tidewater_client::{Client, ClientConfig, Endpoint, Network, SavedHandovers, Trust};
use tidewater_protocol::{Digest, Epoch, Epochs, Genesis, Pass, PublicKey, ValidatorIndex};
use tidewater_upgrade::format_2;

use crate::{files, output};

/// Before a command asks a validator the same again.
pub const POLL_INTERVAL: Duration = Duration::from_millis(250);
pub const OUTBOX: &str = "outbox";

const FORMAT_2: &str = "is of a network in format 2, which cannot be upgraded. Only `receipt verify` \
    takes it; for all else use a build of commit 77cd8910";

const TOKEN_WITH_INDEX: &str = "an index can pass to another firm, which would get your token; \
    give --validator the member's governance key, which `tidewater governance status` shows";

#[derive(Args)]
#[command(next_help_heading = "Network")]
pub struct GenesisFile {
    /// The network's genesis file, against which every answer is verified [default:
    /// localnet/genesis.json].
    #[arg(long, env = "TIDEWATER_GENESIS", value_name = "FILE")]
    genesis: Option<PathBuf>,
}

impl GenesisFile {
    pub fn path(&self) -> &Path {
        self.genesis.as_deref().unwrap_or(Path::new("localnet/genesis.json"))
    }

    pub fn default_to(&mut self, path: &Path) {
        self.genesis.get_or_insert_with(|| path.into());
    }

    pub fn is_named(&self) -> bool {
        self.genesis.is_some()
    }

    pub fn beside(&self, name: &Path) -> PathBuf {
        self.path().with_file_name(name)
    }

    pub fn read_format_2(&self) -> Option<format_2::Genesis> {
        files::read_json(self.path(), "a genesis").ok()
    }

    pub fn read(&self) -> anyhow::Result<Genesis> {
        let text = files::read(self.path())
            .context("name the network with --genesis, or start one with `tidewater localnet`")?;
        ensure!(
            serde_json::from_str::<format_2::Genesis>(&text).is_err(),
            "{} {FORMAT_2}",
            self.path().display()
        );
        Genesis::from_json(&text).with_context(|| self.path().display().to_string())
    }
}

#[derive(Args)]
#[command(next_help_heading = "Network")]
pub struct Chain {
    #[command(flatten)]
    pub genesis: GenesisFile,
    /// The file that keeps the handovers since genesis. By default, one beside the genesis file, or
    /// in ~/.local/state/tidewater if that folder is read-only.
    #[arg(long, env = "TIDEWATER_HANDOVERS", value_name = "FILE")]
    handovers: Option<PathBuf>,
    /// Accept only a chain of handovers that includes the one with this hash.
    #[arg(long, env = "TIDEWATER_TRUST_HANDOVER", value_name = "HASH")]
    trust_handover: Option<Digest>,
}

impl Chain {
    pub fn trust(&self) -> Trust {
        Trust { file: self.handovers.clone(), handover: self.trust_handover }
    }

    /// Takes this file and this trusted handover, unless the user has named a file.
    pub fn default_to(&mut self, file: PathBuf, handover: Option<Digest>) {
        if self.handovers.is_none() {
            (self.handovers, self.trust_handover) = (Some(file), self.trust_handover.or(handover));
        }
    }

    /// The hashes that the user has vouched for: the trusted one, and the last in a named file.
    pub fn named_hashes(&self, genesis: &Genesis) -> anyhow::Result<Vec<Digest>> {
        if let Some(path) = &self.handovers {
            ensure!(!files::read(path)?.trim().is_empty(), "{} is empty", path.display());
        }
        let trust = Trust { file: self.handovers.clone(), handover: None };
        let saved = Network::trusting(genesis.committee()?, trust)?.epochs().hashes().last();
        Ok(saved.into_iter().chain(self.trust_handover).collect())
    }

    /// Fails if a file's handovers are valid, and are not the known ones. Nothing then shows that it is forged.
    pub fn check_no_rival(&self, file: &SavedHandovers, known: &Epochs) -> anyhow::Result<()> {
        let Some(epoch) = file.rival_of(known, &self.trust()) else { return Ok(()) };
        bail!(
            "cannot verify it: two valid handovers begin epoch {epoch}, the file's and this machine's. One is \
            forged, or an accepted loss has undone it. Ask a member for the newest handover's hash, and give \
            that as --trust-handover, with a new --handovers file"
        )
    }

    /// Comes before any verdict. A mistyped name must not let retired keys count again.
    pub fn check_exists(&self) -> anyhow::Result<()> {
        if let Some(path) = &self.handovers {
            files::read(path).context("--handovers names no file; `tidewater status` makes one")?;
        }
        Ok(())
    }

    /// Genesis and the saved handovers. This asks no validator.
    pub fn open(&self) -> anyhow::Result<(Genesis, Arc<Network>)> {
        let genesis = self.genesis.read()?;
        let network = match self.handovers {
            Some(_) => Network::trusting(genesis.committee()?, self.trust())?,
            None => Network::beside(&genesis, Some(self.genesis.path()), self.trust_handover)?,
        };
        Ok((genesis, network))
    }
}

#[derive(Args)]
#[command(next_help_heading = "Network")]
pub struct Connection {
    #[command(flatten)]
    pub chain: Chain,
    /// The address of any present validator, for when none that is known is still there.
    #[arg(long, env = "TIDEWATER_SEED", value_name = "URL", value_delimiter = ',')]
    seed: Vec<String>,
    /// The validator to ask first: its governance key, or its index in the newest epoch. The others
    /// are there to fail over to.
    #[arg(long, env = "TIDEWATER_VALIDATOR", value_name = "KEY|INDEX", value_parser = parse_member)]
    validator: Option<Member>,
    /// That validator's address, if not the one that it publishes.
    #[arg(long, env = "TIDEWATER_URL", requires = "validator")]
    url: Option<String>,
    /// A bearer token for that validator. It needs the governance key, or --url.
    #[arg(long, env = "TIDEWATER_TOKEN", requires = "validator", hide_env_values = true)]
    #[arg(value_parser = trimmed)]
    token: Option<String>,
    /// From `tidewater pass`, to read the log, or a wallet whose key file is not given.
    #[arg(long, env = "TIDEWATER_PASS", hide_env_values = true)]
    pass: Option<String>,
    /// A PEM certificate authority to trust for TLS, instead of the system's.
    #[arg(long, env = "TIDEWATER_AUTHORITY", value_name = "FILE")]
    authority: Option<PathBuf>,
}

#[derive(Clone, Copy)]
enum Member {
    Key(PublicKey),
    /// It passes to another firm when a member with a lower one leaves.
    Index(ValidatorIndex),
}

/// A secret that was made from a file often ends in a line break.
pub fn trimmed(text: &str) -> Result<String, Infallible> {
    Ok(text.trim().into())
}

fn parse_member(text: &str) -> Result<Member, String> {
    let index = text.parse().map(|index| Member::Index(ValidatorIndex(index)));
    let key = |_| text.parse().map(Member::Key);
    index.or_else(key).map_err(|why| format!("it is no index, and as a governance key {why}"))
}

impl Connection {
    pub async fn client(&self) -> anyhow::Result<Client> {
        Ok(self.open().await?.1)
    }

    pub fn genesis(&self) -> &Path {
        self.chain.genesis.path()
    }

    /// The folder that remembers which references are used, unless another is named.
    pub fn outbox(&self) -> PathBuf {
        self.chain.genesis.beside(Path::new(OUTBOX))
    }

    /// Genesis, and a client that has followed the handovers to the newest epoch.
    pub async fn open(&self) -> anyhow::Result<(Genesis, Client)> {
        // The option's own parser would print a mistyped secret.
        let pass = self.pass.as_deref().map(str::parse::<Pass>).transpose().context("--pass")?;
        let (genesis, client) = self.connect().await?;
        pass.into_iter().for_each(|pass| client.show_pass(pass));
        Ok((genesis, client))
    }

    /// The handovers of whichever members run, with or without witnesses. Only `--handovers` keeps them.
    pub async fn unwitnessed_epochs(&self) -> anyhow::Result<Epochs> {
        let network = self.chain.open()?.1.unwitnessed(self.chain.handovers.clone());
        Client::new(network.clone(), self.config()?)?.refresh().await?;
        Ok(network.epochs())
    }

    /// The text of `--authority`.
    pub fn authority(&self) -> anyhow::Result<Option<String>> {
        self.authority.as_deref().map(files::read).transpose()
    }

    fn config(&self) -> anyhow::Result<ClientConfig> {
        Ok(ClientConfig {
            seeds: self.seed.iter().chain(&self.url).cloned().collect(),
            authority: self.authority()?,
            ..ClientConfig::default()
        })
    }

    async fn connect(&self) -> anyhow::Result<(Genesis, Client)> {
        let ((genesis, network), mut config) = (self.chain.open()?, self.config()?);
        let client = Client::new(network.clone(), config.clone())?;
        client.refresh().await?;
        if let Some(path) = &self.chain.handovers {
            SavedHandovers::begin(path)
                .with_context(|| format!("cannot create {}", path.display()))?;
        }
        let epoch = network.committee().epoch();
        let member = match self.validator {
            None => return Ok((genesis, client)),
            Some(Member::Key(key)) if network.committee().configuration().member(key).is_none() => {
                let fault = format!("epoch {epoch} has no member with the governance key {key}");
                ensure!(has_been_member(&network.epochs(), key), fault);
                // A service or a job that worked yesterday must still start.
                output::note(format_args!("{fault} any more, so the others are asked.\n"));
                return Ok((genesis, client));
            }
            Some(Member::Key(key)) => key,
            Some(Member::Index(index)) => {
                ensure!(self.token.is_none() || self.url.is_some(), TOKEN_WITH_INDEX);
                let missing = || format!("epoch {epoch} has no validator {index}");
                client.validator(index).with_context(missing)?.member()
            }
        };
        let (url, token) = (self.url.clone(), self.token.clone());
        config.endpoints = vec![Endpoint { url, token, ..Endpoint::of(member) }];
        Ok((genesis, Client::new(network, config)?))
    }
}

fn has_been_member(epochs: &Epochs, key: PublicKey) -> bool {
    let later = epochs.handovers_after(Epoch(0)).iter().map(|it| &it.statement.configuration);
    [epochs.first().configuration()].into_iter().chain(later).any(|it| it.member(key).is_some())
}
