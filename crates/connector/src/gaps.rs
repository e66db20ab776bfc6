//! Movements that readers have missed, since a restored feed had forgotten their wallet.
//!
//! The feed takes its webhooks back by itself. A reader keeps its own place, and so must be told.

use sqlx::{AnyConnection, query, query_scalar};
use tidewater_protocol::Position;

use crate::Store;
use crate::database::InTime;
use crate::movement::NUMBERS_PER_POSITION;

/// Notes that a doubted stretch has been filed again up to `end`, and the number of its first new entry.
pub(crate) async fn note_refiled(
    change: &mut AnyConnection,
    first_new: Option<i64>,
    end: Position,
) -> sqlx::Result<()> {
    let missed = first_new.map_or(i64::MAX, |it| (it - 1) / NUMBERS_PER_POSITION);
    for statement in [
        query("UPDATE feed SET missed_from = $1 WHERE $1 < COALESCE(missed_from, doubted_until)")
            .bind(missed),
        query("UPDATE feed SET doubted_until = 0 WHERE doubted_until <= $1")
            .bind(end.0.cast_signed()),
    ] {
        statement.execute(&mut *change).in_time().await?;
    }
    Ok(())
}

impl Store {
    /// The position of the first movement that was filed after readers may have passed it.
    pub(crate) async fn missed_from(&self) -> sqlx::Result<Option<i64>> {
        query_scalar("SELECT missed_from FROM feed").fetch_one(&self.readers).in_time().await
    }

    /// Notes that the readers go back to this position.
    pub(crate) async fn note_rereading(&self, position: Position) -> sqlx::Result<()> {
        let update =
            query("UPDATE feed SET missed_from = NULL, doubted_until = 0 WHERE missed_from >= $1");
        self.write(update.bind(position.0.cast_signed())).await
    }

    /// Whether the feed has passed this entry's number since it first watched a wallet, and has not filed it.
    pub(crate) async fn has_missed(&self, number: i64) -> sqlx::Result<bool> {
        let select = query_scalar::<_, i64>(
            "SELECT COALESCE((SELECT min(since) FROM watched), 0) FROM feed WHERE next_position > $1 AND pruned < $2 \
            AND NOT EXISTS (SELECT json FROM movements WHERE number = $2 GROUP BY number)",
        );
        let position = (number - 1) / NUMBERS_PER_POSITION;
        let since =
            select.bind(position).bind(number).fetch_optional(&self.readers).in_time().await?;
        Ok(since.is_some_and(|it| it <= position))
    }
}
