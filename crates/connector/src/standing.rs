//! Takes up the wallets of the connector's options. Until that is done, the feed files and answers nothing.
//!
//! To add one to a feed that has run before is like a [call](crate::calls), since a restore may take its option
//! away. And one of the connector's own may have moved already, so that its balance would not fit the feed.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use itertools::{Itertools, iproduct};
use sqlx::{query, query_as, query_scalar};
use tidewater_client::{Client, ReadError};
use tidewater_protocol::{AccountSummary, Currency, Position, WalletId};

use crate::calls::new_call_id;
use crate::database::{InTime, for_rows};
use crate::{CallError, Payer, Store, Watchlist};

/// How long a start waits for the wallets of its options to be watched.
const START_TIMEOUT: Duration = Duration::from_secs(10);

/// The wallets that are to be watched without a call.
pub(crate) struct Standing {
    wallets: Vec<WalletId>,
    /// The same for each attempt at their note, since every id stays among the watched wallets.
    call: WalletId,
}

impl Default for Standing {
    fn default() -> Self {
        Self { wallets: Vec::new(), call: new_call_id() }
    }
}

impl Watchlist {
    /// Watches those of them that are not watched yet, before the feed goes any further. It fails only if
    /// that needs a key and there is none. After any other failure the feed tries again.
    pub async fn always_watch(
        &self,
        wallets: Vec<WalletId>,
        payer: &Payer,
    ) -> Result<(), CallError> {
        self.standing.lock().await.wallets = wallets;
        _ = self.own.set(payer.wallets.keys().copied().collect());
        self.is_taking_up.store(true, SeqCst);
        match tokio::time::timeout(START_TIMEOUT, self.watch_standing(payer)).await {
            Ok(Err(error @ CallError::NoKeyForLine(_))) => Err(error),
            _ => Ok(()),
        }
    }

    pub(crate) async fn watch_standing(&self, payer: &Payer) -> Result<(), CallError> {
        let standing = self.standing.lock().await;
        if self.is_taking_up.load(SeqCst) {
            self.watch_new(&standing, payer).await?;
            self.store.note_unwatched(&self.unwatched).await?;
            self.survey_own(payer).await?;
            self.is_taking_up.store(false, SeqCst);
        }
        Ok(())
    }

    /// The note comes first, so that no kill leaves a wallet without one.
    async fn watch_new(&self, standing: &Standing, payer: &Payer) -> Result<(), CallError> {
        // In this order, a copy that starts beside the first one sees the wallets of that.
        let has_run = self.store.has_run().await?;
        let (cursor, known) = self.cursor().await?;
        let new: HashSet<_> =
            standing.wallets.iter().copied().filter(|it| !known.has(it)).collect();
        let needs_note = has_run || known.wallets().next().is_some();
        drop(known);
        let Some(&example) = new.iter().min() else { return Ok(()) };
        // The next start may get an answer, and the feed then names the cure.
        if let Err(denial @ CallError::Forbidden(..)) =
            self.check_readable(&new, &payer.client).await
        {
            return Err(denial);
        }
        // Readers may be beyond a database that has been restored. What lies before them is for the survey.
        let trail = self.sidecar.trail(cursor.rewound).await?.newest_first;
        let furthest = trail.first().map_or(Position(0), |it| it.position);
        let since = match needs_note {
            true if payer.keepers().is_empty() => return Err(CallError::NoKeyForLine(example)),
            true => Some(self.note_call(standing.call, Vec::new(), None, payer).await?),
            false => None,
        };
        // Another copy's readers may have passed `since` while the note was made.
        let stood = |reached: Position| since.unwrap_or(reached).min(reached);
        self.store
            .watch(&new, true, |wallet, reached| match payer.wallets.contains_key(wallet) {
                true => stood(reached).max(furthest),
                false => stood(reached),
            })
            .await?;
        Ok(self.cursor().await.map(drop)?)
    }

    /// [Halts](crate::Halt::Unproven) the feed for each own wallet that has moved between the feed's
    /// beginning and its own, or while it was unwatched. Each stretch is checked once.
    async fn survey_own(&self, payer: &Payer) -> Result<(), CallError> {
        let (cursor, known) = self.cursor().await?;
        let own =
            Vec::from_iter(payer.wallets.keys().filter_map(|&it| Some((it, known.since(&it)?))));
        drop(known);
        let (surveyed, gaps) = (self.store.surveyed().await?, self.store.unwatched().await?);
        let beginning = self.sidecar.earliest().await?.unwrap_or(cursor.earliest);
        let (mut due, mut back, mut stretches) = (Vec::new(), Vec::new(), Vec::new());
        for (wallet, since) in own {
            if !surveyed.contains(&wallet.to_string()) {
                due.push(wallet);
                stretches.push((wallet, [beginning, since]));
            }
            if let Some(&(start, false)) = gaps.get(&wallet)
                && !self.unwatched.contains(&wallet)
            {
                back.push(wallet);
                stretches.push((wallet, [start, cursor.furthest()]));
            }
        }
        if stretches.is_empty() {
            return Ok(());
        }
        let unproven = moved_in(stretches, &payer.client).await?;
        Ok(self.store.note_surveyed(&due, (&back, cursor.furthest()), &unproven).await?)
    }

