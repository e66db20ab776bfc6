//! [Halts](crate::Halt::Unproven) the feed for a wallet that has moved in a stretch for which it was not filed.
//!
//! What is due follows from the database alone, so a restore that takes a halt away brings its survey back.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use sqlx::{query, query_as, query_scalar};
use tidewater_client::{Client, ReadError};
use tidewater_protocol::{AccountSummary, Currency, Position, WalletId};

use crate::database::{InTime, for_rows};
use crate::source::Reading;
use crate::watchlist::Known;
use crate::{CallError, Payer, Store, Watchlist};

/// For each wallet, its first position and the one after its last.
pub(crate) type Stretches = HashMap<WalletId, [Position; 2]>;

/// The statement that widens this table's stretches to take in new ones.
macro_rules! widen {
    ($table:literal) => {
        concat!(
            "INSERT INTO ",
            $table,
            " AS it VALUES ROWS ON CONFLICT (wallet) DO UPDATE SET \
            since = CASE WHEN excluded.since < it.since THEN excluded.since ELSE it.since END, \
            until = CASE WHEN excluded.until > it.until THEN excluded.until ELSE it.until END"
        )
    };
}

impl Watchlist {
    pub(crate) async fn survey(&self, payer: &Payer) -> Result<(), CallError> {
        self.survey_new(payer).await?;
        self.survey_returned(payer).await
    }

    /// What this reading lacks from `start` on. Only one of statements leaves a wallet out.
    pub(crate) fn left_out_of(
        &self,
        reading: &Reading,
        start: Position,
        known: &Known,
    ) -> Stretches {
        let (Some(_), Some(end)) = (reading.watched, reading.marks.last()) else {
            return Stretches::new();
        };
        let stretch = |&it: &WalletId| Some((it, [known.since(&it)?.max(start), end.position]));
        self.unwatched.iter().filter_map(stretch).filter(|(_, [start, end])| start < end).collect()
    }

    /// The feed is about to pass these stretches without their wallets.
    pub(crate) async fn note_left_out(&self, stretches: &Stretches) -> sqlx::Result<()> {
        if stretches.is_empty() {
            return Ok(());
        }
        self.sidecar.add_left_out(stretches).await?;
        self.store.note_left_out(stretches).await
    }

    /// A restored database would file those that it has not reached behind their readers.
    pub(crate) async fn put_back_left_out(&self) -> sqlx::Result<()> {
        let lost = self.sidecar.left_out_beyond(self.store.cursor().await?.furthest()).await?;
        self.note_left_out(&lost).await
    }

    /// Checks the stretch for which a wallet was left out, once this copy files it again.
    async fn survey_returned(&self, payer: &Payer) -> Result<(), CallError> {
        let select = "SELECT wallet, since, until FROM left_out GROUP BY wallet";
        let mut due = self.store.stretches(select).await?;
        let has_log =
            payer.client.has_members_pass() || self.sidecar.log_access().await? == Some(true);
        due.retain(|&it, _| {
            !self.unwatched.contains(&it) && (has_log || payer.client.has_pass_for(it))
        });
        if due.is_empty() {
            return Ok(());
        }
        let missing = those_that_may_have_moved(&due, payer).await?;
        Ok(self.store.note_surveyed(&[], &due, &missing).await?)
    }

    /// Checks each own wallet once, between the feed's beginning and its own.
    async fn survey_new(&self, payer: &Payer) -> Result<(), CallError> {
        let surveyed = self.store.surveyed().await?;
        let mut new = Vec::from_iter(payer.wallets.keys().copied());
        new.retain(|it| !surveyed.contains(&it.to_string()));
        if new.is_empty() {
            return Ok(());
        }
        let (cursor, known) = self.cursor().await?;
        let ends = Vec::from_iter(new.iter().filter_map(|&it| Some((it, known.since(&it)?))));
        drop(known);
        let beginning = self.sidecar.earliest().await?.unwrap_or(cursor.earliest);
        let due = Stretches::from_iter(ends.into_iter().map(|it| (it.0, [beginning, it.1])));
        let missing = those_that_may_have_moved(&due, payer).await?;
        Ok(self
            .store
            .note_surveyed(&Vec::from_iter(due.into_keys()), &Stretches::new(), &missing)
            .await?)
    }

    /// Ends the halt for those of these wallets that lack nothing once they are filed from `since`.
    /// Where no survey has found what is missing, only the bank can tell.
    pub(crate) async fn prove(
        &self,
        mut wallets: HashSet<WalletId>,
        since: Position,
        payer: &Payer,
    ) -> Result<(), CallError> {
        let mut left = self.store.missing().await?;
        left.retain(|wallet, _| wallets.contains(wallet));
        left.values_mut().for_each(|it| it[1] = it[1].min(since));
        self.store.shorten_missing(&left).await?;
        let left = those_that_may_have_moved(&left, payer).await?;
        wallets.retain(|it| !left.contains_key(it));
        Ok(self.store.note_proven(&wallets).await?)
    }
}

