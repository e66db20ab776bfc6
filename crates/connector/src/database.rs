//! SQLite or PostgreSQL, with the same SQL. Every value is a parameter, and never part of the text.

use std::convert::Infallible;
use std::io;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use futures_util::future::BoxFuture;
use sqlx::any::{AnyArguments, AnyRow};
use sqlx::query::Query;
use sqlx::{Any, AnyConnection, AssertSqlSafe, Row, Transaction, query, raw_sql};
use tidewater_protocol::{Digest, NetworkId, Position};

use crate::pool::Pool;
use crate::schema::ownership;
use crate::stamps::Origin;
use crate::{RETRY_DELAY, database_url, stamps};

/// The rows of one statement. Both databases limit its parameters.
const ROWS_AT_ONCE: usize = 512;
/// How long a statement may take. A host that has lost power closes no connection.
const TIMEOUT: Duration = Duration::from_secs(15);
/// PostgreSQL's codes for a lock that is taken, a table that has not got its key yet, a standby, too many
/// connections, a lost connection, and a server that is stopping, has crashed or is starting.
const PASSING: [&str; 8] = ["55P03", "42803", "25006", "53300", "08006", "57P01", "57P02", "57P03"];
/// PgBouncer's words for the same. It has one code for all its errors, a wrong password too.
const POOLERS_PASSING: [&str; 5] = [
    "server login has been failing",
    "no more connections",
    "_timeout",
    "server conn crashed",
    "connect failed",
];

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
    /// A release without books has written it, and may have to go on paying from it.
    #[error("the database of an earlier release was left as it is")]
    TooEarly,
    /// Its URL, or a variable, asks for something that would not be done.
    #[error("cannot use the database's URL: {0}")]
    Url(String),
    /// Other clients would get its prepared statements and its settings.
    #[error(
        "a pooler in transaction or statement mode shares the database's sessions among its clients; \
        give the connector a pool in session mode, or PostgreSQL's own address"
    )]
    Pooler,
    /// The TLS library is stricter than PostgreSQL's own client.
    #[error(
        "cannot use the database's certificate: {0}. It must be of X.509 version 3, even unchecked, and \
        OpenSSL before 3.2 makes version 1 unless given an extension. For verify-full it must also have \
        the host as a subjectAltName, be no authority itself, and come from one that is trusted"
    )]
    Certificate(String),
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

/// What is known of the network when a database is opened.
#[derive(Clone, Copy)]
pub struct Opening {
    /// The database must be of this one.
    pub network: NetworkId,
    /// Where the feed of a new one begins.
    pub first: Option<Position>,
    /// Whether this release can pay there. Until then it locks out no release that can.
    pub has_books: bool,
}

/// A connector's database. Clones share its connections.
#[derive(Clone)]
pub struct Store {
    pub(crate) readers: Pool,
    pub(crate) writers: Pool,
    pub(crate) is_sqlite: bool,
    /// The hash of where it is now.
    pub(crate) place: Digest,
}

impl StoreError {
    /// Whether the server is down, full, a standby, locked or being restored.
    fn may_pass(&self) -> bool {
        use io::ErrorKind::{InvalidData, InvalidInput, PermissionDenied};
        match self {
            Self::Database(sqlx::Error::PoolTimedOut) => true,
            Self::Database(sqlx::Error::Io(error)) => {
                !matches!(error.kind(), InvalidData | InvalidInput | PermissionDenied)
            }
            Self::Database(sqlx::Error::Database(error)) => {
                error.code().is_some_and(|it| PASSING.contains(&&*it))
                    || POOLERS_PASSING.iter().any(|it| error.message().contains(it))
            }
            _ => false,
        }
    }
}

impl Store {
    /// How many connections it has at most, by default.
    pub const CONNECTIONS: NonZeroU32 = NonZeroU32::new(10).expect("it is not zero");

    /// Opens the database at a `sqlite:` or `postgres:` URL, for a network with books. The feed of a new one
    /// begins at `first`.
    pub async fn open(
        url: &str,
        network: NetworkId,
        first: impl Into<Option<Position>>,
    ) -> Result<Self, StoreError> {
        let opening = Opening { network, first: first.into(), has_books: true };
        Self::open_with(url, Self::CONNECTIONS, opening).await
    }

    /// The same, with at most so many connections. It waits for a PostgreSQL that cannot be used just now.
    pub async fn open_with(
        url: &str,
        connections: NonZeroU32,
        opening: Opening,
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
        let size = connections.get();
        if is_sqlite {
            let readers = Pool::sqlite_readers(url, size).await?;
            let writers = Pool::sqlite_writer(url).await?;
            // The journal's mode is kept in the file.
            ownership::check(&mut **writers.lend().await?).await?;
            raw_sql(include_str!("sqlite.sql")).execute(&writers).await?;
            let store = Self { readers, writers, is_sqlite, place };
            store.migrate(opening).await?;
            // The next change then begins the log anew, with a stamp. A full disk must still be read.
            _ = raw_sql("PRAGMA wal_checkpoint").execute(&store.writers).await;
            return Ok(store);
        }
        loop {
            let attempt = async {
                let pool = Pool::postgres(url, size).await?;
                let store = Self { readers: pool.clone(), writers: pool, is_sqlite, place };
                store.migrate(opening).await.map(|()| store)
            };
            match attempt.await {
                // The driver passes on only the TLS library's text.
                Err(StoreError::Database(error))
                    if error.to_string().contains("peer certificate") =>
                {
                    return Err(StoreError::Certificate(error.to_string()));
                }
                Err(error) if error.may_pass() => {
                    tracing::warn!(%error, "waiting for the database")
                }
                ending => return ending,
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

    /// Copies SQLite's write-ahead log into its file. The writer would otherwise stop for all of that.
    pub(crate) async fn copy_log_back(&self) -> Infallible {
        loop {
            tokio::time::sleep(RETRY_DELAY / 4).await;
            // The writer reports what lasts, and copies what is left.
            _ = raw_sql("PRAGMA wal_checkpoint").execute(&self.readers).await;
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
    let (mut answers, mut prepared) = (Vec::new(), (0, String::new()));
    while !rows.is_empty() {
        // Of lengths above 16 only powers of two are used, so that the statements stay prepared.
        let length =
            if rows.len() < 16 { rows.len() } else { ROWS_AT_ONCE.min(1 << rows.len().ilog2()) };
        if prepared.0 != length {
            let places: Vec<String> = (1..=length * columns).map(place).collect();
            let tuples: Vec<_> = places.chunks(columns).map(|it| it.join(",")).collect();
            prepared = (length, text.replace("ROWS", &format!("({})", tuples.join("),("))));
        }
        let text = prepared.1.clone();
        let statement = rows[..length].iter().fold(query(AssertSqlSafe(text)), bind);
        answers.extend(statement.fetch_all(&mut *connection).in_time().await?);
        rows = &rows[length..];
    }
    Ok(answers)
}
