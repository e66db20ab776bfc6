//! Making a network, starting it, and reaching it as a client.

use std::fs;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use rayon::prelude::*;
use tidewater_client::{Client, ClientConfig, NodeStatus, Validator};
use tidewater_node::{MemoryPlan, Network, NetworkPlan, NodeConfig, SignerConfig};
use tidewater_protocol::{
    Currency, CurrencyRules, Genesis, OpeningBalance, OpeningBalances, Parameters, ValidatorIndex,
    WalletId, WalletKey,
};
use tidewater_scenario::{KEY_CHANGE_INTERVAL_MS, OPENING_BALANCE, PROVIDERS};

use crate::aged::Aged;
use crate::consequences::is_malicious;
use crate::keys::Keyring;
use crate::layout::Service;
use crate::members::{self, governance_key};
use crate::meter::Meter;
use crate::process::{self, Launcher};
use crate::relay::Caller;
use crate::{Instance, Layout, Shard, Strike, clock, extras};

const START_TIMEOUT: Duration = Duration::from_secs(180);
/// More than a provider sells in a week at the target rate.
const PROVIDERS_PESOS: u64 = 100_000 * OPENING_BALANCE;
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

/// Writes the common files of a network, and the folders of a shard's validators.
pub fn prepare(layout: &Layout, mut parameters: Parameters, shard: Shard) -> Result<()> {
    if layout.has_changes {
        parameters.key_change_interval_ms = KEY_CHANGE_INTERVAL_MS;
    }
    parameters.max_new_accounts += Aged::of(layout).wallets;
    let [issuer, recovery_key] =
        ["issuer", "recovery"].map(|it| WalletKey::from_seed(&layout.secret(it)).id());
    let rules =
        |currency| CurrencyRules { currency, exponent: 2, issuer, recovery_key, reserve: 1 };
    let site = |validator: u16| tidewater_node::Site {
        region: layout.placement.regions()[layout.placement.region(validator)].clone(),
        host: layout.site(validator).host.clone(),
        peer_port: layout.port(validator.into(), Service::Peers),
        api_port: layout.port(validator.into(), Service::Clients),
        admin_port: layout.port(validator.into(), Service::Admin),
    };
    let opening_balances = opening_balances(layout)?;
    let accounts = opening_balances.iter().len();
    let mut network = Network::new(NetworkPlan {
        name: format!("lab-{}", layout.seed),
        seed: layout.secret("validators"),
        parameters,
        currencies: [Currency::USD, Currency::MXN].map(rules).into(),
        opening_balances,
        sites: layout.everyone().map(site).collect(),
    });
    for config in network.configs.iter_mut().filter(|_| layout.has_least_memory) {
        config.resources.memory_mib = MemoryPlan::least_mib(config, &network.genesis, accounts);
    }
    for config in network.configs.iter_mut().filter(|_| layout.newcomers > 0) {
        // A validator that has slept may find none of the members that it knows.
        config.peers.seeds =
            layout.everyone().map(|one| layout.address(one.into(), Service::Peers)).collect();
    }
    let (local, newcomers) =
        (layout.local(shard), network.genesis.validators.split_off(layout.validators()));
    network.write_some(&layout.folder, local.iter().copied().map(ValidatorIndex))?;
    members::save_newcomers(layout, &newcomers)?;
    for newcomer in newcomers.iter().map(members::number_of) {
        process::take_out_of_service(layout, newcomer)?;
        fs::create_dir_all(layout.data_folder(newcomer.into()))?;
    }
    extras::configure(layout, &local)?;
    if layout.relayed {
        local.iter().try_for_each(|&validator| configure(layout, validator.into()))?;
    }
    layout.save()
}

