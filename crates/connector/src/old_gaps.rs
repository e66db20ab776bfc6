//! Compares each watched wallet's statements with what an earlier release has filed, once.
//!
//! That release noted no stretch which it had passed without a wallet of `--unwatch`, nor whether it had read
//! the log. The feed files on meanwhile, but answers no reader. Statements are slow to read, so counts come first.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use futures_util::{StreamExt, TryStreamExt, stream};
use sqlx::{query, query_as, query_scalar};
use tidewater_client::{LogRecord, ReadError, Stretch};
use tidewater_protocol::{AccountSummary, Currency, Position, WalletId};
use tokio::sync::Semaphore;

use crate::calls::is_call_id;
use crate::database::InTime;
use crate::movement::NUMBERS_PER_POSITION;
use crate::omissions::{Omission, date_before};
use crate::recheck::wanted;
use crate::surveys::count_before;
use crate::{FeedError, Payer, Store, Watchlist};

/// After so many wallets, the progress is kept. One survey takes them all.
const WALLETS_AT_ONCE: usize = 1024;
/// The most accounts that are compared at once. Each may wait for two dated balances.
const ACCOUNTS_AT_ONCE: usize = 64;
/// The most that the database counts at once. That leaves connections for the feed.
const COUNTS_AT_ONCE: usize = 4;
/// A wallet with so few transfers is read whole, which needs no dated balance.
const SHORT_HISTORY: u64 = 64;
/// The most rows that one statement counts, so that it ends well within its timeout.
const ROWS_AT_ONCE: i64 = 20_000;

impl Watchlist {
    pub(crate) async fn may_have_old_gaps(&self) -> sqlx::Result<bool> {
        Ok(!self.has_compared_its_own.load(SeqCst)
            && !self.store.filed_by_earlier_release().await?.is_empty())
    }

    pub(crate) async fn find_old_gaps(&self, payer: &Payer) -> Result<(), FeedError> {
        let Range { start, end: upgraded_at } = self.store.filed_by_earlier_release().await?;
        if start >= upgraded_at {
            return Ok(());
        }
        let compared = self.store.compared().await?;
        let (cursor, known) = self.cursor().await?;
        // A copy of that release may have filed on since the upgrade.
        let end = cursor.next_position;
        let is_due = |it: &WalletId| !is_call_id(it) && !compared.contains(&it.to_string());
        let due = known.wallets().filter(is_due);
        let due = due.filter_map(|it| Some((it, known.since(&it)?.max(start))));
        let mut due = Vec::from_iter(due.filter(|it| it.1 < end.min(upgraded_at)));
        drop(known);
        let (count, has_log) = (due.len(), self.has_log(payer).await?);
        due.retain(|it| has_log || !self.unwatched.contains(&it.0));
        let (own, mut others): (Vec<_>, Vec<_>) =
            due.into_iter().partition(|it| payer.client.has_pass_for(it.0));
        if self.has_compared_its_own.load(SeqCst) {
            others.clear();
        }
        let mut done = 0;
        for some in own.chunks(WALLETS_AT_ONCE).chain(others.chunks(WALLETS_AT_ONCE)) {
            let doubted = match self.with_other_counts(some, end, payer).await {
                // One validator's token opens the log, but a count takes f+1. Those wait for a pass.
                Err(FeedError::Log(ReadError::Forbidden(_))) => continue,
                doubted => doubted?,
            };
            done += some.len();
            // Each kind is read from its earliest beginning.
            let (whole, parts) = doubted.into_iter().partition(|it| it.1.0 == 0);
            let mut missing = self.gaps_of(whole, end, payer).await?;
            missing.extend(self.gaps_of(parts, end, payer).await?);
            if self.undone_from(&payer.client).await?.is_some() {
                return Err(ReadError::Undone.into());
            }
            // A feed that has gone back meanwhile may have lacked them only for a moment.
            if self.store.cursor().await?.returns != cursor.returns {
                return Ok(());
            }
            self.store.note_compared(&Vec::from_iter(some.iter().map(|it| it.0)), &missing).await?;
        }
        if done < count {
            self.has_compared_its_own.store(true, SeqCst);
            return Ok(());
        }
        let update = query("UPDATE feed SET upgraded_at = 0 WHERE returns = $1");
        Ok(self.store.write(update.bind(cursor.returns)).await?)
    }

