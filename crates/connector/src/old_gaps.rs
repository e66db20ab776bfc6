//! Compares each own wallet's statements with what an earlier release has filed, once, while the feed goes on.
//!
//! That release noted no stretch which it had passed without a wallet of `--unwatch`. Only a feed that may not
//! read the log has left any out.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use sqlx::{query_as, query_scalar};
use tidewater_client::{LogRecord, ReadError, Stretch};
use tidewater_protocol::{Position, WalletId};

use crate::database::InTime;
use crate::movement::NUMBERS_PER_POSITION;
use crate::omissions::{Omission, date_before};
use crate::recheck::wanted;
use crate::{FeedError, Payer, Store, Watchlist};

impl Watchlist {
    pub(crate) async fn find_old_gaps(&self, payer: &Payer) -> Result<(), FeedError> {
        let Range { start, end } = self.store.filed_by_earlier_release().await?;
        if start >= end || self.sidecar.log_access().await? != Some(false) {
            return Ok(());
        }
        let compared = self.store.compared().await?;
        let (cursor, known) = self.cursor().await?;
        let is_due =
            |it: &WalletId| !self.unwatched.contains(it) && !compared.contains(&it.to_string());
        let beginnings = payer.wallets.keys().copied().filter(is_due);
        let beginnings =
            beginnings.filter_map(|it| Some((it, known.since(&it).filter(|&it| it < end)?)));
        let (wallets, beginnings): (Vec<_>, Vec<_>) = beginnings.unzip();
        drop(known);
        let Some(first) = beginnings.into_iter().min().filter(|_| end <= cursor.next_position)
        else {
            return Ok(());
        };
        let (mut reached, mut gaps) = (start.max(first), HashMap::new());
        let mut follower = payer.client.follow_wallets(&wallets, reached);
        while reached < end {
            let Stretch { end: mark, records, .. } = follower.try_next().await?;
            let positions = reached..mark.position.clamp(reached, end);
            reached = positions.end;
            let unfiled = self.unfiled(records, positions).await?;
            for (position, wallet) in unfiled.into_iter().filter(|it| wallets.contains(&it.1)) {
                gaps.entry(wallet).or_insert([position; 2])[1] = Position(position.0 + 1);
            }
        }
        let mut missing = Vec::new();
        for (wallet, [since, until]) in gaps {
            let dated = date_before(until, &payer.client).await?;
            missing.extend(
                self.missing_among(&[Omission { wallet, since, until, dated }], payer).await?,
            );
        }
        if !missing.is_empty() && self.undone_from(&payer.client).await?.is_some() {
            return Err(ReadError::Undone.into());
        }
        // A feed that has gone back meanwhile may have lacked them only for a moment.
        if self.store.cursor().await?.returns == cursor.returns {
            self.store.note_compared(&wallets, &missing).await?;
        }
        Ok(())
    }

    /// The movements in these records that the database should have, and lacks. They ascend.
    async fn unfiled(
        &self,
        mut records: Vec<LogRecord>,
        positions: Range<Position>,
    ) -> Result<Vec<(Position, WalletId)>, FeedError> {
        records.retain(|it| positions.contains(&it.position));
        let mut due = wanted(&records, &self.cursor().await?.1);
        for it in self.store.filed(positions.clone()).await? {
            due.remove(&(Position(it.position), it.wallet));
        }
        let unpruned = self.store.filed_by_earlier_release().await?.start;
        Ok(due.into_iter().filter(|it| it.0 >= unpruned).collect())
    }
}

impl Store {
    /// Without what has been pruned.
    async fn filed_by_earlier_release(&self) -> sqlx::Result<Range<Position>> {
        let select = query_as("SELECT earliest, pruned, upgraded_at FROM feed GROUP BY only_row");
        let (earliest, pruned, end): (i64, i64, i64) =
            select.fetch_one(&self.readers).in_time().await?;
        let start = earliest.max((pruned + NUMBERS_PER_POSITION - 1) / NUMBERS_PER_POSITION);
        Ok(Position(start.cast_unsigned())..Position(end.cast_unsigned()))
    }

    async fn compared(&self) -> sqlx::Result<HashSet<String>> {
        let select = query_scalar("SELECT wallet FROM compared GROUP BY wallet");
        Ok(select.fetch_all(&self.readers).in_time().await?.into_iter().collect())
    }
}
