//! `tidewater localnet`: real validator processes on loopback, with funded wallets.

mod folder;
mod processes;
mod raise;
mod upgrade;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::Args;
use serde_json::json;
use tidewater_client::{Client, ClientConfig, Outbox};
use tidewater_node::{Network, NodeConfig};
use tidewater_protocol::{Action, Committee, Currency, Genesis, Leg, Reference};
use tokio::signal::unix::{SignalKind, signal};

use self::folder::wallet_path;
use self::processes::Processes;
use crate::commands::terms;
use crate::commands::verdict::Verdict;
use crate::connection::OUTBOX;
use crate::output::{self, Ending, Output};
use crate::wallet_file;

const DEFAULT_FOLDER: &str = "localnet";
const START_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const FIRST_AMOUNT: u64 = 2500;

#[derive(Args)]
pub struct Localnet {
    /// How many validators a new network has [default: 4].
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=Committee::MAX_SIZE as i64))]
    validators: Option<u16>,
    /// Where it keeps its keys and its ledger. Delete this folder to start afresh.
    #[arg(long, default_value = DEFAULT_FOLDER)]
    dir: PathBuf,
    /// A new network takes the free ports from this one up.
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..))]
    first_port: u16,
    /// In a new network, reading takes a key or a pass, as it does in a real one.
    #[arg(long)]
    private: bool,
    /// In a new network, the issuers may take money from frozen accounts.
    #[arg(long)]
    seizure: bool,
}

impl Localnet {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        folder::refuse_other_networks(&self.dir)?;
        // It may take long, and Ctrl-C may end it at any moment.
        upgrade::run(&self.dir, output)?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let genesis = folder::open_or_create(
            &self.dir,
            self.validators,
            self.first_port,
            self.private,
            self.seizure,
        )?;
        let _lock = folder::lock(&self.dir)?;
        let size = genesis.validators.len();
        output.say(format!("Starting {size} validators in {} ...\n", self.dir.display()))?;
        let mut processes = Processes::start(&self.dir, size)?;
        let result = tokio::select! {
            result = self.supervise(&genesis, &mut processes, output) => result,
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        };
        processes.stop().await;
        result?;
        output.say(format!("\nStopped. The ledger is kept in {}.", self.dir.display()))?;
        Ok(Ending::Success)
    }

    async fn supervise(
        &self,
        genesis: &Genesis,
        processes: &mut Processes,
        output: Output,
    ) -> anyhow::Result<()> {
        let network = tidewater_client::Network::of(genesis.committee()?);
        let client = Client::new(network, ClientConfig::of(genesis))?;
        let verdict = tokio::select! {
            biased;
            exit = processes.next_exit() => {
                let (process, status) = exit?;
                bail!(process.exit_report(status));
            }
            verdict = self.first_transfer(&client, output) => verdict?,
        };
        self.welcome(genesis, processes, &verdict, &client.network().committee(), output)?;
        loop {
            let (process, status) = processes.next_exit().await?;
            let (program, config) = (program(), process.config.display());
            let exit_report = process.exit_report(status);
            output::note(format_args!(
                "\n{exit_report}\nTo bring it back: {program} node --config {config}\n"
            ));
        }
    }

    /// It has a reference, so a later start finds its receipt and pays nothing.
    async fn first_transfer(&self, client: &Client, output: Output) -> anyhow::Result<Verdict> {
        // Each round takes the newest committee, since a founder that has left never gets ready.
        let are_all_ready = async || {
            for validator in client.validators() {
                if !validator.status().await.is_ok_and(|status| status.caught_up) {
                    return false;
                }
            }
            true
        };
        let all_ready = async {
            while !are_all_ready().await {
                tokio::time::sleep(POLL_INTERVAL).await;
                let _ = client.refresh().await;
            }
        };
        let started = tokio::time::timeout(START_TIMEOUT, all_ready).await;
        started.context("the validators did not get ready; see node.log in their folders")?;
        let raised =
            tokio::time::timeout(START_TIMEOUT, raise::run(&self.dir, client, output)).await;
        raised
            .context("the validators did not hand over; see node.log in their folders")
            .flatten()
            .context("cannot raise the protocol version")?;

        let read = |name| wallet_file::read(&wallet_path(&self.dir, name));
        let (alice, to) = (read("alice")?, read("bob")?.wallet);
        client.read_with(alice.wallet, &alice.key)?;
        let leg = Leg { from: alice.wallet, to, currency: Currency::USD, amount: FIRST_AMOUNT };
        let mut order =
            client.order_for(vec![alice.signatory()], Action::Pay { legs: vec![leg] }).await;
        order.reference = Reference(*b"first payment\0\0\0");
        let outbox = Some(Outbox::new(client.clone(), self.dir.join(OUTBOX)));
        let sign = |transfer: &_| terms::sign(transfer, &[&alice.key]);
        let verdict =
            terms::settle(client, &Network::genesis_path(&self.dir), outbox, &order, sign).await?;
        let text = verdict.text(&client.network().committee());
        ensure!(verdict.is_final(), "the first transfer failed:\n{text}");
        Ok(verdict)
    }

    fn welcome(
        &self,
        genesis: &Genesis,
        processes: &Processes,
        verdict: &Verdict,
        committee: &Committee,
        output: Output,
    ) -> anyhow::Result<()> {
        let mut rows = vec![["validator", "client API", "console", "process"].map(String::from)];
        let mut validators = Vec::new();
        for (index, (member, process)) in genesis.validators.iter().zip(&processes.0).enumerate() {
            let (api, id) = (&member.client_url, process.id);
            let console = format!("http://{}", NodeConfig::read(&process.config)?.admin.listen);
            validators.push(json!({ "api": api, "console": console, "process": id }));
            rows.push([index.to_string(), api.clone(), console, id.to_string()]);
        }
        let text = format!(
            "{}\n\nWhen this network was new, Alice paid Bob:\n\n{}\n\nTry these in another terminal:\n\n{}\n\n\
             Running. Ctrl-C stops the network.",
            output::table(&rows),
            verdict.text(committee),
            suggestions(&self.dir, &genesis.validators[0].client_url),
        );
        let genesis = Network::genesis_path(&self.dir);
        let value = json!({ "genesis": genesis, "validators": validators, "first": verdict });
        output.show(&value, text)
    }
}

/// This program, as it was called.
fn program() -> String {
    std::env::args().next().unwrap_or("tidewater".into())
}

fn suggestions(folder: &Path, api: &str) -> String {
    let program = program();
    let [alice, bob] = ["alice", "bob"].map(|name| wallet_path(folder, name).display().to_string());
    let receipt = folder.join("receipt.json").display().to_string();
    let genesis = Network::genesis_path(folder);
    let export = format!("export TIDEWATER_GENESIS={}", genesis.display());
    let commands = [
        format!("{program} send --from {alice} --to {bob} --amount 10.50 --receipt {receipt}"),
        format!("{program} receipt verify {receipt}"),
        format!("{program} balance {bob}"),
        format!("{program} statement {bob}"),
        format!("{program} log"),
        format!("{program} status"),
        format!("curl {api}/v1/log"),
    ];
    let lines = (folder != DEFAULT_FOLDER).then_some(export).into_iter().chain(commands);
    lines.map(|line| format!("  {line}")).collect::<Vec<_>>().join("\n")
}
