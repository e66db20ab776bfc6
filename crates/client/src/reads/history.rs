//! An account's transfers up to a confirmed balance, proven complete.
//!
//! Two confirmed balances say how many transfers lie between them. So many distinct ones, each with
//! its receipt, must be all of them (docs/api.md).

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tidewater_protocol::{Balance, Currency, DebitCount, Height, Position, Timestamp, WalletId};
use tidewater_rpc::{BalanceQuery, LogRecord, StatementQuery};

use super::accounts::confirm_count;
use super::race::race;
use crate::connection::with_retries;
use crate::error::expect;
use crate::roster::Roster;
use crate::statement::proven_until;
use crate::waits::POLL_INTERVAL;
use crate::{AccountStatement, Client, ReadError, Validator};

const PAGE_RECORDS: usize = 100;
/// Room in a first page for the record before the start, and for a few after the closing balance.
const SPARE_RECORDS: u64 = 4;

/// The height and the count of a confirmed balance. The default is before an account's first transfer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checkpoint {
    /// The block after which it holds.
    pub height: Height,
    /// How many applied transfers the account had by then.
    pub count: u64,
}

impl From<Balance> for Checkpoint {
    fn from(Balance { height, count, .. }: Balance) -> Self {
        Self { height, count }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Start {
    Since(Timestamp),
    After(Checkpoint),
}

/// Where a reading ends.
#[derive(Clone, Copy)]
pub(crate) struct End {
    closing: Balance,
    /// Whether the reading and both its counts are of debits alone (E23).
    debits: bool,
}

impl From<Balance> for End {
    fn from(closing: Balance) -> Self {
        Self { closing, debits: false }
    }
}

impl From<DebitCount> for End {
    fn from(DebitCount(closing): DebitCount) -> Self {
        Self { closing, debits: true }
    }
}

impl Client {
    /// Every movement of an account from `since` to just before `until`, proven complete.
    pub async fn statement(
        &self,
        wallet: WalletId,
        currency: Currency,
        since: Option<Timestamp>,
        until: Option<Timestamp>,
    ) -> Result<AccountStatement, ReadError> {
        let latest = self.confirmed_balance(wallet, currency).await?.statement;
        let (since, until) = (since.unwrap_or(Timestamp(0)), until.unwrap_or(Timestamp::NEVER));
        let end = until.min(proven_until(&latest));
        if since > end {
            return Err(ReadError::EmptyPeriod);
        }
        let records = self.history(Start::Since(since), latest.into(), Some).await?;
        let rules = self.currency(currency).await?;
        let of = |period| AccountStatement::new(rules, latest, &records, period);
        Ok(AccountStatement { post_dated: of(end..until).lines, ..of(since..end) })
    }

    /// Follows one account from a checkpoint on, without reading the log.
    pub async fn follow_wallet(
        &self,
        wallet: WalletId,
        currency: Currency,
        checkpoint: Checkpoint,
    ) -> Result<WalletFollower, ReadError> {
        self.currency(currency).await?;
        Ok(WalletFollower { client: self.clone(), wallet, currency, checkpoint })
    }

    /// What `keep` takes of each record, oldest first.
    pub(crate) async fn history<T>(
        &self,
        start: Start,
        end: End,
        keep: impl Fn(LogRecord) -> Option<T> + Copy,
    ) -> Result<Vec<T>, ReadError> {
        let read = |roster: Arc<Roster>| async move {
            let verified = AtomicU32::new(0);
            let walk = |validator| history_from(&roster, validator, start, end, keep, &verified);
            race(self.directory(), &roster, &verified, walk).await
        };
        self.in_newest_epoch(read).await
    }
}

async fn history_from<T>(
    roster: &Roster,
    validator: &Validator,
    start: Start,
    end @ End { closing, debits }: End,
    keep: impl Fn(LogRecord) -> Option<T>,
    verified: &AtomicU32,
) -> Result<Vec<T>, ReadError> {
    let (mut kept, mut count, mut oldest) = (Vec::new(), 0, None::<(Position, Height)>);
    let take = |record: LogRecord| {
        (count, oldest) = (count + 1, Some((record.position, record.height)));
        kept.extend(keep(record));
    };
    let older = walk(validator, start, end, take, verified).await?;
    kept.reverse();
    let opening = match (start, older) {
        (Start::After(checkpoint), _) => checkpoint,
        (Start::Since(_), None) => Checkpoint::default(),
        (Start::Since(since), height) => {
            let (wallet, currency) = (closing.wallet, closing.currency);
            let next = oldest.map(|(position, _)| position);
            let query = BalanceQuery {
                wallet,
                currency,
                height,
                next,
                signed: true,
                challenge: None,
                debits,
                supply: false,
            };
            let opening = confirm_count(roster, query).await?;
            expect(opening.timestamp < since, "the opening balance is too new")?;
            opening.into()
        }
    };
    let are_after = oldest.is_none_or(|(_, height)| height > opening.height);
    let are_all = closing.count.checked_sub(opening.count) == Some(count);
    expect(are_after && are_all, "a transfer was left out")?;
    Ok(kept)
}

/// Takes the records between `start` and `closing`, newest first, and gives the height of the next older one.
/// [`Validator::statement`] has checked that they are true, distinct and this account's.
async fn walk(
    validator: &Validator,
    start: Start,
    End { closing, debits }: End,
    mut take: impl FnMut(LogRecord),
    verified: &AtomicU32,
) -> Result<Option<Height>, ReadError> {
    // Each record costs a signature check.
    let due = match start {
        Start::Since(_) => closing.count,
        Start::After(checkpoint) => closing.count.saturating_sub(checkpoint.count),
    };
    let limit = due.saturating_add(SPARE_RECORDS).min(PAGE_RECORDS as u64) as usize;
    let newest = StatementQuery::newest(closing.wallet, closing.currency, limit);
    let mut query = StatementQuery { proofs: true, debits, ..newest };
    loop {
        let page = with_retries(move || validator.statement(query)).await?;
        verified.fetch_add(page.records.len() as u32, Relaxed);
        for record in page.records.into_iter().filter(|record| record.height <= closing.height) {
            let is_too_old = match start {
                Start::Since(since) => record.timestamp < since,
                Start::After(checkpoint) => record.height <= checkpoint.height,
            };
            if is_too_old {
                return Ok(Some(record.height));
            }
            take(record);
        }
        (query.cursor, query.limit) = (page.next_cursor, PAGE_RECORDS);
        if query.cursor.is_none() {
            return Ok(None);
        }
    }
}

/// Follows one account. No transfer is skipped or repeated.
pub struct WalletFollower {
    client: Client,
    wallet: WalletId,
    currency: Currency,
    checkpoint: Checkpoint,
}

impl WalletFollower {
    /// Waits, for as long as it takes, for the next applied transfers, oldest first. With them comes
    /// the balance after the last: to resume later, save that as a [`Checkpoint`].
    pub async fn next(&mut self) -> (Vec<LogRecord>, Balance) {
        loop {
            match self.try_next().await {
                Ok(news) => return news,
                Err(error) => super::wait_for_a_pass(&error).await,
            }
        }
    }

    /// The same, but it gives [`ReadError::Forbidden`] in place of waiting for a valid pass.
    pub async fn try_next(&mut self) -> Result<(Vec<LogRecord>, Balance), ReadError> {
        loop {
            match self.poll().await {
                Ok(Some(news)) => return Ok(news),
                Err(forbidden @ ReadError::Forbidden(_)) => return Err(forbidden),
                Ok(None) => {}
                Err(error) => tracing::debug!(%error, "cannot follow the wallet just now"),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn poll(&mut self) -> Result<Option<(Vec<LogRecord>, Balance)>, ReadError> {
        let latest = self.client.confirmed_balance(self.wallet, self.currency).await?.statement;
        if latest.count <= self.checkpoint.count {
            return Ok(None);
        }
        let records =
            self.client.history(Start::After(self.checkpoint), latest.into(), Some).await?;
        self.checkpoint = latest.into();
        Ok(Some((records, latest)))
    }
}
