//! The options by which a command finds its network.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::Args;
use tidewater_client::{Client, ClientConfig, Network};
use tidewater_protocol::{Genesis, ValidatorIndex};

use crate::files;

pub const OUTBOX: &str = "outbox";

#[derive(Args)]
#[command(next_help_heading = "Network")]
pub struct GenesisFile {
    /// The network's genesis file, against which every answer is verified.
    #[arg(long, env = "TIDEWATER_GENESIS", default_value = "localnet/genesis.json")]
    #[arg(value_name = "FILE")]
    genesis: PathBuf,
}

impl GenesisFile {
    pub fn beside(&self, name: &Path) -> PathBuf {
        self.genesis.with_file_name(name)
    }

    pub fn read(&self) -> anyhow::Result<Genesis> {
        let text = files::read(&self.genesis)
            .context("name the network with --genesis, or start one with `tidewater localnet`")?;
        Genesis::from_json(&text).with_context(|| self.genesis.display().to_string())
    }
}

#[derive(Args)]
#[command(next_help_heading = "Network")]
pub struct Connection {
    #[command(flatten)]
    pub genesis: GenesisFile,
    /// The validator to ask first, by index. The others are there to fail over to.
    #[arg(long, env = "TIDEWATER_VALIDATOR", value_name = "INDEX")]
    validator: Option<u16>,
    /// That validator's address, if not the one in genesis.
    #[arg(long, env = "TIDEWATER_URL", requires = "validator")]
    url: Option<String>,
    /// A bearer token for that validator.
    #[arg(long, env = "TIDEWATER_TOKEN", requires = "validator", hide_env_values = true)]
    token: Option<String>,
    /// A PEM certificate authority to trust for TLS, instead of the system's.
    #[arg(long, env = "TIDEWATER_AUTHORITY", value_name = "FILE")]
    authority: Option<PathBuf>,
}

impl Connection {
    pub fn client(&self) -> anyhow::Result<Client> {
        Ok(self.open()?.1)
    }

    /// The folder that remembers which references are used, unless another is named.
    pub fn outbox(&self) -> PathBuf {
        self.genesis.beside(Path::new(OUTBOX))
    }

    pub fn open(&self) -> anyhow::Result<(Genesis, Client)> {
        let genesis = self.genesis.read()?;
        let network = Network::new(&genesis)?;
        let first = self.validator.map(ValidatorIndex);
        let mut config = ClientConfig::of(&genesis).preferring(|index| Some(index) == first);
        if let Some(index) = first {
            ensure!(network.committee().contains(index), "genesis has no validator {index}");
            let endpoint = &mut config.endpoints[0];
            endpoint.token = self.token.clone();
            endpoint.url = self.url.clone().unwrap_or(endpoint.url.clone());
        }
        let authority = self.authority.as_deref().map(files::read).transpose()?;
        config.endpoints.iter_mut().for_each(|endpoint| endpoint.authority = authority.clone());
        Ok((genesis, Client::new(network, config)?))
    }
}
