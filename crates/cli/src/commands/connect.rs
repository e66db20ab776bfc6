//! `tidewater connect`.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use clap::Args;
use futures_util::future::OptionFuture;
use serde_json::json;
use tidewater_client::{Client, Outbox};
use tidewater_connector::{
    Connector, Exchange, Group, Http, LowBalances, Opening, Payer, PayerOptions, Store, StoreError,
    Threshold, Watchlist, Webhook, WebhookError,
};
use tidewater_protocol::{HoldTerms, Position, PublicKey, WalletId};
use tokio::net::TcpListener;

use crate::connection::{Connection, OUTBOX, trimmed};
use crate::output::{Ending, Output};
use crate::{files, wallet_file};

/// A shorter token could be guessed.
const MIN_TOKEN_BYTES: usize = 16;

#[derive(Args)]
pub struct Connect {
    /// The bearer token that your own systems must show, of at least 16 characters.
    #[arg(long, env = "TIDEWATER_API_TOKEN", value_name = "TOKEN", hide_env_values = true)]
    #[arg(value_parser = trimmed)]
    api_token: String,
    /// The key file of a wallet to pay from. Repeat it for more wallets, or more keys of a policy.
    #[arg(long, value_name = "FILE")]
    key: Vec<PathBuf>,
    /// The key file of the group wallet, which needs an account. Every order claims its idempotency key
    /// in that wallet's book too, so give every copy the same [default: the only wallet of --key].
    #[arg(long, value_name = "FILE")]
    group_key: Option<PathBuf>,
    /// Have no group wallet. Each wallet can then pay the same idempotency key.
    #[arg(long, conflicts_with = "group_key")]
    keys_per_wallet: bool,
    /// The folder for the copies of the wallets' books [default: `outbox`, beside the handovers].
    #[arg(long, env = "TIDEWATER_OUTBOX", value_name = "FOLDER")]
    outbox: Option<PathBuf>,
    /// When the outbox first meets a wallet, read only this last stretch of time of its book, such as `35d`. An older
    /// key can then be paid again. It does not apply to a database with an earlier release's payments [default: all].
    #[arg(long, env = "TIDEWATER_HORIZON", value_name = "TIME")]
    #[arg(value_parser = tidewater_protocol::parse_duration)]
    horizon: Option<Duration>,
    /// A sqlite: or postgres: URL. Several connectors may share a PostgreSQL database.
    #[arg(long, env = "TIDEWATER_DATABASE", value_name = "URL", hide_env_values = true)]
    #[arg(default_value = "sqlite:connector.db?mode=rwc")]
    #[arg(value_parser = trimmed)]
    database: String,
    /// The most connections to the database.
    #[arg(long, env = "TIDEWATER_DATABASE_CONNECTIONS", value_name = "COUNT")]
    #[arg(default_value_t = Store::CONNECTIONS)]
    database_connections: NonZeroU32,
    /// Your word that the SQLite file has not been restored since its `-wal` file was written. It is needed
    /// only if an earlier release or another program has written that.
    #[arg(long)]
    trust_wal: bool,
    /// A file of wallets to watch, with one address on each line. Those of --key are always watched.
    #[arg(long, value_name = "FILE")]
    watch: Vec<PathBuf>,
    /// Without a member's pass: go on without the movements of this watched wallet, whose key you no longer have.
    #[arg(long, value_name = "ADDRESS")]
    unwatch: Vec<WalletId>,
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
    #[arg(value_parser = trimmed)]
    webhook: Option<String>,
    /// The secret that signs those calls: at least 24 bytes, in base64.
    #[arg(long, env = "TIDEWATER_WEBHOOK_SECRET", value_name = "SECRET", hide_env_values = true)]
    #[arg(value_parser = trimmed)]
    webhook_secret: Option<String>,
    /// An amount below which a balance is low, for all wallets or for one: `USD=1000.00`, or `tw1…:USD=1000.00`.
    #[arg(long, value_name = "THRESHOLD", requires = "low_balance_webhook")]
    low_balance: Vec<Threshold>,
    /// A URL to which the low balances are posted, whenever another account is among them or one no longer is.
    #[arg(long, value_name = "URL", requires_all = ["webhook_secret", "low_balance"])]
    #[arg(value_parser = trimmed)]
    low_balance_webhook: Option<String>,
    /// The signed list of firms, from `tidewater directory`. Each payment is proposed to those that it names.
    #[arg(long, value_name = "FILE", requires = "directory_publisher")]
    directory: Option<PathBuf>,
    /// The key that must have signed it.
    #[arg(long, value_name = "KEY", requires = "directory")]
    directory_publisher: Option<PublicKey>,
    /// A URL at which your bank accepts or refuses other firms' proposals.
    #[arg(long, value_name = "URL", requires_all = ["webhook_secret", "directory"])]
    #[arg(value_parser = trimmed)]
    proposal_webhook: Option<String>,
    /// The secret that salts the hashes of payments' details: at least 24 bytes, in base64. Every copy
    /// needs the same, for as long as a key may be repeated.
    #[arg(long, env = "TIDEWATER_DETAILS_SECRET", value_name = "SECRET", hide_env_values = true)]
    details_secret: Option<String>,
    /// Release each hold on the wallets of --key once it has expired.
    #[arg(long, requires = "key")]
    release_expired_holds: bool,
    /// Delete movements that are older than this, such as `400d` [default: keep all].
    #[arg(long, value_name = "AGE", value_parser = tidewater_protocol::parse_duration)]
    keep: Option<Duration>,
    #[command(flatten)]
    connection: Connection,
}

