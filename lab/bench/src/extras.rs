//! What a bank runs beside the main job, each of which can be turned on to see what it costs.

use std::convert::Infallible;
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tidewater_api::{Credential, Limits, LogQuery, StatementQuery, TlsFiles};
use tidewater_client::{Client, Endpoint, ReadError, Validator};
use tidewater_node::NodeConfig;
use tidewater_protocol::{Currency, Position, PublicKey};

use crate::layout::Service;
use crate::{Layout, read_flood, treasurers, usage};

const TOKEN: &str = "lab";
/// The same as the console's.
const ASKING_INTERVAL: Duration = Duration::from_secs(1);
const STATEMENT_RECORDS: usize = 100;
/// A validator that lags for a moment declines reads. A call is repeated for a second.
const MOST_DECLINES: usize = 10;
const DECLINE_PAUSE: Duration = Duration::from_millis(100);

/// One thing that is turned on at every validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Extra {
    /// An open console, and a scrape of the metrics every second
    Monitoring,
    /// Clients use TLS and a credential
    Tls,
    /// A client follows the whole log, with a proof for each entry
    Follower,
    /// A client reads a page of a statement every second
    Statements,
    /// Each chunk leaves the data folder as soon as it is archived
    Archive,
    /// Three more wallets use holds and policies, with 60 orders a second
    Holds,
    /// 256 callers ask for its status without a pause
    StatusFlood,
    /// 256 callers look up transfers without a pause
    LookUpFlood,
    /// 256 callers read statements with proofs without a pause
    StatementFlood,
    /// 256 callers read pages of the log with proofs without a pause
    LogFlood,
    /// 1,500 callers look up transfers, each time on a new connection, and give up after 3 s
    ReconnectFlood,
}

impl Extra {
    pub(crate) const FLOODS: [Self; 5] = [
        Self::StatusFlood,
        Self::LookUpFlood,
        Self::StatementFlood,
        Self::LogFlood,
        Self::ReconnectFlood,
    ];
}

/// Changes the validators' settings for the run's extras.
pub(crate) fn configure(layout: &Layout, validators: &[u16]) -> Result<()> {
    let tls = layout.extras.contains(&Extra::Tls).then(|| certify(layout)).transpose()?;
    for &validator in validators {
        let file = layout.config_file(validator.into());
        let mut config = NodeConfig::read(&file)?;
        if tls.is_some() {
            config.api.tls = tls.clone();
            config.api.clients = vec![Credential::new("lab", TOKEN, Limits::LOCAL)];
        }
        if layout.extras.contains(&Extra::Archive) {
            config.archive.local_segments = 1;
        }
        config.write(&file)?;
    }
    Ok(())
}

fn tls_files(layout: &Layout) -> TlsFiles {
    TlsFiles { certificate: layout.folder.join("api.pem"), key: layout.folder.join("api.key") }
}

fn certify(layout: &Layout) -> Result<TlsFiles> {
    ensure!(!layout.relayed, "the lab's certificate does not name the relays' addresses");
    ensure!(
        !Extra::FLOODS.iter().any(|it| layout.extras.contains(it)),
        "the floods do not use TLS"
    );
    let certified = rcgen::generate_simple_self_signed([layout.site(0).host.clone()])?;
    let files = tls_files(layout);
    fs::write(&files.certificate, certified.cert.pem())?;
    fs::write(&files.key, certified.signing_key.serialize_pem())?;
    Ok(files)
}

/// How a client reaches a validator at `address`.
pub(crate) fn endpoint(layout: &Layout, member: PublicKey, address: &str) -> Endpoint {
    let at = |scheme| Endpoint::new(member, format!("{scheme}://{address}"));
    if !layout.extras.contains(&Extra::Tls) {
        return at("http");
    }
    let authority = fs::read_to_string(tls_files(layout).certificate).ok();
    Endpoint { token: Some(TOKEN.into()), authority, ..at("https") }
}

/// Plays the readers among the extras until one of them fails, which would make them look free.
pub(crate) async fn read_along(
    layout: &Layout,
    client: Client,
    validators: &[u16],
) -> Result<Infallible> {
    let mut readers = Vec::new();
    for &index in validators {
        let validator = || client.validators()[usize::from(index)].clone();
        readers.extend(layout.extras.iter().filter_map(|extra| match extra {
            Extra::Monitoring => {
                Some(monitor(layout.address(index.into(), Service::Admin)).boxed())
            }
            Extra::Follower => Some(follow(validator()).boxed()),
            Extra::Statements => Some(read_statements(validator()).boxed()),
            Extra::Tls | Extra::Archive | Extra::Holds => None,
            Extra::StatusFlood
            | Extra::LookUpFlood
            | Extra::StatementFlood
            | Extra::LogFlood
            | Extra::ReconnectFlood => {
                let address = layout.address(index.into(), Service::Clients);
                Some(read_flood::flood(*extra, validator(), address).boxed())
            }
        }));
    }
    if layout.extras.contains(&Extra::Holds) {
        readers.push(treasurers::run(treasurers::keys(layout), client).boxed());
    }
    // Each is a task of its own, and ends with this set.
    let mut tasks: tokio::task::JoinSet<_> = readers.into_iter().collect();
    match tasks.join_next().await {
        Some(ended) => ended?.context("a reader of --with failed"),
        None => std::future::pending().await,
    }
}

async fn with_retries<T, Call>(call: impl Fn() -> Call) -> Result<T, ReadError>
where
    Call: Future<Output = Result<T, ReadError>>,
{
    for _ in 0..MOST_DECLINES {
        match call().await {
            Err(error) if error.is_declined_for_now() => tokio::time::sleep(DECLINE_PAUSE).await,
            answer => return answer,
        }
    }
    call().await
}

async fn monitor(address: String) -> Result<Infallible> {
    loop {
        for path in ["/console/overview", "/metrics"] {
            let address = address.clone();
            // A page that is late has been made all the same.
            tokio::task::spawn_blocking(move || usage::admin_page(&address, path)).await?;
        }
        tokio::time::sleep(ASKING_INTERVAL).await;
    }
}

async fn follow(validator: Arc<Validator>) -> Result<Infallible> {
    let mut pages = validator.follow(Position(0), true).await?;
    loop {
        pages.next().await.context("the stream ended")??;
    }
}

/// Those of recent senders, so that the pages are as full as the traffic makes them.
async fn read_statements(validator: Arc<Validator>) -> Result<Infallible> {
    loop {
        let from = validator.status().await?.log_length;
        tokio::time::sleep(ASKING_INTERVAL).await;
        let query = || LogQuery { from, limit: 1, proofs: false };
        for record in with_retries(|| validator.log(query())).await? {
            let (wallet, currency) = (record.transfer.sender(), Currency::USD);
            let limit = STATEMENT_RECORDS;
            let query = || StatementQuery {
                proofs: true,
                ..StatementQuery::newest(wallet, currency, limit)
            };
            with_retries(|| validator.statement(query())).await?;
        }
    }
}