/// A wallet whose key this copy lacks may have moved in any stretch that is not empty.
async fn those_that_may_have_moved(all: &Stretches, payer: &Payer) -> Result<Stretches, CallError> {
    let mut all = all.clone();
    all.retain(|_, [start, end]| start < end);
    let (own, mut moved): (Stretches, Stretches) =
        all.into_iter().partition(|it| payer.wallets.contains_key(&it.0));
    if own.is_empty() {
        return Ok(moved);
    }
    let wallets = Vec::from_iter(own.keys().copied());
    let findings = payer.client.survey(&wallets).read().await.map_err(CallError::Unsurveyed)?;
    for summary in findings.summaries() {
        let stretch = own[&summary.wallet];
        for account in &summary.accounts {
            if may_have_moved(&payer.client, summary.wallet, account, stretch).await {
                moved.insert(summary.wallet, stretch);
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

    /// Where the movements lie for which a survey has halted the feed.
    pub(crate) async fn missing(&self) -> sqlx::Result<Stretches> {
        self.stretches(
            "SELECT wallet, since, until FROM missing WHERE wallet IN (SELECT wallet FROM unproven) GROUP BY wallet",
        )
        .await
    }

    /// An acknowledgement must not leave out what a call has asked for.
    async fn shorten_missing(&self, shorter: &Stretches) -> sqlx::Result<()> {
        for (wallet, [_, until]) in shorter {
            let update = query("UPDATE missing SET until = $1 WHERE wallet = $2 AND until > $1");
            self.write(update.bind(until.0.cast_signed()).bind(wallet.to_string())).await?;
        }
        Ok(())
    }

    async fn stretches(&self, select: &'static str) -> sqlx::Result<Stretches> {
        decode_stretches(query_as(select).fetch_all(&self.readers).in_time().await?)
    }

    async fn note_left_out(&self, stretches: &Stretches) -> sqlx::Result<()> {
        let mut change = self.begin_unsynced().await?;
        for_stretches(&mut change, widen!("left_out"), stretches).await?;
        change.commit().in_time().await
    }

    async fn note_surveyed(
        &self,
        new: &[WalletId],
        returned: &Stretches,
        missing: &Stretches,
    ) -> sqlx::Result<()> {
        let mut change = self.begin().await?;
        let insert = "INSERT INTO surveyed VALUES ROWS ON CONFLICT (wallet) DO NOTHING";
        for_wallets(&mut change, insert, new).await?;
        note_missing(&mut change, missing).await?;
        // One that another copy has widened meanwhile is still due.
        let done = "DELETE FROM left_out WHERE (wallet, since, until) IN (VALUES ROWS)";
        for_stretches(&mut change, done, returned).await?;
        change.commit().in_time().await
    }

    pub(crate) async fn note_compared(
        &self,
        wallets: &[WalletId],
        missing: &Stretches,
    ) -> sqlx::Result<()> {
        let mut change = self.begin().await?;
        let insert = "INSERT INTO compared VALUES ROWS ON CONFLICT (wallet) DO NOTHING";
        for_wallets(&mut change, insert, wallets).await?;
        note_missing(&mut change, missing).await?;
        change.commit().in_time().await
    }
}

/// Halts the feed for these.
async fn note_missing(change: &mut sqlx::AnyConnection, missing: &Stretches) -> sqlx::Result<()> {
    let answered = query("DELETE FROM missing WHERE wallet NOT IN (SELECT wallet FROM unproven)");
    answered.execute(&mut *change).in_time().await?;
    let insert = "INSERT INTO unproven VALUES ROWS ON CONFLICT (wallet) DO NOTHING";
    for_wallets(change, insert, &Vec::from_iter(missing.keys().copied())).await?;
    for_stretches(change, widen!("missing"), missing).await
}

async fn for_wallets(
    change: &mut sqlx::AnyConnection,
    statement: &'static str,
    wallets: &[WalletId],
) -> sqlx::Result<()> {
    for_rows(change, statement, wallets, 1, |to, it| to.bind(it.to_string())).await.map(drop)
}

async fn for_stretches(
    change: &mut sqlx::AnyConnection,
    statement: &'static str,
    stretches: &Stretches,
) -> sqlx::Result<()> {
    let rows = Vec::from_iter(stretches.iter().map(|it| (*it.0, *it.1)));
    let done = for_rows(change, statement, &rows, 3, |to, (wallet, [since, until])| {
        to.bind(wallet.to_string()).bind(since.0.cast_signed()).bind(until.0.cast_signed())
    });
    done.await.map(drop)
}

pub(crate) fn decode_stretches(rows: Vec<(String, i64, i64)>) -> sqlx::Result<Stretches> {
    let parse = |(wallet, since, until): (String, i64, i64)| {
        let stretch = [since, until].map(|it| Position(it.cast_unsigned()));
        Ok((wallet.parse().map_err(sqlx::Error::decode)?, stretch))
    };
    rows.into_iter().map(parse).collect()
}
