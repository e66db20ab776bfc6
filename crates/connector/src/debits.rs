//! What the wallets' statements say has been paid. It stays in the database, however much it is.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use sqlx::{AnyConnection, Row, query, query_as};
use tidewater_client::{Checkpoint, Cursors, Stretch};
use tidewater_protocol::{Height, Reference, TransferId, WalletId};

use crate::Store;
use crate::database::for_rows;

pub(crate) type Found = (Option<TransferId>, Cursors);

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
    let select =
        "SELECT reference, id FROM other_debits WHERE reference IN (ROWS) GROUP BY reference";
    let mut paid = HashMap::<Vec<u8>, _>::new();
    for row in for_rows(&mut reader, select, &all, 1, |to, it| to.bind(it.1.0.to_vec())).await? {
        let id = row.try_get::<&[u8], _>(1)?.try_into().map_err(sqlx::Error::decode)?;
        paid.insert(row.try_get(0)?, TransferId(id));
    }
    Ok(all
        .iter()
        .map(|(wallet, it)| (paid.get(&it.0[..]).copied(), stored[wallet].clone()))
        .collect())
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
    // In one order for all copies, or two could wait for each other.
    debits.sort_by_key(|it| it.0.0);
    let insert = "INSERT INTO other_debits SELECT * FROM (VALUES ROWS) AS debits \
        WHERE NOT EXISTS (SELECT 1 FROM orders JOIN applied USING (id) WHERE reference = column1) \
        ON CONFLICT (reference) DO NOTHING";
    for_rows(&mut change, insert, &debits, 2, |to, it| {
        to.bind(it.0.0.to_vec()).bind(it.1.0.to_vec())
    })
    .await?;
    change.commit().await
}
