//! The service that a bank runs beside its own systems, so that those need no SDK.
//!
//! It pays each reference at most once, by the wallets' books. It follows the log or its own wallets, verifies
//! every record, and files each movement of a watched wallet exactly once in its database. So it may be
//! killed at any moment, and several copies may share a PostgreSQL database.

mod absences;
mod api;
mod balances;
mod booked;
mod bookmarks;
mod calls;
mod carry_over;
mod condition;
mod corridor;
mod database;
mod database_address;
mod database_url;
mod deliveries;
mod expired_holds;
mod feed;
mod first_bookmark;
mod gaps;
mod group;
mod grouped;
mod halts;
mod kept_passes;
mod keys;
mod lag;
mod lockouts;
mod memory;
mod movement;
mod old_gaps;
mod old_keys;
mod omission_notes;
mod omissions;
mod other_books;
mod outgoing;
mod payee;
mod payer;
mod payment;
mod pool;
mod pruning;
mod recheck;
mod refiling;
mod schema;
mod sidecar;
mod source;
mod stamps;
mod standing;
mod store;
mod surveys;
mod told;
mod vouching;
mod watched;
mod watchlist;
mod webhook;

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::select_all;
use rustix::process::{Resource, getrlimit};
use tidewater_api::PlainServer;
use tidewater_client::ReadError;
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::task::JoinSet;

pub use balances::{LowBalances, Threshold};
pub use bookmarks::FeedError;
pub use calls::CallError;
pub use carry_over::{CarryError, CarryOver};
pub use corridor::{Directory, Exchange};
pub use database::{Opening, Store, StoreError};
pub use group::{Group, GroupError};
pub use halts::Halt;
pub use outgoing::Http;
pub use payee::Payee;
pub use payer::{Failure, Instruction, Payer, PayerOptions};
pub use payment::{Payment, Status};
pub use watchlist::Watchlist;
pub use webhook::{Webhook, WebhookError};

/// The pause before the database or a webhook is tried again.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The most callers' connections. They also get at most half of the open files.
const MAX_CONNECTIONS: usize = 16_384;
/// After so long an idle connection is closed. Usual clients and proxies close theirs sooner.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// Why a connector has stopped.
#[derive(Debug, thiserror::Error)]
pub enum Stopped {
    /// It has no key, and the validators want a member's pass, or another one.
    #[error("cannot follow the log: {0}")]
    Forbidden(ReadError),
}

/// A connector that is ready to run.
pub struct Connector {
    /// Its keys, and its way to the validators.
    pub payer: Arc<Payer>,
    /// Its database.
    pub store: Store,
    /// The wallets whose movements it files.
    pub watchlist: Arc<Watchlist>,
    /// The bearer token that its own callers must show.
    pub token: String,
    /// Where it sends the movements.
    pub webhook: Option<Webhook>,
    /// Whom it tells of low balances.
    pub low_balances: Option<LowBalances>,
    /// Whether it releases the expired holds on its own wallets.
    pub releases_holds: bool,
    /// For how long it keeps movements, if not for ever.
    pub keep: Option<Duration>,
}

impl Connector {
    /// Serves until it cannot go on, or until `stop` has come and the open calls have ended. It outlasts
    /// failures of the database and of the webhook.
    pub async fn run(
        self,
        port: TcpListener,
        stop: impl Future<Output = ()>,
    ) -> Result<(), Stopped> {
        let (store, filed) = (&self.store, &Notify::new());
        let condition = &Arc::new(condition::Condition::default());
        let state = api::FeedState {
            payer: self.payer.clone(),
            store: store.clone(),
            watchlist: self.watchlist.clone(),
            condition: condition.clone(),
            webhook: self.webhook.as_ref().map(Webhook::name),
        };
        let feed =
            feed::Feed { payer: &self.payer, store, watchlist: &self.watchlist, condition, filed };
        let gate = api::Gate::default();
        let routes = gate.before(api::routes(state, self.payer.clone(), &self.token));
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
        let server = PlainServer {
            max_connections: MAX_CONNECTIONS.min(files / 2),
            idle_timeout: IDLE_TIMEOUT,
            buffer_bytes: 256 << 10,
        };
        let (payer, webhook) = (&self.payer, self.webhook.as_ref());
        let chores = [
            webhook.map(|it| it.deliver(&self.watchlist, condition, filed).boxed()),
            self.low_balances.as_ref().map(|it| it.watch(payer, condition).boxed()),
            self.releases_holds.then(|| expired_holds::release(payer, store).boxed()),
            payer.exchange.clone().map(|it| it.reread().boxed()),
            Some(lag::watch(&payer.client, store, condition).boxed()),
            store.is_sqlite.then(|| store.copy_log_back().boxed()),
            Some(store.refile(&payer.client).boxed()),
        ];
        // Verifying old pages, and pruning, must not hold up the feed.
        let (watchlist, payer) = (self.watchlist.clone(), self.payer.clone());
        let mut aside = JoinSet::new();
        aside.spawn(async move { watchlist.recheck(&payer).await });
        if let Some(age) = self.keep {
            let (store, client) = (store.clone(), self.payer.client.clone());
            let webhook = webhook.map(Webhook::name);
            aside.spawn(async move { store.prune(age, webhook, &client).await });
        }
        tokio::select! {
            error = feed.follow() => Err(Stopped::Forbidden(error)),
            () = stop.then(|()| gate.close()) => Ok(()),
            never = server.serve(port, routes) => match never {},
            (never, ..) = select_all(chores.into_iter().flatten()) => match never {},
        }
    }
}
