//! The outbox's tables. The rules by which it pays once are the client's.

use std::collections::{HashMap, HashSet};

use async_trait::async_trait;
use sqlx::any::AnyRow;
use sqlx::{Row, query, query_scalar};
use tidewater_client::{Outbox, OutboxError, OutboxStorage};
use tidewater_protocol::{Order, Position, Reference, Timestamp, Transfer, WalletId};

use crate::Store;
use crate::database::for_rows;
use crate::grouped::Grouped;

/// The most bytes in a row of `debits`. Both databases limit a value.
const PIECE_BYTES: usize = 1 << 20;

type Name = Vec<u8>;
type Attempt = (u32, Transfer);

/// An order that has taken effect.
#[derive(Clone)]
pub(crate) struct Applied {
    pub transfer: Transfer,
    pub position: Position,
    pub date: Timestamp,
}

impl Applied {
    pub fn is_of(&self, order: &Order) -> Result<bool, OutboxError> {
        Ok(Outbox::is_repeat(&self.transfer, &order.unsigned()?))
    }
}

pub(crate) struct Orders {
    store: Store,
    filing: Grouped<(Name, Attempt), Option<Attempt>>,
    finding: Grouped<Name, Option<Applied>>,
    noting: Grouped<Option<(Name, Applied)>, ()>,
}

impl Orders {
    pub fn new(store: Store) -> Self {
        let [filer, finder, noter] = [(); 3].map(|()| store.clone());
        Self {
            store,
            filing: Grouped::new(move |orders| file(filer.clone(), orders)),
            finding: Grouped::new(move |names| find_applied(finder.clone(), names)),
            noting: Grouped::new(move |rows| note_applied(noter.clone(), rows)),
        }
    }

    pub async fn applied(
        &self,
        wallet: WalletId,
        reference: Reference,
    ) -> Result<Option<Applied>, OutboxError> {
        self.finding.ask(name(wallet, reference)).await
    }

    pub async fn all_applied(
        &self,
        all: impl Iterator<Item = (WalletId, Reference)>,
    ) -> Result<Vec<Option<Applied>>, OutboxError> {
        find_applied(self.store.clone(), all.map(|it| name(it.0, it.1)).collect())
            .await
            .map_err(failure)
    }

    /// It does not wait for the disk: a note that is lost costs only a question to the validators.
    pub async fn note(&self, wallet: WalletId, applied: Applied) {
        drop(self.noting.post(Some((name(wallet, applied.transfer.reference()), applied))).await);
    }

    /// Waits for all earlier notes.
    pub async fn flush(&self) -> Result<(), OutboxError> {
        self.noting.ask(None).await
    }

    pub async fn latest(
        &self,
        wallet: WalletId,
        reference: Reference,
    ) -> Result<Option<Transfer>, OutboxError> {
        let select =
            query("SELECT transfer FROM orders WHERE name = $1 ORDER BY attempt DESC LIMIT 1");
        let row = select.bind(name(wallet, reference)).fetch_optional(&self.store.readers).await;
        row.and_then(|it| it.as_ref().map(transfer_in).transpose()).map_err(failure)
    }

    async fn write_debits(
        &self,
        wallet: WalletId,
        text: String,
        replaces: bool,
    ) -> sqlx::Result<()> {
        let mut change = self.store.writers.begin().await?;
        if replaces {
            let delete = query("DELETE FROM debits WHERE wallet = $1");
            delete.bind(wallet.to_string()).execute(&mut *change).await?;
        }
        for piece in text.as_bytes().chunks(PIECE_BYTES) {
            let insert =
                || {
                    query(
                "INSERT INTO debits SELECT $1, COALESCE(MAX(number), 0) + 1, $2 FROM debits \
                 WHERE wallet = $1 ON CONFLICT DO NOTHING",
            ).bind(wallet.to_string()).bind(piece.to_vec())
                };
            // Another copy may have taken the number.
            while insert().execute(&mut *change).await?.rows_affected() == 0 {}
        }
        change.commit().await
    }
}

#[async_trait]
impl OutboxStorage for Orders {
    async fn file(
        &self,
        wallet: WalletId,
        attempt: u32,
        order: &Transfer,
    ) -> Result<Option<Attempt>, OutboxError> {
        self.filing.ask((name(wallet, order.reference()), (attempt, order.clone()))).await
    }

    async fn debits(&self, wallet: WalletId) -> Result<Vec<u8>, OutboxError> {
        let select = query_scalar("SELECT piece FROM debits WHERE wallet = $1 ORDER BY number");
        let pieces = select.bind(wallet.to_string()).fetch_all(&self.store.readers).await;
        pieces.map(|it: Vec<Vec<u8>>| it.concat()).map_err(failure)
    }

