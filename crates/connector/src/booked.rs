//! Stretches of a wallet's movements that the bank has booked in another way. The feed files none of those,
//! however often it passes them, until a call asks for them.
//!
//! They are kept in the database and in the sidecar. A stretch only ever gets shorter, so the two merge in any order.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use sqlx::{AnyConnection, query, query_as};
use tidewater_client::{Bookmark, Client, ReadError};
use tidewater_protocol::{Position, WalletId};

use crate::bookmarks::{self, holds};
use crate::database::InTime;
use crate::watched::take_numbers;
use crate::{FeedError, Store, Watchlist};

pub(crate) const SELECT: &str = "SELECT wallet, since, position, block, until FROM booked GROUP BY wallet, since, position, block";
pub(crate) const MERGE: &str = "INSERT INTO booked AS it VALUES ($1, $2, $3, $4, $5) \
    ON CONFLICT (wallet, since, position, block) DO UPDATE SET until = excluded.until WHERE excluded.until < it.until";

/// A [`Booked`] as the tables have it.
pub(crate) type Row = (String, i64, i64, Vec<u8>, i64);

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Booked {
    wallet: WalletId,
    positions: Range<Position>,
    /// At its first end or beyond. A loss uses positions again, so it counts only in a log that leads there.
    mark: Bookmark,
}

/// The positions that are not to be filed, by wallet.
#[derive(Default)]
pub(crate) struct Holes(HashMap<WalletId, Vec<Range<Position>>>);

impl Holes {
    /// Those that reach into `positions` of the present log.
    pub async fn among(
        booked: &[Booked],
        positions: Range<Position>,
        client: &Client,
    ) -> Result<Self, ReadError> {
        let mut holes = Self::default();
        for Booked { wallet, positions: own, mark } in booked {
            let overlaps = own.start.max(positions.start) < own.end.min(positions.end);
            if overlaps && holds(client, *mark).await? {
                holes.0.entry(*wallet).or_default().push(own.clone());
            }
        }
        Ok(holes)
    }

    pub fn has(&self, wallet: &WalletId, position: Position) -> bool {
        self.0.get(wallet).is_some_and(|all| all.iter().any(|it| it.contains(&position)))
    }
}

impl Booked {
    /// There is none for an empty stretch, or one that the log does not reach.
    async fn new(
        wallet: WalletId,
        positions: Range<Position>,
        client: &Client,
    ) -> Result<Option<Self>, ReadError> {
        if positions.is_empty() {
            return Ok(None);
        }
        Ok(client.bookmark(positions.end).await?.map(|mark| Self { wallet, positions, mark }))
    }

    fn row(&self) -> Row {
        let [since, position, until] =
            [self.positions.start, self.mark.position, self.positions.end]
                .map(|it| it.0.cast_signed());
        let block = self.mark.block.map_or(Vec::new(), |it| it.0.into());
        (self.wallet.to_string(), since, position, block, until)
    }

    fn decode((wallet, since, position, block, until): Row) -> sqlx::Result<Self> {
        Ok(Self {
            wallet: wallet.parse().map_err(sqlx::Error::decode)?,
            positions: Position(since.cast_unsigned())..Position(until.cast_unsigned()),
            mark: bookmarks::decode(position, &block)?,
        })
    }
}

impl Watchlist {
    /// All that the database or the sidecar has. Each gets what it lacks.
    pub(crate) async fn merge_booked(&self) -> sqlx::Result<Vec<Booked>> {
        let shared: Vec<Row> = query_as(SELECT).fetch_all(&self.store.readers).in_time().await?;
        let own = self.sidecar.booked().await?;
        let mut shortest = BTreeMap::<_, &Row>::new();
        for row in shared.iter().chain(&own) {
            let kept = shortest.entry((&row.0, row.1, row.2, &row.3)).or_insert(row);
            *kept = if row.4 < kept.4 { row } else { kept };
        }
        let lacking = |rows: &[Row]| {
            Vec::from_iter(shortest.values().filter(|it| !rows.contains(it)).map(|&it| it.clone()))
        };
        self.sidecar.add_booked(&lacking(&own)).await?;
        self.store.add_booked(&lacking(&shared)).await?;
        shortest.into_values().cloned().map(Booked::decode).collect()
    }

    /// Ends the halt for unproven wallets. What the surveys have found missing is then never filed.
    pub(crate) async fn acknowledge_unproven(&self, client: &Client) -> Result<(), FeedError> {
        let mut rows = Vec::new();
        for (wallet, [since, until]) in self.store.missing().await? {
            rows.extend(Booked::new(wallet, since..until, client).await?.map(|it| it.row()));
        }
        let mut change = self.store.begin().await?;
        add(&mut change, &rows).await?;
        query("DELETE FROM unproven").execute(&mut *change).in_time().await?;
        change.commit().in_time().await?;
        Ok(self.cursor().await.map(drop)?)
    }

    /// A call has asked for all these wallets' movements from this position on.
    pub(crate) async fn unbook(&self, wallets: &[WalletId], from: Position) -> sqlx::Result<()> {
        let mut booked = self.cursor().await?.1.booked.clone();
        booked.retain(|it| {
            from.max(it.positions.start) < it.positions.end && wallets.contains(&it.wallet)
        });
        booked.iter_mut().for_each(|it| it.positions.end = from.max(it.positions.start));
        self.store.add_booked(&Vec::from_iter(booked.iter().map(Booked::row))).await
    }

    /// Where a loss has reached into a stretch, its part before this rewind still counts.
    pub(crate) async fn cut_booked(
        &self,
        rewind: Position,
        client: &Client,
    ) -> Result<(), FeedError> {
        let (booked, mut rows) = (self.cursor().await?.1.booked.clone(), Vec::new());
        for Booked { wallet, positions, mark } in booked {
            if positions.start < rewind && !holds(client, mark).await? {
                let sound = Booked::new(wallet, positions.start..positions.end.min(rewind), client);
                let void = Booked { wallet, positions: positions.start..positions.start, mark };
                rows.extend(sound.await?.iter().chain([&void]).map(Booked::row));
            }
        }
        Ok(self.store.add_booked(&rows).await?)
    }
}

impl Store {
    async fn add_booked(&self, rows: &[Row]) -> sqlx::Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let mut change = self.begin().await?;
        add(&mut change, rows).await?;
        change.commit().in_time().await
    }
}

/// A new number makes every copy read them before it files any more.
async fn add(change: &mut AnyConnection, rows: &[Row]) -> sqlx::Result<()> {
    take_numbers(change, 1).await?;
    for (wallet, since, position, block, until) in rows.iter().cloned() {
        let merge = query(MERGE).bind(wallet).bind(since).bind(position).bind(block).bind(until);
        merge.execute(&mut *change).in_time().await?;
    }
    Ok(())
}
