//! The connector's database: SQLite or PostgreSQL, with the same SQL.
//!
//! Movements and the position up to which they were filed change in one transaction. That begins
//! with a compare-and-set, so of two copies that have read the same records only one files them.

use sqlx::any::AnyPoolOptions;
use sqlx::{AnyConnection, AnyPool, AssertSqlSafe, query, query_as, query_scalar, raw_sql};
use tidewater_protocol::{NetworkId, Position, Reference, WalletId};

use crate::movement::{Movement, Page};

/// The rows of one `INSERT`. Both databases limit its parameters.
const ROWS_AT_ONCE: usize = 200;

/// Why the database cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// It is out of reach, or has refused.
    #[error("the database has failed: {0}")]
    Database(#[from] sqlx::Error),
    /// Its positions mean nothing here.
    #[error("the database holds the feed of another network, {0}; check the genesis file")]
    OtherNetwork(String),
}

/// A connector's database. Clones share its connections.
#[derive(Clone)]
pub struct Store(AnyPool);

/// How far the feed has come, and with which wallets.
#[derive(Clone, Copy)]
pub(crate) struct Cursor {
    pub next_position: Position,
    pub last_watched: i64,
}

/// Which movements to read.
#[derive(Default)]
pub(crate) struct Filter {
    pub after: i64,
    pub wallet: Option<WalletId>,
    pub reference: Option<Reference>,
}

impl Store {
    /// Opens the database at a `sqlite:` or `postgres:` URL. The feed of a new one begins at `first`.
    pub async fn open(url: &str, network: NetworkId, first: Position) -> Result<Self, StoreError> {
        sqlx::any::install_default_drivers();
        let pool = AnyPoolOptions::new().connect(url).await?;
        if url.starts_with("sqlite:") {
            // Readers then do not hold up the feed.
            raw_sql("PRAGMA journal_mode = WAL").execute(&pool).await?;
        }
        let mut change = pool.begin().await?;
        if url.starts_with("postgres") {
            // Two copies may start at once, and `IF NOT EXISTS` does not wait for the other.
            raw_sql("DO 'BEGIN PERFORM pg_advisory_xact_lock(7500); END'")
                .execute(&mut *change)
                .await?;
        }
        raw_sql(include_str!("schema.sql")).execute(&mut *change).await?;
        change.commit().await?;
        query("INSERT INTO feed (only_row, network, next_position) VALUES (1, $1, $2) ON CONFLICT DO NOTHING")
            .bind(network.to_string())
            .bind(first.0.cast_signed())
            .execute(&pool)
            .await?;
        let found: String = query_scalar("SELECT network FROM feed").fetch_one(&pool).await?;
        if found == network.to_string() {
            Ok(Self(pool))
        } else {
            Err(StoreError::OtherNetwork(found))
        }
    }

    pub(crate) async fn cursor(&self) -> sqlx::Result<Cursor> {
        let (position, last_watched): (i64, _) =
            query_as("SELECT next_position, last_watched FROM feed").fetch_one(&self.0).await?;
        Ok(Cursor { next_position: Position(position.cast_unsigned()), last_watched })
    }

    /// Gives the position from which every movement of these wallets is filed.
    pub(crate) async fn watch(&self, wallets: &[WalletId]) -> sqlx::Result<Position> {
        let (mut change, count) = (self.0.begin().await?, wallets.len() as i64);
        let (position, last): (i64, i64) = query_as(
            "UPDATE feed SET last_watched = last_watched + $1 RETURNING next_position, last_watched",
        )
        .bind(count)
        .fetch_one(&mut *change)
        .await?;
        let rows = (last - count + 1..).zip(wallets.iter().map(|wallet| [wallet.to_string()]));
        insert(&mut change, "watched", &Vec::from_iter(rows)).await?;
        change.commit().await.map(|()| Position(position.cast_unsigned()))
    }

