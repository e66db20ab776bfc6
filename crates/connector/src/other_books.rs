//! The books of a group's wallets, in which an order from another of them claims nothing.
//!
//! The ledger does not check those for what a copy lacks. So each is read after the call has begun, and
//! shows every key that a program outside the group had paid by then.

use std::time::Instant;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_client::{Book, Outbox, OutboxError, ReadError};
use tidewater_protocol::{Reference, WalletId};
use tokio::sync::Mutex;

/// The most books that catch up at once.
const MAX_AT_ONCE: usize = 64;

pub(crate) struct OtherBooks {
    books: Vec<(WalletId, Book)>,
    /// When the last reading of them all began, and how it ended. The calls that wait share the next.
    reading: Mutex<Option<(Instant, Result<(), ReadError>)>>,
}

impl OtherBooks {
    pub fn new(outbox: &Outbox, wallets: impl Iterator<Item = WalletId>) -> Self {
        Self { books: wallets.map(|it| (it, outbox.book(it))).collect(), reading: None.into() }
    }

    pub fn wallets(&self) -> impl Iterator<Item = WalletId> {
        self.books.iter().map(|it| it.0)
    }

    /// The wallets, but for the payer, that may have used the key before `moment`.
    pub async fn holders(
        &self,
        payer: WalletId,
        key: Reference,
        moment: Instant,
    ) -> Result<Vec<WalletId>, OutboxError> {
        if self.wallets().all(|it| it == payer) {
            return Ok(Vec::new());
        }
        Box::pin(self.read_after(moment)).await?;
        let now = Instant::now();
        let holders = self.books.iter().filter(|it| it.0 != payer && !it.1.lacks(key, now));
        Ok(holders.map(|it| it.0).collect())
    }

    async fn read_after(&self, moment: Instant) -> Result<(), ReadError> {
        let mut reading = self.reading.lock().await;
        if let Some((_, ending)) = reading.as_ref().filter(|it| it.0 >= moment) {
            return ending.clone();
        }
        let (began, books) =
            (Instant::now(), Vec::from_iter(self.books.iter().map(|it| it.1.clone())));
        let catch_up = |book: Book| async move { book.catch_up().await };
        let ending =
            stream::iter(books).map(catch_up).buffer_unordered(MAX_AT_ONCE).try_collect().await;
        reading.insert((began, ending)).1.clone()
    }
}
