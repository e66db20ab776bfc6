//! All that an outbox knows of one wallet's keys: its book, and the answers in the folder.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use tidewater_protocol::{
    BookEntry, Receipt, Reference, Timestamp, Transfer, TransferId, Verified, WalletId,
};
use tokio::sync::{Mutex, OnceCell};

use super::OutboxError;
use super::carry::Debt;
use super::earlier::{EarlierFiles, EarlierOrder};
use super::fences::Fences;
use super::old_seizures::OldSeizures;
use super::told::Told;
use super::used::Used;
use crate::book::{Horizon, blocking, has_trace};
use crate::reads::earlier_entry;
use crate::{Book, Client, ReadError};

/// The subfolder of all that this release writes.
pub(super) const BOOKS: &str = "books";

pub(super) struct Wallet {
    pub id: WalletId,
    pub book: Book,
    /// A second copy, for what a short one cannot vouch for (O8). It is read only then.
    whole: Book,
    pub told: Told,
    /// There are none if the first release cannot read the network's genesis.
    pub fences: Option<Fences>,
    pub files: EarlierFiles,
    /// The file that says that those have been carried over.
    pub carried_mark: PathBuf,
    pub debt: Debt,
    pub old_seizures: OldSeizures,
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
        let horizon = Some(Horizon::new(stem.with_extension("since"), horizon));
        let files = EarlierFiles::new(folder, network, id);
        let is_early = client.network().epochs().first().parameters().added.is_empty();
        Self {
            id,
            told: Told::new(stem.with_extension("told")),
            fences: is_early.then(|| Fences::new(files.clone(), stem.with_extension("fenced"))),
            files,
            carried_mark: stem.with_extension("carried"),
            book: Book::new(client.clone(), id, stem.with_extension("rust"), horizon),
            whole: Book::new(client.clone(), id, stem.with_extension("whole"), None),
            debt: Debt::default(),
            old_seizures: OldSeizures::default(),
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

    /// A copy that no horizon has cut short.
    pub async fn whole_book(&self) -> Result<Book, ReadError> {
        let is_whole = self.book.snapshot(None).await?.since() == Timestamp(0);
        Ok(if is_whole { &self.book } else { &self.whole }.clone())
    }

    /// Whether an outbox of any SDK or release has used the folder for this wallet.
    pub fn has_paid_here(&self) -> bool {
        has_trace(&self.carried_mark)
    }

    /// A folder with fences is taken to have some, since it can be slow to list.
    pub async fn has_earlier_files(&self) -> Result<bool, OutboxError> {
        if self.fences.is_some() {
            return Ok(true);
        }
        let look = || {
            let (files, mark) = (self.files.clone(), self.carried_mark.clone());
            Box::pin(blocking(move || Ok(mark.exists() || !files.references()?.is_empty())))
        };
        self.has_files.get_or_try_init(look).await.copied()
    }

    /// The folder's answers for a key.
    pub async fn kept(&self, key: Reference) -> Result<Vec<Kept>, OutboxError> {
        // One look at a name that is absent takes less time than a change of threads.
        let earlier = if self.has_earlier_files().await? { self.files.latest(key)? } else { None };
        let earlier = earlier.filter(|it| it.belongs_to(self.id)).map(Kept::Earlier);
        Ok(earlier.into_iter().chain(self.told.get(key).map(Kept::Told)).collect())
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