fn opening_balances(layout: &Layout) -> Result<OpeningBalances> {
    let open = |&key| OpeningBalance {
        wallet: WalletId(key),
        currency: Currency::USD,
        amount: OPENING_BALANCE,
    };
    let keyring = Keyring::derive(layout.seed, layout.wallets);
    let mut balances: Vec<OpeningBalance> = keyring.public_keys().iter().map(open).collect();
    let pesos = |dollars: &OpeningBalance| OpeningBalance {
        currency: Currency::MXN,
        amount: PROVIDERS_PESOS,
        ..*dollars
    };
    balances.extend(Vec::from_iter(balances.iter().take(PROVIDERS as usize).map(pesos)));
    // Sorting them here, on all cores, leaves the constructor nothing to sort on one.
    balances.par_sort_unstable();
    Ok(OpeningBalances::new(balances)?)
}

/// Writes the settings of a process that dials its peers through the relays. They are the
/// validator's own, but for a twin's ports, disk and signer.
pub(crate) fn configure(layout: &Layout, instance: Instance) -> Result<()> {
    let mut config = NodeConfig::read(&layout.config_file(instance.validator.into()))?;
    let through_relay = |peer| relay_address(layout, Caller::Peer(instance), peer, Service::Peers);
    config.peers.addresses =
        layout.everyone().map(|peer| (format!("validator-{peer}"), through_relay(peer))).collect();
    // A liar's twin must not find the other at its published address, and give way to it.
    let itself = format!("127.0.0.1:{}", layout.port(instance, Service::Peers));
    config.peers.addresses.insert(format!("validator-{}", instance.validator), itself);
    if !config.peers.seeds.is_empty() {
        config.peers.seeds = layout.everyone().map(through_relay).collect();
    }
    config.peers.listen.set_port(layout.port(instance, Service::Peers));
    config.api.listen.set_port(layout.port(instance, Service::Clients));
    config.admin.listen.set_port(layout.port(instance, Service::Admin));
    config.data = layout.data_folder(instance);
    config.signer = Some(SignerConfig::Folder(layout.signer_folder(instance)));
    Ok(config.write(&layout.config_file(instance))?)
}

fn relay_address(layout: &Layout, caller: Caller, callee: u16, door: Service) -> String {
    SocketAddr::from((caller.address(), layout.relay_port(callee, door))).to_string()
}

/// Starts those of a shard's validators that are not running.
pub fn start(layout: &Layout, shard: Shard, launcher: &Launcher) -> Result<()> {
    let mut local = shard.validators(layout.validators()).into_iter();
    local.try_for_each(|validator| launcher.validator(layout, validator.into()))
}

