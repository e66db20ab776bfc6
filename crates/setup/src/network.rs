//! A whole network made by one party, for development and tests. A real network is founded by
//! a ceremony instead, in which no secret key leaves its owner.
//!
//! ```text
//! genesis.json  opening-balances.bin
//! validator-0/  node.toml  validator.key  governance.key  data/
//! signer-0/     signer.key  signer.mark
//! validator-1/  ...
//! ```

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use serde_json::json;
use tidewater_api::ApiConfig;
use tidewater_protocol::{
    CurrencyRules, Digest, Genesis, Member, NEWEST_VERSION, OpeningBalances, Parameters, PublicKey,
    ValidatorIndex, WalletKey,
};

use crate::files::{FileError, write_file, write_secret};
use crate::{NodeConfig, SignerConfig, ValidatorKeys};

/// What a network is made from. The same plan always gives the same files.
#[derive(Clone, Debug)]
pub struct NetworkPlan {
    /// The name in genesis.
    pub name: String,
    /// Every validator's keys are derived from this.
    pub seed: [u8; 32],
    /// The limits, usually [`Parameters::for_machines`].
    pub parameters: Parameters,
    /// The currencies and their issuers.
    pub currencies: Vec<CurrencyRules>,
    /// Who holds what before the first block.
    pub opening_balances: OpeningBalances,
    /// Where each validator runs.
    pub sites: Vec<Site>,
}

/// Where one validator runs.
#[derive(Clone, Debug)]
pub struct Site {
    /// Its region in genesis.
    pub region: String,
    /// The name or IPv4 address by which others reach it. With a loopback address it listens only
    /// there; otherwise on every interface, without TLS for clients.
    pub host: String,
    /// Its port for other validators.
    pub peer_port: u16,
    /// Its port for clients.
    pub api_port: u16,
    /// Its port for metrics and health.
    pub admin_port: u16,
}

/// A network, ready to be written.
pub struct Network {
    /// Its genesis.
    pub genesis: Genesis,
    /// Each validator's settings, which may be changed before writing.
    pub configs: Vec<NodeConfig>,
    keys: Vec<ValidatorKeys>,
    seed: [u8; 32],
    opening_balances: OpeningBalances,
}

impl Network {
    /// The name of the file with a member's governance key, which has the form of a wallet's.
    pub const GOVERNANCE_KEY_FILE: &str = "governance.key";

    /// The secret of a member's governance key, in a network that was made from `seed`.
    pub fn governance_seed(seed: &[u8; 32], member: usize) -> [u8; 32] {
        Digest::of("governance key", &(seed, member)).0
    }

    /// Makes the keys, genesis and settings. Validators on one host share its cores evenly.
    pub fn new(plan: NetworkPlan) -> Self {
        let indices = (0..).map(ValidatorIndex).take(plan.sites.len());
        let keys: Vec<_> = indices.map(|index| ValidatorKeys::derive(&plan.seed, index)).collect();
        let members = plan.sites.iter().zip(&keys).enumerate().map(|(index, (site, keys))| {
            let governance_key = WalletKey::from_seed(&Self::governance_seed(&plan.seed, index));
            site.member(index, keys, governance_key.id())
        });
        let genesis = Genesis {
            name: plan.name,
            version: NEWEST_VERSION,
            parameters: plan.parameters,
            currencies: plan.currencies,
            opening_balances: plan.opening_balances.digest(),
            validators: members.collect(),
        };
        let configs = plan
            .sites
            .iter()
            .enumerate()
            .map(|(index, site)| site.config(index, &plan.sites))
            .collect();
        Self { genesis, configs, keys, seed: plan.seed, opening_balances: plan.opening_balances }
    }

    /// Where the genesis of a network in `folder` is.
    pub fn genesis_path(folder: &Path) -> PathBuf {
        folder.join(NodeConfig::default().genesis)
    }

    /// Where a validator of a network in `folder` has its settings.
    pub fn config_path(folder: &Path, validator: ValidatorIndex) -> PathBuf {
        folder.join(format!("validator-{validator}/node.toml"))
    }

    /// Where that validator's signer has its files.
    pub fn signer_folder(folder: &Path, validator: ValidatorIndex) -> PathBuf {
        folder.join(format!("signer-{validator}"))
    }

    /// Writes the whole network. It fails rather than replace a key.
    pub fn write(&self, folder: &Path) -> Result<(), FileError> {
        self.write_some(folder, (0..).map(ValidatorIndex).take(self.configs.len()))
    }

    /// Writes the common files, and the folders of just these validators.
    pub fn write_some(
        &self,
        folder: &Path,
        validators: impl IntoIterator<Item = ValidatorIndex>,
    ) -> Result<(), FileError> {
        let names = NodeConfig::default();
        for validator in validators {
            let path = Self::config_path(folder, validator);
            let keys_path = path.with_file_name(&names.keys);
            if keys_path.exists() {
                return Err(FileError::new(folder, "it already holds a network"));
            }
            self.configs[validator.as_usize()].write(&path)?;
            let signer = Self::signer_folder(folder, validator);
            self.keys[validator.as_usize()].entrust_new(&signer)?.write(&keys_path)?;
            let seed = Self::governance_seed(&self.seed, validator.as_usize());
            let key =
                json!({ "wallet": WalletKey::from_seed(&seed).id(), "seed": hex::encode(seed) });
            write_secret(&path.with_file_name(Self::GOVERNANCE_KEY_FILE), &key)?;
        }
        write_file(&folder.join(names.opening_balances), self.opening_balances.bytes())?;
        write_file(&Self::genesis_path(folder), self.genesis.to_json())
    }
}

impl Site {
    /// A validator on loopback, with these ports for peers, clients and the operator.
    pub fn local([peer_port, api_port, admin_port]: [u16; 3]) -> Self {
        let host = Ipv4Addr::LOCALHOST.to_string();
        Self { region: "local".into(), host, peer_port, api_port, admin_port }
    }

    fn member(&self, index: usize, keys: &ValidatorKeys, governance_key: PublicKey) -> Member {
        let signing_key = keys.voting_key().expect("they have just been made");
        Member {
            name: format!("validator-{index}"),
            region: self.region.clone(),
            public_key: signing_key.public_key(),
            proof_of_possession: signing_key.proof_of_possession(),
            link_key: keys.link_key(),
            peer_address: format!("{}:{}", self.host, self.peer_port),
            client_url: format!("http://{}:{}", self.host, self.api_port),
            governance_key,
        }
    }

    fn config(&self, index: usize, all: &[Self]) -> NodeConfig {
        let mut config = NodeConfig::default();
        config.genesis = Path::new("..").join(config.genesis);
        config.opening_balances = Path::new("..").join(config.opening_balances);
        let signer = Network::signer_folder(Path::new(".."), ValidatorIndex(index as u16));
        config.signer = Some(SignerConfig::Folder(signer));
        config.peers.listen = self.listen(self.peer_port);
        config.api = ApiConfig::trusting(self.listen(self.api_port));
        config.admin.listen = self.listen(self.admin_port);
        config.admin.login = (!config.admin.listen.ip().is_loopback()).then_some(false);
        config.archive.needs_marker = false;
        let same_host = |other: &&Self| other.host == self.host;
        config.resources.validators_on_machine = all.iter().filter(same_host).count();
        config
    }

    fn listen(&self, port: u16) -> SocketAddr {
        let loopback = self.host.parse().ok().filter(IpAddr::is_loopback);
        (loopback.unwrap_or(Ipv4Addr::UNSPECIFIED.into()), port).into()
    }
}
