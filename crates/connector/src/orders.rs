//! The outbox's tables. The rules by which it pays once are the client's.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, RwLock};

use async_trait::async_trait;
use sqlx::any::AnyRow;
use sqlx::{AnyConnection, Row, query};
use tidewater_client::{
    Client, Cursors, Filed, Outbox, OutboxError, OutboxStorage, Stretch, hold_life,
};
use tidewater_protocol::{
    Leg, Order, Outcome, Position, Receipt, Reference, Timestamp, Transfer, TransferId, WalletId,
};

use crate::database::{InTime, for_rows};
use crate::debits::{self, Found, Rank};
use crate::grouped::Grouped;
use crate::{Payment, Store};

/// The bytes of a reference.
type Name = Vec<u8>;
/// It has a name if the transfer may be missing from `orders`.
type Note = (Applied, Option<Name>);
type Attempt = (u32, Transfer);

/// Marks the orders that are not [early](Filed::is_early).
const FORMAT: i64 = 2;

/// An order that has used up its reference. Only one that has taken effect is stored.
#[derive(Clone)]
pub(crate) struct Applied {
    pub transfer: Transfer,
    pub outcome: Outcome,
    pub position: Position,
    pub date: Timestamp,
    /// If it has paid nobody: a payment under its reference that no outbox has made. That may be a fee.
    pub plain: Option<Box<Applied>>,
    /// Whether others have followed that one. What they have paid is not known.
    pub has_more_plain: bool,
}

impl Applied {
    pub fn new(transfer: Transfer, receipt: &Receipt) -> Self {
        Self {
            transfer,
            outcome: receipt.entry().outcome,
            position: receipt.entry().position,
            date: receipt.results.statement.date(),
            plain: None,
            has_more_plain: false,
        }
    }

    /// What an order with its reference is told.
    pub fn answer(&self, order: &Order) -> Payment {
        if let Some(plain) = self.plain.as_ref().filter(|it| it.pays_a_leg_of(order)) {
            return plain.answer(order);
        }
        if let Some(plain) = self.plain.as_ref().filter(|_| self.has_more_plain) {
            let why = "several transfers have paid under this key without an outbox; \
                see on the statement whether one of them is this payment";
            return Payment::conflict(plain, why);
        }
        let is_repeat = order.unsigned().is_ok_and(|it| Outbox::is_repeat(&self.transfer, &it));
        match is_repeat && hold_life::is_repeat(order, &self.transfer) {
            true => Payment::settled(self),
            false => Payment::conflict(self, OutboxError::ReferenceInUse(self.transfer.id())),
        }
    }

    /// Whether one of the order's payees has got its amount, from whichever wallet.
    fn pays_a_leg_of(&self, order: &Order) -> bool {
        let credit = |it: Leg| (it.to, it.currency, it.amount);
        let wanted = Vec::from_iter(order.action.legs().into_iter().map(credit));
        self.transfer.legs().any(|paid| wanted.contains(&credit(paid)))
    }
}

pub(crate) struct Orders {
    pub store: Store,
    /// Those that share their references: the copy's own, and those to which links lead.
    wallets: RwLock<HashSet<WalletId>>,
    /// The debits that have been seen to pay nobody.
    unpaid: Mutex<HashMap<TransferId, Rank>>,
    filing: Grouped<(Name, Attempt), Option<Filed>>,
    finding: Grouped<Name, Option<Applied>>,
    noting: Grouped<Option<Note>, ()>,
    debits: Grouped<(WalletId, Reference), Found>,
    plain_debits: Grouped<Reference, Option<(TransferId, bool)>>,
}

impl Store {
    /// The outbox that a wallet has in this database.
    pub fn outbox(self, client: Client, wallet: WalletId) -> Outbox {
        Outbox::with_storage(client, Arc::new(Orders::new(self, [wallet].into())))
    }
}

