//! The feed's tables.
//!
//! Movements and the position up to which they were filed change in one transaction. That begins
//! with a compare-and-set, so of two copies that have read the same records only one files them.

use sqlx::{AssertSqlSafe, query, query_as, query_scalar};
use tidewater_protocol::{Position, Reference, WalletId};

use crate::Store;
use crate::database::{InTime, for_rows};
use crate::movement::{Entry, Page};

/// The most watched wallets that one statement reads, so that a million fit in its timeout.
const WALLETS_AT_ONCE: usize = 20_000;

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
    pub(crate) async fn cursor(&self) -> sqlx::Result<Cursor> {
        let (position, last_watched): (i64, _) =
            query_as("SELECT next_position, last_watched FROM feed")
                .fetch_one(&self.readers)
                .in_time()
                .await?;
        Ok(Cursor { next_position: Position(position.cast_unsigned()), last_watched })
    }

    /// Gives the position from which every movement of these wallets is filed. Their numbers follow a
    /// random gap, so that a database that was restored gives none out again.
    pub(crate) async fn watch(&self, wallets: &[WalletId]) -> sqlx::Result<Position> {
        let (mut change, count) = (self.begin().await?, wallets.len() as i64);
        let (position, last): (i64, i64) = query_as(
            "UPDATE feed SET last_watched = last_watched + $1 RETURNING next_position, last_watched",
        )
        .bind(count + i64::from(rand::random::<u32>()))
        .fetch_one(&mut *change).in_time()
        .await?;
        let rows: Vec<_> = (last - count + 1..).zip(wallets.iter().copied()).collect();
        let insert = "INSERT INTO watched VALUES ROWS ON CONFLICT (wallet) DO NOTHING";
        for_rows(&mut change, insert, &rows, 2, |to, it| to.bind(it.0).bind(it.1.to_string()))
            .await?;
        change.commit().in_time().await.map(|()| Position(position.cast_unsigned()))
    }

    /// Those whose numbers lie between these two, or are one of them.
    pub(crate) async fn watched(
        &self,
        first: i64,
        last: i64,
    ) -> sqlx::Result<Vec<(i64, WalletId)>> {
        let mut all = Vec::<(i64, WalletId)>::new();
        loop {
            let select = query_as(
                "SELECT number, wallet FROM watched WHERE number BETWEEN $1 AND $2 GROUP BY number ORDER BY number LIMIT $3",
            );
            let select = select.bind(all.last().map_or(first, |it| it.0 + 1)).bind(last);
            let rows: Vec<(i64, String)> =
                select.bind(WALLETS_AT_ONCE as i64).fetch_all(&self.readers).in_time().await?;
            for (number, wallet) in &rows {
                all.push((*number, wallet.parse().map_err(sqlx::Error::decode)?));
            }
            if rows.len() < WALLETS_AT_ONCE {
                return Ok(all);
            }
        }
    }

    /// Files all movements from `cursor` up to `end`, unless `cursor` is out of date. Says whether it did.
    pub(crate) async fn file(
        &self,
        cursor: Cursor,
        end: Position,
        entries: &[Entry],
    ) -> sqlx::Result<bool> {
        let row = |Entry { number, reference, movements }: &Entry| {
            let json =
                movements.iter().map(|it| serde_json::to_string(it).expect("it is plain data"));
            (*number, [movements[0].wallet.to_string(), reference.to_string(), json.collect()])
        };
        let rows: Vec<_> = entries.iter().map(row).collect();
        let mut change = self.begin_unsynced().await?;
        let update = query(
            "UPDATE feed SET next_position = $1 WHERE next_position = $2 AND last_watched = $3",
        )
        .bind(end.0.cast_signed())
        .bind(cursor.next_position.0.cast_signed())
        .bind(cursor.last_watched)
        .execute(&mut *change)
        .in_time()
        .await?;
        if update.rows_affected() == 0 {
            return change.rollback().in_time().await.map(|()| false);
        }
        let insert = "INSERT INTO movements VALUES ROWS";
        let inserted = for_rows(&mut change, insert, &rows, 4, |to, (number, texts)| {
            texts.iter().fold(to.bind(*number), |to, text| to.bind(text.clone()))
        });
        inserted.await?;
        change.commit().in_time().await.map(|()| true)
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
        let rows: Vec<(i64, String)> = select.fetch_all(&self.readers).in_time().await?;
        let movements =
            rows.iter().flat_map(|(_, json)| serde_json::Deserializer::from_str(json).into_iter());
        Ok(Page {
            movements: movements.collect::<Result<_, _>>().map_err(sqlx::Error::decode)?,
            next: rows.last().map_or(filter.after, |&(number, _)| number),
        })
    }

    pub(crate) async fn last_delivered(&self) -> sqlx::Result<i64> {
        query_scalar("SELECT last_delivered FROM feed").fetch_one(&self.readers).in_time().await
    }

    pub(crate) async fn note_delivered(&self, last: i64) -> sqlx::Result<()> {
        let update = query("UPDATE feed SET last_delivered = $1 WHERE last_delivered < $1");
        update.bind(last).execute(&self.writers).in_time().await.map(drop)
    }
}
