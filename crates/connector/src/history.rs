//! All that a wallet has paid, whichever outbox has paid it.

use std::ops::RangeInclusive;

use futures_util::{StreamExt, TryStreamExt, stream};
use sqlx::{Row, query};
use tidewater_client::OutboxError;
use tidewater_protocol::{Outcome, Reference, Timestamp, Transfer, TransferId, WalletId};

use crate::Payer;
use crate::database::bytes_in;
use crate::orders::failure;

/// A reference on the wallet's statement.
#[derive(Clone, Copy)]
pub struct Debit {
    /// It holds its text only if that is short.
    pub reference: Reference,
    /// Its transfer.
    pub id: TransferId,
    /// Whether this outbox has made it.
    pub is_own: bool,
}

impl Payer {
    /// The debits with these references, in a database of one wallet. With them comes the ledger's time
    /// up to which there is no other.
    pub async fn debits(
        &self,
        wallet: WalletId,
        among: RangeInclusive<Reference>,
    ) -> Result<(Vec<Debit>, Timestamp), OutboxError> {
        let through = self.outbox.read_debits(wallet).await?.through;
        let select = query(
            "SELECT reference, id, (SELECT count(*) FROM orders \
                WHERE reference = debits.reference AND id = debits.id AND attempt >= 0) \
             FROM other_debits AS debits WHERE reference BETWEEN $1 AND $2",
        );
        let select = select.bind(among.start().0.to_vec()).bind(among.end().0.to_vec());
        let debits = select.try_map(|row| {
            let (reference, id) = (Reference(bytes_in(&row, 0)?), TransferId(bytes_in(&row, 1)?));
            Ok(Debit { reference, id, is_own: row.try_get::<i64, _>(2)? > 0 })
        });
        Ok((debits.fetch_all(&self.orders.store.readers).await.map_err(failure)?, through))
    }

    /// Their transfers and outcomes, in the order of the log.
    pub async fn transfers(
        &self,
        debits: &[Debit],
    ) -> Result<Vec<(Transfer, Outcome)>, OutboxError> {
        let find = async |it: &Debit| self.debit(it.reference, it.id).await;
        let found = stream::iter(debits).map(&find).buffer_unordered(Self::MAX_LOOKUPS);
        let mut all: Vec<_> = found.try_collect().await?;
        all.sort_by_key(|it| it.position);
        Ok(all.into_iter().map(|it| (it.transfer, it.outcome)).collect())
    }
}
