//! An account's transfers up to a confirmed balance, proven complete.
//!
//! Two confirmed balances say how many transfers lie between them. So many distinct ones, each with
//! its receipt, must be all of them (docs/spec/api.md).

use std::convert::identity;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tidewater_protocol::{
    Balance, Confirmed, Currency, DebitCount, Height, Position, Timestamp, WalletId,
};
use tidewater_rpc::{BalanceQuery, LogRecord, MAX_PAGE_RECORDS, StatementQuery};

use super::accounts::{confirm_closing_height, confirm_count, confirm_figure};
use super::race::race;
use crate::error::expect;
use crate::reads::statement::proven_until;
use crate::transport::connection::with_retries;
use crate::transport::roster::Roster;
use crate::{AccountStatement, Client, ReadError, Validator};

/// In the first page, unless more are known to be due. Each later page is twice as long, up to the most.
const PAGE_RECORDS: usize = 100;
/// Room in a first page for the record before the start, and for a few after the closing balance.
const SPARE_RECORDS: u64 = 4;

/// The block and the count of a confirmed balance. The default is before an account's first transfer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checkpoint {
    /// The block after which it holds.
    pub height: Height,
    /// How many applied transfers the account had by then.
    pub count: u64,
    /// That block's time. Members that accept a loss use heights and counts again, and only this shows that.
    pub timestamp: Option<Timestamp>,
}

impl From<Balance> for Checkpoint {
    fn from(Balance { height, count, timestamp, .. }: Balance) -> Self {
        Self { height, count, timestamp: Some(timestamp) }
    }
}

/// What proves a statement complete: as many records as the two balances' counts differ by.
#[derive(Clone, Debug)]
pub struct StatementEvidence {
    /// From before the period. `None` if the records begin with the account's first.
    pub opening: Option<Confirmed<Balance>>,
    /// From after the period, or else of the present.
    pub closing: Confirmed<Balance>,
    /// Oldest first, with their receipts.
    pub records: Vec<LogRecord>,
}

/// A reading, with the balances that had to be confirmed for it.
pub(super) struct Reading<K> {
    /// It has taken the records, newest first.
    pub kept: K,
    opening: Option<Confirmed<Balance>>,
    closing: Option<Confirmed<Balance>>,
}

/// The same for a statement.
pub(crate) struct Period<K> {
    pub kept: K,
    opening: Option<Confirmed<Balance>>,
    pub closing: Confirmed<Balance>,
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
    /// An earlier height to end at instead, whose balance has yet to be confirmed.
    earlier: Option<Height>,
    /// Whether the reading and both its counts are of debits alone (E23).
    debits: bool,
    /// A transfer from which to read back, if one is known. It spares a poll of the quorum.
    cursor: Option<Position>,
}

impl End {
    /// With the position of the account's latest transfer.
    pub fn at(closing: Balance, cursor: Option<Position>) -> Self {
        Self { cursor, ..closing.into() }
    }
}

impl From<Balance> for End {
    fn from(closing: Balance) -> Self {
        Self { closing, earlier: None, debits: false, cursor: None }
    }
}

impl From<DebitCount> for End {
    fn from(DebitCount(closing): DebitCount) -> Self {
        Self { closing, earlier: None, debits: true, cursor: None }
    }
}

impl Client {
    /// Every movement of an account from `since` to just before `until`, proven complete up to a block.
    /// It fails if `until` has not come. Without that, it ends at the newest block.
    pub async fn statement(
        &self,
        wallet: WalletId,
        currency: Currency,
        since: Option<Timestamp>,
        until: Option<Timestamp>,
    ) -> Result<AccountStatement, ReadError> {
        let StatementEvidence { closing, records, .. } =
            self.evidence(wallet, currency, since, until).await?;
        let (since, until) = (since.unwrap_or(Timestamp(0)), until.unwrap_or(Timestamp::NEVER));
        let rules = self.currency(currency).await?;
        Ok(AccountStatement::closed(rules, closing.statement, &records, since..until))
    }

    /// An account's balance just before `time`, proven as a statement is.
    pub async fn balance_at(
        &self,
        wallet: WalletId,
        currency: Currency,
        time: Timestamp,
    ) -> Result<i128, ReadError> {
        Ok(self.statement(wallet, currency, Some(time), Some(time)).await?.closing)
    }

    /// What [`Self::statement`] is made from. Its cost follows the period's length, and not its age.
    pub async fn evidence(
        &self,
        wallet: WalletId,
        currency: Currency,
        since: Option<Timestamp>,
        until: Option<Timestamp>,
    ) -> Result<StatementEvidence, ReadError> {
        let until = until.unwrap_or(Timestamp::NEVER);
        let Period { mut kept, opening, closing } =
            self.period((wallet, currency), since, until, Vec::push).await?;
        kept.reverse();
        let shown = Vec::from_iter(kept.iter_mut().filter(|it| it.date() < until));
        self.add_holds(shown).await?;
        Ok(StatementEvidence { opening, closing, records: kept })
    }