impl Orders {
    pub fn new(store: Store, wallets: HashSet<WalletId>) -> Self {
        let [filer, finder, noter, reader, plain_reader] = [(); 5].map(|()| store.clone());
        Self {
            store,
            wallets: wallets.into(),
            unpaid: Mutex::default(),
            filing: Grouped::new(move |orders| file(filer.clone(), orders)),
            finding: Grouped::new(move |names| find_applied(finder.clone(), names)),
            noting: Grouped::new(move |rows| note_applied(noter.clone(), rows)),
            debits: Grouped::new(move |all| debits::find(reader.clone(), all)),
            plain_debits: Grouped::new(move |all| debits::find_plain(plain_reader.clone(), all)),
        }
    }

    pub fn wallets(&self) -> Vec<WalletId> {
        self.wallets.read().expect("nothing panics with it").iter().copied().collect()
    }

    pub fn has_wallet(&self, wallet: WalletId) -> bool {
        self.wallets.read().expect("nothing panics with it").contains(&wallet)
    }

    pub fn add_wallets(&self, wallets: &[WalletId]) {
        self.wallets.write().expect("nothing panics with it").extend(wallets);
    }

    pub async fn applied(&self, reference: Reference) -> Result<Option<Applied>, OutboxError> {
        self.finding.ask(reference.0.into()).await
    }

    /// The first stored debit under this reference that no outbox has made, and whether there are more.
    pub async fn plain_debit(
        &self,
        reference: Reference,
    ) -> Result<Option<(TransferId, bool)>, OutboxError> {
        self.plain_debits.ask(reference).await
    }

    /// It does not wait for the disk: a note that is lost costs only a question to the validators.
    pub async fn note(&self, applied: Applied, is_filed: bool) {
        let name = (!is_filed).then(|| applied.transfer.reference().0.into());
        if applied.outcome == Outcome::Applied {
            drop(self.noting.post(Some((applied, name))).await);
        }
    }

    /// Waits for all earlier notes.
    pub async fn flush(&self) -> Result<(), OutboxError> {
        self.noting.ask(None).await
    }

    /// Drops all that was learned from the ledger.
    pub async fn forget_all(&self) -> Result<(), OutboxError> {
        self.flush().await?;
        debits::forget_all(&self.store).await.map_err(failure)
    }

    /// The latest order of each reference that is not among the debits.
    pub async fn unlisted(&self) -> Result<HashMap<Reference, Filed>, OutboxError> {
        let select = query(
            "SELECT attempt, transfer, format FROM orders \
             WHERE NOT EXISTS (SELECT 1 FROM other_debits WHERE reference = orders.reference) ORDER BY attempt",
        );
        let all = select.try_map(|it| filed_in(&it)).fetch_all(&self.store.readers).await;
        Ok(all.map_err(failure)?.into_iter().map(|it| (it.order.reference(), it)).collect())
    }

    pub async fn latest(&self, reference: Reference) -> Result<Option<Filed>, OutboxError> {
        let select = query(
            "SELECT attempt, transfer, format FROM orders WHERE reference = $1 ORDER BY attempt DESC LIMIT 1",
        );
        let row =
            select.bind(reference.0.to_vec()).fetch_optional(&self.store.readers).in_time().await;
        row.and_then(|it| it.as_ref().map(filed_in).transpose()).map_err(failure)
    }
}

#[async_trait]
impl OutboxStorage for Orders {
    async fn file(
        &self,
        _: WalletId,
        attempt: u32,
        order: &Transfer,
    ) -> Result<Option<Filed>, OutboxError> {
        self.filing.ask((order.reference().0.into(), (attempt, order.clone()))).await
    }

    async fn latest(
        &self,
        _: WalletId,
        reference: Reference,
    ) -> Result<Option<Filed>, OutboxError> {
        self.latest(reference).await
    }

    async fn early_orders(&self, _: WalletId, _: &str) -> Result<Vec<Transfer>, OutboxError> {
        let select = query(
            "SELECT transfer FROM orders WHERE format IS NULL \
             AND NOT EXISTS (SELECT 1 FROM applied WHERE id = orders.id) \
             AND NOT EXISTS (SELECT 1 FROM other_debits WHERE reference = orders.reference)",
        );
        select.try_map(|it| transfer_in(&it)).fetch_all(&self.store.readers).await.map_err(failure)
    }

