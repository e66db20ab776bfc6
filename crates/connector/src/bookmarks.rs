//! Ties the feed to the log that it has read. Members that accept a loss use positions again.
//!
//! A block's digest covers the whole log before it. The database keeps up to 64 bookmarks, ever further
//! apart, so the newest that still holds lies only a few times as far back as the loss reaches.
//!
//! A restore takes the newest bookmarks away, and readers may have gone further. So the feed also stops for
//! each loss that the handovers count.

use std::time::SystemTime;

use itertools::Itertools;
use sqlx::{AnyConnection, query, query_as};
use tidewater_client::{Bookmark, Client, ReadError};
use tidewater_protocol::{BlockDigest, Epoch, Position, Timestamp, WalletId};

use crate::calls::CallError;
use crate::database::InTime;
use crate::halts::Halt;
use crate::movement::NUMBERS_PER_POSITION;
use crate::store::Cursor;
use crate::watched::{go_back, take_numbers};
use crate::{Store, Watchlist};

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
        "the log may lack entries that you have read, as after the members have accepted a loss. \
        Take back and forget all movements from position {0} on, run this command once with \
        `--rewind-to {0}`, and read on with after={after}, unless your own is lower. Those that still \
        hold then come again",
        after = .0.0.cast_signed() * NUMBERS_PER_POSITION
    )]
    Undone(Position),
    /// It may read neither the log nor this watched wallet.
    #[error(
        "the feed watches {0}, and may read neither that wallet nor the log. Give the connector its \
        --key or a member's --pass, or go on without its movements by `--unwatch {0}`"
    )]
    Unreadable(WalletId),
    /// The ledger has no note that it leaves a wallet out.
    #[error("the feed goes on without a wallet of --unwatch only once it has noted that: {0}")]
    Unnoted(CallError),
    /// It must choose anew how it reads.
    #[error(
        "the member's pass has expired, or its member has left, so the feed may hear of no holds"
    )]
    PassEnded,
    /// The wallets of its options are not watched yet.
    #[error(transparent)]
    Standing(#[from] CallError),
    /// Movements may be missing, and only the bank can tell.
    #[error(transparent)]
    Halted(#[from] Halt),
}

pub(crate) fn decode(position: i64, block: &[u8]) -> sqlx::Result<Bookmark> {
    let block = BlockDigest(block.try_into().map_err(sqlx::Error::decode)?);
    Ok(Bookmark { position: Position(position.cast_unsigned()), block: Some(block) })
}

/// The slot, position and block of `new`, if it is beyond `newest`. Its slot is the highest bit in which they differ.
pub(crate) fn row(newest: Option<Bookmark>, new: Bookmark) -> Option<(i64, i64, Vec<u8>)> {
    let reached = newest.map_or(0, |it| it.position.0);
    let block = new.block.filter(|_| new.position.0 > reached)?;
    // The first has a slot of its own, so that the feed never goes back beyond its beginning for want of it.
    let slot = newest.map_or(-1, |_| i64::from((reached ^ new.position.0).ilog2()));
    Some((slot, new.position.0.cast_signed(), block.0.to_vec()))
}

/// Keeps `new` if it is beyond `newest`.
pub(crate) async fn note(
    change: &mut AnyConnection,
    newest: Option<Bookmark>,
    new: Bookmark,
) -> sqlx::Result<()> {
    let Some((slot, position, block)) = row(newest, new) else { return Ok(()) };
    let insert = query(
        "INSERT INTO bookmarks VALUES ($1, $2, $3) \
        ON CONFLICT (slot) DO UPDATE SET position = excluded.position, block = excluded.block",
    );
    insert.bind(slot).bind(position).bind(block).execute(change).in_time().await.map(drop)
}

pub(crate) async fn holds(client: &Client, bookmark: Bookmark) -> Result<bool, ReadError> {
    let found = client.bookmark(bookmark.position).await?;
    Ok(found.is_some_and(|it| bookmark.block.is_none() || it == bookmark))
}

/// If the log does not lead to the newest of them: up to which position it surely agrees.
async fn undone_among(
    client: &Client,
    newest_first: &[Bookmark],
) -> Result<Option<Position>, ReadError> {
    for (age, &bookmark) in newest_first.iter().enumerate() {
        if holds(client, bookmark).await? {
            return Ok((age > 0).then_some(bookmark.position));
        }
    }
    Ok(newest_first.first().map(|_| Position(0)))
}

async fn newest_sound(client: &Client, newest_first: &[Bookmark]) -> Result<Position, ReadError> {
    let end = newest_first.first().map_or(Position(0), |it| it.position);
    Ok(undone_among(client, newest_first).await?.unwrap_or(end))
}

impl Cursor {
    /// The first position that a loss may have undone, of those since the feed's beginning and its last rewind.
    pub(crate) fn untold_loss(&self, client: &Client) -> Option<Position> {
        if client.network().committee().configuration().accepted_losses() <= self.losses {
            return None;
        }
        let epochs = client.network().epochs();
        let handovers = epochs.handovers_after(Epoch(0)).iter().map(|it| &it.statement);
        let losses = handovers.unique_by(|it| it.configuration.accepted_losses());
        let untold = losses.filter(|it| it.configuration.accepted_losses() > self.losses);
        untold.map(|it| it.last.first_position).filter(|&it| it >= self.earliest).min()
    }
}

impl Watchlist {
    /// If the log may not lead to where the feed's readers have been: up to which position it surely agrees.
    pub async fn undone_from(&self, client: &Client) -> Result<Option<Position>, FeedError> {
        let cursor = self.store.cursor().await?;
        let by_bookmarks = self.undone_by_bookmarks(cursor, client).await?;
        Ok(by_bookmarks.into_iter().chain(cursor.untold_loss(client)).min())
    }

    async fn undone_by_bookmarks(
        &self,
        cursor: Cursor,
        client: &Client,
    ) -> Result<Option<Position>, FeedError> {
        let trail = self.sidecar.trail(cursor.rewound).await?.newest_first;
        let filed = self.store.bookmarks().await?;
        let undone = match filed.is_empty() {
            true => self.store.undone_among_movements(client).await?,
            false => undone_among(client, &filed).await?,
        };
        if undone.is_some() || trail.first() == filed.first() {
            return Ok(undone.or(cursor.differs_at));
        }
        Ok(undone_among(client, &trail).await?.or(cursor.differs_at))
    }

    /// Leaves the end of this copy's trail for a rewind, which may run in another folder.
    pub(crate) async fn share_trail(&self, client: &Client) -> Result<(), FeedError> {
        let trail = self.sidecar.trail(self.store.cursor().await?.rewound).await?;
        let Some(&end) = trail.newest_first.first() else { return Ok(()) };
        let Some((_, position, block)) = row(None, end) else { return Ok(()) };
        if holds(client, end).await? {
            let insert = query(
                "INSERT INTO trail_ends VALUES ($1, $2) \
                ON CONFLICT (position) DO UPDATE SET block = excluded.block",
            );
            self.store.write(insert.bind(position).bind(block)).await?;
        }
        Ok(())
    }

    /// The furthest that the feed is known to have come in the present log. A wallet that counts from
    /// no later has lost nothing, since the feed came there before any loss, or after its rewind.
    async fn sound_until(
        &self,
        trail: &[Bookmark],
        client: &Client,
    ) -> Result<Position, FeedError> {
        let shared = newest_sound(client, &self.store.trail_ends().await?).await?;
        let filed = match undone_among(client, trail).await? {
            // The database may have begun after the loss, without this copy's wallets.
            Some(position) => return Ok(position.max(shared)),
            None => newest_sound(client, &self.store.bookmarks().await?).await?,
        };
        Ok(trail.first().map_or(filed, |it| it.position.max(filed)).max(shared))
    }

    /// Drops all movements from `position` on. The feed then files that part of the log anew. That
    /// answers for so many accepted `losses`.
    pub async fn rewind(
        &self,
        position: Position,
        losses: u64,
        client: &Client,
    ) -> Result<(), FeedError> {
        // This puts back the wallets that the database lacks, so that they go back too.
        let last = self.cursor().await?.0.rewound;
        let trail = self.sidecar.trail(last).await?;
        let sound = self.sound_until(&trail.newest_first, client).await?.max(position);
        let now = Timestamp::from(SystemTime::now()).0.cast_signed();
        self.store.rewind(position, sound, now.max(trail.rewound + 1), losses).await?;
        Ok(self.cursor().await.map(drop)?)
    }
}

impl Store {
    async fn bookmarks(&self) -> sqlx::Result<Vec<Bookmark>> {
        self.marks("SELECT position, block FROM bookmarks GROUP BY slot ORDER BY position DESC")
            .await
    }

    async fn trail_ends(&self) -> sqlx::Result<Vec<Bookmark>> {
        self.marks(
            "SELECT position, block FROM trail_ends GROUP BY position ORDER BY position DESC",
        )
        .await
    }

    async fn marks(&self, select: &'static str) -> sqlx::Result<Vec<Bookmark>> {
        let rows: Vec<(i64, Vec<u8>)> = query_as(select).fetch_all(&self.readers).in_time().await?;
        rows.iter().map(|it| decode(it.0, &it.1)).collect()
    }

    /// No wallet then counts from later than `sound`.
    async fn rewind(
        &self,
        position: Position,
        sound: Position,
        rewound: i64,
        losses: u64,
    ) -> sqlx::Result<()> {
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
            renumber.bind(sound.0.cast_signed()).bind(last),
            query("UPDATE feed SET rewound = $1, differs_at = NULL, acknowledged_from = NULL, losses = $2")
                .bind(rewound).bind(losses.cast_signed()),
            query("DELETE FROM bookmarks WHERE position > $1").bind(position),
            query("DELETE FROM movements WHERE number > $1").bind(position * NUMBERS_PER_POSITION),
        ] {
            statement.execute(&mut *change).await?;
        }
        change.commit().await
    }
}
