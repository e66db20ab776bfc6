//! What the wallets' statements say has been paid. It stays in the database, however much it is.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use sqlx::{AnyConnection, Row, query, query_as, query_scalar};
use tidewater_client::{Cursor, Cursors, DebitReading, Outbox, Stretch};
use tidewater_protocol::{
    DebitCount, Digest, Height, Outcome, Reference, Timestamp, Transfer, TransferId, WalletId,
    codec,
};

use crate::Store;
use crate::database::{InTime, bytes_in, for_rows};
use crate::payment::gateway_code;

pub(crate) type Found = (Option<TransferId>, Cursors);

/// Of the debits under one reference, the highest counts. The column `claims` has these numbers.
#[derive(Clone, Copy)]
pub(crate) enum Rank {
    Veto = -1,
    /// No outbox has made it, so it may be a fee.
    Plain = 0,
    Rejection = 1,
    Payment = 2,
}

impl Rank {
    pub fn of_unpaid(transfer: &Transfer, outcome: Outcome) -> Option<Self> {
        let is_unpaid = outcome != Outcome::Applied || gateway_code(transfer).is_some();
        is_unpaid.then(|| if Outbox::is_veto(transfer) { Self::Veto } else { Self::Rejection })
    }

    fn of_paid(id: TransferId) -> Self {
        if id.deadline().payer_count().is_some() { Self::Payment } else { Self::Plain }
    }
}

pub(crate) async fn cursors(reader: &mut AnyConnection, wallet: WalletId) -> sqlx::Result<Cursors> {
    let select =
        query_as("SELECT currency, height, debit_count, entry FROM cursors WHERE wallet = $1");
    let rows = select.bind(wallet.to_string()).fetch_all(reader).in_time().await?;
    let cursor = |(currency, height, count, entry): (String, i64, i64, Option<Vec<u8>>)| {
        let (height, count) = (Height(height.cast_unsigned()), count.cast_unsigned());
        // A cursor that names no block vouches for nothing.
        let entry = entry.map_or(Ok((Timestamp(0), Timestamp::NEVER)), |it| codec::decode(&it));
        let (timestamp, since) = entry.map_err(sqlx::Error::decode)?;
        Ok((
            currency.parse().map_err(sqlx::Error::decode)?,
            Cursor { height, timestamp, count, since },
        ))
    };
    rows.into_iter().map(cursor).collect()
}

/// How many debits these wallets have in all.
pub(crate) async fn count(store: &Store, wallets: &BTreeSet<WalletId>) -> sqlx::Result<u64> {
    let select = query_as("SELECT wallet, debit_count FROM cursors WHERE debit_count > 0");
    let rows: Vec<(String, i64)> = select.fetch_all(&store.readers).in_time().await?;
    let theirs = rows.iter().filter(|it| it.0.parse().is_ok_and(|it| wallets.contains(&it)));
    Ok(theirs.map(|it| it.1.cast_unsigned()).sum())
}

/// The cursors are read first, so they promise no more than the rest holds. The transaction keeps a
/// restore from coming between the two.
pub(crate) async fn find(
    store: Store,
    all: Vec<(WalletId, Reference)>,
) -> sqlx::Result<Vec<Found>> {
    let (mut reader, mut stored) = (store.readers.begin().in_time().await?, HashMap::new());
    for &(wallet, _) in &all {
        if let Entry::Vacant(place) = stored.entry(wallet) {
            place.insert(cursors(&mut reader, wallet).await?);
        }
    }
    let paid = paid_among(&mut reader, &Vec::from_iter(all.iter().map(|it| it.1))).await?;
    reader.commit().in_time().await?;
    Ok(all.iter().map(|(wallet, it)| (paid.get(it).copied(), stored[wallet].clone())).collect())
}

/// The same for the set of wallets with this name. Its cursor is a time.
pub(crate) async fn find_surveyed(
    store: Store,
    name: Digest,
    all: Vec<Reference>,
) -> sqlx::Result<Vec<(Option<TransferId>, Option<Timestamp>)>> {
    let mut reader = store.readers.begin().in_time().await?;
    let select =
        query_scalar("SELECT height FROM cursors WHERE wallet = $1").bind(name.to_string());
    let through =
        select.fetch_optional(&mut *reader).in_time().await?.map(i64::cast_unsigned).map(Timestamp);
    let paid = paid_among(&mut reader, &all).await?;
    reader.commit().in_time().await?;
    Ok(all.iter().map(|it| (paid.get(it).copied(), through)).collect())
}

async fn paid_among(
    reader: &mut AnyConnection,
    all: &[Reference],
) -> sqlx::Result<HashMap<Reference, TransferId>> {
    let select =
        "SELECT reference, id FROM other_debits WHERE reference IN (ROWS) GROUP BY reference";
    let rows = for_rows(reader, select, all, 1, |to, it| to.bind(it.0.to_vec())).await?;
    rows.iter().map(|it| Ok((Reference(bytes_in(it, 0)?), TransferId(bytes_in(it, 1)?)))).collect()
}