    fn note_debit(&self, transfer: &Transfer, outcome: Outcome) {
        if let Some(rank) = Rank::of_unpaid(transfer, outcome) {
            self.unpaid.lock().expect("nothing panics with it").insert(transfer.id(), rank);
        }
    }

    fn share_references(&self, one: WalletId, other: WalletId) -> bool {
        self.has_wallet(one) && self.has_wallet(other)
    }

    async fn cursors(&self, wallet: WalletId) -> Result<Cursors, OutboxError> {
        let mut reader = self.store.readers.acquire().await.map_err(failure)?;
        debits::cursors(&mut reader, wallet).await.map_err(failure)
    }

    async fn debit(&self, wallet: WalletId, reference: Reference) -> Result<Found, OutboxError> {
        self.debits.ask((wallet, reference)).await
    }

    async fn add_debits(
        &self,
        wallet: WalletId,
        stretch: Stretch,
        _: Timestamp,
    ) -> Result<(), OutboxError> {
        let unpaid = |id| self.unpaid.lock().expect("nothing panics with it").get(&id).copied();
        debits::add(&self.store, wallet, stretch, unpaid).await.map_err(failure)
    }

    async fn forget(&self, _: WalletId) -> Result<(), OutboxError> {
        self.forget_all().await
    }
}

/// Gives the names and attempts of those that are new. Of equals, the first is stored.
async fn insert_orders(
    change: &mut AnyConnection,
    mut rows: Vec<(Name, i64, Transfer)>,
) -> sqlx::Result<Vec<AnyRow>> {
    // In one order for all copies, or two could wait for each other.
    rows.sort_by(|a, b| (&a.0, a.1).cmp(&(&b.0, b.1)));
    rows.dedup_by(|a, b| (&a.0, a.1) == (&b.0, b.1));
    let insert = "INSERT INTO orders VALUES ROWS ON CONFLICT (reference, attempt) DO NOTHING RETURNING reference, attempt";
    let inserted = for_rows(change, insert, &rows, 5, |to, (name, attempt, order)| {
        to.bind(name.clone())
            .bind(*attempt)
            .bind(order.id().0.to_vec())
            .bind(order.bytes().to_vec())
            .bind(FORMAT)
    });
    inserted.await
}

async fn file(store: Store, orders: Vec<(Name, Attempt)>) -> sqlx::Result<Vec<Option<Filed>>> {
    let rows = orders.iter().cloned().map(|(name, it)| (name, it.0.into(), it.1)).collect();
    let (mut change, mut new) = (store.begin().await?, HashSet::<(Name, i64)>::new());
    for row in insert_orders(&mut change, rows).await? {
        new.insert((row.try_get(0)?, row.try_get(1)?));
    }
    let repeat = |(name, (attempt, _)): (Name, Attempt)| {
        let key = (name, attempt.into());
        (!new.remove(&key)).then_some(key.0)
    };
    let repeats: Vec<_> = orders.into_iter().map(repeat).collect();
    let names: Vec<_> = repeats.iter().flatten().cloned().collect();
    let select = "SELECT reference, attempt, transfer, format FROM orders WHERE reference IN (ROWS) ORDER BY attempt";
    let mut latest = HashMap::<Name, Filed>::new();
    for row in for_rows(&mut change, select, &names, 1, |to, name| to.bind(name.clone())).await? {
        latest.insert(row.try_get(0)?, filed_in(&row)?);
    }
    change.commit().in_time().await?;
    let held = |name| latest.get(&name).cloned().ok_or(sqlx::Error::RowNotFound);
    repeats.into_iter().map(|repeat| repeat.map(held).transpose()).collect()
}