    /// Those of these own wallets for which the feed has halted, and that `from` would still leave a gap.
    pub(crate) async fn still_unproven(
        &self,
        wallets: &HashSet<WalletId>,
        from: Position,
        payer: &Payer,
    ) -> Result<Vec<WalletId>, CallError> {
        let (unproven, gaps) = (self.store.unproven().await?, self.store.unwatched().await?);
        let earliest = self.store.cursor().await?.earliest;
        let beginning = self.sidecar.earliest().await?.unwrap_or(earliest);
        let named = unproven.iter().map(|it| it.0);
        let own = named.filter(|it| wallets.contains(it) && payer.wallets.contains_key(it));
        let stretch = |it| (it, [gaps.get(&it).map_or(beginning, |gap| gap.0), from]);
        moved_in(own.map(stretch).collect(), &payer.client).await
    }
}

/// The wallets that may have moved in one of their stretches.
async fn moved_in(
    mut stretches: Vec<(WalletId, [Position; 2])>,
    client: &Client,
) -> Result<Vec<WalletId>, CallError> {
    stretches.retain(|(_, [start, end])| start < end);
    let (stretches, mut moved) = (stretches.into_iter().into_group_map(), Vec::new());
    if stretches.is_empty() {
        return Ok(moved);
    }
    let findings = client.survey(&Vec::from_iter(stretches.keys().copied())).read().await;
    for summary in findings.map_err(CallError::Unsurveyed)?.summaries() {
        let wallet = summary.wallet;
        for (account, &stretch) in iproduct!(&summary.accounts, &stretches[&wallet]) {
            if may_have_moved(client, wallet, account, stretch).await {
                moved.push(wallet);
                break;
            }
        }
    }
    Ok(moved)
}

/// Whether the account has a transfer from `start` to just before `end`. History that cannot be read counts
/// as one, since the bank can answer for it.
async fn may_have_moved(
    client: &Client,
    wallet: WalletId,
    account: &AccountSummary,
    [start, end]: [Position; 2],
) -> bool {
    match account.latest {
        latest if latest < Some(start) => false,
        latest if latest < Some(end) => true,
        _ => {
            let count = |position| count_before(client, wallet, account.currency, position);
            !tokio::try_join!(count(start), count(end)).is_ok_and(|it| it.0 == it.1)
        }
    }
}

/// How many transfers the account has had before this position.
async fn count_before(
    client: &Client,
    wallet: WalletId,
    currency: Currency,
    position: Position,
) -> Result<u64, ReadError> {
    let Some(last) = position.0.checked_sub(1) else { return Ok(0) };
    let time = client.results_at(Position(last)).await?.ok_or(ReadError::Undone)?.timestamp;
    let end = time + Duration::from_micros(1);
    let evidence = client.evidence(wallet, currency, Some(time), Some(end)).await?;
    // The opening balance is from before that block, and the records must reach beyond it.
    if evidence.closing.statement.timestamp < time {
        return Err(ReadError::Unconfirmed);
    }
    let earlier = evidence.records.iter().filter(|it| it.position < position).count() as u64;
    Ok(evidence.opening.map_or(0, |it| it.statement.count) + earlier)
}

impl Store {
    async fn surveyed(&self) -> sqlx::Result<HashSet<String>> {
        let select = query_scalar("SELECT wallet FROM surveyed GROUP BY wallet");
        Ok(select.fetch_all(&self.readers).in_time().await?.into_iter().collect())
    }

    /// From where each wallet has been left out, and whether it is back.
    async fn unwatched(&self) -> sqlx::Result<HashMap<WalletId, (Position, bool)>> {
        let select = query_as("SELECT wallet, since, until FROM unwatched GROUP BY wallet");
        let parse = |(wallet, since, until): (String, i64, Option<i64>)| {
            let wallet = wallet.parse().map_err(sqlx::Error::decode)?;
            Ok((wallet, (Position(since.cast_unsigned()), until.is_some())))
        };
        select.fetch_all(&self.readers).in_time().await?.into_iter().map(parse).collect()
    }

    /// A gap that the bank has answered for is forgotten. Any other keeps its beginning.
    async fn note_unwatched(&self, wallets: &[WalletId]) -> sqlx::Result<()> {
        for wallet in wallets {
            for statement in [
                "DELETE FROM unwatched WHERE wallet = $1 AND until IS NOT NULL \
                AND wallet NOT IN (SELECT wallet FROM unproven)",
                "INSERT INTO unwatched (wallet, since) SELECT $1, next_position FROM feed WHERE true \
                ON CONFLICT (wallet) DO UPDATE SET until = NULL",
            ] {
                self.write(query(statement).bind(wallet.to_string())).await?;
            }
        }
        Ok(())
    }

    /// The wallets that are `back` have been left out until that position.
    async fn note_surveyed(
        &self,
        all: &[WalletId],
        (back, until): (&[WalletId], Position),
        unproven: &[WalletId],
    ) -> sqlx::Result<()> {
        let mut change = self.begin().await?;
        for wallet in back {
            let update = query("UPDATE unwatched SET until = $1 WHERE wallet = $2");
            let update = update.bind(until.0.cast_signed()).bind(wallet.to_string());
            update.execute(&mut *change).in_time().await?;
        }
        for (insert, wallets) in [
            ("INSERT INTO surveyed VALUES ROWS ON CONFLICT (wallet) DO NOTHING", all),
            ("INSERT INTO unproven VALUES ROWS ON CONFLICT (wallet) DO NOTHING", unproven),
        ] {
            for_rows(&mut change, insert, wallets, 1, |to, it| to.bind(it.to_string())).await?;
        }
        change.commit().in_time().await
    }
}
