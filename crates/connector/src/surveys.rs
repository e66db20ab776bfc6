//! [Halts](crate::Halt::Unproven) the feed for a wallet that has moved in a stretch for which it was not filed.
//!
//! What is due follows from the database alone, so a restore that takes a halt away brings its survey back.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use sqlx::{AnyConnection, query, query_scalar};
use tidewater_client::{Client, ReadError};
use tidewater_protocol::{AccountSummary, Currency, Position, WalletId};

use crate::database::{InTime, for_rows};
use crate::omissions::{Omission, date_before, for_omissions};
use crate::source::Reading;
use crate::watchlist::Known;
use crate::{CallError, FeedError, Payer, Store, Watchlist};

const DELETE_LEFT_OUT: &str =
    "DELETE FROM left_out WHERE (wallet, since, until, dated) IN (VALUES ROWS)";
const DELETE_MISSING: &str =
    "DELETE FROM missing WHERE (wallet, since, until, dated) IN (VALUES ROWS)";

impl Watchlist {
    pub(crate) async fn survey(&self, payer: &Payer) -> Result<(), CallError> {
        self.survey_new(payer).await?;
        self.survey_returned(payer).await?;
        Ok(self.settle_absences().await?)
    }

    /// The wallets that this reading lacks, each with its first position from `start` on. Only a reading of
    /// statements leaves any out.
    pub(crate) fn left_out_of(
        &self,
        reading: &Reading,
        start: Position,
        known: &Known,
    ) -> Vec<(WalletId, Position)> {
        let unwatched = self.unwatched.iter().filter(|_| reading.watched.is_some());
        unwatched.filter_map(|&it| Some((it, known.since(&it)?.max(start)))).collect()
    }

    /// The feed is about to go on to `until` without these wallets.
    pub(crate) async fn note_left_out(
        &self,
        mut wallets: Vec<(WalletId, Position)>,
        until: Position,
        payer: &Payer,
    ) -> Result<(), FeedError> {
        let client = &payer.client;
        wallets.retain(|it| it.1 < until);
        let Some(start) = wallets.iter().map(|it| it.1).min() else { return Ok(()) };
        let (before, dated) =
            tokio::try_join!(date_before(start, client), date_before(until, client))?;
        let furthest = self.store.cursor().await?.furthest();
        self.begin_absences(&wallets, (furthest, dated), payer).await?;
        // Only one that ends just here, and in this log, goes on.
        let mut old = self.sidecar.left_out().await?;
        old.retain(|it| {
            (it.until, it.dated) == (start, before) && wallets.contains(&(it.wallet, start))
        });
        let mut new = Vec::from_iter(wallets.into_iter().map(|(wallet, since)| {
            let earlier = old.iter().filter(|it| it.wallet == wallet).map(|it| it.since);
            Omission { wallet, since: earlier.min().unwrap_or(since), until, dated }
        }));
        // A feed that has gone back passes what it has filed.
        if start < furthest {
            for whole in std::mem::take(&mut new) {
                new.extend(self.store.unfiled_parts(whole).await?);
            }
        }
        self.sidecar.add_left_out(&old, &new).await?;
        Ok(self.store.note_left_out(&old, &new).await?)
    }

    /// A restored database would file those that it has not reached behind their readers.
    pub(crate) async fn put_back_left_out(&self) -> sqlx::Result<()> {
        self.settle_absences().await?;
        let (furthest, mut lost) =
            (self.store.cursor().await?.furthest(), self.sidecar.left_out().await?);
        lost.iter_mut().for_each(|it| it.since = it.since.max(furthest));
        lost.retain(|it| !it.is_empty());
        if lost.is_empty() {
            return Ok(());
        }
        self.store.note_left_out(&[], &lost).await
    }

    /// Whether this copy is known to have the right to read the log.
    pub(crate) async fn has_log(&self, payer: &Payer) -> sqlx::Result<bool> {
        Ok(payer.client.has_members_pass() || self.sidecar.log_access().await? == Some(true))
    }

    /// Whether this copy files a watched wallet. With the log, `--unwatch` leaves nothing out.
    pub(crate) fn files(&self, wallet: WalletId, has_log: bool, payer: &Payer) -> bool {
        has_log || (!self.unwatched.contains(&wallet) && payer.client.has_pass_for(wallet))
    }

    /// At a start, it finds all that a wallet was left out of before the survey, so that the bank is asked once.
    pub(crate) async fn take_back_the_absent(&self, payer: &Payer) -> Result<(), CallError> {
        self.put_back_left_out().await?;
        let (left_out, absences) = (self.store.left_out().await?, self.store.absences().await?);
        let mut absent = Vec::from_iter(left_out.iter().map(|it| it.wallet).chain(absences.open()));
        let has_log = self.has_log(payer).await?;
        absent.retain(|&it| self.files(it, has_log, payer));
        if absent.is_empty() || self.is_undone(&payer.client).await? {
            return Ok(());
        }
        self.look_ahead(Vec::new(), (has_log, None), payer).await
    }

