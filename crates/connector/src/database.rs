//! SQLite or PostgreSQL, with the same SQL. Every value is a parameter, and never part of the text.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::{FutureExt, TryFutureExt};
use sqlx::any::{AnyArguments, AnyPoolOptions, AnyRow};
use sqlx::query::Query;
use sqlx::{
    Any, AnyConnection, AnyPool, AssertSqlSafe, Connection, Executor, Row, Transaction, query,
    raw_sql,
};
use tidewater_protocol::{Digest, NetworkId, Position};

use crate::schema::ownership;
use crate::stamps::Origin;
use crate::{RETRY_DELAY, database_url, stamps};

/// The rows of one statement. Both databases limit its parameters.
const ROWS_AT_ONCE: usize = 512;
/// How long a statement may take. A host that has lost power closes no connection.
const TIMEOUT: Duration = Duration::from_secs(15);
/// PostgreSQL's codes for a lock that is taken, and for a table that has not got its key yet.
const IN_USE: [&str; 2] = ["55P03", "42803"];

/// A question to the database.
pub(crate) trait InTime<'a, T>:
    Future<Output = sqlx::Result<T>> + Sized + Send + 'a
{
    /// Its answer, or an error after the timeout. A commit may then have been made all the same.
    fn in_time(self) -> BoxFuture<'a, sqlx::Result<T>> {
        self.within(TIMEOUT)
    }

    fn within(self, time: Duration) -> BoxFuture<'a, sqlx::Result<T>> {
        let silence = |_| io::Error::new(io::ErrorKind::TimedOut, "it does not answer");
        Box::pin(async move { tokio::time::timeout(time, self).await.map_err(silence)? })
    }
}

impl<'a, T, F: Future<Output = sqlx::Result<T>> + Send + 'a> InTime<'a, T> for F {}

/// Why the database cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// It is out of reach, or has refused.
    #[error("the database has failed: {0}")]
    Database(#[from] sqlx::Error),
    /// Its positions mean nothing here.
    #[error("the database holds the feed of another network, {0}; check the genesis file")]
    OtherNetwork(String),
    /// Its tables are not known here.
    #[error("a newer release has written the database, or a build that was no release")]
    Newer,
    /// Another program may keep its data in these.
    #[error(
        "the database has tables that are not the connector's: {}; nothing was changed, so give \
        the connector a SQLite file, or a PostgreSQL database or schema, of its own", .0.join(", ")
    )]
    ForeignTables(Vec<String>),
    /// It is new, and was given no position to begin at.
    #[error("a new database needs a position in the log")]
    NoBeginning,
    /// Its URL, or a variable, asks for something that would not be done.
    #[error("cannot use the database's URL: {0}")]
    Url(String),
    /// SQLite would mix this write-ahead log with a file that has been replaced.
    #[error(
        "{} is left from another state of the database; if you have restored that from a backup, \
        stop all that uses it, delete this file, and start again", .0.display()
    )]
    ForeignLog(PathBuf),
    /// Nothing shows whether this write-ahead log belongs to the file.
    #[error(
        "an earlier release or another program has written {}, so it may be left from another state \
        of the database. If you have restored that from a backup, delete this file. Otherwise keep \
        it, and start once with --trust-wal", .0.display()
    )]
    UnstampedLog(PathBuf),
}

/// A connector's database. Clones share its connections.
#[derive(Clone)]
pub struct Store {
    pub(crate) readers: AnyPool,
    /// SQLite gets only one, since a second would poll for its lock.
    pub(crate) writers: AnyPool,
    pub(crate) is_sqlite: bool,
    /// The hash of where it is now.
    pub(crate) place: Digest,
}

