//! Brings a database's tables up to date. One that is up to date is only read, so a start takes no lock.

pub(crate) mod ownership;

use sqlx::{Row, query, raw_sql};
use tidewater_protocol::{Digest, NetworkId};

use crate::database::InTime;
use crate::{Opening, Store, StoreError, stamps};

/// Each runs once, and `feed.steps` has the number of the last that has. Only add to this list.
const STEPS: [(i64, &str); 4] = [
    (1, include_str!("1.sql")),
    (13, include_str!("13.sql")),
    (15, include_str!("15.sql")),
    (16, include_str!("16.sql")),
];
/// After this step, a release that pays without books can no longer use the database.
const BOOKS_STEP: i64 = 15;

impl Store {
    /// All or nothing. A database that has no name is named after its place.
    pub(crate) async fn migrate(
        &self,
        Opening { network, first, has_books }: Opening,
    ) -> Result<(), StoreError> {
        // Two copies may start at once. Whoever waits for a table's lock holds up all who come later.
        let begin = match self.is_sqlite {
            true => "BEGIN IMMEDIATE",
            false => {
                "BEGIN; SET LOCAL statement_timeout = 0; SET LOCAL lock_timeout = '1s'; \
                DO 'BEGIN PERFORM pg_advisory_xact_lock(7500); END'"
            }
        };
        let mut change = self.writers.begin_with(begin).in_time().await?;
        let select = query("SELECT * FROM feed GROUP BY only_row").persistent(false);
        let found = match ownership::check(&mut change).await? {
            true => select.fetch_optional(&mut *change).in_time().await?,
            false => None,
        };
        let owner = found.as_ref().map(|it| it.try_get::<String, _>("network")).transpose()?;
        if let Some(other) = owner.filter(|it| *it != network.to_string()) {
            return Err(StoreError::OtherNetwork(other));
        }
        // The column comes with the second step, and the first can be repeated.
        let due = match found.as_ref().and_then(|it| it.try_get::<i64, _>("steps").ok()) {
            Some(done) => {
                &STEPS[STEPS.iter().position(|it| it.0 == done).ok_or(StoreError::Newer)? + 1..]
            }
            None => &STEPS,
        };
        if due.is_empty() {
            return Ok(change.commit().in_time().await?);
        }
        if !has_books && found.is_some() && due.iter().any(|it| it.0 == BOOKS_STEP) {
            return Err(StoreError::TooEarly);
        }
        let parent = match self.is_sqlite {
            true => Some(stamps::name(&mut change).await?),
            false => None,
        };
        for &(_, step) in due {
            raw_sql(step).execute(&mut *change).await?;
        }
        if due.iter().any(|it| it.0 == BOOKS_STEP) {
            // No release before that step could leave a wallet out.
            raw_sql("UPDATE feed SET upgraded_at = 0").execute(&mut *change).await?;
        }
        if found.is_none() {
            query("INSERT INTO feed (only_row, network, next_position) VALUES (1, $1, $2)")
                .bind(network.to_string())
                .bind(first.ok_or(StoreError::NoBeginning)?.0.cast_signed())
                .execute(&mut *change)
                .in_time()
                .await?;
        }
        let update = query(
            "UPDATE feed SET steps = $1, name = COALESCE(name, $2), secret = COALESCE(secret, $3), \
            earliest = COALESCE(earliest, next_position)",
        );
        let update = update.bind(STEPS[STEPS.len() - 1].0).bind(self.place.to_string());
        update.bind(Digest(rand::random()).to_string()).execute(&mut *change).in_time().await?;
        if parent.is_some() {
            stamps::stamp(&mut change, parent).await?;
        }
        Ok(change.commit().in_time().await?)
    }

    /// Takes a backup of an older release, once PostgreSQL has restored its indexes, which come last.
    pub(crate) async fn migrate_again(&self, network: NetworkId) -> Result<(), StoreError> {
        let indexes = raw_sql(
            "SELECT 'movements_by_wallet'::regclass::text, 'movements_by_reference'::regclass::text",
        );
        if !self.is_sqlite {
            indexes.execute(&self.readers).in_time().await?;
        }
        self.migrate(Opening { network, first: None, has_books: true }).await
    }
}