    /// Gives each record of a statement to `keep`, newest first. Each validator's reading begins a new `K`.
    pub(crate) async fn period<K: Default>(
        &self,
        (wallet, currency): (WalletId, Currency),
        since: Option<Timestamp>,
        until: Timestamp,
        keep: impl Fn(&mut K, LogRecord) + Copy,
    ) -> Result<Period<K>, ReadError> {
        let given_end = Some(until).filter(|&it| it != Timestamp::NEVER);
        self.await_block_after(given_end.or(since)).await;
        let latest = self.confirmed_balance(wallet, currency).await?.into_inner();
        let since = since.unwrap_or(Timestamp(0));
        let (proven, mut end) = (proven_until(&latest.statement), End::from(latest.statement));
        if since > until.min(proven) {
            return Err(ReadError::EmptyPeriod);
        }
        let check_end = |closing: &Balance| match proven_until(closing) {
            proven if given_end > Some(proven) => Err(ReadError::PeriodNotOver(proven)),
            _ => Ok(()),
        };
        check_end(&latest.statement)?;
        if until < proven && end.closing.count > PAGE_RECORDS as u64 {
            let height = confirm_closing_height(&self.directory().roster(), currency, until).await;
            end.earlier = height.ok().filter(|&height| height < end.closing.height);
        }
        let Reading { kept, opening, closing, .. } =
            self.reading(Start::Since(since), end, keep).await?;
        let closing = closing.unwrap_or(latest);
        check_end(&closing.statement)?;
        Ok(Period { kept, opening, closing })
    }

    /// What `keep` takes of each record, oldest first.
    pub(crate) async fn history<T>(
        &self,
        start: Start,
        end: End,
        keep: impl Fn(LogRecord) -> Option<T> + Copy,
    ) -> Result<Vec<T>, ReadError> {
        let keep = move |all: &mut Vec<T>, it| all.extend(keep(it));
        let mut all = self.reading(start, end, keep).await?.kept;
        all.reverse();
        Ok(all)
    }

    pub(super) async fn reading<K: Default>(
        &self,
        start: Start,
        end: End,
        keep: impl Fn(&mut K, LogRecord) + Copy,
    ) -> Result<Reading<K>, ReadError> {
        let read = |roster: Arc<Roster>| async move {
            let verified = AtomicU32::new(0);
            let walk = |it| history_from(&roster, Arc::as_ref(it), start, end, keep, &verified);
            race(self.directory(), &roster, &verified, walk).await
        };
        self.in_newest_epoch(read).await
    }
}

async fn history_from<K: Default>(
    roster: &Roster,
    validator: &Validator,
    start: Start,
    end @ End { closing, earlier, debits, .. }: End,
    keep: impl Fn(&mut K, LogRecord),
    verified: &AtomicU32,
) -> Result<Reading<K>, ReadError> {
    let mut reading = Reading { kept: K::default(), opening: None, closing: None };
    let (mut count, mut oldest, mut next) = (0, None::<(Position, Height)>, None);
    let take = |record: LogRecord| {
        if record.height > earlier.unwrap_or(closing.height) {
            next = Some(record.position);
        } else {
            (count, oldest) = (count + 1, Some((record.position, record.height)));
            keep(&mut reading.kept, record);
        }
    };
    let older = walk(validator, start, end, take, verified).await?;

    let latest = BalanceQuery::latest(closing.wallet, closing.currency);
    let at = |height, next| BalanceQuery { height, next, signed: true, debits, ..latest };
    let confirming_closing = async {
        if earlier.is_some() {
            reading.closing =
                Some(confirm_figure(roster, at(earlier, next), identity).await?.into_inner());
        }
        Ok::<_, ReadError>(reading.closing.as_ref().map_or(closing, |it| it.statement))
    };
    let confirming_opening = async {
        Ok(match (start, older) {
            (Start::After(checkpoint), _) => checkpoint,
            (Start::Since(_), None) => Checkpoint::default(),
            (Start::Since(since), height) => {
                let query = at(height, oldest.map(|(position, _)| position).or(next));
                let opening = if debits {
                    confirm_count(roster, query).await?
                } else {
                    reading
                        .opening
                        .insert(confirm_figure(roster, query, identity).await?.into_inner())
                        .statement
                };
                expect(opening.timestamp < since, "the opening balance is too new")?;
                opening.into()
            }
        })
    };
    let (closing, opening) = tokio::try_join!(confirming_closing, confirming_opening)?;
    let are_after = oldest.is_none_or(|(_, height)| height > opening.height);
    let are_all = closing.count.checked_sub(opening.count) == Some(count);
    expect(are_after && are_all, "a transfer was left out")?;
    Ok(reading)
}

/// Takes the records from somewhere after the end back to `start`, and gives the height of the next older one.
/// [`Validator::statement`] has checked that they are true, distinct and this account's.
async fn walk(
    validator: &Validator,
    start: Start,
    End { closing, earlier, debits, cursor }: End,
    mut take: impl FnMut(LogRecord),
    verified: &AtomicU32,
) -> Result<Option<Height>, ReadError> {
    // Each record costs a signature check.
    let due = match start {
        Start::After(it) if earlier.is_none() => closing.count.saturating_sub(it.count),
        _ => closing.count.min(PAGE_RECORDS as u64),
    };
    let limit = (due + SPARE_RECORDS).min(MAX_PAGE_RECORDS as u64) as usize;
    let newest = StatementQuery::newest(closing.wallet, closing.currency, limit);
    let mut query = StatementQuery { proofs: true, near: earlier, debits, cursor, ..newest };
    loop {
        let page = with_retries(move || validator.statement(query)).await?;
        verified.fetch_add(page.records.len() as u32, Relaxed);
        for record in page.records {
            let is_too_old = match start {
                Start::Since(since) => record.timestamp < since,
                Start::After(checkpoint) => record.height <= checkpoint.height,
            };
            if is_too_old && record.height <= earlier.unwrap_or(closing.height) {
                return Ok(Some(record.height));
            }
            take(record);
        }
        query.cursor = page.next_cursor;
        query.limit = (2 * query.limit).clamp(PAGE_RECORDS, MAX_PAGE_RECORDS);
        if query.cursor.is_none() {
            return Ok(None);
        }
    }
}