async fn find_applied(store: Store, names: Vec<Name>) -> sqlx::Result<Vec<Option<Applied>>> {
    let (mut reader, mut found) = (store.readers.acquire().await?, HashMap::<Name, _>::new());
    // No join: while the tables are small, PostgreSQL would plan to begin with all of `applied`.
    let select = "SELECT reference, transfer, (SELECT position FROM applied WHERE id = orders.id), \
        (SELECT date_us FROM applied WHERE id = orders.id) \
        FROM orders WHERE reference IN (ROWS) AND (SELECT 1 FROM applied WHERE id = orders.id) = 1";
    for row in for_rows(&mut reader, select, &names, 1, |to, name| to.bind(name.clone())).await? {
        let number = |column: usize| row.try_get(column).map(i64::cast_unsigned);
        let (position, date) = (Position(number(2)?), Timestamp(number(3)?));
        found.insert(
            row.try_get(0)?,
            Applied {
                transfer: transfer_in(&row)?,
                outcome: Outcome::Applied,
                position,
                date,
                plain: None,
                has_more_plain: false,
            },
        );
    }
    Ok(names.iter().map(|name| found.get(name).cloned()).collect())
}

async fn note_applied(store: Store, notes: Vec<Option<Note>>) -> sqlx::Result<Vec<()>> {
    let answers = vec![(); notes.len()];
    let mut rows: Vec<_> = notes.into_iter().flatten().map(|it| (it.0.transfer.id(), it)).collect();
    rows.sort_by_key(|it| it.0.0);
    let named =
        rows.iter().filter_map(|(_, (it, name))| Some((name.clone()?, -1, it.transfer.clone())));
    let named = named.collect();
    let mut change = store.begin_unsynced().await?;
    insert_orders(&mut change, named).await?;
    let insert = "INSERT INTO applied VALUES ROWS ON CONFLICT (id) DO NOTHING";
    let inserted = for_rows(&mut change, insert, &rows, 3, |to, (id, (it, _))| {
        to.bind(id.0.to_vec()).bind(it.position.0.cast_signed()).bind(it.date.0.cast_signed())
    });
    inserted.await?;
    change.commit().in_time().await.map(|()| answers)
}

fn filed_in(row: &AnyRow) -> sqlx::Result<Filed> {
    let (attempt, format): (i64, Option<i64>) = (row.try_get("attempt")?, row.try_get("format")?);
    Ok(Filed {
        attempt: attempt.max(0) as u32,
        order: transfer_in(row)?,
        is_early: format.is_none(),
    })
}

fn transfer_in(row: &AnyRow) -> sqlx::Result<Transfer> {
    Transfer::parse(row.try_get::<Vec<u8>, _>("transfer")?.into()).map_err(sqlx::Error::decode)
}

pub(crate) fn failure(error: sqlx::Error) -> OutboxError {
    OutboxError::Database(error.to_string())
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::TestNetwork;

    use super::*;

    #[tokio::test]
    async fn the_first_order_of_an_attempt_wins_and_a_repeat_gets_the_latest() {
        let (keys, folder) = (TestNetwork::new(4), tempfile::tempdir().unwrap());
        let url = format!("sqlite:{}/db?mode=rwc", folder.path().display());
        let store = Store::open(&url, keys.committee.network(), Position(0)).await.unwrap();
        let attempt = |number, amount| (number, keys.sign(0, &keys.order(1, amount)));
        let [first, rival, second] = [attempt(0, 1), attempt(0, 2), attempt(1, 3)];
        let file = async |group: &[&Attempt]| {
            file(store.clone(), group.iter().map(|&it| (vec![7], it.clone())).collect())
                .await
                .unwrap()
                .into_iter()
                .map(|filed| filed.map(|it| (it.attempt, it.order)))
                .collect::<Vec<_>>()
        };
        assert_eq!(file(&[&first, &rival]).await, [None, Some(first.clone())]);
        assert_eq!(file(&[&second, &first]).await, [None, Some(second.clone())]);
        assert_eq!(file(&[&second]).await, [Some(second)]);
    }
}
