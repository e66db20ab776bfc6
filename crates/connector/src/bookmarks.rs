//! Ties the feed to the log that it has read. Members that accept a loss use positions again.
//!
//! A block's digest covers the whole log before it. The database keeps up to 64 bookmarks, ever further
//! apart, so the newest that still holds lies only a few times as far back as the loss reaches.

use sqlx::any::AnyRow;
use sqlx::{AnyConnection, Row, query};
use tidewater_client::{Bookmark, Client, ReadError};
use tidewater_protocol::{BlockDigest, Position};

use crate::Store;
use crate::database::{InTime, bytes_in};
use crate::movement::NUMBERS_PER_POSITION;
use crate::watched::{go_back, take_numbers};

/// Why the feed stands still.
#[derive(Debug, thiserror::Error)]
pub enum FeedError {
    /// The database is out of reach, or has refused.
    #[error("the database has failed: {0}")]
    Database(#[from] sqlx::Error),
    /// The validators have not given the log.
    #[error("cannot follow the log: {0}")]
    Log(#[from] ReadError),
    /// What was filed from this position on may be void.
    #[error(
        "the log lacks entries that the feed has filed, as after the members have accepted a loss. \
        Take back and forget all movements from position {0} on, run this command once with \
        `--rewind-to {0}`, and read on with after={after}. Those that still hold then come again",
        after = .0.0.cast_signed() * NUMBERS_PER_POSITION
    )]
    Undone(Position),
}

pub(crate) fn read(row: &AnyRow) -> sqlx::Result<Bookmark> {
    let position = Position(row.try_get::<i64, _>(0)?.cast_unsigned());
    Ok(Bookmark { position, block: Some(BlockDigest(bytes_in(row, 1)?)) })
}

/// Keeps `new` if it is beyond `newest`, in the slot of the highest bit in which they differ.
pub(crate) async fn note(
    change: &mut AnyConnection,
    newest: Option<Bookmark>,
    new: Bookmark,
) -> sqlx::Result<()> {
    let reached = newest.map_or(0, |it| it.position.0);
    let Some(block) = new.block.filter(|_| new.position.0 > reached) else { return Ok(()) };
    // The first has a slot of its own, so that the feed never goes back beyond its beginning for want of it.
    let slot = newest.map_or(-1, |_| i64::from((reached ^ new.position.0).ilog2()));
    let insert = query(
        "INSERT INTO bookmarks VALUES ($1, $2, $3) \
        ON CONFLICT (slot) DO UPDATE SET position = excluded.position, block = excluded.block",
    );
    let insert = insert.bind(slot).bind(new.position.0.cast_signed()).bind(block.0.to_vec());
    insert.execute(change).in_time().await.map(drop)
}

async fn holds(client: &Client, bookmark: Bookmark) -> Result<bool, ReadError> {
    let page = client.log(Position(bookmark.position.0.saturating_sub(1)), 1).await?;
    let is_it = |record| bookmark.block.is_none() || Bookmark::after(record) == bookmark;
    Ok(bookmark.position.0 == 0 || page.first().is_some_and(is_it))
}

impl Store {
    /// If the log does not lead to where the feed stands: up to which position it surely agrees.
    pub async fn undone_from(&self, client: &Client) -> Result<Option<Position>, FeedError> {
        let select =
            query("SELECT position, block FROM bookmarks GROUP BY slot ORDER BY position DESC");
        let rows = select.fetch_all(&self.readers).in_time().await?;
        let mut bookmarks = rows.iter().map(read).collect::<Result<Vec<_>, _>>()?;
        if bookmarks.is_empty() {
            bookmarks.push(self.cursor().await?.next_position.into());
        }
        for (age, bookmark) in bookmarks.into_iter().enumerate() {
            if holds(client, bookmark).await? {
                return Ok((age > 0).then_some(bookmark.position));
            }
        }
        Ok(Some(Position(0)))
    }

    /// Drops all movements from `position` on. The feed then files that part of the log anew.
    pub async fn rewind(&self, position: Position) -> sqlx::Result<()> {
        let (mut change, position) = (self.begin().await?, position.0.cast_signed());
        if !self.is_sqlite {
            query("SET LOCAL statement_timeout = 0").execute(&mut *change).await?;
        }
        let (_, last) = take_numbers(&mut change, i64::from(u32::MAX)).await?;
        go_back(&mut change, position).await?;
        // New numbers make every copy read these rows again.
        let renumber = query(
            "UPDATE watched SET since = $1, number = $2 + 1 - later.place FROM \
            (SELECT wallet, row_number() OVER () AS place FROM watched WHERE since > $1) AS later \
            WHERE watched.wallet = later.wallet",
        );
        for statement in [
            renumber.bind(position).bind(last),
            query("DELETE FROM bookmarks WHERE position > $1").bind(position),
            query("DELETE FROM movements WHERE number > $1").bind(position * NUMBERS_PER_POSITION),
        ] {
            statement.execute(&mut *change).await?;
        }
        change.commit().await
    }
}
