//! Hands the answers that an earlier release has kept in a database to the outbox, which has the books keep
//! those that they lack. Nothing writes those tables any more, so it may be killed and repeated.

use std::fs;
use std::path::Path;
use std::time::Instant;

use futures_util::{StreamExt, TryStreamExt, stream};
use sqlx::{Row, query, query_scalar};
use tidewater_client::{Client, EarlierOrder, Outbox, OutboxError, ReadError, Search};
use tidewater_protocol::{Digest, Reference, Transfer, TransferId, WalletId};

use crate::database::{InTime, bytes_in};
use crate::payer::MAX_SOUGHT;
use crate::{Payer, Store};

/// The most transfers that are asked for by their ids at once.
const MAX_LOOKUPS: usize = 64;

/// Why the books may still lack an answer.
#[derive(Debug, thiserror::Error)]
pub enum CarryError {
    /// The database is out of reach, or damaged.
    #[error("the database has failed: {0}")]
    Database(#[from] sqlx::Error),
    /// The books are out of reach.
    #[error(transparent)]
    Outbox(#[from] OutboxError),
}

impl From<ReadError> for CarryError {
    fn from(error: ReadError) -> Self {
        Self::Outbox(error.into())
    }
}

/// Into which book a database is carried over.
pub struct CarryOver<'a> {
    /// Its way to the validators, with a key of `wallet` that [reads](Client::read_with).
    pub client: &'a Client,
    /// It tells the answers.
    pub outbox: &'a Outbox,
    /// The outbox's folder, which remembers that this has been done.
    pub folder: &'a Path,
    /// Whose book gets the keys.
    pub wallet: WalletId,
    /// The books of all its group. Without a group it gets only the keys of its own orders.
    pub group: Option<Vec<WalletId>>,
}

impl Payer {
    pub(crate) async fn carry_over(&self, store: &Store) -> Result<(), CarryError> {
        let Self { client, outbox, folder, .. } = self;
        for wallet in self.keepers() {
            let group = self.group.is_some().then(|| self.books(wallet));
            CarryOver { client, outbox, folder, wallet, group }.run(store).await?;
        }
        Ok(())
    }
}

impl CarryOver<'_> {
    /// It does nothing the second time.
    pub async fn run(&self, store: &Store) -> Result<(), CarryError> {
        let Some(name) = store.name_of_answers().await? else { return Ok(()) };
        let scope = if self.group.is_some() { "group" } else { "own" };
        let mark = self.folder.join(format!("books/{name:.16}-{}.{scope}", self.wallet));
        if mark.exists() {
            return Ok(());
        }
        // Once the book is open, no order of an earlier release can take effect.
        self.outbox.ready(&[self.wallet]).await?;
        let (mut is_complete, mut last) = (true, None);
        while self.group.is_some()
            && let debits = store.earlier_debits(last).await?
            && let Some(&(end, _)) = debits.last()
        {
            is_complete &= self.carry_debits(debits).await?;
            last = Some(end);
        }
        let mut last = None;
        while let mut orders = store.earlier_orders(last).await?
            && let Some(end) = orders.last()
        {
            last = Some(end.order.reference());
            let is_own = |it: &Transfer| it.signers().any(|it| it.wallet == self.wallet);
            orders.retain(|it| self.group.is_some() || is_own(&it.order));
            let keys = Vec::from_iter(orders.iter().map(|it| it.order.reference()));
            let in_others = self.in_other_books(&keys).await?.into_iter().flatten();
            is_complete &= self.outbox.carry(self.wallet, in_others.collect()).await?;
            is_complete &= self.outbox.carry_over(self.wallet, orders).await?;
        }
        if is_complete {
            // Without the mark, the next start only does this again.
            _ = fs::write(mark, "");
        }
        Ok(())
    }