/// For each reference, the first debit that no outbox has made, and whether there are more.
pub(crate) async fn find_plain(
    store: Store,
    all: Vec<Reference>,
) -> sqlx::Result<Vec<Option<(TransferId, bool)>>> {
    let select = "SELECT reference, plain_id, has_more_plain FROM other_debits \
        WHERE reference IN (ROWS) AND plain_id IS NOT NULL GROUP BY reference";
    let (mut reader, mut found) = (store.readers.acquire().await?, HashMap::new());
    for row in for_rows(&mut reader, select, &all, 1, |to, it| to.bind(it.0.to_vec())).await? {
        let plain = (TransferId(bytes_in(&row, 1)?), row.try_get::<i64, _>(2)? > 0);
        found.insert(Reference(bytes_in(&row, 0)?), plain);
    }
    Ok(all.iter().map(|it| found.get(it).copied()).collect())
}

/// Moves the cursor of a set of wallets, unless the database has lost some of what was read. Says whether it did.
pub(crate) async fn note_survey(
    store: &Store,
    name: Digest,
    through: Timestamp,
    readings: &[Arc<DebitReading>],
) -> sqlx::Result<bool> {
    let mut change = store.begin_unsynced().await?;
    let insert = query(
        "INSERT INTO cursors VALUES ($1, '', $2, 0, NULL) ON CONFLICT (wallet, currency) \
         DO UPDATE SET height = $2 WHERE cursors.height < $2",
    );
    insert
        .bind(name.to_string())
        .bind(through.0.cast_signed())
        .execute(&mut *change)
        .in_time()
        .await?;
    let select = query_as("SELECT wallet || currency, debit_count FROM cursors");
    let stored = HashMap::<String, i64>::from_iter(select.fetch_all(&mut *change).in_time().await?);
    let is_stored = |DebitCount(it): &DebitCount| {
        let count = stored.get(&format!("{}{}", it.wallet, it.currency)).unwrap_or(&0);
        it.count <= count.cast_unsigned()
    };
    match readings.iter().all(|it| it.counts.iter().all(is_stored)) {
        true => change.commit().in_time().await.map(|()| true),
        false => change.rollback().in_time().await.map(|()| false),
    }
}

/// Drops all that was learned from the ledger. The rows do not say whose debits they are.
pub(crate) async fn forget_all(store: &Store) -> sqlx::Result<()> {
    let mut change = store.begin_unsynced().await?;
    for delete in [
        "DELETE FROM cursors",
        "DELETE FROM other_debits",
        "DELETE FROM applied",
        "DELETE FROM orders WHERE attempt < 0",
    ] {
        query(delete).execute(&mut *change).await?;
    }
    change.commit().in_time().await
}

pub(crate) async fn add(
    store: &Store,
    wallet: WalletId,
    stretch: Stretch,
    unpaid: impl Fn(TransferId) -> Option<Rank>,
) -> sqlx::Result<()> {
    let rank = |id| unpaid(id).unwrap_or(Rank::of_paid(id)) as i64;
    let mut change = store.begin_unsynced().await?;
    let put = |text: &'static str, Cursor { height, timestamp, count, since }| {
        let account = query(text).bind(wallet.to_string()).bind(stretch.currency.to_string());
        account
            .bind(height.0.cast_signed())
            .bind(count.cast_signed())
            .bind(codec::encode(&(timestamp, since)))
    };
    let lock = "INSERT INTO cursors VALUES ($1, $2, $3, $4, $5) ON CONFLICT (wallet, currency) \
        DO UPDATE SET height = cursors.height";
    put(lock, Cursor::default()).execute(&mut *change).in_time().await?;
    if !stretch.continues(cursors(&mut change, wallet).await?[&stretch.currency]) {
        return change.rollback().in_time().await;
    }
    let update = "UPDATE cursors SET height = $3, debit_count = $4, entry = $5 WHERE wallet = $1 AND currency = $2";
    put(update, stretch.end).execute(&mut *change).in_time().await?;
    let mut debits = Vec::from_iter(stretch.debits.iter().map(|&(reference, id)| {
        let rank = rank(id);
        (reference, id, rank, (rank == Rank::Plain as i64).then_some(id), false)
    }));
    // In one order for all copies, or two could wait for each other.
    debits.sort_by_key(|it| (it.0.0, -it.2));
    debits.dedup_by(|lower, kept| {
        if lower.0 == kept.0 {
            kept.4 |= kept.3.and(lower.3).is_some();
            kept.3 = kept.3.or(lower.3);
        }
        lower.0 == kept.0
    });
    let insert = "INSERT INTO other_debits AS kept VALUES ROWS ON CONFLICT (reference) DO UPDATE SET \
        id = CASE WHEN excluded.claims > kept.claims THEN excluded.id ELSE kept.id END, \
        claims = CASE WHEN excluded.claims > kept.claims THEN excluded.claims ELSE kept.claims END, \
        plain_id = COALESCE(kept.plain_id, excluded.plain_id), \
        has_more_plain = CASE WHEN kept.plain_id <> excluded.plain_id THEN 1 \
            ELSE kept.has_more_plain | excluded.has_more_plain END \
        WHERE excluded.claims > kept.claims OR (kept.has_more_plain = 0 AND excluded.plain_id IS NOT NULL)";
    for_rows(
        &mut change,
        insert,
        &debits,
        5,
        |to, &(reference, id, rank, plain_id, has_more_plain)| {
            let to = to.bind(reference.0.to_vec()).bind(id.0.to_vec()).bind(rank);
            to.bind(plain_id.map(|it| it.0.to_vec())).bind(i64::from(has_more_plain))
        },
    )
    .await?;
    change.commit().in_time().await
}