    pub(crate) async fn watched(&self, after: i64, last: i64) -> sqlx::Result<Vec<WalletId>> {
        let select = query_scalar("SELECT wallet FROM watched WHERE number > $1 AND number <= $2");
        let wallets: Vec<String> = select.bind(after).bind(last).fetch_all(&self.0).await?;
        wallets.iter().map(|wallet| wallet.parse().map_err(sqlx::Error::decode)).collect()
    }

    /// Files all movements from `cursor` up to `end`, unless `cursor` is out of date. Says whether it did.
    pub(crate) async fn file(
        &self,
        cursor: Cursor,
        end: Position,
        movements: &[(Reference, Movement)],
    ) -> sqlx::Result<bool> {
        let row = |(reference, movement): &(Reference, Movement)| {
            let json = serde_json::to_string(movement).expect("it is plain data");
            (movement.number(), [movement.wallet.to_string(), reference.to_string(), json])
        };
        let rows: Vec<_> = movements.iter().map(row).collect();
        let mut change = self.0.begin().await?;
        let update = query(
            "UPDATE feed SET next_position = $1 WHERE next_position = $2 AND last_watched = $3",
        )
        .bind(end.0.cast_signed())
        .bind(cursor.next_position.0.cast_signed())
        .bind(cursor.last_watched)
        .execute(&mut *change)
        .await?;
        if update.rows_affected() == 0 {
            return change.rollback().await.map(|()| false);
        }
        insert(&mut change, "movements", &rows).await?;
        change.commit().await.map(|()| true)
    }

    pub(crate) async fn page(&self, filter: Filter, limit: u16) -> sqlx::Result<Page> {
        let wallet = filter.wallet.map(|it| ("wallet", it.to_string()));
        let reference = filter.reference.map(|it| ("reference", it.to_string()));
        let (columns, values): (Vec<_>, Vec<_>) = wallet.into_iter().chain(reference).unzip();
        let terms: Vec<_> =
            columns.iter().zip(3..).map(|(it, at)| format!(" AND {it} = ${at}")).collect();
        let text = format!(
            "SELECT number, json FROM movements WHERE number > $1{} ORDER BY number LIMIT $2",
            terms.concat()
        );
        let select = query_as(AssertSqlSafe(text)).bind(filter.after).bind(i64::from(limit));
        let select = values.into_iter().fold(select, |select, value| select.bind(value));
        let rows: Vec<(i64, String)> = select.fetch_all(&self.0).await?;
        let movements = rows.iter().map(|(_, json)| serde_json::from_str(json));
        Ok(Page {
            movements: movements.collect::<Result<_, _>>().map_err(sqlx::Error::decode)?,
            next: rows.last().map_or(filter.after, |&(number, _)| number),
        })
    }

    pub(crate) async fn last_delivered(&self) -> sqlx::Result<i64> {
        query_scalar("SELECT last_delivered FROM feed").fetch_one(&self.0).await
    }

    pub(crate) async fn note_delivered(&self, last: i64) -> sqlx::Result<()> {
        let update = query("UPDATE feed SET last_delivered = $1 WHERE last_delivered < $1");
        update.bind(last).execute(&self.0).await.map(drop)
    }
}

/// Adds numbered rows. Every value is a parameter, and never part of the SQL.
async fn insert<const COLUMNS: usize>(
    change: &mut AnyConnection,
    table: &'static str,
    rows: &[(i64, [String; COLUMNS])],
) -> sqlx::Result<()> {
    for rows in rows.chunks(ROWS_AT_ONCE) {
        let places: Vec<_> = (1..=rows.len() * (COLUMNS + 1)).map(|it| format!("${it}")).collect();
        let tuples: Vec<_> = places.chunks(COLUMNS + 1).map(|it| it.join(",")).collect();
        let text =
            format!("INSERT INTO {table} VALUES ({}) ON CONFLICT DO NOTHING", tuples.join("),("));
        let mut insert = query(AssertSqlSafe(text));
        for (number, row) in rows {
            insert =
                row.iter().fold(insert.bind(*number), |insert, value| insert.bind(value.clone()));
        }
        insert.execute(&mut *change).await?;
    }
    Ok(())
}