    /// Their wallets may have left the connector. One that an accepted loss has undone is to be paid anew.
    async fn carry_debits(&self, debits: Vec<(Reference, TransferId)>) -> Result<bool, CarryError> {
        let lacking = self.lacking(debits).await?;
        let keys = Vec::from_iter(lacking.iter().map(|it| it.0));
        let answer = |(debit, found): ((Reference, TransferId), Option<_>)| async move {
            match found {
                Some(it) => Ok(Some(it)),
                None => self.client.find_transfer(debit.1).await.map(|it| it.ok().map(|_| debit)),
            }
        };
        let found = lacking.into_iter().zip(self.in_other_books(&keys).await?);
        let answers: Vec<_> =
            stream::iter(found).map(answer).buffered(MAX_LOOKUPS).try_collect().await?;
        Ok(self.outbox.carry(self.wallet, answers.into_iter().flatten().collect()).await?)
    }

    async fn lacking(
        &self,
        debits: Vec<(Reference, TransferId)>,
    ) -> Result<Vec<(Reference, TransferId)>, ReadError> {
        let (book, mut lacking) = (self.outbox.book(self.wallet), Vec::new());
        for debit in debits {
            if let Search::Free(_) = book.search(debit.0).await? {
                lacking.push(debit);
            }
        }
        Ok(lacking)
    }

    /// For each key that the wallet's book lacks, its answer in the rest of the group. Those are read in bulk.
    async fn in_other_books(
        &self,
        keys: &[Reference],
    ) -> Result<Vec<Option<(Reference, TransferId)>>, OutboxError> {
        let (book, now) = (&self.outbox.book(self.wallet), Instant::now());
        let find = |key| async move {
            let Some(books) = &self.group else { return Ok(None) };
            if let Search::Used(_) = book.search(key).await? {
                return Ok(None);
            }
            Ok(self.outbox.find_since(books, key, now).await?.map(|it| (key, it.id())))
        };
        stream::iter(keys.to_vec()).map(find).buffered(MAX_SOUGHT).try_collect().await
    }
}

impl Store {
    /// What tells them from those of any other database, if there are any.
    async fn name_of_answers(&self) -> sqlx::Result<Option<String>> {
        let select = query_scalar::<_, String>(
            "SELECT secret FROM feed WHERE EXISTS (SELECT id FROM orders GROUP BY reference, attempt) \
            OR EXISTS (SELECT id FROM other_debits GROUP BY reference)",
        );
        let secret = select.fetch_optional(&self.readers).in_time().await?;
        Ok(secret.map(|it| Digest::sha256(it.as_bytes()).to_string()))
    }

    async fn earlier_debits(
        &self,
        after: Option<Reference>,
    ) -> sqlx::Result<Vec<(Reference, TransferId)>> {
        let select = query(
            "SELECT reference, id FROM other_debits WHERE reference > $1 \
            GROUP BY reference ORDER BY reference LIMIT $2",
        );
        let select = select.bind(bytes_of(after)).bind(MAX_SOUGHT as i64);
        let debit = |it| Ok((Reference(bytes_in(&it, 0)?), TransferId(bytes_in(&it, 1)?)));
        select.try_map(debit).fetch_all(&self.readers).in_time().await
    }

    /// The latest attempt at each key.
    async fn earlier_orders(&self, after: Option<Reference>) -> sqlx::Result<Vec<EarlierOrder>> {
        let select = query(
            "SELECT transfer, attempt, format FROM orders AS it WHERE reference > $1 \
            AND attempt = (SELECT max(attempt) FROM orders WHERE reference = it.reference) \
            GROUP BY reference, attempt ORDER BY reference LIMIT $2",
        );
        let select = select.bind(bytes_of(after)).bind(MAX_SOUGHT as i64).try_map(|row| {
            let order = Transfer::parse(row.try_get::<Vec<u8>, _>(0)?.into());
            let (attempt, format): (i64, Option<i64>) = (row.try_get(1)?, row.try_get(2)?);
            let order = order.map_err(sqlx::Error::decode)?;
            Ok(EarlierOrder::new(order, attempt.max(0) as u32, format.is_none()))
        });
        select.fetch_all(&self.readers).in_time().await
    }
}

/// Without a key, what comes before all.
fn bytes_of(key: Option<Reference>) -> Vec<u8> {
    key.map_or_else(Vec::new, |it| it.0.into())
}
