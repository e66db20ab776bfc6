//! A local network's files: made once, and found again on every later start.

use std::fs::{File, TryLockError};
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tidewater_node::{Network, NetworkPlan, Site};
use tidewater_protocol::{
    AddedParameter, Currency, CurrencyRules, Genesis, OpeningBalance, OpeningBalances, Parameters,
};

use crate::{files, wallet_file};

/// The name in the genesis of a new local network.
const NAME: &str = "localnet";
const DEFAULT_VALIDATORS: u16 = 4;
/// Each wallet's minor units. Maria has none: her first payment opens her account.
const WALLETS: [(&str, &[(Currency, u64)]); 5] = [
    ("alice", &[(Currency::USD, MILLION)]),
    ("bob", &[(Currency::USD, MILLION)]),
    ("carol", &[(Currency::USD, MILLION)]),
    ("provider", &[(Currency::USD, MILLION), (Currency::MXN, 10 * MILLION)]),
    ("maria", &[]),
];
const ISSUERS: [(&str, Currency); 2] = [("mxn-issuer", Currency::MXN), ("issuer", Currency::USD)];
/// A million dollars or pesos, in minor units.
const MILLION: u64 = 100_000_000;
const RESERVE: u64 = 100;

pub fn wallet_path(folder: &Path, name: &str) -> PathBuf {
    folder.join(format!("wallets/{name}.key"))
}

/// A start converts the network's files, and amends it with the keys that it finds. So it must be a local one.
pub fn refuse_other_networks(folder: &Path) -> anyhow::Result<()> {
    let genesis =
        files::read_json::<serde_json::Value>(&Network::genesis_path(folder), "a genesis");
    ensure!(
        genesis.ok().is_none_or(|it| it["name"] == NAME)
            || wallet_path(folder, WALLETS[0].0).exists(),
        "{} holds a network that `localnet` has not made; choose another --dir",
        folder.display()
    );
    Ok(())
}

pub fn open_or_create(
    folder: &Path,
    validators: Option<u16>,
    first_port: u16,
    is_private: bool,
    allows_seizure: bool,
) -> anyhow::Result<Genesis> {
    let (path, name) = (Network::genesis_path(folder), folder.display());
    if !path.exists() {
        let is_empty = folder.read_dir().map_or(true, |mut entries| entries.next().is_none());
        ensure!(is_empty, "{name} is not empty and holds no network; choose another --dir");
        return create(
            folder,
            validators.unwrap_or(DEFAULT_VALIDATORS),
            first_port,
            is_private,
            allows_seizure,
        );
    }
    let genesis = Genesis::from_json(&files::read(&path)?)?;
    let size = genesis.validators.len();
    ensure!(
        validators.is_none_or(|wanted| usize::from(wanted) == size),
        "{name} holds a network of {size} validators; choose another --dir, or delete it"
    );
    Ok(genesis)
}

/// Held for as long as the network runs. A second one would take our validators for its own.
pub fn lock(folder: &Path) -> anyhow::Result<File> {
    let (file, name) = (File::open(folder)?, folder.display());
    let is_taken = matches!(file.try_lock(), Err(TryLockError::WouldBlock));
    ensure!(!is_taken, "another local network is running in {name}, and must be stopped first");
    Ok(file)
}

fn create(
    folder: &Path,
    validators: u16,
    first_port: u16,
    is_private: bool,
    allows_seizure: bool,
) -> anyhow::Result<Genesis> {
    let sites = sites(validators, first_port)?;
    let mut balances = Vec::new();
    for (name, holdings) in WALLETS {
        let wallet = wallet_file::create(&wallet_path(folder, name), None)?.wallet;
        let holding = |&(currency, amount)| OpeningBalance { wallet, currency, amount };
        balances.extend(holdings.iter().map(holding));
    }
    let mut currencies = Vec::new();
    for (name, currency) in ISSUERS {
        let path = wallet_path(folder, name);
        let issuer = wallet_file::create(&path, None)?.wallet;
        let recovery = wallet_file::create(&path.with_extension("recovery"), Some(issuer))?;
        let (recovery_key, reserve) = (recovery.key.id(), RESERVE);
        currencies.push(CurrencyRules { currency, issuer, exponent: 2, recovery_key, reserve });
    }
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut parameters = Parameters::for_machines(sites.len(), cores as f64 / sites.len() as f64);
    for (_, currency) in ISSUERS.into_iter().filter(|_| allows_seizure) {
        parameters = parameters.with(AddedParameter::IssuerSeizes(currency), 1);
    }
    let mut network = Network::new(NetworkPlan {
        name: NAME.into(),
        seed: rand::random(),
        parameters,
        currencies,
        opening_balances: OpeningBalances::new(balances)?,
        sites,
    });
    network.configs.iter_mut().for_each(|it| it.api.open_reads = is_private.then_some(false));
    network.write(folder)?;
    Ok(network.genesis)
}

/// Three free ports for each validator: clients first, then peers, then the operator.
fn sites(validators: u16, first_port: u16) -> anyhow::Result<Vec<Site>> {
    let is_free = |port: &u16| TcpListener::bind((Ipv4Addr::LOCALHOST, *port)).is_ok();
    let mut ports = (first_port..=u16::MAX).filter(is_free);
    let mut site = || {
        let [api, peer, admin] = [ports.next()?, ports.next()?, ports.next()?];
        Some(Site::local([peer, api, admin]))
    };
    let sites = (0..validators).map(|_| site()).collect::<Option<_>>();
    sites.with_context(|| format!("too few ports are free from {first_port} up"))
}
