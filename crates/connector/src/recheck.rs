//! Compares what was filed before the first bookmark with the log, once, while the feed goes on.
//!
//! A release without bookmarks filed on through an accepted loss. Its last movements are then true, and
//! void or missing ones lie before them.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;

use sqlx::{query, query_as, query_scalar};
use tidewater_client::{LogRecord, ReadError};
use tidewater_protocol::{Outcome, Position, WalletId};

use crate::database::InTime;
use crate::movement::{Movement, NUMBERS_PER_POSITION};
use crate::source::{Reading, Source};
use crate::store::{Cursor, movements_in};
use crate::watchlist::Known;
use crate::{FeedError, Payer, RETRY_DELAY, Store, Watchlist};

impl Watchlist {
    /// It keeps looking, since a restore may bring such a database back.
    pub(crate) async fn recheck(&self, payer: &Payer) -> Infallible {
        loop {
            if let Err(error) = self.find_old_gaps(payer).await {
                tracing::warn!(%error, "cannot compare the older movements with the statements just now");
            }
            if let Err(error) = self.recheck_all(payer).await {
                tracing::warn!(%error, "cannot compare the older movements with the log just now");
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn recheck_all(&self, payer: &Payer) -> Result<(), FeedError> {
        let Some(Range { mut start, end }) = self.store.unchecked().await? else { return Ok(()) };
        let mut source = Source::Unchosen(start);
        while start < end {
            let Reading { marks, mut records, watched, .. } = source.next(payer, self).await?;
            records.retain(|it| (start..end).contains(&it.position));
            let reached = marks.last().map_or(start, |it| it.position.clamp(start, end));
            let (cursor, wanted) = self.cursor().await.map(|it| (it.0, wanted(&records, &it.1)))?;
            // The feed has gone back for a new wallet, and has yet to file this stretch again.
            if cursor.next_position < reached || watched.is_some_and(|it| it != cursor.last_watched)
            {
                return Ok(());
            }
            let mut filed = self.store.filed(start..reached).await?;
            filed.retain(|it| watched.is_none() || !self.unwatched.contains(&it.wallet));
            if let Some(position) = first_difference(&records, wanted, &filed) {
                // A later loss is for the bookmarks to tell.
                if self.undone_from(&payer.client).await?.is_some() {
                    return Err(ReadError::Undone.into());
                }
                return Ok(self.store.note_recheck(cursor, position, true).await?);
            }
            self.store.note_recheck(cursor, reached, false).await?;
            start = reached;
        }
        Ok(())
    }
}

/// The positions at which watched wallets have movements.
pub(crate) fn wanted(records: &[LogRecord], watched: &Known) -> BTreeSet<(Position, WalletId)> {
    let applied = records.iter().filter(|it| it.outcome == Outcome::Applied);
    let sides = applied
        .flat_map(|it| it.transfer.legs().flat_map(move |leg| [(it, leg.from), (it, leg.to)]));
    let sides = sides.filter(|it| it.1 != WalletId::HELD && watched.wants(&it.1, it.0));
    sides.map(|it| (it.0.position, it.1)).collect()
}

fn first_difference(
    records: &[LogRecord],
    mut missing: BTreeSet<(Position, WalletId)>,
    filed: &[Movement],
) -> Option<Position> {
    filed.iter().for_each(|it| _ = missing.remove(&(Position(it.position), it.wallet)));
    let is_void = |movement: &&Movement| {
        let index = records.binary_search_by_key(&movement.position, |it| it.position.0);
        !index.is_ok_and(|it| movement.is_of(&records[it]))
    };
    let void = filed.iter().find(is_void).map(|it| Position(it.position));
    void.into_iter().chain(missing.first().map(|it| it.0)).min()
}

impl Store {
    /// From the first movement to the first bookmark. Nothing shows that a wallet was watched any earlier.
    pub(crate) async fn unchecked(&self) -> sqlx::Result<Option<Range<Position>>> {
        let select = query_as(
            "SELECT rechecked, next_position, (SELECT min(number) FROM movements), \
            (SELECT min(position) FROM bookmarks) FROM feed WHERE differs_at IS NULL GROUP BY only_row",
        );
        let row: Option<(i64, i64, Option<i64>, Option<i64>)> =
            select.fetch_optional(&self.readers).in_time().await?;
        let Some((done, next, Some(first), Some(bookmark))) = row else { return Ok(None) };
        let [start, end] = [done.max((first - 1) / NUMBERS_PER_POSITION), next.min(bookmark)]
            .map(|it| Position(it.cast_unsigned()));
        Ok((start < end).then_some(start..end))
    }

    pub(crate) async fn filed(&self, positions: Range<Position>) -> sqlx::Result<Vec<Movement>> {
        let [after, last] =
            [positions.start, positions.end].map(|it| it.0.cast_signed() * NUMBERS_PER_POSITION);
        let select = query_scalar::<_, String>(
            "SELECT json FROM movements WHERE number > $1 AND number <= $2 GROUP BY number ORDER BY number",
        );
        movements_in(
            &select.bind(after).bind(last).fetch_all(&self.readers).in_time().await?.concat(),
        )
    }

    /// A difference after the sound stretch counts only if the database has not gone back since `cursor`.
    async fn note_recheck(
        &self,
        cursor: Cursor,
        sound_until: Position,
        then_differs: bool,
    ) -> sqlx::Result<()> {
        let (mut change, end) = (self.begin_unsynced().await?, sound_until.0.cast_signed());
        let update = match then_differs {
            true => query(
                "UPDATE feed SET differs_at = $1 WHERE next_position > $1 AND last_watched = $2",
            )
            .bind(end)
            .bind(cursor.last_watched),
            false => query("UPDATE feed SET rechecked = $1 WHERE rechecked < $1").bind(end),
        };
        update.execute(&mut *change).in_time().await?;
        change.commit().in_time().await
    }
}