    async fn append_debits(&self, wallet: WalletId, text: String) -> Result<(), OutboxError> {
        self.write_debits(wallet, text, false).await.map_err(failure)
    }

    async fn replace_debits(&self, wallet: WalletId, text: String) -> Result<(), OutboxError> {
        self.write_debits(wallet, text, true).await.map_err(failure)
    }
}

async fn file(store: Store, orders: Vec<(Name, Attempt)>) -> sqlx::Result<Vec<Option<Attempt>>> {
    // In one order for all copies, or two could wait for each other. Of equals, the first stays.
    let mut rows = orders.clone();
    rows.sort_by(|a, b| (&a.0, a.1.0).cmp(&(&b.0, b.1.0)));
    rows.dedup_by(|a, b| (&a.0, a.1.0) == (&b.0, b.1.0));
    let mut change = store.writers.begin().await?;
    let insert = "INSERT INTO orders VALUES ROWS ON CONFLICT DO NOTHING RETURNING name, attempt";
    let mut new = HashSet::<(Name, i64)>::new();
    let inserted = for_rows(&mut change, insert, &rows, 3, |to, (name, (attempt, order))| {
        to.bind(name.clone()).bind(i64::from(*attempt)).bind(order.bytes().to_vec())
    });
    for row in inserted.await? {
        new.insert((row.try_get(0)?, row.try_get(1)?));
    }
    let repeat = |(name, (attempt, _)): (Name, Attempt)| {
        let key = (name, attempt.into());
        (!new.remove(&key)).then_some(key.0)
    };
    let repeats: Vec<_> = orders.into_iter().map(repeat).collect();
    let names: Vec<_> = repeats.iter().flatten().cloned().collect();
    let select = "SELECT name, attempt, transfer FROM orders WHERE name IN (ROWS) ORDER BY attempt";
    let mut latest = HashMap::<Name, Attempt>::new();
    for row in for_rows(&mut change, select, &names, 1, |to, name| to.bind(name.clone())).await? {
        latest.insert(row.try_get(0)?, (row.try_get::<i64, _>(1)? as u32, transfer_in(&row)?));
    }
    change.commit().await?;
    let held = |name| latest.get(&name).cloned().ok_or(sqlx::Error::RowNotFound);
    repeats.into_iter().map(|repeat| repeat.map(held).transpose()).collect()
}

async fn find_applied(store: Store, names: Vec<Name>) -> sqlx::Result<Vec<Option<Applied>>> {
    let (mut reader, mut found) = (store.readers.acquire().await?, HashMap::<Name, _>::new());
    let select = "SELECT name, transfer, position, date_us FROM applied WHERE name IN (ROWS)";
    for row in for_rows(&mut reader, select, &names, 1, |to, name| to.bind(name.clone())).await? {
        let number = |column: usize| row.try_get(column).map(i64::cast_unsigned);
        let (position, date) = (Position(number(2)?), Timestamp(number(3)?));
        found.insert(row.try_get(0)?, Applied { transfer: transfer_in(&row)?, position, date });
    }
    Ok(names.iter().map(|name| found.get(name).cloned()).collect())
}

async fn note_applied(store: Store, notes: Vec<Option<(Name, Applied)>>) -> sqlx::Result<Vec<()>> {
    let answers = vec![(); notes.len()];
    let mut rows: Vec<_> = notes.into_iter().flatten().collect();
    rows.sort_by(|a, b| a.0.cmp(&b.0));
    let mut change = store.writers.begin().await?;
    let insert = "INSERT INTO applied VALUES ROWS ON CONFLICT DO NOTHING";
    let inserted = for_rows(&mut change, insert, &rows, 4, |to, (name, it)| {
        let to = to.bind(name.clone()).bind(it.transfer.bytes().to_vec());
        to.bind(it.position.0.cast_signed()).bind(it.date.0.cast_signed())
    });
    inserted.await?;
    change.commit().await.map(|()| answers)
}

fn name(wallet: WalletId, reference: Reference) -> Name {
    [&reference.0[..], &wallet.0].concat()
}

fn transfer_in(row: &AnyRow) -> sqlx::Result<Transfer> {
    Transfer::parse(row.try_get::<Vec<u8>, _>("transfer")?.into()).map_err(sqlx::Error::decode)
}

fn failure(error: sqlx::Error) -> OutboxError {
    OutboxError::Database(error.to_string())
}