impl Connect {
    pub fn run(self, output: Output) -> anyhow::Result<Ending> {
        let is_rewinding = self.rewind_to.is_some();
        tidewater_node::run_service(async |mut stop| {
            let started = tokio::select! {
                started = self.start(output) => started?,
                () = &mut stop => {
                    ensure!(!is_rewinding, "it was stopped; see /v1/status, and run it again");
                    None
                }
            };
            if let Some((connector, port)) = started {
                connector.run(port, stop).await?;
            }
            Ok(Ending::Success)
        })
    }

    fn check(&self) -> anyhow::Result<()> {
        let Self { api_token: token, listen, .. } = self;
        ensure!(token.len() >= MIN_TOKEN_BYTES, "--api-token must have at least 16 characters");
        ensure!(
            token.bytes().all(|it| matches!(it, b' '..=b'~')),
            "--api-token has a line break, a control character or one beyond ASCII. A caller's HTTP \
            library may refuse that, and show the token in its error"
        );
        ensure!(
            listen.ip().is_loopback() || self.allow_plaintext,
            "the API would listen on {listen} without TLS; add --allow-plaintext if a proxy protects it"
        );
        let (keep, releases_holds) = (self.keep, self.release_expired_holds);
        ensure!(keep.is_none_or(|it| it >= Duration::from_secs(1)), "--keep must be at least 1s");
        ensure!(
            !releases_holds || keep.is_none_or(|it| it > HoldTerms::MAX_LIFE),
            "--release-expired-holds finds them among the movements, so --keep must be over 30d"
        );
        Ok(())
    }

    fn webhook_at(&self, http: &Http, url: Option<&str>) -> Result<Option<Webhook>, WebhookError> {
        url.zip(self.webhook_secret.as_deref())
            .map(|(url, secret)| Webhook::new(http.clone(), url, secret))
            .transpose()
    }

    async fn open_store(&self, client: &Client) -> anyhow::Result<Store> {
        let first = check_first(client, self.from).await;
        if !self.trust_wal {
            Store::check_log(&self.database)?;
        }
        let books = Outbox::new(client.clone(), self.outbox(client)).check_version().await;
        let opening = Opening {
            network: client.network().committee().network(),
            first: first.as_ref().ok().copied(),
            has_books: books.is_ok(),
        };
        let store = Store::open_with(&self.database, self.database_connections, opening).await;
        match (store, first, books) {
            (Err(StoreError::NoBeginning), Err(cause), _) => Err(cause),
            (Err(error @ StoreError::TooEarly), _, Err(cause)) => Err(cause).context(error),
            (store, ..) => Ok(store?),
        }
    }

    fn outbox(&self, client: &Client) -> PathBuf {
        self.outbox.clone().unwrap_or_else(|| handovers_of(client).with_file_name(OUTBOX))
    }

    async fn open_watchlist(
        &self,
        store: &Store,
        client: &Client,
    ) -> anyhow::Result<Arc<Watchlist>> {
        let (handovers, unwatched) = (handovers_of(client), self.unwatch.clone());
        Watchlist::open(store.clone(), handovers, Position(self.from), unwatched)
            .await
            .with_context(|| {
                format!("cannot keep the watched wallets beside {}", handovers.display())
            })
    }

