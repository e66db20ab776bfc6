//! An order that one wallet gives, with as many of its keys as its policy asks for.

use std::path::PathBuf;

use anyhow::bail;
use clap::Args;
use tidewater_client::{Client, Signer, with_keys};
use tidewater_protocol::{Order, Signatory};

use super::payment;
use super::receipt::Keep;
use super::terms::{self, Terms};
use crate::connection::Connection;
use crate::output::{Ending, Output};
use crate::wallet_file::{self, KeyFile, NamedKey};

#[derive(Args)]
pub struct Approvers {
    /// Another key of the wallet's policy. A key file signs now. An address signs later, in --out.
    #[arg(long, value_name = "KEY", value_parser = wallet_file::parse_key)]
    pub with: Vec<NamedKey>,
    /// Send nothing, but write it to this file, for `tidewater payment sign` and `submit`.
    #[arg(long, value_name = "FILE", conflicts_with = "receipt")]
    pub out: Option<PathBuf>,
    #[command(flatten)]
    pub keep: Keep,
    #[command(flatten)]
    pub connection: Connection,
}

impl Approvers {
    /// The order with `first` and these as its wallet's signers.
    pub fn list(&self, order: Order, first: Signatory) -> Order {
        let keys = [first.key].into_iter().chain(self.with.iter().map(|key| key.id));
        with_keys(order, first.wallet, keys)
    }

    /// The keys that are at hand. Without --out, they must be all that the order lists.
    pub fn keys<'a>(
        &'a self,
        order: &Order,
        own: &[&'a Signer],
    ) -> anyhow::Result<Vec<&'a Signer>> {
        let given = own.iter().copied().chain(self.with.iter().flat_map(|key| &key.signer));
        let mut keys = Vec::new();
        for Signatory { wallet, key } in &order.signers {
            match given.clone().find(|it| it.id() == *key) {
                None if self.out.is_none() => bail!(
                    "the key {key} must sign for {wallet}, and its key file is not given; \
                     use --out to pass the order on"
                ),
                found => keys.extend(found),
            }
        }
        Ok(keys)
    }

    /// Signs the order, and sends it or passes it on. `new` is a key that the order brings in.
    pub async fn give(
        &self,
        client: &Client,
        order: Order,
        terms: &Terms,
        (owner, new): (&KeyFile, Option<&KeyFile>),
        output: Output,
    ) -> anyhow::Result<Ending> {
        let mut order = self.list(order, owner.signatory());
        if self.out.is_some() {
            order.deadline = payment::deadline_for_people(client).await;
        }
        let order = terms.apply(order, client).await?;
        let own = Vec::from_iter([owner].into_iter().chain(new).map(|file| &file.key));
        let keys = self.keys(&order, &own)?;
        let (genesis, outbox) =
            (self.connection.genesis(), terms.outbox(client, &self.connection, &order).await?);
        if self.out.is_some() {
            let prepared = terms::prepare(genesis, outbox, &order).await?;
            return payment::hand_over(prepared, &keys, self.out.as_deref(), client, output).await;
        }
        let sign = |transfer: &_| terms::sign(transfer, &keys);
        self.keep.conclude(
            terms::settle(client, genesis, outbox, &order, sign).await?,
            client,
            output,
        )
    }
}