impl Store {
    /// Opens the database at a `sqlite:` or `postgres:` URL. The feed of a new one begins at `first`.
    pub async fn open(
        url: &str,
        network: NetworkId,
        first: impl Into<Option<Position>>,
    ) -> Result<Self, StoreError> {
        sqlx::any::install_default_drivers();
        let is_sqlite = url.starts_with("sqlite:");
        let (place, ref url) = if is_sqlite {
            if let Some((log, Origin::Foreign)) = stamps::log_of(url)? {
                return Err(StoreError::ForeignLog(log));
            }
            database_url::name_sqlite(url).map(|it| (it, url.into()))
        } else {
            database_url::check_postgres(url)
        }?;
        let mut options = AnyPoolOptions::new().acquire_timeout(TIMEOUT).test_before_acquire(false);
        if !is_sqlite {
            options = options
                .after_connect(|it, _| {
                    it.execute(include_str!("postgres.sql")).map_ok(drop).boxed()
                })
                // The server may have restarted. A connection in steady use is spared that round trip.
                .before_acquire(|it, age| match age.idle_for < RETRY_DELAY {
                    true => async { Ok(true) }.boxed(),
                    false => it.ping().within(RETRY_DELAY).map_ok(|()| true).boxed(),
                })
                // A silent connection would keep its place in the pool for ever.
                .after_release(|it, _| it.ping().in_time().map_ok(|()| true).boxed());
        }
        let readers = options.clone().connect(url).await?;
        let mut writers = readers.clone();
        if is_sqlite {
            writers = options
                .max_connections(1)
                .idle_timeout(None)
                .max_lifetime(None)
                .connect(url)
                .await?;
            // The journal's mode is kept in the file.
            ownership::check(&mut *writers.acquire().await?).await?;
            raw_sql(include_str!("sqlite.sql")).execute(&writers).await?;
        }
        let (store, first) = (Self { readers, writers, is_sqlite, place }, first.into());
        loop {
            match store.migrate(network, first).await {
                Err(StoreError::Database(sqlx::Error::Database(error)))
                    if error.code().is_some_and(|it| IN_USE.contains(&&*it)) =>
                {
                    tracing::warn!(%error, "waiting for a database that is locked, or being restored");
                }
                // The next change then begins the log anew, with a stamp. A full disk must still be read.
                Ok(()) if is_sqlite => {
                    _ = raw_sql("PRAGMA wal_checkpoint").execute(&store.writers).await;
                    return Ok(store);
                }
                ending => return ending.map(|()| store),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Fails if the URL names a SQLite file that may have been restored under its write-ahead log.
    /// It must come before [`Self::open`], which would mix the two.
    pub fn check_log(url: &str) -> Result<(), StoreError> {
        match url.starts_with("sqlite:").then(|| stamps::log_of(url)).transpose()?.flatten() {
            Some((log, Origin::Unknown)) => Err(StoreError::UnstampedLog(log)),
            _ => Ok(()),
        }
    }

    /// A change that is on the disk when it has been committed.
    pub(crate) async fn begin(&self) -> sqlx::Result<Transaction<'static, Any>> {
        self.begin_with(if self.is_sqlite {
            "PRAGMA synchronous = FULL; BEGIN IMMEDIATE"
        } else {
            "BEGIN"
        })
        .await
    }

    /// One that can be made again from the ledger, so no payment waits for its sync. A power cut loses
    /// it whole or not at all, and only with every later change.
    pub(crate) async fn begin_unsynced(&self) -> sqlx::Result<Transaction<'static, Any>> {
        let text = match self.is_sqlite {
            true => "PRAGMA synchronous = NORMAL; BEGIN IMMEDIATE",
            false => "BEGIN; SET LOCAL synchronous_commit = off",
        };
        self.begin_with(text).await
    }

    /// A change of one statement.
    pub(crate) async fn write(&self, statement: Statement) -> sqlx::Result<()> {
        let mut change = self.begin().await?;
        statement.execute(&mut *change).in_time().await?;
        change.commit().in_time().await
    }

    async fn begin_with(&self, text: &'static str) -> sqlx::Result<Transaction<'static, Any>> {
        let mut change = self.writers.begin_with(text).in_time().await?;
        if self.is_sqlite {
            stamps::stamp(&mut change, None).in_time().await?;
        }
        Ok(change)
    }
}

pub(crate) fn bytes_in<const N: usize>(row: &AnyRow, column: usize) -> sqlx::Result<[u8; N]> {
    row.try_get::<&[u8], _>(column)?.try_into().map_err(sqlx::Error::decode)
}

type Statement = Query<'static, Any, AnyArguments>;

/// Runs `text` with a list of rows in the place of `ROWS`. `bind` gives the `columns` values of each.
pub(crate) async fn for_rows<T>(
    connection: &mut AnyConnection,
    text: &'static str,
    mut rows: &[T],
    columns: usize,
    bind: fn(Statement, &T) -> Statement,
) -> sqlx::Result<Vec<AnyRow>> {
    // SQLite searches all of a statement's numbered parameters for each one.
    let is_sqlite = connection.backend_name() == "SQLite";
    let place = |number| if is_sqlite { "?".into() } else { format!("${number}") };
    let mut answers = Vec::new();
    while !rows.is_empty() {
        // Of lengths above 16 only powers of two are used, so that the statements stay prepared.
        let length =
            if rows.len() < 16 { rows.len() } else { ROWS_AT_ONCE.min(1 << rows.len().ilog2()) };
        let places: Vec<String> = (1..=length * columns).map(place).collect();
        let tuples: Vec<_> = places.chunks(columns).map(|it| it.join(",")).collect();
        let text = text.replace("ROWS", &format!("({})", tuples.join("),(")));
        let statement = rows[..length].iter().fold(query(AssertSqlSafe(text)), bind);
        answers.extend(statement.fetch_all(&mut *connection).in_time().await?);
        rows = &rows[length..];
    }
    Ok(answers)
}
