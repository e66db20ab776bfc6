//! The folder of the command's outbox, which also holds the databases of `pay-file`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use tidewater_client::{Client, Outbox};
use tidewater_connector::Store;
use tidewater_protocol::{Position, Signatory, WalletId};

use super::verdict::Verdict;
use crate::connection::Connection;
use crate::files;
use crate::output::{self, MayBePaid};

#[derive(Args, Default)]
pub struct OutboxOptions {
    #[command(flatten)]
    pub folder: OutboxFolder,
    /// With an empty folder, read only this last stretch of the wallet's book, such as `35d`. An older
    /// reference is then paid again. `pay-file` always reads all [default: the whole book].
    #[arg(long, env = "TIDEWATER_HORIZON", value_name = "TIME")]
    #[arg(value_parser = humantime::parse_duration)]
    horizon: Option<Duration>,
}

impl OutboxOptions {
    pub fn open(&self, client: &Client, connection: &Connection) -> Outbox {
        let outbox = Outbox::new(client.clone(), self.folder.path(connection));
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
    /// Lets the outbox heed the databases that these signers' wallets have here.
    pub async fn heed(
        &self,
        mut outbox: Outbox,
        client: &Client,
        connection: &Connection,
        signers: impl Iterator<Item = Signatory>,
    ) -> anyhow::Result<Outbox> {
        for wallet in BTreeSet::from_iter(signers.map(|it| it.wallet)) {
            if self.database(client, connection, wallet).exists() {
                let store = self.store(client, connection, wallet).await?;
                outbox = outbox.heeding(store.outbox(client.clone(), wallet));
            }
        }
        Ok(outbox)
    }

    /// Files a rejection that is told without the outbox, if its wallet pays from here. The folder may be another
    /// user's, so a failure does not hide the receipt.
    pub async fn note(&self, verdict: &Verdict, client: &Client, connection: &Connection) {
        let Some((sent, receipt)) = verdict.rejection() else { return };
        let outbox = Outbox::new(client.clone(), self.path(connection));
        if let Err(error) = outbox.note_receipt(&sent, &receipt).await.map_err(anyhow::Error::from)
        {
            output::note(format_args!(
                "warning: the outbox has not noted this rejection: {error:#}\n"
            ));
        }
    }

    fn path(&self, connection: &Connection) -> PathBuf {
        self.outbox.clone().unwrap_or_else(|| connection.outbox())
    }

    fn database(&self, client: &Client, connection: &Connection, wallet: WalletId) -> PathBuf {
        self.path(connection)
            .join(format!("{}-{wallet}.db", client.network().committee().network()))
    }

    /// The database in which `pay-file` keeps a wallet's orders.
    pub async fn store(
        &self,
        client: &Client,
        connection: &Connection,
        wallet: WalletId,
    ) -> anyhow::Result<Store> {
        let (folder, network) = (self.path(connection), client.network().committee().network());
        let path = std::path::absolute(self.database(client, connection, wallet))?;
        let create = || File::options().append(true).create(true).mode(files::PRIVATE).open(&path);
        let made =
            fs::create_dir_all(&folder).and_then(|()| create()).and_then(|_| files::sync(&path));
        made.with_context(|| format!("cannot keep the orders in {}", folder.display()))?;
        let escaped = path.to_str().context("the outbox's path is not UTF-8")?.replace('%', "%25");
        let url = format!("sqlite:{}", escaped.replace('?', "%3F").replace('#', "%23"));
        Ok(Store::open(&url, network, Position(0)).await?)
    }
}
