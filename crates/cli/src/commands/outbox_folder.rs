//! The folder of the command's outbox, which may also hold the databases of an earlier `pay-file`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use tidewater_client::{Client, Outbox};
use tidewater_connector::{CarryOver, Store};
use tidewater_protocol::{Position, Signatory, WalletId};

use super::verdict::Verdict;
use crate::connection::Connection;
use crate::output::{self, MayBePaid};

#[derive(Args, Default)]
pub struct OutboxOptions {
    #[command(flatten)]
    pub folder: OutboxFolder,
    /// When the folder first meets the wallet, read only this last stretch of its book, such as `35d`. An
    /// older reference can then be paid again. `pay-file` and `cancel` always read all [default: the whole book].
    #[arg(long, env = "TIDEWATER_HORIZON", value_name = "TIME")]
    #[arg(value_parser = tidewater_protocol::parse_duration)]
    horizon: Option<Duration>,
}

impl OutboxOptions {
    pub fn open(&self, client: &Client, connection: &Connection) -> Outbox {
        let outbox = Outbox::new(client.clone(), self.folder.path(connection)).with_exact_lives();
        self.horizon.into_iter().fold(outbox, Outbox::with_horizon)
    }

    /// The same, with the answers in the databases that an earlier `pay-file` has left for these signers.
    pub async fn open_for(
        &self,
        client: &Client,
        connection: &Connection,
        signers: &[Signatory],
    ) -> anyhow::Result<Outbox> {
        let (outbox, signers) = (self.open(client, connection), signers.iter().copied());
        self.folder.heed(outbox, client, connection, signers).await.context(MayBePaid)
    }
}

#[derive(Args, Default)]
pub struct OutboxFolder {
    /// The folder for a copy of the wallet's book, and the rejections that were told [default: `outbox`, beside genesis].
    #[arg(long, env = "TIDEWATER_OUTBOX", value_name = "FOLDER")]
    outbox: Option<PathBuf>,
}

impl OutboxFolder {
    /// Carries over the databases that these signers' wallets have here.
    async fn heed(
        &self,
        outbox: Outbox,
        client: &Client,
        connection: &Connection,
        signers: impl Iterator<Item = Signatory>,
    ) -> anyhow::Result<Outbox> {
        for wallet in BTreeSet::from_iter(signers.map(|it| it.wallet)) {
            if let Some(store) = self.earlier(client, connection, wallet).await? {
                let (outbox, folder) = (&outbox, &self.path(connection));
                CarryOver { client, outbox, folder, wallet, group: None }.run(&store).await?;
            }
        }
        Ok(outbox)
    }

    /// Files a rejection that is told without the outbox, if the folder was named or its wallet pays from
    /// there. The folder may be another user's, so a failure does not hide the receipt.
    pub async fn note(&self, verdict: &Verdict, client: &Client, connection: &Connection) {
        let Some((sent, receipt)) = verdict.settled() else { return };
        let outbox = Outbox::new(client.clone(), self.path(connection));
        if self.outbox.is_none() && !sent.claims().any(|(wallet, _)| outbox.has_met(wallet)) {
            return;
        }
        if let Err(error) = outbox.note_receipt(&sent, &receipt).await.map_err(anyhow::Error::from)
        {
            output::note(format_args!(
                "warning: the outbox has not noted this rejection: {error:#}\n"
            ));
        }
    }

    pub fn path(&self, connection: &Connection) -> PathBuf {
        self.outbox.clone().unwrap_or_else(|| connection.outbox())
    }

    /// The database in which an earlier `pay-file` has kept a wallet's orders, if there is one.
    pub async fn earlier(
        &self,
        client: &Client,
        connection: &Connection,
        wallet: WalletId,
    ) -> anyhow::Result<Option<Store>> {
        let network = client.network().committee().network();
        let path =
            std::path::absolute(self.path(connection).join(format!("{network}-{wallet}.db")))?;
        if !path.exists() {
            return Ok(None);
        }
        // Opening it migrates it, and its own release must go on paying until the network has books.
        Outbox::new(client.clone(), self.path(connection)).check_version().await?;
        let escaped = path.to_str().context("the outbox's path is not UTF-8")?.replace('%', "%25");
        let url = format!("sqlite:{}", escaped.replace('?', "%3F").replace('#', "%23"));
        Ok(Some(Store::open(&url, network, Position(0)).await?))
    }
}
