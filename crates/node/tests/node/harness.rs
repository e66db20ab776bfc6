//! A network of real nodes in this process, on loopback.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use base64::prelude::{BASE64_STANDARD, Engine};
use tempfile::TempDir;
use tidewater_client::{Answer, Client, ClientConfig, Reason, Validator};
use tidewater_node::{
    Hooks, Network, NetworkPlan, Node, NodeConfig, SignerConfig, Site, ValidatorKeys,
};
use tidewater_protocol::{
    AddedParameter, Currency, CurrencyRules, Digest, Genesis, OpeningBalance, OpeningBalances,
    Parameters, Receipt, Reference, Signer, Timestamp, Transfer, TransferOrder, ValidatorIndex,
    WalletKey,
};
use tidewater_signer::{Keys, Marks};
use tidewater_testkit::claim_ports;
use tokio::runtime::Runtime;

pub const FUNDS: u64 = 1_000_000;
const PATIENCE: Duration = Duration::from_secs(60);

/// The one wallet that opens with money.
pub fn payer() -> WalletKey {
    WalletKey::from_seed(&[1; 32])
}

pub struct Testnet {
    pub genesis: Genesis,
    pub configs: Vec<NodeConfig>,
    pub nodes: Vec<Option<Node>>,
    pub runtime: Runtime,
    pub seed: [u8; 32],
    pub folder: TempDir,
    /// With it, validators start as an earlier release, which supports no later version.
    pub newest_version: Option<u32>,
}

impl Testnet {
    /// Writes a network's files, and starts nothing.
    pub fn write(size: usize) -> Self {
        Self::write_with(size, Parameters::for_committee_of(size))
    }

    /// The same, with a cut every few blocks.
    pub fn write_with_small_cuts(size: usize) -> Self {
        Self::write_with(
            size,
            Parameters::for_committee_of(size).with(AddedParameter::CutWeight, 250),
        )
    }

    pub fn write_with(size: usize, parameters: Parameters) -> Self {
        let funds = OpeningBalance { wallet: payer().id(), currency: Currency::USD, amount: FUNDS };
        let issuer = WalletKey::from_seed(&[0; 32]).id();
        let ports = Vec::from_iter(claim_ports(3 * size).unwrap());
        let seed = rand::random();
        let network = Network::new(NetworkPlan {
            name: "test".into(),
            seed,
            parameters,
            currencies: vec![CurrencyRules {
                currency: Currency::USD,
                issuer,
                exponent: 2,
                recovery_key: WalletKey::from_seed(&[0xee; 32]).id(),
                reserve: 1,
            }],
            opening_balances: OpeningBalances::new(vec![funds]).unwrap(),
            sites: ports.as_chunks().0.iter().copied().map(Site::local).collect(),
        });
        let folder = tempfile::tempdir().unwrap();
        network.write(folder.path()).unwrap();
        let paths =
            (0..size).map(|it| Network::config_path(folder.path(), ValidatorIndex(it as u16)));
        let mut configs: Vec<_> = paths.map(|path| NodeConfig::read(&path).unwrap()).collect();
        // A join needs a restart, and no process is here to do it. A test of joins sets its own lead.
        configs.iter_mut().for_each(|config| config.snapshots.join_lead_s = u32::MAX);
        Self {
            genesis: network.genesis,
            configs,
            nodes: (0..size).map(|_| None).collect(),
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap(),
            seed,
            folder,
            newest_version: None,
        }
    }

    /// Founds it in an old version, with validators that take payments in that (G18).
    pub fn in_version(mut self, version: u32) -> Self {
        (self.genesis.version, self.newest_version) = (version, Some(version));
        std::fs::write(&self.configs[0].genesis, self.genesis.to_json()).unwrap();
        self
    }

    pub fn running(size: usize) -> Self {
        let mut testnet = Self::write(size);
        testnet.start_the_rest();
        testnet
    }

    pub fn start(&mut self, index: usize, mut hooks: Hooks) {
        hooks.newest_version = self.newest_version.unwrap_or(hooks.newest_version);
        self.nodes[index] = Some(Node::start(&self.configs[index], hooks).unwrap());
    }

    /// Starts every node that is not running, and waits until all are ready.
    pub fn start_the_rest(&mut self) {
        for index in 0..self.nodes.len() {
            if self.nodes[index].is_none() {
                self.start(index, Hooks::default());
            }
        }
        (0..self.nodes.len()).for_each(|index| self.wait_for_readiness(index, "ready"));
    }

    /// A copy of a founder's first voting key.
    pub fn key(&self, index: u16) -> Arc<dyn Signer> {
        let keys = ValidatorKeys::derive(&self.seed, ValidatorIndex(index));
        keys.voting_key().unwrap().into_signer(ValidatorIndex(index))
    }

    fn signer_folder(&self, index: usize) -> &Path {
        match &self.configs[index].signer {
            Some(SignerConfig::Folder(folder)) => folder,
            _ => panic!("its signer runs elsewhere"),
        }
    }

    pub fn mark_path(&self, index: usize) -> PathBuf {
        self.signer_folder(index).join(Marks::FILE)
    }

    /// What an operator does who has had to restore a signer.
    pub fn give_up_mark(&self, index: usize) {
        let folder = self.signer_folder(index);
        Marks::open(folder, &Keys::read(folder).unwrap()).unwrap().give_up().unwrap();
    }

    pub fn stop(&mut self, index: usize) {
        self.nodes[index].take().unwrap().run_until(async {}).unwrap();
    }

