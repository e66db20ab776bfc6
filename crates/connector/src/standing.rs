//! Takes up the wallets of the connector's options. Until that is done, the feed files and answers nothing.
//!
//! To add one to a feed that has run before is like a [call](crate::calls), since a restore may take its option
//! away. And one of the connector's own may have moved already, so that its balance would not fit the feed.

use std::collections::HashSet;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use sqlx::query_scalar;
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
            self.survey_own(payer).await?;
            self.is_taking_up.store(false, SeqCst);
        }
        Ok(())
    }

    /// The note comes first, so that no kill leaves a wallet without one.
    async fn watch_new(&self, standing: &Standing, payer: &Payer) -> Result<(), CallError> {
        // In this order, a copy that starts beside the first one sees the wallets of that.
        let has_run = self.store.has_run().await?;
        let (_, known) = self.cursor().await?;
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
        let since = match needs_note {
            true if payer.keepers().is_empty() => return Err(CallError::NoKeyForLine(example)),
            true => Some(self.note_call(standing.call, Vec::new(), None, payer).await?),
            false => None,
        };
        // Another copy's readers may have passed `since` while the note was made.
        self.store.watch(&new, true, |_, it| since.unwrap_or(it).min(it)).await?;
        Ok(self.cursor().await.map(drop)?)
    }

    /// [Halts](crate::Halt::Unproven) the feed for each own wallet that has moved between the feed's
    /// beginning and its own. Each is checked once.
    async fn survey_own(&self, payer: &Payer) -> Result<(), CallError> {
        let surveyed = self.store.surveyed().await?;
        let (cursor, known) = self.cursor().await?;
        let due = payer.wallets.keys().filter(|it| !surveyed.contains(&it.to_string()));
        let due = Vec::from_iter(due.filter_map(|&it| Some((it, known.since(&it)?))));
        drop(known);
        if due.is_empty() {
            return Ok(());
        }
        let beginning = self.sidecar.earliest().await?.unwrap_or(cursor.earliest);
        let (late, ends): (Vec<_>, Vec<_>) =
            due.iter().copied().filter(|it| beginning < it.1).unzip();
        let mut unproven = Vec::new();
        if !late.is_empty() {
            let findings = payer.client.survey(&late).read().await;
            for (summary, end) in findings.map_err(CallError::Unsurveyed)?.summaries().zip(ends) {
                for account in &summary.accounts {
                    if may_have_moved(&payer.client, summary.wallet, account, [beginning, end])
                        .await
                    {
                        unproven.push(summary.wallet);
                        break;
                    }
                }
            }
        }
        let due = Vec::from_iter(due.into_iter().map(|it| it.0));
        Ok(self.store.note_surveyed(&due, &unproven).await?)
    }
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

    async fn note_surveyed(&self, all: &[WalletId], unproven: &[WalletId]) -> sqlx::Result<()> {
        let mut change = self.begin().await?;
        for (insert, wallets) in [
            ("INSERT INTO surveyed VALUES ROWS ON CONFLICT (wallet) DO NOTHING", all),
            ("INSERT INTO unproven VALUES ROWS ON CONFLICT (wallet) DO NOTHING", unproven),
        ] {
            for_rows(&mut change, insert, wallets, 1, |to, it| to.bind(it.to_string())).await?;
        }
        change.commit().in_time().await
    }
}
