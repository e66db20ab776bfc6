//! Hands the answers that an earlier release has kept in a database to the outbox, which has the books keep
//! those that they lack. Nothing writes those tables any more, so it may be killed and repeated.

use std::fs;
use std::path::Path;
use std::time::Instant;

use futures_util::{StreamExt, TryStreamExt, stream};
use sqlx::any::AnyRow;
use sqlx::{Row, query, query_scalar};
use tidewater_client::{
    Client, EarlierOrder, Final, Outbox, OutboxError, ReadError, Search, SubmitError, Used,
};
use tidewater_protocol::{Digest, Reference, Transfer, TransferId, WalletId};

use crate::database::{InTime, bytes_in};
use crate::payer::{MAX_SOUGHT, has_taken_effect};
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
        self.outbox.ready(&[self.wallet]).await?;
        // Of a key's answers the first counts: a payment, or else its rejection, or else the veto for that.
        let (mut is_complete, mut vetoes, mut last) = (true, Vec::new(), None);
        while self.group.is_some()
            && let debits = store.earlier_debits(last).await?
            && let Some(&(end, _)) = debits.last()
        {
            let is_veto = |it: &Used| matches!(it, Used::Settled(sent, _) if Outbox::is_veto(sent));
            let (new, others): (Vec<_>, _) =
                self.among_debits(debits).await?.into_iter().partition(|it| is_veto(&it.1));
            is_complete &= self.carry(others).await?;
            vetoes.extend(new);
            last = Some(end);
        }
        last = None;
        while let orders = store.earlier_orders(last).await?
            && let Some(end) = orders.last()
        {
            last = Some(end.order.reference());
            is_complete &= self.carry_orders(orders).await?;
        }
        if self.carry(vetoes).await? && is_complete {
            // Without the mark, the next start only does this again.
            _ = fs::write(mark, "");
        }
        Ok(())
    }

    async fn carry(&self, answers: Vec<(Reference, Used)>) -> Result<bool, OutboxError> {
        self.outbox.carry(self.wallet, answers.iter().map(|it| (it.0, it.1.id())).collect()).await
    }

    async fn carry_orders(&self, mut orders: Vec<EarlierOrder>) -> Result<bool, OutboxError> {
        if self.group.is_none() {
            orders.retain(|it| it.belongs_to(self.wallet));
            return self.outbox.carry_over(self.wallet, orders).await;
        }
        // No claim in this book would stop another wallet's order that is still under way. Only the
        // ledger's own time shows that one is not, since this machine's clock may be fast.
        let now = self.client.confirm_present().await?;
        let is_open =
            |it: &&EarlierOrder| it.order.deadline() >= now && !it.belongs_to(self.wallet);
        let open = Vec::from_iter(orders.iter().filter(is_open).map(|it| it.order.clone()));
        let outlast = |order: Transfer| async move {
            match self.client.resolve(&order).await {
                Err(SubmitError::Unknown(_)) => Err(ReadError::Unconfirmed),
                _ => Ok(()),
            }
        };
        stream::iter(open).map(outlast).buffered(MAX_LOOKUPS).try_collect::<()>().await?;
        let keys =
            self.lacking(orders.iter().map(|it| (it.order.reference(), ())).collect()).await?;
        let found = self.in_the_group(keys.iter().map(|it| it.0).collect()).await?;
        let paid = keys
            .iter()
            .zip(found)
            .filter_map(|(it, used)| Some((it.0, used.filter(has_taken_effect)?.used().clone())));
        let is_complete = self.carry(paid.collect()).await?;
        Ok(self.outbox.carry_over(self.wallet, orders).await? && is_complete)
    }

    /// Their wallets may have left the connector. One that an accepted loss has undone is to be paid anew.
    async fn among_debits(
        &self,
        debits: Vec<(Reference, TransferId)>,
    ) -> Result<Vec<(Reference, Used)>, OutboxError> {
        let debits = self.lacking(debits).await?;
        let found = self.in_the_group(debits.iter().map(|it| it.0).collect()).await?;
        let answer = |((key, id), found): ((Reference, TransferId), Option<Final>)| async move {
            if found.as_ref().is_some_and(|it| has_taken_effect(it) || it.id() == id) {
                return Ok(found.map(|it| (key, it.used().clone())));
            }
            let logged = self.client.find_transfer(id).await?.ok();
            Ok::<_, ReadError>(logged.map(|it| (key, Used::Settled(it.0, it.1))))
        };
        let answers = stream::iter(debits.into_iter().zip(found)).map(answer).buffered(MAX_LOOKUPS);
        Ok(answers.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Those whose keys the wallet's book lacks.
    async fn lacking<T>(&self, all: Vec<(Reference, T)>) -> Result<Vec<(Reference, T)>, ReadError> {
        let (book, mut lacking) = (self.outbox.book(self.wallet), Vec::new());
        for it in all {
            if let Search::Free(_) = book.search(it.0).await? {
                lacking.push(it);
            }
        }
        Ok(lacking)
    }

    /// A book's records are read in bulk, which is far quicker than a look-up of each transfer.
    async fn in_the_group(&self, keys: Vec<Reference>) -> Result<Vec<Option<Final>>, OutboxError> {
        let (books, now) = (self.group.as_deref().unwrap_or_default(), Instant::now());
        let found = stream::iter(keys).map(|key| self.outbox.find_since(books, key, now));
        found.buffered(MAX_SOUGHT).try_collect().await
    }
}

impl Store {
    /// Whether an earlier release has paid from it.
    pub async fn has_earlier_answers(&self) -> sqlx::Result<bool> {
        Ok(self.name_of_answers().await?.is_some())
    }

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
        let select = select.bind(bytes_of(after)).bind(MAX_SOUGHT as i64).try_map(|row: AnyRow| {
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