    /// Checks what a wallet was left out of, once this copy files it again.
    async fn survey_returned(&self, payer: &Payer) -> Result<(), CallError> {
        let (mut due, has_log) = (self.store.left_out().await?, self.has_log(payer).await?);
        due.retain(|it| self.files(it.wallet, has_log, payer));
        if due.is_empty() {
            return Ok(());
        }
        let settled = self.sidecar.settled().await?;
        let open = due.iter().copied().filter(|it| settled.get(&it.wallet) < Some(&it.dated));
        let missing = self.missing_among(&Vec::from_iter(open), payer).await?;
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
        let since = self.sidecar.earliest().await?.unwrap_or(cursor.earliest);
        let mut dates = HashMap::new();
        for end in BTreeSet::from_iter(ends.iter().map(|it| it.1).filter(|&it| since < it)) {
            match date_before(end, &payer.client).await {
                Err(ReadError::Undone) => return Ok(()),
                date => dates.insert(end, date.map_err(CallError::Unsurveyed)?),
            };
        }
        // Until the rewind, a wallet's beginning may be a position of a log that is lost.
        if !dates.is_empty() && self.is_undone(&payer.client).await? {
            return Ok(());
        }
        let due = Vec::from_iter(ends.iter().filter_map(|&(wallet, until)| {
            Some(Omission { wallet, since, until, dated: *dates.get(&until)? })
        }));
        let missing = self.missing_among(&due, payer).await?;
        Ok(self
            .store
            .note_surveyed(&Vec::from_iter(ends.iter().map(|it| it.0)), &[], &missing)
            .await?)
    }

    async fn is_undone(&self, client: &Client) -> Result<bool, CallError> {
        match self.undone_from(client).await {
            Err(FeedError::Database(error)) => Err(error.into()),
            Err(FeedError::Log(error)) => Err(CallError::Unsurveyed(error)),
            found => Ok(!matches!(found, Ok(None))),
        }
    }

    /// Ends the halt for those of these wallets that lack nothing once they are filed from `since`.
    /// Where no survey has found what is missing, only the bank can tell.
    pub(crate) async fn prove(
        &self,
        wallets: HashSet<WalletId>,
        since: Position,
        payer: &Payer,
    ) -> Result<(), CallError> {
        let mut old = self.store.missing().await?;
        old.retain(|it| wallets.contains(&it.wallet));
        // An acknowledgement must not leave out what a call has asked for, even if the survey fails.
        let shorter = old.iter().map(|&it| Omission { until: it.until.min(since), ..it });
        let shorter = Vec::from_iter(shorter);
        self.store.replace_missing(&old, &shorter).await?;
        let left = self.missing_among(&shorter, payer).await?;
        let lacking = HashSet::<_>::from_iter(left.iter().map(|it| it.wallet));
        let proven = Vec::from_iter(wallets.difference(&lacking).copied());
        let answered =
            Vec::from_iter(shorter.into_iter().filter(|it| !lacking.contains(&it.wallet)));
        let mut change = self.store.begin().await?;
        note_answered(&mut change, &proven, &answered).await?;
        Ok(change.commit().in_time().await?)
    }

    /// Their parts that are not filed, and in which the wallet may have moved. One whose key this copy lacks
    /// may have moved in any.
    pub(crate) async fn missing_among(
        &self,
        all: &[Omission],
        payer: &Payer,
    ) -> Result<Vec<Omission>, CallError> {
        let mut parts = Vec::new();
        for it in all {
            parts.extend(self.store.unfiled_parts(it.in_present_log(&payer.client)).await?);
        }
        let (own, mut missing): (Vec<_>, Vec<_>) =
            parts.into_iter().partition(|it| payer.wallets.contains_key(&it.wallet));
        if own.is_empty() {
            return Ok(missing);
        }
        let wallets = Vec::from_iter(BTreeSet::from_iter(own.iter().map(|it| it.wallet)));
        let findings = payer.client.survey(&wallets).read().await.map_err(CallError::Unsurveyed)?;
        for summary in findings.summaries() {
            for &part in own.iter().filter(|it| it.wallet == summary.wallet) {
                for account in &summary.accounts {
                    if may_have_moved(&payer.client, part, account).await {
                        missing.push(part);
                        break;
                    }
                }
            }
        }
        Ok(missing)
    }
}