    /// Those with an account that may have had more transfers than were filed, from their positions up to `end`.
    /// Each comes with the position from which to read it.
    async fn with_other_counts(
        &self,
        wallets: &[(WalletId, Position)],
        end: Position,
        payer: &Payer,
    ) -> Result<HashMap<WalletId, Position>, FeedError> {
        let (client, ids) = (&payer.client, Vec::from_iter(wallets.iter().map(|it| it.0)));
        let (findings, mut accounts) = (client.survey(&ids).read().await?, Vec::new());
        self.has_compared_its_own.store(false, SeqCst);
        for (summary, &(wallet, start)) in findings.summaries().zip(wallets) {
            let moved = summary.accounts.iter().filter(|it| it.latest >= Some(start));
            let is_short = summary.accounts.iter().map(|it| it.count).sum::<u64>() <= SHORT_HISTORY;
            accounts.extend(moved.map(|&it| (wallet, start, it, is_short)));
        }
        let turns = &Semaphore::new(COUNTS_AT_ONCE);
        let compare = |(wallet, start, account, is_short): (_, _, AccountSummary, bool)| async move {
            let turn = turns.acquire().await;
            let filed = self.store.count_filed(wallet, account.currency, start..end).await?;
            drop(turn);
            if is_short {
                return Ok((account.count != filed).then_some((wallet, Position(0))));
            }
            let count = |position| count_before(client, wallet, account.currency, position);
            let all = if account.latest < Some(end) { account.count } else { count(end).await? };
            let agrees = all == filed || all == filed + count(start).await?;
            Ok::<_, FeedError>((!agrees).then_some((wallet, start)))
        };
        let doubted = stream::iter(accounts).map(compare).buffer_unordered(ACCOUNTS_AT_ONCE);
        Ok(doubted.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// What these wallets' statements have, from their positions up to `end`, and the feed lacks.
    async fn gaps_of(
        &self,
        beginnings: HashMap<WalletId, Position>,
        end: Position,
        payer: &Payer,
    ) -> Result<Vec<Omission>, FeedError> {
        let Some(mut reached) = beginnings.values().copied().min() else { return Ok(Vec::new()) };
        let (wallets, mut gaps) = (Vec::from_iter(beginnings.keys().copied()), HashMap::new());
        let mut follower = payer.client.follow_wallets(&wallets, reached);
        while reached < end {
            let Stretch { end: mark, records, .. } = follower.try_next().await?;
            let positions = reached..mark.position.clamp(reached, end);
            reached = positions.end;
            for (position, wallet) in self.unfiled(records, positions, &beginnings).await? {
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
        Ok(missing)
    }

    /// These wallets' movements in these records that the database should have, and lacks. They ascend.
    async fn unfiled(
        &self,
        mut records: Vec<LogRecord>,
        positions: Range<Position>,
        wallets: &HashMap<WalletId, Position>,
    ) -> Result<Vec<(Position, WalletId)>, FeedError> {
        records.retain(|it| positions.contains(&it.position));
        let mut due = wanted(&records, &self.cursor().await?.1);
        due.retain(|it| wallets.contains_key(&it.1));
        // A member's feed may have billions of other wallets' movements between them.
        for wallet in HashSet::<_>::from_iter(due.iter().map(|it| it.1)) {
            for position in self.store.filed_positions(wallet, positions.clone()).await? {
                due.remove(&(position, wallet));
            }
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

    /// At how many of these positions it has a movement of the account. A notice of a hold is none.
    async fn count_filed(
        &self,
        wallet: WalletId,
        currency: Currency,
        positions: Range<Position>,
    ) -> sqlx::Result<u64> {
        let [mut after, last] =
            [positions.start, positions.end].map(|it| it.0.cast_signed() * NUMBERS_PER_POSITION);
        let mut count = 0;
        while after < last {
            let select = query_scalar::<_, i64>(
                "SELECT number FROM movements WHERE wallet = $1 AND number > $2 ORDER BY number LIMIT 1 OFFSET $3",
            );
            let select = select.bind(wallet.to_string()).bind(after).bind(ROWS_AT_ONCE);
            let far = select.fetch_optional(&self.readers).in_time().await?.unwrap_or(last);
            let until = last.min(((far - 1) / NUMBERS_PER_POSITION + 1) * NUMBERS_PER_POSITION);
            // In a text, those quotes would be escaped.
            let select = query_scalar::<_, i64>(
                r#"SELECT count(DISTINCT (number - 1) / $5) FROM movements
                WHERE wallet = $1 AND number > $2 AND number <= $3 AND json LIKE $4
                AND (json LIKE '%"side":"debit"%' OR json LIKE '%"side":"credit"%')"#,
            );
            let select = select.bind(wallet.to_string()).bind(after).bind(until);
            let select = select.bind(format!(r#"%"currency":"{currency}"%"#));
            count += select.bind(NUMBERS_PER_POSITION).fetch_one(&self.readers).in_time().await?;
            after = until;
        }
        Ok(count.cast_unsigned())
    }

    async fn compared(&self) -> sqlx::Result<HashSet<String>> {
        let select = query_scalar("SELECT wallet FROM compared GROUP BY wallet");
        Ok(select.fetch_all(&self.readers).in_time().await?.into_iter().collect())
    }
}
