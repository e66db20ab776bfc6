//! All that an outbox knows of one wallet's keys: its book, and the answers in the folder.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use tidewater_protocol::{BookEntry, Receipt, Reference, Transfer, TransferId, Verified, WalletId};
use tokio::sync::{Mutex, OnceCell};

use super::OutboxError;
use super::carry::Debt;
use super::earlier::{EarlierFiles, EarlierOrder};
use super::told::Told;
use super::used::Used;
use crate::book::blocking;
use crate::reads::earlier_entry;
use crate::{Book, Client, ReadError};

/// The subfolder of all that this release writes.
pub(super) const BOOKS: &str = "books";

pub(super) struct Wallet {
    pub id: WalletId,
    pub book: Book,
    pub told: Told,
    pub files: EarlierFiles,
    /// The file that says that those have been carried over.
    pub carried_mark: PathBuf,
    pub debt: Debt,
    has_files: OnceCell<bool>,
    /// When the catch-up began after which `told` was last read.
    told_at: RwLock<Option<Instant>>,
    /// Calls that wait together share one reading of it.
    told_turn: Mutex<()>,
}

/// What a folder may have for a key.
pub(super) enum Kept {
    Told(TransferId),
    Earlier(EarlierOrder),
}

impl Wallet {
    pub fn new(client: &Client, id: WalletId, folder: &Path, horizon: Option<Duration>) -> Self {
        let network = client.network().committee().network();
        let name = format!("{network}-{id}");
        let stem = folder.join(BOOKS).join(&name);
        // An earlier `pay-file` kept its orders there, where only the book shows them to this outbox.
        let horizon = horizon.filter(|_| !folder.join(name).with_extension("db").exists());
        Self {
            id,
            told: Told::new(stem.with_extension("told")),
            files: EarlierFiles::new(folder, network, id),
            carried_mark: stem.with_extension("carried"),
            book: Book::new(client.clone(), id, stem, horizon),
            debt: Debt::default(),
            has_files: OnceCell::new(),
            told_at: RwLock::default(),
            told_turn: Mutex::default(),
        }
    }

    /// Catches up as far as is asked, and gives the book's lineage. Another process may have told
    /// what a loss has then undone. A copy that never had that entry shows no loss, so each catch-up counts.
    pub async fn catch_up(&self, moment: Option<Instant>) -> Result<u64, OutboxError> {
        let snapshot = self.book.snapshot(moment).await?;
        let is_due = || *self.told_at.read() < Some(snapshot.began);
        if is_due() {
            let _turn = self.told_turn.lock().await;
            if is_due() {
                Box::pin(self.told.load()).await?;
                *self.told_at.write() = Some(snapshot.began);
            }
        }
        Ok(snapshot.lineage)
    }

    /// Whether an outbox of any SDK has used the folder for this wallet. Each names its copy after it.
    pub fn has_paid_here(&self) -> bool {
        let names = ["", "java", "python", "told"];
        names.iter().any(|it| self.carried_mark.with_extension(it).exists())
    }

    pub async fn has_earlier_files(&self) -> Result<bool, OutboxError> {
        let look = || {
            let (files, mark) = (self.files.clone(), self.carried_mark.clone());
            Box::pin(blocking(move || Ok(mark.exists() || !files.references()?.is_empty())))
        };
        self.has_files.get_or_try_init(look).await.copied()
    }

    /// The folder's answers for a key, the oldest first. A told one is needed only if the book has none.
    pub async fn kept(&self, key: Reference, is_in_book: bool) -> Result<Vec<Kept>, OutboxError> {
        // One look at a name that is absent takes less time than a change of threads.
        let earlier = if self.has_earlier_files().await? { self.files.latest(key)? } else { None };
        let earlier = earlier.filter(|it| it.belongs_to(self.id)).map(Kept::Earlier);
        Ok(earlier
            .into_iter()
            .chain(self.told.get(key).filter(|_| !is_in_book).map(Kept::Told))
            .collect())
    }

    /// The transfer of an entry. `at_hand` may be that one.
    pub async fn record(
        &self,
        entry: BookEntry,
        at_hand: Option<(&Transfer, &Verified<Receipt>)>,
    ) -> Result<Used, ReadError> {
        let position = entry.position();
        let (transfer, receipt) = match at_hand.filter(|it| it.1.entry().position == position) {
            Some((transfer, receipt)) => (transfer.clone(), receipt.clone()),
            None => self.book.record(position).await?,
        };
        let outcome = receipt.entry().outcome;
        let is_its_own = transfer.book_entries(self.id, position, outcome).contains(&entry)
            || earlier_entry(self.id, &transfer, position, outcome) == Some(entry);
        // If not, an accepted loss has given its position to another, and a catch-up will show that.
        is_its_own.then_some(Used::Settled(transfer, receipt)).ok_or(ReadError::Unconfirmed)
    }
}
