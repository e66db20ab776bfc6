//! One scenario's wallets and keys, and the steps that need no outbox.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::future::join_all;
use serde_json::json;
use tidewater_client::{Client, unsigned, with_keys};
use tidewater_protocol::{
    Currency, Digest, Order, Policy, Reference, Setting, Signatory, Transfer, TransferId,
    TransferOrder, WalletId, WalletKey,
};
use tokio::runtime::Handle;

use super::{Answer, Scenario, Step};
use crate::harness::{ALICE, Folder};

pub struct World<'a> {
    pub folder: &'a Folder,
    pub runtime: Handle,
    client: Client,
    /// Its folder, within the network's.
    home: String,
    names: Mutex<HashMap<String, TransferId>>,
    unsent: Mutex<HashMap<TransferId, Transfer>>,
}

impl<'a> World<'a> {
    pub(super) fn new(folder: &'a Folder, runtime: Handle, scenario: &Scenario) -> Self {
        let home = scenario.name.replace(|it: char| !it.is_alphanumeric(), "-");
        std::fs::create_dir(folder.path(&home)).unwrap();
        let client = runtime.block_on(async { folder.client() });
        let (names, unsent) = Default::default();
        let world = Self { folder, runtime, client, home, names, unsent };
        for (name, &amount) in scenario.wallets.iter().filter(|it| *it.1 > 0) {
            world.runtime.block_on(world.fund(name, amount));
        }
        world
    }

    fn seed(&self, name: &str) -> [u8; 32] {
        Digest::sha256(format!("{}/{name}", self.home).as_bytes()).0
    }

    pub fn key(&self, name: &str) -> WalletKey {
        WalletKey::from_seed(&self.seed(name))
    }

    pub fn wallet(&self, name: &str) -> WalletId {
        self.key(name).id()
    }

    /// A new file with this key of this wallet, as the commands take it.
    pub fn key_file(&self, wallet: &str, key: &str) -> String {
        let file = tempfile::NamedTempFile::new_in(self.folder.path(&self.home)).unwrap();
        let contents =
            json!({ "wallet": self.wallet(wallet), "seed": hex::encode(self.seed(key)) });
        serde_json::to_writer(&file, &contents).unwrap();
        file.keep().unwrap().1.to_str().unwrap().into()
    }

    /// The folder for all files of one copy of the program.
    pub fn files_of(&self, outbox: &str) -> PathBuf {
        let path = self.folder.path(&self.home).join(outbox);
        std::fs::create_dir_all(&path).unwrap();
        path
    }

    pub fn named(&self, name: &str) -> TransferId {
        self.names.lock().unwrap()[name]
    }

    pub(super) fn name(&self, name: &str, id: TransferId) {
        self.names.lock().unwrap().insert(name.into(), id);
    }

    pub(super) fn keep_unsent(&self, transfer: Transfer) -> Answer {
        let id = transfer.id();
        self.unsent.lock().unwrap().insert(id, transfer);
        Answer { id: Some(id), ..Answer::default() }
    }

    pub fn logged(&self, id: TransferId) -> Transfer {
        self.runtime.block_on(self.client.logged(id)).unwrap().transfer
    }

    pub(super) fn balance(&self, name: &str) -> u64 {
        let reading = self.client.confirmed_balance(self.wallet(name), Currency::USD);
        self.runtime.block_on(reading).unwrap().statement.amount
    }

    pub(super) fn run(&self, step: &Step) -> Answer {
        self.runtime.block_on(async {
            match step.verb.as_str() {
                "plain" => self.plain(step).await,
                "fund" => self.fund(&step.wallet, step.amount).await,
                "rekey" | "policy" => self.change(step).await,
                "submit" => {
                    let transfer = self.unsent.lock().unwrap()[&self.named(&step.order)].clone();
                    Answer::of(&self.client.submit(transfer).await.unwrap())
                }
                "age" => {
                    let limit = self.client.network().committee().parameters().max_deadline_ahead();
                    tokio::time::sleep(limit + Duration::from_secs(31)).await;
                    Answer::default()
                }
                verb => panic!("no step is called {verb}"),
            }
        })
    }

    async fn apply(&self, transfer: Transfer) -> Answer {
        let answer = Answer::of(&self.client.submit(transfer).await.unwrap());
        assert_eq!(answer.word, "applied", "{answer:?}");
        answer
    }

    async fn fund(&self, name: &str, amount: u64) -> Answer {
        let order = self.client.order(self.wallet(name), Currency::USD, amount).await;
        self.apply(self.folder.wallet(ALICE).sign(&order).unwrap()).await
    }

    async fn plain(&self, step: &Step) -> Answer {
        let order = self.client.order(self.wallet(&step.to), Currency::USD, step.amount).await;
        let (reference, key) = (Reference::from_text(&step.key).unwrap(), self.key(&step.from));
        let send = async |number: u64| {
            let delay = Duration::from_millis(10 * number);
            tokio::time::sleep(delay).await;
            let order =
                TransferOrder { reference, deadline: order.deadline + delay, ..order.clone() };
            self.apply(key.sign(&order).unwrap()).await
        };
        join_all((0..step.times.unwrap_or(1)).map(send)).await.swap_remove(0)
    }

    async fn change(&self, step: &Step) -> Answer {
        let (wallet, id) = (self.wallet(&step.wallet), |name: &String| self.key(name).id());
        let keys = Vec::from_iter(step.keys.iter().map(id));
        let policy = Policy { keys, threshold: step.threshold, daily_limits: Vec::new() };
        let setting = match step.verb.as_str() {
            "rekey" => Setting::SigningKey(id(&step.key)),
            _ => Setting::Policy(Some(policy).filter(|it| !it.keys.is_empty())),
        };
        let owner = Signatory { wallet, key: step.with.first().map_or(wallet, id) };
        let mut order: Order = self.client.change(owner, Currency::USD, setting).await.unwrap();
        if !step.with.is_empty() {
            order = with_keys(order, wallet, step.with.iter().map(id));
        }
        let names = [&step.wallet, &step.key].into_iter().chain(&step.keys).chain(&step.with);
        let cosign = |it: Transfer, name: &String| self.key(name).cosign(&it).unwrap_or(it);
        self.apply(names.fold(unsigned(&order).unwrap(), cosign)).await
    }
}
