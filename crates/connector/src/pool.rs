//! The connections to the database. Each is a session of its own, at a server that takes writes.

use std::io;
use std::ops::DerefMut;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt, TryFutureExt};
use sqlx::any::{AnyPoolOptions, AnyQueryResult, AnyRow, AnyStatement, AnyTypeInfo};
use sqlx::pool::PoolConnection;
use sqlx::{
    Any, AnyConnection, AnyPool, AssertSqlSafe, Connection, Either, Execute, Executor, Row,
    SqlSafeStr, SqlStr, Transaction,
};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::database::InTime;
use crate::database_address::reachable;
use crate::{RETRY_DELAY, StoreError};

/// How long a call waits for a connection. That leaves time to learn why none comes.
const ACQUIRE_TIMEOUT: Duration = Duration::from_secs(12);
/// For that, and for a second connection that a server or a pooler may not grant.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a call whose request is slow looks for a free connection.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
/// How often each of two connections is asked for its server process.
const POOLER_PROBES: usize = 16;
/// Fails unless the connection has the server process that it began with, which `postgres.sql` has put in
/// its name. A pooler that is reloaded in another mode passes that name on to whichever it lends, and there
/// the names of our prepared statements mean others.
const CHECK_SESSION: &str = "DO 'BEGIN \
    IF current_setting(''application_name'') NOT LIKE ''% #'' || pg_backend_pid() THEN \
    RAISE ''the pooler has lent another session; give the connector a pool in session mode''; \
    END IF; END'";

/// Clones share their connections.
#[derive(Clone, Debug)]
pub(crate) struct Pool {
    connections: AnyPool,
    /// PostgreSQL's. The lock lets one call at a time find out why it cannot connect.
    url: Option<Arc<Mutex<Url>>>,
}

/// It may hold a password.
struct Url(String);

impl std::fmt::Debug for Url {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("Url")
    }
}

fn options(size: u32) -> AnyPoolOptions {
    let options = AnyPoolOptions::new().max_connections(size).test_before_acquire(false);
    options.acquire_timeout(ACQUIRE_TIMEOUT)
}

impl Pool {
    pub async fn sqlite_readers(url: &str, size: u32) -> sqlx::Result<Self> {
        Ok(Self { connections: options(size).connect(url).await?, url: None })
    }

    /// It has one connection, since a second would poll for the lock.
    pub async fn sqlite_writer(url: &str) -> sqlx::Result<Self> {
        let options = options(1).idle_timeout(None).max_lifetime(None);
        Ok(Self { connections: options.connect(url).await?, url: None })
    }

    pub async fn postgres(url: &str, size: u32) -> Result<Self, StoreError> {
        let present = reachable(url).await;
        check_sessions(&present).await?;
        let turn = Arc::new(Mutex::new(Instant::now()));
        let connections = options(size)
            .after_connect(move |it, _| {
                let turn = turn.clone().lock_owned();
                Box::pin(async {
                    // A full PgBouncer holds the first statement back, and counts its connection
                    // long after we have closed that. So after one without an answer, the next waits.
                    let mut next_at = turn.await;
                    if *next_at > Instant::now() {
                        tokio::time::sleep_until(*next_at).await;
                    }
                    *next_at = Instant::now() + ACQUIRE_TIMEOUT;
                    let answer = it.execute(include_str!("postgres.sql")).await;
                    *next_at = Instant::now();
                    answer?;
                    check_writable(it).await
                })
            })
            // The server may have restarted. A connection in steady use is spared that round trip.
            .before_acquire(|it, age| match age.idle_for < RETRY_DELAY {
                true => async { Ok(true) }.boxed(),
                false => it.ping().within(RETRY_DELAY).map_ok(|()| true).boxed(),
            })
            // One that is silent, read-only or in another session would keep its place in the pool for ever.
            .after_release(|it, _| {
                let checks =
                    async { it.execute(CHECK_SESSION).await.and(check_writable(it).await) };
                checks.in_time().map_ok(|()| true).boxed()
            })
            .connect_lazy(&present)?;
        Ok(Self { connections, url: Some(Arc::new(Mutex::new(Url(url.into())))) })
    }

