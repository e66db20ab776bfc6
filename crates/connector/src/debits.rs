//! What the wallets' statements say has been paid. It stays in the database, however much it is.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use sqlx::{AnyConnection, Row, query, query_as};
use tidewater_client::{Checkpoint, Cursors, Stretch};
use tidewater_protocol::{Height, Reference, TransferId, WalletId};

use crate::Store;
use crate::database::for_rows;

pub(crate) type Found = (Option<TransferId>, Cursors);

const APPLIED: &str =
    "SELECT reference, id FROM orders JOIN applied USING (id) WHERE reference IN (ROWS)";
const OTHERS: &str =
    "SELECT reference, id FROM other_debits WHERE reference IN (ROWS) GROUP BY reference";

pub(crate) async fn cursors(reader: &mut AnyConnection, wallet: WalletId) -> sqlx::Result<Cursors> {
    let select = query_as("SELECT currency, height, debit_count FROM cursors WHERE wallet = $1");
    let rows = select.bind(wallet.to_string()).fetch_all(reader).await?;
    let cursor = |(currency, height, count): (String, i64, i64)| {
        let (height, count) = (Height(height.cast_unsigned()), count.cast_unsigned());
        Ok((currency.parse().map_err(sqlx::Error::decode)?, Checkpoint { height, count }))
    };
    rows.into_iter().map(cursor).collect()
}

/// The cursors are read first, and on the same connection, so they promise no more than the rest holds.
pub(crate) async fn find(
    store: Store,
    all: Vec<(WalletId, Reference)>,
) -> sqlx::Result<Vec<Found>> {
    let (mut reader, mut stored) = (store.readers.acquire().await?, HashMap::new());
    for &(wallet, _) in &all {
        if let Entry::Vacant(place) = stored.entry(wallet) {
            place.insert(cursors(&mut reader, wallet).await?);
        }
    }
    let references: Vec<_> = all.iter().map(|it| it.1).collect();
    let mut paid = ids(&mut reader, OTHERS, &references).await?;
    paid.extend(ids(&mut reader, APPLIED, &references).await?);
    Ok(all.iter().map(|(wallet, it)| (paid.get(it).copied(), stored[wallet].clone())).collect())
}

pub(crate) async fn add(store: &Store, wallet: WalletId, stretch: Stretch) -> sqlx::Result<()> {
    let Stretch { currency, after, end, mut debits } = stretch;
    let mut change = store.begin_unsynced().await?;
    let of_account =
        |text: &'static str| query(text).bind(wallet.to_string()).bind(currency.to_string());
    of_account(
        "INSERT INTO cursors VALUES ($1, $2, 0, 0) ON CONFLICT (wallet, currency) DO NOTHING",
    )
    .execute(&mut *change)
    .await?;
    let update = of_account(
        "UPDATE cursors SET height = $3, debit_count = $4 \
         WHERE wallet = $1 AND currency = $2 AND height < $3 AND height >= $5",
    );
    let numbers = [end.height.0, end.count, after.0].map(u64::cast_signed);
    let update = numbers.into_iter().fold(update, |to, it| to.bind(it));
    if update.execute(&mut *change).await?.rows_affected() == 0 {
        return change.rollback().await;
    }
    let references: Vec<_> = debits.iter().map(|it| it.0).collect();
    let applied = ids(&mut change, APPLIED, &references).await?;
    debits.retain(|it| !applied.contains_key(&it.0));
    // In one order for all copies, or two could wait for each other.
    debits.sort_by_key(|it| it.0.0);
    let insert = "INSERT INTO other_debits VALUES ROWS ON CONFLICT (reference) DO NOTHING";
    for_rows(&mut change, insert, &debits, 2, |to, it| {
        to.bind(it.0.0.to_vec()).bind(it.1.0.to_vec())
    })
    .await?;
    change.commit().await
}

async fn ids(
    reader: &mut AnyConnection,
    select: &'static str,
    references: &[Reference],
) -> sqlx::Result<HashMap<Reference, TransferId>> {
    let mut found = HashMap::new();
    for row in for_rows(reader, select, references, 1, |to, it| to.bind(it.0.to_vec())).await? {
        let (reference, id): (&[u8], &[u8]) = (row.try_get(0)?, row.try_get(1)?);
        found.insert(
            Reference(reference.try_into().map_err(sqlx::Error::decode)?),
            TransferId(id.try_into().map_err(sqlx::Error::decode)?),
        );
    }
    Ok(found)
}