    /// There is nothing to run after a rewind.
    async fn start(self, output: Output) -> anyhow::Result<Option<(Connector, TcpListener)>> {
        self.check()?;
        let keys =
            self.key.iter().map(|path| wallet_file::read(path).map(|it| (it.wallet, it.key)));
        let keys = keys.collect::<Result<Vec<_>, _>>()?;
        let group_key = self.group_key.as_deref().map(wallet_file::read).transpose()?;
        let listed = self.watch.iter().map(|it| read_wallets(it)).collect::<Result<Vec<_>, _>>()?;
        let http =
            Http::new(self.connection.authority()?.as_deref()).context("cannot set up TLS")?;
        let webhook = self.webhook_at(&http, self.webhook.as_deref())?;
        let low_webhook = self.webhook_at(&http, self.low_balance_webhook.as_deref())?;
        // SQLite makes its files itself, and they hold payments.
        rustix::process::umask(0o077.into());
        let (_, client) = self.connection.open().await?;
        let network = client.network().committee().network();
        let bank = self.webhook_at(&http, self.proposal_webhook.as_deref())?;
        let exchange = self.directory.clone().zip(self.directory_publisher);
        let exchange = exchange
            .map(|it| Exchange::new(http, network, it, bank, self.details_secret.as_deref()));
        let exchange = exchange.transpose().map_err(anyhow::Error::msg)?;
        let store = self.open_store(&client).await?;
        let watchlist = self.open_watchlist(&store, &client).await?;
        if let Some(position) = self.rewind_to {
            return rewind(&watchlist, &client, Position(position), output).await.map(|()| None);
        }
        let own = BTreeSet::from_iter(keys.iter().map(|it| it.0));
        let group = match self.keys_per_wallet {
            true => Group::PerWallet,
            false => store.group(group_key.as_ref().map(|it| it.wallet), &own).await?,
        };
        // Only the books show the keys that an earlier release has paid.
        let is_upgraded = store.has_earlier_answers().await?;
        let options = PayerOptions {
            folder: self.outbox(&client),
            horizon: self.horizon.filter(|_| !is_upgraded),
            group,
            group_key: group_key.map(|it| it.key),
            store: Some(store.clone()),
            exchange,
        };
        let payer = Payer::new(client, keys, options)?;
        let low_balances = low_webhook.map(|it| LowBalances::new(it, self.low_balance, &payer));
        let low_balances = OptionFuture::from(low_balances)
            .await
            .transpose()
            .map_err(|why| anyhow!("--low-balance: {why}"))?;
        watchlist.always_watch(own.into_iter().chain(listed.concat()).collect(), &payer).await?;
        let Self { api_token: token, release_expired_holds: releases_holds, keep, .. } = self;
        let connector = Connector {
            payer,
            store,
            watchlist,
            token,
            webhook,
            low_balances,
            releases_holds,
            keep,
        };
        Ok(Some((connector, listen_and_say_so(self.listen, output)?)))
    }
}

fn handovers_of(client: &Client) -> &Path {
    client.network().handovers_file().expect("the command keeps them")
}

fn listen_and_say_so(address: SocketAddr, output: Output) -> anyhow::Result<TcpListener> {
    let port =
        tidewater_api::listen(address).with_context(|| format!("cannot listen on {address}"))?;
    let url = format!("http://{}", port.local_addr()?);
    // Standard output may be the same stuck pipe, or full disk, as the log.
    thread::spawn(move || {
        output.show(&json!({ "url": url }), format!("Serving {url}/v1/openapi.json"))
    });
    Ok(port)
}

fn read_wallets(path: &Path) -> anyhow::Result<Vec<WalletId>> {
    let text = files::read(path)?;
    let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines().map(str::trim));
    let wallet = |(number, line): (usize, &str)| {
        line.parse()
            .map_err(|why| anyhow!("{}: line {number} is no address: {why}", path.display()))
    };
    lines.filter(|it| !it.1.is_empty()).map(wallet).collect()
}

/// A feed that began beyond the log's end would never file the credits up to there.
async fn check_first(client: &Client, from: u64) -> anyhow::Result<Position> {
    let bookmark = client.bookmark(Position(from)).await;
    let bookmark = bookmark
        .map_err(|error| anyhow!("cannot tell whether the log reaches --from {from}: {error}"))?;
    ensure!(bookmark.is_some(), "--from {from} is beyond the end of the log");
    Ok(Position(from))
}

async fn rewind(
    watchlist: &Watchlist,
    client: &Client,
    position: Position,
    output: Output,
) -> anyhow::Result<()> {
    // A loss that becomes known later must stop the feed again.
    let losses = client.network().committee().configuration().accepted_losses();
    let sound =
        watchlist.undone_from(client).await?.context("the log has all that the feed has filed")?;
    ensure!(position == sound, "the feed must go back to position {sound}, and not to {position}");
    watchlist.rewind(position, losses, client).await?;
    let text = format!("The feed goes on from position {position}.");
    output.show(&json!({ "next_position": position.0 }), text)?;
    Ok(())
}