/// Waits until a shard's validators have caught up, and have written an aged ledger to their disks.
pub async fn await_ready(layout: &Layout, shard: Shard) -> Result<()> {
    let (client, began_at) = (inspector(layout)?, Instant::now());
    let mut waiting = shard.validators(layout.validators());
    let count = waiting.len();
    // A second for each million accounts allows for a disk of 42 MB/s.
    let timeout = START_TIMEOUT + Duration::from_micros(layout.aged_accounts.into());
    let mut progress = Meter::new("starting", count as u64);
    while !waiting.is_empty() {
        waiting.iter().try_for_each(|&validator| ensure_running(layout, validator))?;
        ensure!(began_at.elapsed() < timeout, "validators {waiting:?} did not get ready");
        let mut statuses =
            join_all(waiting.iter().map(|&one| status(layout, &client, one))).await.into_iter();
        waiting.retain(|&one| {
            let has_caught_up = statuses.next().flatten().is_some_and(|status| status.caught_up);
            !has_caught_up || layout.aged_accounts > 0 && !has_checkpoint(layout, one)
        });
        let ready = count - waiting.len();
        progress.show(ready as u64, format!("{ready} of {count} validators are ready"));
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

fn has_checkpoint(layout: &Layout, validator: u16) -> bool {
    let mut files =
        fs::read_dir(layout.data_folder(validator.into())).into_iter().flatten().flatten();
    files.any(|file| file.file_name().to_string_lossy().starts_with("checkpoint-"))
}

/// Fails with the end of its log if a validator of this host is gone.
pub(crate) fn ensure_running(layout: &Layout, validator: u16) -> Result<()> {
    process::ensure_running(&layout.home(validator.into()))
}

/// The order in which validators would lead from now on, from one that no fault disturbs.
pub async fn next_leaders(layout: &Layout, strikes: &[Strike]) -> Result<Vec<u16>> {
    let client = current_inspector(layout).await?;
    let members = members::numbers(client.network().committee().configuration());
    for witness in least_disturbed_first(layout, strikes, clock::now_us()) {
        if let Some(status) = status(layout, &client, witness).await.filter(|it| it.caught_up) {
            return Ok(status
                .leaders
                .iter()
                .filter_map(|it| members.get(it.as_usize()))
                .copied()
                .collect());
        }
    }
    bail!("no validator could say who leads next")
}

/// All validators, with those last that a fault has hit at `at_us`.
pub(crate) fn least_disturbed_first(layout: &Layout, strikes: &[Strike], at_us: u64) -> Vec<u16> {
    let is_struck =
        |one| strikes.iter().any(|s| s.hits(one) && s.is_on(at_us) && !s.kind().is_change());
    let mut validators: Vec<u16> = layout.everyone().collect();
    validators.sort_by_key(|&one| (is_struck(one), is_malicious(one, strikes)));
    validators
}

/// The validator with this number, if it is a member in the newest epoch that the client knows.
pub(crate) fn validator(layout: &Layout, client: &Client, number: u16) -> Option<Arc<Validator>> {
    let member = governance_key(layout, number).id();
    client.validators().into_iter().find(|it| it.member() == member)
}

/// What a member says of itself, if it answers.
pub(crate) async fn status(layout: &Layout, client: &Client, number: u16) -> Option<NodeStatus> {
    let validator = validator(layout, client, number)?;
    tokio::time::timeout(STATUS_TIMEOUT, validator.status()).await.ok()?.ok()
}

pub(crate) fn genesis(layout: &Layout) -> Result<Genesis> {
    let text = fs::read_to_string(Network::genesis_path(&layout.folder));
    Ok(Genesis::from_json(&text.context("cannot read genesis")?)?)
}

/// A client that reaches every validator directly, whatever the relays are doing.
pub(crate) fn inspector(layout: &Layout) -> Result<Client> {
    client(layout, directly(layout))
}

/// The same, once it has learnt the newest epoch. An operator may have begun one that no plan knows of.
pub(crate) async fn current_inspector(layout: &Layout) -> Result<Client> {
    let client = inspector(layout)?;
    client.refresh().await?;
    Ok(client)
}

pub(crate) fn directly(layout: &Layout) -> ClientConfig {
    config(layout, layout.everyone(), |one| layout.address(one.into(), Service::Clients))
}

fn config(
    layout: &Layout,
    preferred: impl Iterator<Item = u16>,
    address: impl Fn(u16) -> String,
) -> ClientConfig {
    let endpoint = |one| extras::endpoint(layout, governance_key(layout, one).id(), &address(one));
    let newcomers = layout.everyone().skip(layout.validators());
    let seeds = newcomers.filter_map(|one| endpoint(one).url).collect();
    // The load must not wait for a network that falls behind.
    let max_in_flight = 1_000_000;
    ClientConfig { seeds, max_in_flight, ..ClientConfig::new(preferred.map(endpoint).collect()) }
}

pub(crate) fn client(layout: &Layout, config: ClientConfig) -> Result<Client> {
    Ok(Client::new(tidewater_client::Network::of(genesis(layout)?.committee()?), config)?)
}

/// How the client beside `home` reaches the committee: over the run's network, nearest first.
pub(crate) fn beside(layout: &Layout, home: u16) -> ClientConfig {
    let address = |one: u16| match layout.relayed {
        true => relay_address(layout, Caller::Client(home), one, Service::Clients),
        false => layout.address(one.into(), Service::Clients),
    };
    config(layout, layout.placement.nearest_first(home).into_iter(), address)
}
