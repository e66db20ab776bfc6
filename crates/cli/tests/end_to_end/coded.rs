//! A network codes its history, loses a third of its disks and archives, and still has every receipt.
//!
//! `scripts/campaigns/coded-history` runs this with 16 validators and more payments.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use tidewater_client::{Client, LogQuery, Lookup, ReadError, Validator};
use tidewater_node::{Network, NetworkPlan, NodeConfig, Site};
use tidewater_protocol::{
    AddedParameter, BookEntry, Currency, Head, Height, LogEntry, Parameters, Position, Transfer,
    TransferOrder, ValidatorIndex,
};
use tidewater_testkit::{TestNetwork, claim_ports, wallet_key};
use tokio::runtime::Runtime;

use crate::book_reads::whole_book;
use crate::handovers::{amend, apply};
use crate::harness::{Finished, Folder, Process, free_ports, signal};

/// Generous: this asserts that things happen, never how fast.
const PATIENCE: Duration = Duration::from_secs(300);

pub struct Bank {
    /// By name. They stop before their folder goes.
    members: Vec<(String, Option<Process>)>,
    paid: Vec<(Transfer, LogEntry)>,
    client: Client,
    runtime: Runtime,
    wallets: TestNetwork,
    pub folder: Folder,
    began: Instant,
}

fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

fn files_under(folder: PathBuf) -> Vec<PathBuf> {
    let inside = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    inside.flat_map(|it| if it.is_dir() { files_under(it) } else { vec![it] }).collect()
}

fn is_piece(file: &Path) -> bool {
    file.ancestors().nth(3).is_some_and(|it| it.ends_with("pieces"))
}

impl Bank {
    pub fn start(size: usize, cut_bytes: u64) -> Self {
        let (wallets, folder) = (TestNetwork::with_real_keys(1), Folder::new());
        let ports = Vec::from_iter(claim_ports(3 * size).unwrap());
        let mut network = Network::new(NetworkPlan {
            name: "coded".into(),
            seed: [7; 32],
            parameters: Parameters::for_committee_of(size)
                .with(AddedParameter::CutBytes, cut_bytes),
            currencies: wallets.genesis.currencies.clone(),
            opening_balances: wallets.opening_balances.clone(),
            sites: ports.as_chunks().0.iter().copied().map(Site::local).collect(),
        });
        for config in &mut network.configs {
            (config.archive.segment_kib, config.archive.local_segments) = (64, 1);
            config.archive.history_per_checkpoint = std::num::NonZeroU64::MIN;
        }
        network.write(&folder.path("localnet")).unwrap();
        let runtime = Runtime::new().unwrap();
        let client = runtime.block_on(async { folder.client() });
        let members = Vec::from_iter((0..size).map(|it| (format!("validator-{it}"), None)));
        let (paid, began) = (Vec::new(), Instant::now());
        let mut bank = Self { members, paid, client, runtime, wallets, folder, began };
        bank.start_the_rest();
        bank
    }

    fn report(&self, text: &str) {
        println!("| {:.0} | {text} |", self.began.elapsed().as_secs_f64());
    }

    pub fn names(&self) -> Vec<String> {
        self.members.iter().map(|it| it.0.clone()).collect()
    }

    pub fn path(&self, name: &str, inside: &str) -> PathBuf {
        self.folder.path(format!("localnet/{name}/{inside}"))
    }

    #[track_caller]
    pub fn wait_until(&mut self, what: &str, mut holds: impl FnMut(&mut Self) -> bool) {
        let start = Instant::now();
        while !holds(self) {
            assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
            std::thread::sleep(Duration::from_millis(500));
        }
        self.report(what);
    }

    fn metric(&self, name: &str, series: &str) -> Option<f64> {
        let admin = NodeConfig::read(&self.path(name, "node.toml")).unwrap().admin.listen;
        let mut curl = Command::new("curl");
        let page =
            Finished::of(curl.args(["-s", "--noproxy", "*", &format!("{admin}/metrics")])).output;
        page.lines()
            .find_map(|line| line.strip_prefix(&format!("tidewater_{series} "))?.parse().ok())
    }

    pub fn start_the_rest(&mut self) {
        for (name, process) in &mut self.members {
            process.get_or_insert_with(|| self.folder.node(&format!("localnet/{name}/node.toml")));
        }
        self.wait_until("every member is whole", |bank| {
            bank.names().iter().all(|it| bank.metric(it, "history_whole") == Some(1.0))
        });
    }

    /// Their deadlines are near, so that their ids are soon only in chunks.
    pub fn pay(&mut self, count: usize) {
        let pay = async |_| loop {
            let order = self.client.order(self.wallets.wallet(1), Currency::USD, 1).await;
            let deadline = (std::time::SystemTime::now() + Duration::from_secs(8)).into();
            let transfer =
                self.wallets.sign(0, &TransferOrder { memo: vec![7; 3_000], deadline, ..order });
            match self.client.submit(transfer.clone()).await {
                Ok(receipt) => return (transfer, *receipt.entry()),
                Err(error) => assert!(self.began.elapsed() < PATIENCE * 4, "{error}"),
            }
        };
        let payments =
            futures_util::stream::iter(0..count).map(pay).buffer_unordered(count.div_ceil(10));
        let paid: Vec<_> = self.runtime.block_on(payments.collect());
        self.paid.extend(paid);
    }

