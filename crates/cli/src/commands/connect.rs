//! `tidewater connect`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use clap::Args;
use serde_json::json;
use tidewater_client::Client;
use tidewater_connector::{Connector, Payer, PayerOptions, Store, StoreError, Watchlist, Webhook};
use tidewater_protocol::Position;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use crate::connection::Connection;
use crate::output::{Ending, Output};
use crate::wallet_file;

/// A shorter token could be guessed.
const MIN_TOKEN_BYTES: usize = 16;

#[derive(Args)]
pub struct Connect {
    /// The bearer token that your own systems must show, of at least 16 characters.
    #[arg(long, env = "TIDEWATER_API_TOKEN", value_name = "TOKEN", hide_env_values = true)]
    api_token: String,
    /// The key file of a wallet to pay from. Repeat it for more wallets, or more keys of a policy.
    #[arg(long, value_name = "FILE")]
    key: Vec<PathBuf>,
    /// A key file that every copy gets, and that needs no money. It takes the place of the group key that
    /// the wallets name. Stop all copies for a minute before you add or change it.
    #[arg(long, value_name = "FILE")]
    group_key: Option<PathBuf>,
    /// Share no keys with wallets that have been in one connector with these under another group key.
    /// What those have paid can then be paid again.
    #[arg(long, requires = "group_key")]
    apart: bool,
    /// Read only the wallets' debits of this last stretch of time, such as `35d`. An older key is then
    /// paid again if the database lacks it. It needs --group-key [default: all debits].
    #[arg(long, env = "TIDEWATER_HORIZON", value_name = "TIME")]
    #[arg(value_parser = humantime::parse_duration)]
    horizon: Option<Duration>,
    /// A sqlite: or postgres: URL. Several connectors may share a PostgreSQL database.
    #[arg(long, env = "TIDEWATER_DATABASE", value_name = "URL", hide_env_values = true)]
    #[arg(default_value = "sqlite:connector.db?mode=rwc")]
    database: String,
    /// Where the API listens.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7500")]
    listen: SocketAddr,
    /// Listen beyond loopback. The API has no TLS, so a proxy or a private network must protect it.
    #[arg(long)]
    allow_plaintext: bool,
    /// The position in the log at which a new database's feed begins.
    #[arg(long, value_name = "POSITION", default_value_t = 0)]
    from: u64,
    /// After the members have accepted a loss: drop the movements from this position on, and exit.
    /// /v1/status names the position.
    #[arg(long, value_name = "POSITION")]
    rewind_to: Option<u64>,
    /// A URL to which the movements are posted.
    #[arg(long, value_name = "URL", requires = "webhook_secret")]
    webhook: Option<String>,
    /// The secret that signs those calls: at least 24 bytes, in base64.
    #[arg(long, env = "TIDEWATER_WEBHOOK_SECRET", value_name = "SECRET", hide_env_values = true)]
    webhook_secret: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

impl Connect {
    #[tokio::main]
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let Self { api_token: token, listen, .. } = self;
        ensure!(token.len() >= MIN_TOKEN_BYTES, "--api-token must have at least 16 characters");
        ensure!(
            listen.ip().is_loopback() || self.allow_plaintext,
            "the API would listen on {listen} without TLS; add --allow-plaintext if a proxy protects it"
        );
        ensure!(
            self.horizon.is_none() || self.key.is_empty() || self.group_key.is_some(),
            "--horizon would hide the markers by which several wallets agree; give every copy the same --group-key"
        );
        let webhook = self.webhook.zip(self.webhook_secret);
        let webhook = webhook.map(|(url, secret)| Webhook::new(&url, &secret)).transpose()?;
        crate::output::show_warnings();
        // SQLite makes its files itself, and they hold payments.
        rustix::process::umask(0o077.into());

        let (genesis, client) = self.connection.open().await?;
        let first = check_first(&client, self.from).await;
        let store = match Store::open(
            &self.database,
            genesis.network(),
            first.as_ref().ok().copied(),
        )
        .await
        {
            Err(StoreError::NoBeginning) => return first.map(|_| Ending::Error),
            store => store?,
        };
        let handovers = client.network().handovers_file().expect("the command keeps them");
        let watchlist = Watchlist::open(store.clone(), handovers, Position(self.from)).await;
        let watchlist = watchlist.with_context(|| {
            format!("cannot keep the watched wallets beside {}", handovers.display())
        })?;
        if let Some(position) = self.rewind_to {
            return rewind(&watchlist, &client, Position(position), output).await;
        }
        let keys =
            self.key.iter().map(|path| wallet_file::read(path).map(|it| (it.wallet, it.key)));
        let group_key = self.group_key.as_deref().map(wallet_file::read).transpose()?;
        let options = PayerOptions {
            horizon: self.horizon,
            group_key: group_key.map(|it| it.key),
            is_apart: self.apart,
            heeded: None,
            has_copies: true,
        };
        let payer = Payer::new(client, store.clone(), keys.collect::<Result<_, _>>()?, options)?;
        let port = TcpListener::bind(listen)
            .await
            .with_context(|| format!("cannot listen on {listen}"))?;
        tokio::spawn(payer.clone().keep_early_rejections_when_possible());
        let mut terminate = signal(SignalKind::terminate())?;
        let url = format!("http://{}", port.local_addr()?);
        output.show(&json!({ "url": url }), format!("Serving {url}/v1/openapi.json"))?;
        tokio::select! {
            stopped = Connector { payer, store, watchlist, token, webhook }.run(port) => Err(stopped.into()),
            _ = terminate.recv() => Ok(Ending::Success),
        }
    }
}

/// A feed that began beyond the log's end would never file the credits up to there.
async fn check_first(client: &Client, from: u64) -> anyhow::Result<Position> {
    if let Some(last) = from.checked_sub(1) {
        let records = client.log(Position(last), 1).await;
        let records = records.map_err(|error| {
            anyhow!("cannot tell whether the log reaches --from {from}: {error}")
        })?;
        ensure!(!records.is_empty(), "--from {from} is beyond the end of the log");
    }
    Ok(Position(from))
}

async fn rewind(
    watchlist: &Watchlist,
    client: &Client,
    position: Position,
    output: Output,
) -> anyhow::Result<Ending> {
    let sound =
        watchlist.undone_from(client).await?.context("the log has all that the feed has filed")?;
    ensure!(position == sound, "the feed must go back to position {sound}, and not to {position}");
    watchlist.rewind(position).await?;
    let text = format!("The feed goes on from position {position}.");
    output.show(&json!({ "next_position": position.0 }), text)?;
    Ok(Ending::Success)
}