    /// A request that has begun to connect takes no connection that comes free, and the server may
    /// never grant it another. So a slow one is left to run, while the call looks for a free one.
    async fn acquire(&self) -> sqlx::Result<PoolConnection<Any>> {
        let Some(url) = &self.url else { return self.connections.acquire().await };
        let mut request = tokio::spawn(self.connections.acquire());
        let answer = loop {
            match tokio::time::timeout(HEDGE_DELAY, &mut request).await {
                Ok(answer) => break answer.unwrap_or(Err(sqlx::Error::PoolClosed)),
                Err(_) if let Some(free) = self.connections.try_acquire() => return Ok(free),
                Err(_) => {}
            }
        };
        if let Err(error) = &answer
            && let Ok(url) = url.try_lock()
        {
            let present = reachable(&url.0).await;
            self.connections.set_connect_options(present.parse()?);
            // The driver keeps the cause to itself.
            if matches!(error, sqlx::Error::PoolTimedOut) {
                _ = connect(&present)
                    .within(PROBE_TIMEOUT)
                    .await?
                    .close()
                    .within(RETRY_DELAY)
                    .await;
            }
        }
        answer
    }

    pub fn begin_with(
        &self,
        text: &'static str,
    ) -> BoxFuture<'_, sqlx::Result<Transaction<'static, Any>>> {
        let check = self.url.iter().map(|_| CHECK_SESSION);
        let text = AssertSqlSafe(Vec::from_iter(check.chain([text])).join("; ")).into_sql_str();
        self.acquire().and_then(move |it| Transaction::begin(it, Some(text))).boxed()
    }

    /// A connection for reading. A pooler changes its session only between transactions.
    pub async fn lend(&self) -> sqlx::Result<Box<dyn DerefMut<Target = AnyConnection> + Send>> {
        Ok(match self.url {
            Some(_) => Box::new(self.begin_with("BEGIN READ ONLY").await?),
            None => Box::new(self.acquire().await?),
        })
    }
}

async fn connect(url: &str) -> sqlx::Result<AnyConnection> {
    let mut connection = AnyConnection::connect(url).await?;
    check_writable(&mut connection).await.map(|()| connection)
}

/// It prepares no statement, which a pooler would leave to another client.
async fn ask(connection: &mut AnyConnection, question: &'static str) -> sqlx::Result<String> {
    connection.fetch_one(question).await?.try_get(0)
}

/// After a failover, the address may lead to a standby for a while.
async fn check_writable(connection: &mut AnyConnection) -> sqlx::Result<()> {
    let fault = "the server is read-only, as a standby is";
    match &*ask(connection, "SELECT current_setting('transaction_read_only')").await? {
        "off" => Ok(()),
        _ => Err(io::Error::new(io::ErrorKind::ReadOnlyFilesystem, fault).into()),
    }
}

/// Fails unless each connection keeps a server process to itself. Prepared statements and settings
/// would otherwise reach other clients.
async fn check_sessions(url: &str) -> Result<(), StoreError> {
    let mut connections = vec![connect(url).in_time().await?];
    connections.extend(connect(url).within(PROBE_TIMEOUT).await.ok());
    let mut processes = Vec::new();
    for connection in &mut connections {
        // Some proxies give a session of its own to whoever has changed a setting.
        connection.execute("SET tidewater.connector = on").in_time().await?;
        for _ in 0..POOLER_PROBES {
            processes.push(ask(connection, "SELECT pg_backend_pid()::text").in_time().await?);
        }
    }
    processes.dedup();
    let is_sound = processes.len() == connections.len();
    for connection in connections {
        _ = connection.close().within(RETRY_DELAY).await;
    }
    if is_sound { Ok(()) } else { Err(StoreError::Pooler) }
}

impl<'p> Executor<'p> for &'p Pool {
    type Database = Any;

    fn fetch_many<'e, 'q: 'e, E: 'q + Execute<'q, Any>>(
        self,
        query: E,
    ) -> BoxStream<'e, sqlx::Result<Either<AnyQueryResult, AnyRow>>>
    where
        'p: 'e,
    {
        let steps = async move {
            let mut connection = self.lend().await?;
            Ok(stream::iter(connection.fetch_many(query).collect::<Vec<_>>().await))
        };
        steps.try_flatten_stream().boxed()
    }

    fn fetch_optional<'e, 'q: 'e, E: 'q + Execute<'q, Any>>(
        self,
        query: E,
    ) -> BoxFuture<'e, sqlx::Result<Option<AnyRow>>>
    where
        'p: 'e,
    {
        Box::pin(async move { self.lend().await?.fetch_optional(query).await })
    }

    fn prepare_with<'e>(
        self,
        sql: SqlStr,
        parameters: &'e [AnyTypeInfo],
    ) -> BoxFuture<'e, sqlx::Result<AnyStatement>>
    where
        'p: 'e,
    {
        Box::pin(async move { self.lend().await?.prepare_with(sql, parameters).await })
    }
}