    /// Takes a stopped node's data folder, and the archive that it could be rebuilt from.
    pub fn wipe(&self, index: usize) {
        std::fs::remove_dir_all(&self.configs[index].data).unwrap();
        std::fs::remove_dir_all(&self.configs[index].archive.location).unwrap();
    }

    pub fn wait_for_readiness(&self, index: usize, readiness: &str) {
        wait_until(readiness, || self.admin(index, "/ready").1.trim() == readiness);
    }

    /// Waits until a node is in that epoch, and returns the hash of the handover that began it.
    pub fn wait_for_handover(&self, index: usize, epoch: u32) -> Digest {
        let mut status = serde_json::Value::Null;
        wait_until("the epoch has begun", || {
            status = get(self.configs[index].api.listen, "/v1/status").1.parse().unwrap();
            status["epoch"] == epoch
        });
        serde_json::from_value(status["handover"].take()).unwrap()
    }

    /// The status code and body of a page on a node's admin port.
    pub fn admin(&self, index: usize, path: &str) -> (u16, String) {
        get(self.configs[index].admin.listen, path)
    }

    /// The header with which a node's operator logs in.
    pub fn login(&self, index: usize) -> String {
        let netrc = std::fs::read_to_string(self.configs[index].data.join("admin.netrc")).unwrap();
        let secret = format!("admin:{}", netrc.split_whitespace().last().unwrap());
        format!("Authorization: Basic {}\r\n", BASE64_STANDARD.encode(secret))
    }

    pub fn ask_for_turn(&self, index: usize) -> (u16, String) {
        response_on(request(self.configs[index].admin.listen, "POST /safe-to-stop", "", ""))
    }

    /// The value of one series, such as `tidewater_peer_up{peer="1"}`.
    pub fn metric(&self, index: usize, series: &str) -> Option<f64> {
        let page = self.admin(index, "/metrics").1;
        page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
    }

    /// An order to pay somebody one cent within half a minute.
    pub fn order(&self) -> TransferOrder {
        TransferOrder {
            network: self.genesis.network(),
            payee: WalletKey::from_seed(&[2; 32]).id(),
            currency: Currency::USD,
            amount: 1,
            reference: Reference(rand::random()),
            deadline: self.now() + Duration::from_secs(30),
            memo: Vec::new(),
        }
    }

    /// Our time, or the ledger's if a loss block has put that ahead.
    pub fn now(&self) -> Timestamp {
        let has_accepted = self.configs.iter().any(|it| it.data.join("accepted-loss").exists());
        let running =
            self.configs.iter().zip(&self.nodes).filter(|it| has_accepted && it.1.is_some());
        let time_at = |(config, _): (&NodeConfig, _)| {
            let status = get(config.api.listen, "/v1/status").1.parse::<serde_json::Value>();
            status.ok()?["executed_timestamp"].as_u64().map(Timestamp)
        };
        running.filter_map(time_at).fold(now(), Ord::max)
    }

    pub fn transfer(&self) -> Transfer {
        payer().sign(&self.order()).unwrap()
    }

    /// Uses a new client, with connections of its own.
    pub fn with_client<T>(&self, act: impl AsyncFnOnce(&Client) -> T) -> T {
        self.with_client_of(tidewater_client::Network::of(self.genesis.committee().unwrap()), act)
    }

    fn with_client_of<T>(
        &self,
        network: std::sync::Arc<tidewater_client::Network>,
        act: impl AsyncFnOnce(&Client) -> T,
    ) -> T {
        self.runtime.block_on(async {
            act(&Client::new(network, ClientConfig::of(&self.genesis)).unwrap()).await
        })
    }

    /// Asks one validator alone, over a new connection.
    pub fn ask<T>(&self, index: usize, question: impl AsyncFnOnce(&Validator) -> T) -> T {
        let index = ValidatorIndex(index as u16);
        // It may run alone, or be too old for its peers.
        let network =
            tidewater_client::Network::of(self.genesis.committee().unwrap()).unwitnessed(None);
        self.with_client_of(network, async |client| {
            question(&client.validator(index).unwrap()).await
        })
    }

    /// Submits once, and returns what came of each transfer, in their order.
    pub fn submit(&self, index: usize, transfers: &[Transfer]) -> Vec<Result<Receipt, Reason>> {
        let mut answers = self.ask(index, async |it| it.submit(transfers).await.unwrap());
        let answer_to = |transfer: &Transfer| {
            let subject = Answer::Pending(transfer.id()).subject();
            match answers.remove(answers.iter().position(|it| it.subject() == subject).unwrap()) {
                Answer::Settled(receipt) => Ok(receipt),
                Answer::Refused(_, refusal) => Err(refusal.reason),
                Answer::Pending(_) | Answer::Behind(_) => panic!("the validator stopped waiting"),
            }
        };
        transfers.iter().map(answer_to).collect()
    }

    pub fn pay(&self, index: usize, transfer: &Transfer) -> Result<Receipt, Reason> {
        self.submit(index, std::slice::from_ref(transfer)).remove(0)
    }
}

pub fn now() -> Timestamp {
    SystemTime::now().into()
}

pub fn get(address: SocketAddr, path: &str) -> (u16, String) {
    response_on(request(address, &format!("GET {path}"), "", ""))
}

/// Sends an HTTP request over a new connection. Each of `headers` ends in a line break.
pub fn request(address: SocketAddr, line: &str, headers: &str, body: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    let head = format!("Host: localhost\r\nContent-Length: {}\r\n{headers}", body.len());
    write!(stream, "{line} HTTP/1.0\r\n{head}\r\n{body}").unwrap();
    stream
}

/// The status code and the body.
pub fn response_on(mut stream: TcpStream) -> (u16, String) {
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), body.into())
}

pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting for: {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