    /// The cuts of which a member has a copy, in its data folder or its archive.
    fn copies(&self, name: &str) -> impl Iterator<Item = u64> + use<> {
        let files = ["data", "archive"].map(|it| files_under(self.path(name, it))).concat();
        files.into_iter().filter(|it| !is_piece(it)).filter_map(|path| {
            path.file_name()?.to_str()?.strip_prefix("chunk-")?[..12].parse().ok()
        })
    }

    pub fn oldest_copy(&self) -> Option<u64> {
        self.names().iter().flat_map(|it| self.copies(it)).min()
    }

    fn pieces(&self, name: &str) -> Vec<PathBuf> {
        let files = files_under(self.path(name, "archive")).into_iter();
        files.filter(|it| is_piece(it)).collect()
    }

    /// Each member, asked alone, gives each payment by its id, and in the log.
    pub fn assert_all_serve(&self) {
        let (paid, client, count) = (&self.paid, &self.client, self.paid.len());
        let check = async |validator: &Validator| {
            let look_up = async |(transfer, entry): &(Transfer, LogEntry)| {
                let (read, receipt) =
                    patiently(async || match validator.transfer(transfer.id()).await {
                        Ok(Lookup::Settled(read, receipt)) => Some((read, receipt)),
                        Ok(Lookup::Expired(_)) => panic!("a payment is called expired"),
                        _ => None,
                    })
                    .await;
                assert!(read == *transfer && receipt.entry() == entry);
                client.network().verify(transfer.id(), receipt).unwrap();
            };
            futures_util::stream::iter(paid).for_each_concurrent(4, look_up).await;
            let (mut log, last) = (Vec::new(), paid.iter().map(|it| it.1.position).max().unwrap());
            while log.len() as u64 <= last.0 {
                let query =
                    LogQuery { from: Position(log.len() as u64), limit: 1_000, proofs: false };
                log.extend(patiently(async || validator.log(query).await.ok()).await);
            }
            assert!(paid.iter().all(|(it, entry)| log[entry.position.0 as usize].transfer == *it));
        };
        self.runtime.block_on(async {
            let statement = async || {
                client.statement(self.wallets.wallet(1), Currency::USD, None, None).await.ok()
            };
            assert!(patiently(statement).await.lines.len() >= self.paid.len());
            let validators = client.validators();
            assert_eq!(validators.len(), self.members.len());
            futures_util::future::join_all(validators.iter().map(|it| check(it))).await;
        });
        self.report(&format!(
            "each of {} members has served all {count} receipts, and the log",
            self.members.len()
        ));
    }

    /// Even a stale claim does that. All later payments then enter it.
    fn open_payers_book(&self) {
        self.runtime.block_on(async {
            let order = self.client.order(self.wallets.wallet(1), Currency::USD, 1).await;
            let claim = wallet_key(0).sign_claiming(&order, Head([0; 20]), b"").unwrap();
            self.client.submit(claim).await.unwrap();
        });
    }

    /// Each member, asked alone, gives a book that has each payment.
    fn assert_all_serve_book(&self) {
        let (network, payer) = (self.folder.genesis().network(), self.wallets.wallet(0));
        for name in self.names() {
            let api = NodeConfig::read(&self.path(&name, "node.toml")).unwrap().api.listen;
            let book = whole_book(&format!("http://{api}"), network, payer).unwrap();
            let entry = |(it, entry): &(Transfer, LogEntry)| {
                BookEntry::new(it.reference(), entry.position, true)
            };
            assert!(self.paid.iter().all(|it| book.contains(&entry(it))), "{name}");
        }
    }

    fn assert_audit(&self, what: &str, arguments: &str) {
        let summary = self.folder.run(&format!("--json audit {arguments}")).json(0);
        assert!(summary["applied"].as_u64() >= Some(self.paid.len() as u64), "{summary}");
        self.report(&format!(
            "an audit {what} has replayed all {} transfers",
            summary["transfers"]
        ));
    }

    /// The first member restarts, so it has no page in memory. The others pause for longer than a read waits.
    fn assert_audit_waits_for_peers(&mut self) {
        self.members[0].1 = None;
        self.start_the_rest();
        let others = Vec::from_iter(
            self.members[1..].iter().flat_map(|it| &it.1).map(|it| u64::from(it.0.id())),
        );
        let validator = self.client.validator(ValidatorIndex(0)).unwrap();
        self.runtime.block_on(patiently(async || validator.status().await.ok()));
        others.iter().for_each(|&it| signal("STOP", it));
        let alone = self.runtime.block_on(patiently(async || {
            let read = validator.blocks(Height(1)).await;
            read.as_ref()
                .map_or_else(ReadError::is_declined_for_now, |_| true)
                .then_some(read.is_ok())
        }));
        others.iter().for_each(|&it| signal("CONT", it));
        self.assert_audit(
            if alone { "after a pause" } else { "after being told to wait for peers" },
            "--validator 0",
        );
    }

