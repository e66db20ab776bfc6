//! The heads with which the load claims its references.
//!
//! A new reference is random, so no book has it, and nobody needs a copy to search. A head need only be recent.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_client::{Client, Validator};
use tidewater_protocol::{
    Action, BookClaim, Head, Order, Reference, Signatory, Timestamp, Transfer, WalletId,
};
use tidewater_rpc::BookQuery;
use tokio::time::{sleep, timeout};

use crate::keys::{Keyring, Nonces};
use crate::{Shard, clock};

/// From one reading of all heads to the next, as in an outbox.
const PAUSE: Duration = Duration::from_secs(10);
/// A validator that takes this long over one head is passed over.
const PATIENCE: Duration = Duration::from_secs(2);
/// Each read waits for a poll (C9), and each note for a block. Those that wait together share that.
const CALLS_AT_ONCE: usize = 256;
/// For the first reading, and for each note. The machine may be busy.
const OPENING_PATIENCE: Duration = Duration::from_secs(30);

pub(super) struct Heads {
    client: Client,
    wallets: BTreeMap<u32, WalletId>,
    latest: Mutex<BTreeMap<u32, Head>>,
}

impl Heads {
    /// Reads the heads of these wallets, and opens this shard's share of their books with notes. A
    /// book that opened under the load would have had plain debits since, and its claims would be stale.
    pub async fn open(
        client: Client,
        keyring: &Keyring,
        wallets: &[u32],
        shard: Shard,
    ) -> Result<Self> {
        let ids = wallets.iter().map(|&it| (it, WalletId(keyring.public_keys()[it as usize])));
        let heads = Self { client, wallets: ids.collect(), latest: Mutex::default() };
        let first_reading = async {
            while heads.read_all().await.is_none() {
                sleep(PATIENCE).await;
            }
        };
        timeout(OPENING_PATIENCE, first_reading)
            .await
            .context("no validator tells the heads of books")?;
        let mut nonces = Nonces::new(rand::random());
        let ours = wallets.iter().skip(shard.index).step_by(shard.count);
        let notes =
            ours.map(|&wallet| heads.client.submit(heads.note(wallet, keyring, &mut nonces)));
        let receipts = stream::iter(notes).buffer_unordered(CALLS_AT_ONCE);
        receipts.try_for_each(async |_| Ok(())).await.context("cannot open the books")?;
        Ok(heads)
    }

    pub fn of(&self, wallet: u32) -> Head {
        self.latest.lock()[&wallet].in_epoch(self.client.network().committee().root_timestamp())
    }

    /// While no validator answers, the heads grow old, as a client's would.
    pub async fn keep_fresh(&self) -> Infallible {
        loop {
            sleep(PAUSE).await;
            self.read_all().await;
        }
    }

    /// From the nearest validator that gives them all.
    async fn read_all(&self) -> Option<()> {
        for validator in self.client.validators() {
            let reads = self.wallets.keys().map(|&wallet| self.read(&validator, wallet));
            if stream::iter(reads)
                .buffer_unordered(CALLS_AT_ONCE)
                .all(async |it| it.is_some())
                .await
            {
                return Some(());
            }
        }
        None
    }

    async fn read(&self, validator: &Validator, wallet: u32) -> Option<()> {
        let query = BookQuery { wallet: self.wallets[&wallet], height: None, signed: false };
        let answer = timeout(PATIENCE, validator.book(query)).await.ok()?.ok()?;
        self.latest.lock().insert(wallet, answer.status.head);
        Some(())
    }

    fn note(&self, wallet: u32, keyring: &Keyring, nonces: &mut Nonces) -> Transfer {
        let key = Reference(rand::random());
        let order = Order {
            network: self.client.network().committee().network(),
            reference: key,
            deadline: Timestamp(clock::now_us()) + OPENING_PATIENCE,
            signers: vec![Signatory::first_key_of(self.wallets[&wallet])],
            action: Action::Note,
            memo: Vec::new(),
            claims: vec![BookClaim { signer: 0, head: self.of(wallet), key }],
            text: Vec::new(),
        };
        let bytes = order.unsigned().expect("a note is small").signed_bytes().to_vec();
        let signature = keyring.sign(wallet, &bytes, nonces);
        Transfer::assemble(bytes, &signature).expect("its signer has signed")
    }
}
