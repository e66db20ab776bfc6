//! The [omissions](crate::omissions) that the bank has booked in another way. The feed files none of their
//! movements, however often it passes them, until a call asks for them.
//!
//! They are kept in the database and in the sidecar. One only ever gets shorter, so the two merge in any order.
//! The ledger has a [note](crate::omission_notes) of each, for a feed that has lost both.

use std::collections::{BTreeMap, HashSet};

use sqlx::{AnyConnection, query};
use tidewater_protocol::{Position, WalletId};

use crate::database::InTime;
use crate::halts::Stop;
use crate::omission_notes::Kind;
use crate::omissions::Omission;
use crate::watched::{go_back, take_numbers};
use crate::{FeedError, Payer, Store, Watchlist};

pub(crate) const SELECT: &str =
    "SELECT wallet, since, until, dated FROM booked GROUP BY wallet, since, dated";
pub(crate) const MERGE: &str = "INSERT INTO booked AS it VALUES ($1, $2, $3, $4) \
    ON CONFLICT (wallet, since, dated) DO UPDATE SET until = excluded.until WHERE excluded.until < it.until";

impl Watchlist {
    /// All that the database or the sidecar has. Each gets what it lacks.
    pub(crate) async fn merge_booked(&self) -> sqlx::Result<Vec<Omission>> {
        let (shared, own) = (self.store.omissions(SELECT).await?, self.sidecar.booked().await?);
        let mut shortest = BTreeMap::new();
        for &it in shared.iter().chain(&own) {
            let kept = shortest.entry(it.name()).or_insert(it);
            kept.until = kept.until.min(it.until);
        }
        let all = Vec::from_iter(shortest.into_values());
        let lacking =
            |kept: &[Omission]| Vec::from_iter(all.iter().copied().filter(|it| !kept.contains(it)));
        self.sidecar.add_booked(&lacking(&own)).await?;
        self.store.add_booked(&lacking(&shared)).await?;
        Ok(all)
    }

    /// Ends this stop. What the surveys had found missing is then never filed, unless a `from` has asked for it.
    pub(crate) async fn acknowledge_unproven(
        &self,
        Stop { wallets, missing }: Stop,
        payer: &Payer,
    ) -> Result<(), FeedError> {
        let names = HashSet::<_>::from_iter(missing.iter().map(Omission::name));
        let mut missing = self.store.missing().await?;
        missing.retain(|it| names.contains(&it.name()));
        let booked = self.cursor().await?.1.booked.clone();
        let new = missing.iter().copied().filter(|it| !booked.contains(it)).collect();
        self.make_notes(Kind::Booked, new, payer).await?;
        let mut change = self.store.begin().await?;
        add(&mut change, &missing).await?;
        // What a survey has found meanwhile is not acknowledged.
        crate::surveys::note_answered(&mut change, &wallets, &missing).await?;
        change.commit().in_time().await?;
        Ok(self.cursor().await.map(drop)?)
    }

    /// A call has asked for all these wallets' movements from this position on. This is the call's last step,
    /// so that one which fails leaves every acknowledgement as it was.
    pub(crate) async fn unbook(&self, wallets: &[WalletId], from: Position) -> sqlx::Result<()> {
        let mut booked = self.cursor().await?.1.booked.clone();
        booked.retain(|it| from.max(it.since) < it.until && wallets.contains(&it.wallet));
        booked.iter_mut().for_each(|it| it.until = from.max(it.since));
        let Some(first) = booked.iter().map(|it| it.until).min() else { return Ok(()) };
        let mut change = self.store.begin().await?;
        add(&mut change, &booked).await?;
        // The feed may have passed them again since the call took it back.
        go_back(&mut change, first.0.cast_signed()).await?;
        change.commit().in_time().await?;
        self.cursor().await.map(drop)
    }
}

impl Store {
    async fn add_booked(&self, all: &[Omission]) -> sqlx::Result<()> {
        if all.is_empty() {
            return Ok(());
        }
        let mut change = self.begin().await?;
        add(&mut change, all).await?;
        change.commit().in_time().await
    }
}

/// A new number makes every copy read them before it files any more.
pub(crate) async fn add(change: &mut AnyConnection, all: &[Omission]) -> sqlx::Result<()> {
    take_numbers(change, 1).await?;
    for (wallet, since, until, dated) in all.iter().map(Omission::row) {
        let merge = query(MERGE).bind(wallet).bind(since).bind(until).bind(dated);
        merge.execute(&mut *change).in_time().await?;
    }
    Ok(())
}