/// Whether the account has a transfer in it. History that cannot be read counts as one, since the bank can
/// answer for it.
async fn may_have_moved(client: &Client, part: Omission, account: &AccountSummary) -> bool {
    let Omission { wallet, since: start, until: end, .. } = part;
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
pub(crate) async fn count_before(
    client: &Client,
    wallet: WalletId,
    currency: Currency,
    position: Position,
) -> Result<u64, ReadError> {
    if position.0 == 0 {
        return Ok(0);
    }
    let time = date_before(position, client).await?;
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

    pub(crate) async fn left_out(&self) -> sqlx::Result<Vec<Omission>> {
        self.omissions(
            "SELECT wallet, since, until, dated FROM left_out GROUP BY wallet, since, until, dated",
        )
        .await
    }

    /// What a survey has halted the feed for.
    pub(crate) async fn missing(&self) -> sqlx::Result<Vec<Omission>> {
        self.omissions(
            "SELECT wallet, since, until, dated FROM missing WHERE wallet IN (SELECT wallet FROM unproven) \
            GROUP BY wallet, since, until, dated",
        )
        .await
    }

    async fn replace_missing(&self, old: &[Omission], new: &[Omission]) -> sqlx::Result<()> {
        let mut change = self.begin().await?;
        for_omissions(&mut change, DELETE_MISSING, old).await?;
        add_missing(&mut change, new).await?;
        change.commit().in_time().await
    }

    async fn note_left_out(&self, old: &[Omission], new: &[Omission]) -> sqlx::Result<()> {
        let mut change = self.begin_unsynced().await?;
        for_omissions(&mut change, DELETE_LEFT_OUT, old).await?;
        add_left_out(&mut change, new).await?;
        change.commit().in_time().await
    }

    async fn note_surveyed(
        &self,
        new: &[WalletId],
        returned: &[Omission],
        missing: &[Omission],
    ) -> sqlx::Result<()> {
        let mut change = self.begin().await?;
        let insert = "INSERT INTO surveyed VALUES ROWS ON CONFLICT (wallet) DO NOTHING";
        for_wallets(&mut change, insert, new).await?;
        note_missing(&mut change, missing).await?;
        // One that another copy has gone on from meanwhile is still due.
        for_omissions(&mut change, DELETE_LEFT_OUT, returned).await?;
        change.commit().in_time().await
    }

    pub(crate) async fn note_compared(
        &self,
        wallets: &[WalletId],
        missing: &[Omission],
    ) -> sqlx::Result<()> {
        let mut change = self.begin().await?;
        let insert = "INSERT INTO compared VALUES ROWS ON CONFLICT (wallet) DO NOTHING";
        for_wallets(&mut change, insert, wallets).await?;
        note_missing(&mut change, missing).await?;
        change.commit().in_time().await
    }
}

/// These are surveyed once their wallets are back.
pub(crate) async fn add_left_out(change: &mut AnyConnection, new: &[Omission]) -> sqlx::Result<()> {
    for_omissions(change, "INSERT INTO left_out VALUES ROWS ON CONFLICT DO NOTHING", new).await
}

/// Halts the feed for these.
pub(crate) async fn note_missing(
    change: &mut AnyConnection,
    missing: &[Omission],
) -> sqlx::Result<()> {
    let answered = query("DELETE FROM missing WHERE wallet NOT IN (SELECT wallet FROM unproven)");
    answered.execute(&mut *change).in_time().await?;
    let insert = "INSERT INTO unproven VALUES ROWS ON CONFLICT (wallet) DO NOTHING";
    for_wallets(change, insert, &Vec::from_iter(missing.iter().map(|it| it.wallet))).await?;
    add_missing(change, missing).await
}

/// Ends the halt for each of these wallets that has no other omission than these.
pub(crate) async fn note_answered(
    change: &mut AnyConnection,
    wallets: &[WalletId],
    answered: &[Omission],
) -> sqlx::Result<()> {
    for_omissions(change, DELETE_MISSING, answered).await?;
    let delete = "DELETE FROM unproven WHERE wallet IN (ROWS) AND wallet NOT IN (SELECT wallet FROM missing)";
    for_wallets(change, delete, wallets).await
}

async fn add_missing(change: &mut AnyConnection, missing: &[Omission]) -> sqlx::Result<()> {
    for_omissions(change, "INSERT INTO missing VALUES ROWS ON CONFLICT DO NOTHING", missing).await
}

async fn for_wallets(
    change: &mut AnyConnection,
    statement: &'static str,
    wallets: &[WalletId],
) -> sqlx::Result<()> {
    for_rows(change, statement, wallets, 1, |to, it| to.bind(it.to_string())).await.map(drop)
}
