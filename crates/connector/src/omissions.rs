//! What the feed has left out of a wallet's movements. One rule holds for all of it:
//!
//! An omission names only movements that the log already had, and that the feed lacked, when it was found.
//! It can get shorter, and never comes to mean any other movement, whatever is restored, rewound or lost.

use std::ops::Range;

use sqlx::{AnyConnection, query_as, query_scalar};
use tidewater_client::{Client, LogRecord, ReadError};
use tidewater_protocol::{Epoch, Position, Timestamp, WalletId};

use crate::Store;
use crate::database::{InTime, for_rows};
use crate::movement::NUMBERS_PER_POSITION;

/// An [`Omission`] as the tables have it: `wallet`, `since`, `until` and `dated`.
pub(crate) type Row = (String, i64, i64, i64);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Omission {
    pub wallet: WalletId,
    pub since: Position,
    /// The position after its last.
    pub until: Position,
    /// None of its records is later. A loss uses positions again, but the ledger's time never goes back.
    pub dated: Timestamp,
}

impl Omission {
    pub fn is_empty(&self) -> bool {
        self.until <= self.since
    }

    pub fn covers(&self, wallet: &WalletId, record: &LogRecord) -> bool {
        self.wallet == *wallet
            && (self.since..self.until).contains(&record.position)
            && record.timestamp <= self.dated
    }

    /// What stays the same as it gets shorter.
    pub fn name(&self) -> (WalletId, Position, Timestamp) {
        (self.wallet, self.since, self.dated)
    }

    /// Without the positions that an accepted loss has given to other records.
    pub fn in_present_log(self, client: &Client) -> Self {
        let epochs = client.network().epochs();
        let (mut losses, mut until) = (0, self.until);
        for it in epochs.handovers_after(Epoch(0)).iter().map(|it| &it.statement) {
            if it.configuration.accepted_losses() > losses && it.last.timestamp > self.dated {
                until = until.min(it.last.first_position);
            }
            losses = it.configuration.accepted_losses();
        }
        Self { until, ..self }
    }

    pub fn row(&self) -> Row {
        let [since, until, dated] =
            [self.since.0, self.until.0, self.dated.0].map(u64::cast_signed);
        (self.wallet.to_string(), since, until, dated)
    }
}

pub(crate) fn decode(rows: Vec<Row>) -> sqlx::Result<Vec<Omission>> {
    let parse = |(wallet, since, until, dated): Row| {
        let [since, until] = [since, until].map(|it| Position(it.cast_unsigned()));
        let wallet = wallet.parse().map_err(sqlx::Error::decode)?;
        Ok(Omission { wallet, since, until, dated: Timestamp(dated.cast_unsigned()) })
    };
    rows.into_iter().map(parse).collect()
}

/// The time of the record before this position. The caller must know that the position is of the present log.
pub(crate) async fn date_before(end: Position, client: &Client) -> Result<Timestamp, ReadError> {
    let Some(last) = end.0.checked_sub(1) else { return Ok(Timestamp(0)) };
    Ok(client.results_at(Position(last)).await?.ok_or(ReadError::Undone)?.timestamp)
}

/// Runs a statement in which `ROWS` stands for these.
pub(crate) async fn for_omissions(
    change: &mut AnyConnection,
    statement: &'static str,
    all: &[Omission],
) -> sqlx::Result<()> {
    let done = for_rows(change, statement, all, 4, |to, it| {
        let (wallet, since, until, dated) = it.row();
        to.bind(wallet).bind(since).bind(until).bind(dated)
    });
    done.await.map(drop)
}

impl Store {
    pub(crate) async fn omissions(&self, select: &'static str) -> sqlx::Result<Vec<Omission>> {
        decode(query_as(select).fetch_all(&self.readers).in_time().await?)
    }

    /// Those among these at which the wallet has been filed. They ascend, and may repeat.
    pub(crate) async fn filed_positions(
        &self,
        wallet: WalletId,
        Range { start, end }: Range<Position>,
    ) -> sqlx::Result<Vec<Position>> {
        let select = query_scalar::<_, i64>(
            "SELECT number FROM movements WHERE wallet = $1 AND number > $2 AND number <= $3 \
            GROUP BY number ORDER BY number",
        );
        let [after, last] = [start, end].map(|it| it.0.cast_signed() * NUMBERS_PER_POSITION);
        let filed = select.bind(wallet.to_string()).bind(after).bind(last).fetch_all(&self.readers);
        let position =
            |number: i64| Position(((number - 1) / NUMBERS_PER_POSITION).cast_unsigned());
        Ok(filed.in_time().await?.into_iter().map(position).collect())
    }

    /// Its parts between the positions at which the wallet has been filed.
    pub(crate) async fn unfiled_parts(&self, whole: Omission) -> sqlx::Result<Vec<Omission>> {
        let (mut parts, mut since) = (Vec::new(), whole.since);
        for until in self.filed_positions(whole.wallet, whole.since..whole.until).await? {
            parts.push(Omission { since, until, ..whole });
            since = Position(until.0 + 1);
        }
        parts.push(Omission { since, ..whole });
        parts.retain(|it| !it.is_empty());
        Ok(parts)
    }
}