    fn lose_disks_and_archives(&mut self, count: usize) {
        for index in 0..count {
            self.members[index].1 = None;
            let name = &self.members[index].0;
            ["data", "archive"]
                .iter()
                .for_each(|it| fs::remove_dir_all(self.path(name, it)).unwrap());
        }
        self.report(&format!("{count} members are killed, and have lost their disks and archives"));
    }

    pub fn stop_all_and_wipe(&mut self) {
        let mut processes = Vec::from_iter(self.members.iter_mut().filter_map(|it| it.1.take()));
        // To wait would close their input, and that ends them before they have archived.
        let _inputs = Vec::from_iter(processes.iter_mut().map(|it| it.0.stdin.take()));
        processes.iter().for_each(|it| signal("TERM", it.0.id().into()));
        processes.iter_mut().for_each(|it| assert!(it.0.wait().unwrap().success()));
        self.names().iter().for_each(|it| fs::remove_dir_all(self.path(it, "data")).unwrap());
        self.report("all are stopped, and their data folders are wiped");
    }
}

async fn patiently<T>(read: impl AsyncFn() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(answer) = read().await {
            return answer;
        }
        assert!(start.elapsed() < PATIENCE, "a member does not answer");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[test]
fn coded_history_outlives_a_third_of_the_archives_a_replacement_and_every_data_folder() {
    let (size, count) = (setting("CODED_VALIDATORS", 7), setting("CODED_PAYMENTS", 100));
    let (mut bank, faulty) = (Bank::start(size, count as u64 * 500), (size - 1) / 3);
    bank.open_payers_book();
    bank.pay(count);
    // The handover ends a cut. The payments' ids are in a later one, and the next handover ends that.
    let signers = bank.names()[faulty..].to_vec();
    amend(&bank.folder, "vote", "--set code_after_ms=10000", &signers);
    bank.report(&format!(
        "{count} payments are made, and the members have voted to code after 10 s"
    ));
    let mut end = None;
    bank.wait_until("no member has a copy of those payments or their ids", |bank| {
        bank.pay(count / 25);
        let deadline = bank.paid[count - 1].0.id().deadline() + Duration::from_secs(2);
        if deadline < std::time::SystemTime::now().into() && end.is_none() {
            end = bank.names().iter().flat_map(|it| bank.copies(it)).max().map(|it| it + 1);
        }
        end.is_some() && bank.oldest_copy() > end
    });

    bank.lose_disks_and_archives(faulty);
    bank.assert_audit("through one of the others", &format!("--validator {faulty}"));
    let spoiled = bank.pieces(&signers[0]).into_iter().min().unwrap();
    let sound = fs::read(&spoiled).unwrap();
    fs::write(&spoiled, Vec::from_iter(sound.iter().map(|it| !it))).unwrap();
    bank.members[faulty].1 = None;
    bank.start_the_rest();
    bank.wait_until("a spoiled piece is mended", |_| fs::read(&spoiled).unwrap() == sound);

    let (newcomer, _) = apply(&bank.folder, "new", free_ports());
    let changes = format!("--remove validator-{} --admit localnet/new/application.json", size - 1);
    amend(&bank.folder, "replace", &changes, &signers);
    let (leaver, _) =
        std::mem::replace(&mut bank.members[size - 1], ("new".into(), Some(newcomer)));
    fs::remove_dir_all(bank.path(&leaver, "")).unwrap();
    bank.report("a member is replaced, and the leaver has vanished");
    bank.pay(1);
    bank.start_the_rest();
    bank.wait_until(
        "the members have all 100 pieces of the first chunk, and no old copy",
        |bank| {
            let is_first = |path: &PathBuf| path.to_str().unwrap().contains("chunk-000000000000");
            let all =
                bank.names().into_iter().flat_map(|it| bank.pieces(&it)).filter(is_first).count();
            bank.pay(count / 25);
            all == 100 && bank.oldest_copy() > end
        },
    );
    bank.assert_all_serve_book();
    bank.assert_all_serve();
    bank.assert_audit("through the newcomer", &format!("--validator {}", size - 1));
    bank.assert_audit_waits_for_peers();

    bank.stop_all_and_wipe();
    let height = |name: &String| bank.copies(name).max();
    let furthest = bank.names().into_iter().max_by_key(height).unwrap();
    let alone = format!("--archive localnet/{furthest}/archive");
    bank.folder.run(&format!("audit {alone}")).assert_fails_with("--pieces");
    let others = bank.names().into_iter().filter(|it| *it != furthest).take(size / 5 + 1);
    let others = Vec::from_iter(others.map(|it| format!("localnet/{it}/archive")));
    let last = bank.paid.split_off(count);
    bank.assert_audit(
        &format!("of {} archives alone", others.len() + 1),
        &format!("{alone} --pieces {}", others.join(" ")),
    );
    bank.paid.extend(last);
    bank.start_the_rest();
    bank.pay(1);
    bank.assert_all_serve();
    bank.assert_all_serve_book();
}
