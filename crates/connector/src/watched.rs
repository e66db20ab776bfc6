//! The table of watched wallets. A row that changes gets a new number, so a copy reads only what is new.

use std::collections::HashSet;

use sqlx::{AnyConnection, query, query_as};
use tidewater_protocol::{Position, WalletId};

use crate::Store;
use crate::database::{InTime, for_rows};
use crate::movement::NUMBERS_PER_POSITION;

/// The most watched wallets that one statement reads, so that a million fit in its timeout.
const WALLETS_AT_ONCE: usize = 20_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Watch {
    pub number: i64,
    pub wallet: WalletId,
    pub since: Position,
}

/// Gives the feed's position, and the last of `count` new numbers. They follow a random gap, so that
/// a database that was restored gives none out again.
pub(crate) async fn take_numbers(
    change: &mut AnyConnection,
    count: i64,
) -> sqlx::Result<(i64, i64)> {
    query_as(
        "UPDATE feed SET last_watched = last_watched + $1 RETURNING next_position, last_watched",
    )
    .bind(count + i64::from(rand::random::<u32>()))
    .fetch_one(change)
    .in_time()
    .await
}

/// Takes the feed and every webhook back to `position`, if they are beyond it.
pub(crate) async fn go_back(change: &mut AnyConnection, position: i64) -> sqlx::Result<()> {
    let number = position * NUMBERS_PER_POSITION;
    for statement in [
        query("UPDATE feed SET next_position = $1 WHERE next_position > $1").bind(position),
        query("UPDATE feed SET earliest = $1 WHERE earliest > $1").bind(position),
        query("UPDATE feed SET last_delivered = $1 WHERE last_delivered > $1").bind(number),
        query("UPDATE feed SET pruned = $1 WHERE pruned > $1").bind(number),
        query("UPDATE feed SET returns = returns + 1"),
        query("UPDATE webhooks SET rewinds = rewinds + 1"),
        query("UPDATE webhooks SET last_delivered = $1 WHERE last_delivered > $1").bind(number),
    ] {
        statement.execute(&mut *change).in_time().await?;
    }
    Ok(())
}

impl Store {
    /// Watches each wallet from the position that `since` gives for it and for the feed's. The feed goes
    /// back as far as that takes. Gives where it was. `is_late` says that it should have watched one
    /// before it came there.
    pub(crate) async fn watch(
        &self,
        wallets: &HashSet<WalletId>,
        is_late: bool,
        since: impl Fn(&WalletId, Position) -> Position,
    ) -> sqlx::Result<Position> {
        let (mut change, count) = (self.begin().await?, wallets.len() as i64);
        let (position, last) = take_numbers(&mut change, count).await?;
        let reached = Position(position.cast_unsigned());
        let row = |(number, &wallet)| Watch { number, wallet, since: since(&wallet, reached) };
        let rows: Vec<_> = (last - count + 1..).zip(wallets).map(row).collect();
        let insert = "INSERT INTO watched VALUES ROWS ON CONFLICT (wallet) \
            DO UPDATE SET number = excluded.number, since = excluded.since WHERE excluded.since < watched.since";
        let inserted = for_rows(&mut change, insert, &rows, 3, |to, it| {
            to.bind(it.number).bind(it.wallet.to_string()).bind(it.since.0.cast_signed())
        });
        inserted.await?;
        if let Some(earliest) =
            rows.iter().map(|it| it.since.0.cast_signed()).min().filter(|&it| it < position)
        {
            go_back(&mut change, earliest).await?;
            if is_late {
                let doubt = query("UPDATE feed SET doubted_until = $1 WHERE doubted_until < $1");
                doubt.bind(position).execute(&mut *change).in_time().await?;
            }
        }
        change.commit().in_time().await.map(|()| reached)
    }

    /// Those whose numbers lie between these two, or are one of them. The greatest comes last.
    pub(crate) async fn watched(&self, first: i64, last: i64) -> sqlx::Result<Vec<Watch>> {
        let mut all = Vec::<Watch>::new();
        loop {
            let select = query_as(
                "SELECT number, wallet, since FROM watched WHERE number BETWEEN $1 AND $2 GROUP BY number ORDER BY number LIMIT $3",
            );
            let select = select.bind(all.last().map_or(first, |it| it.number + 1)).bind(last);
            let rows: Vec<(i64, String, i64)> =
                select.bind(WALLETS_AT_ONCE as i64).fetch_all(&self.readers).in_time().await?;
            for (number, wallet, since) in &rows {
                let wallet = wallet.parse().map_err(sqlx::Error::decode)?;
                all.push(Watch { number: *number, wallet, since: Position(since.cast_unsigned()) });
            }
            if rows.len() < WALLETS_AT_ONCE {
                return Ok(all);
            }
        }
    }
}
