//! The books of a group's wallets, in which an order from another of them claims nothing.
//!
//! The ledger does not check those for what a copy lacks. So they are read after the call has begun, in
//! one survey, and show every key that a program outside the group had paid by then.

use std::time::{Duration, Instant};

use tidewater_client::{Book, Client, KeyFilter, Outbox, OutboxError, ReadError, Survey};
use tidewater_protocol::{Reference, WalletId};
use tokio::sync::Mutex;

/// A long call reads them again after so long, before each copy would catch up by itself.
const MAX_AGE: Duration = Duration::from_secs(2);

pub(crate) struct OtherBooks {
    wallets: Vec<WalletId>,
    books: Vec<Book>,
    survey: Survey,
    keys: KeyFilter,
    /// When the last reading of them all began, and how it ended. The calls that wait share the next.
    reading: Mutex<Option<(Instant, Result<(), ReadError>)>>,
}

impl OtherBooks {
    pub fn new(client: &Client, outbox: &Outbox, wallets: Vec<WalletId>) -> Self {
        let books = wallets.iter().map(|&it| outbox.book(it)).collect();
        let (survey, keys) = (client.survey(&wallets), KeyFilter::default());
        Self { books, survey, keys, wallets, reading: None.into() }
    }

    pub fn wallets(&self) -> impl Iterator<Item = WalletId> {
        self.wallets.iter().copied()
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
        if !self.keys.may_have(key) {
            return Ok(Vec::new());
        }
        let (now, books) = (Instant::now(), self.wallets().zip(&self.books));
        Ok(books.filter(|it| it.0 != payer && !it.1.lacks(key, now)).map(|it| it.0).collect())
    }

    async fn read_after(&self, moment: Instant) -> Result<(), ReadError> {
        let moment = Instant::now().checked_sub(MAX_AGE).map_or(moment, |it| it.max(moment));
        let mut reading = self.reading.lock().await;
        // A long reading is out of date when it ends, but makes the next one quick.
        for _ in 0..2 {
            let is_due = |it: &(Instant, Result<_, _>)| {
                it.0 < moment || (it.1.is_ok() && it.0.elapsed() > 2 * MAX_AGE)
            };
            if reading.as_ref().is_none_or(is_due) {
                let began = Instant::now();
                let ending = Book::catch_up_all(&self.books, &self.survey).await;
                self.keys.fill(&self.books).await;
                *reading = Some((began, ending));
            }
        }
        reading.as_ref().expect("there has been one").1.clone()
    }
}
