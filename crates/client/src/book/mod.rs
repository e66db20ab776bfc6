//! A client's copy of a wallet's book: the keys that the wallet has used (docs/paying-once.md).
//!
//! The ledger trusts that whoever signs a head has searched all entries up to it. So a head leaves
//! this module only from the search of the very copy that has that head.

mod copy;
mod filter;
mod horizon;
mod index;
mod keeper;
mod records;
mod run;

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::RwLock;
use tidewater_protocol::{
    BookEntry, BookStatus, Head, Position, Receipt, Reference, Timestamp, Transfer, Verified,
    WalletId,
};

use self::copy::{Copy, Shelf};
pub use self::filter::KeyFilter;
pub(crate) use self::horizon::{Horizon, has_trace};
pub(crate) use self::index::MOST_PAID;
use self::index::precedence;
use self::keeper::Keeper;
pub(crate) use self::keeper::blocking;
use self::records::Records;
use crate::reads::CALLS_AT_ONCE;
use crate::{Client, Findings, ReadError, Survey};

/// An older copy is not searched. A head stays valid for 30 s longer than any order that claims it.
const MAX_AGE: Duration = Duration::from_secs(10);
/// A search of an older copy starts a catch-up beside it, so that a busy wallet never waits for one.
const RENEWAL_AGE: Duration = Duration::from_secs(4);

/// What a book says of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Search {
    /// The key's first paid entry, or else its first. Only an [`Outbox`](crate::Outbox) can say what that means.
    Used(BookEntry),
    /// No entry up to this head has the key. It is ready for a claim in the present epoch.
    Free(Head),
}

/// The copy of one wallet's book. Get it from [`Outbox::book`](crate::Outbox::book). Clones share it.
#[derive(Clone)]
pub struct Book(Arc<Shared>);

struct Shared {
    latest: RwLock<Option<Arc<Snapshot>>>,
    /// With the time and the cause of its last failure.
    keeper: tokio::sync::Mutex<(Keeper, Option<(Instant, ReadError)>)>,
    is_renewing: AtomicBool,
    records: Arc<Records>,
}

pub(crate) struct Snapshot {
    copy: Copy,
    /// Its head, as a claim names it in the epoch in which it was read.
    head: Head,
    /// When its head was asked for.
    pub began: Instant,
    /// It changes whenever the log may have lost entries that it had.
    pub lineage: u64,
    is_damaged: AtomicBool,
}

impl Snapshot {
    /// Older entries may be left out.
    pub fn since(&self) -> Timestamp {
        self.copy.reach.since
    }

    /// Those of the book's own entries. One may come several times.
    pub fn keys(&self) -> impl Iterator<Item = io::Result<Reference>> {
        let entries = self.copy.entries.runs().iter().flat_map(|it| it.entries());
        entries.map(|entry| entry.map(|it| Reference(run::key_of(&it))))
    }

    fn will_do(&self, moment: Option<Instant>, now: Instant) -> bool {
        moment.is_none_or(|it| it <= self.began) && now < self.began + MAX_AGE
    }
}

impl Book {
    pub(crate) fn new(
        client: Client,
        wallet: WalletId,
        folder: PathBuf,
        horizon: Option<Horizon>,
    ) -> Self {
        let first_head = Head::first(client.network().committee().network(), wallet);
        let keeper = Keeper::new(client.clone(), wallet, Shelf { folder, first_head }, horizon);
        Self(Arc::new(Shared {
            latest: RwLock::default(),
            keeper: (keeper, None).into(),
            is_renewing: false.into(),
            records: Records::new(client, wallet).into(),
        }))
    }

    /// Reads on to a head that is at or after every receipt that anybody held when this was called.
    pub async fn catch_up(&self) -> Result<(), ReadError> {
        self.snapshot(Some(Instant::now())).await.map(drop)
    }

    /// The same for these books, by a survey of their wallets in this order. Only those that have changed are read.
    pub async fn catch_up_all(books: &[Self], survey: &Survey) -> Result<(), ReadError> {
        let findings = &survey.read().await?;
        let all = books.iter().zip(findings.summaries());
        let behind = Vec::from_iter(all.filter(|(book, it)| !book.confirm(findings, it.head)));
        let known =
            HashMap::from_iter(behind.iter().map(|(book, it)| {
                (it.wallet, book.latest().map_or(0, |it| it.copy.settled_count()))
            }));
        // Each book can also be read by itself.
        let mut few = survey.new_entries(findings, &known).await.unwrap_or_default();
        let steps = Vec::from_iter(behind.into_iter().map(|(book, it)| {
            let newest = few.remove(&it.wallet).unwrap_or_default();
            book.catch_up_to(findings, findings.book(it), newest)
        }));
        stream::iter(steps).buffer_unordered(CALLS_AT_ONCE).try_collect().await
    }

    /// Says whether the copy is as recent as the survey, which it is if it has that head.
    fn confirm(&self, &Findings { began, epoch, .. }: &Findings, head: Head) -> bool {
        let mut latest = self.0.latest.write();
        let Some(old) = latest.as_mut().filter(|it| !it.is_damaged.load(Relaxed)) else {
            return false;
        };
        if old.began < began && old.head == head.in_epoch(epoch) {
            let (copy, is_damaged) = (old.copy.clone(), false.into());
            *old = Arc::new(Snapshot { copy, began, is_damaged, ..**old });
        }
        old.began >= began
    }

    async fn catch_up_to(
        &self,
        &Findings { began, epoch, .. }: &Findings,
        status: BookStatus,
        newest: Vec<BookEntry>,
    ) -> Result<(), ReadError> {
        let mut keeper = self.0.keeper.lock().await;
        // A catch-up that began earlier may have come further, and a head can be read for only a few seconds.
        let is_usable = self.0.latest.read().as_ref().is_none_or(|it| !it.is_damaged.load(Relaxed));
        if is_usable
            && keeper.0.is_before(&status)
            && let Ok((copy, head, lineage)) =
                keeper.0.catch_up(Some((epoch, status, newest))).await
        {
            *self.0.latest.write() =
                Some(Snapshot { copy, head, began, lineage, is_damaged: false.into() }.into());
            return Ok(());
        }
        drop(keeper);
        self.snapshot(Some(began)).await.map(drop)
    }

    /// Searches the copy, after catching up if that is 10 s old.
    pub async fn search(&self, key: Reference) -> Result<Search, ReadError> {
        self.search_since(key, None).await
    }

    /// Given a moment, it searches a copy whose catch-up began after that.
    pub(crate) async fn search_since(
        &self,
        key: Reference,
        moment: Option<Instant>,
    ) -> Result<Search, ReadError> {
        let (entries, head) = self.entries_since(key, moment).await?;
        Ok(entries.into_iter().min_by_key(precedence).map_or(Search::Free(head), Search::Used))
    }

    /// The same, with all entries that the copy keeps for the key. The head is for a claim only if there is none.
    pub(crate) async fn entries_since(
        &self,
        key: Reference,
        moment: Option<Instant>,
    ) -> Result<(Vec<BookEntry>, Head), ReadError> {
        loop {
            let snapshot = self.snapshot(moment).await?;
            match snapshot.copy.get(key) {
                Ok(entries) => return Ok((entries, snapshot.head)),
                Err(error) => {
                    tracing::warn!(%error, "reading a damaged copy of a book again");
                    snapshot.is_damaged.store(true, Relaxed);
                }
            }
        }
    }

    /// The transfer at an entry's position, with its receipt. Calls that wait together share a read.
    pub async fn record(
        &self,
        position: Position,
    ) -> Result<(Transfer, Verified<Receipt>), ReadError> {
        self.0.records.get(position).await
    }

    pub(crate) async fn snapshot(
        &self,
        moment: Option<Instant>,
    ) -> Result<Arc<Snapshot>, ReadError> {
        let asked = Instant::now();
        let will_do = |it: &Snapshot| it.will_do(moment, asked);
        if let Some(snapshot) = self.latest().filter(|it| will_do(it)) {
            self.renew_if_old(&snapshot, asked);
            return Ok(snapshot);
        }
        let snapshot = Box::pin(self.renew(asked, will_do)).await?;
        if snapshot.began.elapsed() < MAX_AGE {
            return Ok(snapshot);
        }
        // A long reading is out of date when it ends, but makes the next one quick.
        let asked = Instant::now();
        Box::pin(self.renew(asked, |it| it.began > snapshot.began)).await
    }

    fn renew_if_old(&self, snapshot: &Snapshot, now: Instant) {
        if snapshot.began + RENEWAL_AGE < now && !self.0.is_renewing.swap(true, Relaxed) {
            let book = self.clone();
            tokio::spawn(async move {
                _ = book.renew(now, |it| it.began + RENEWAL_AGE > now).await;
                book.0.is_renewing.store(false, Relaxed);
            });
        }
    }

    /// Whether [`Self::search`] would call the key free without a wait. It gives no head, and is quick
    /// enough to ask thousands of books for each payment.
    pub fn lacks(&self, key: Reference, now: Instant) -> bool {
        let latest = self.0.latest.read();
        let usable =
            latest.as_ref().filter(|it| it.will_do(None, now) && !it.is_damaged.load(Relaxed));
        usable.is_some_and(|it| {
            self.renew_if_old(it, now);
            it.copy.get(key).is_ok_and(|it| it.is_empty())
        })
    }

    /// The time before which the latest copy may lack entries.
    pub(crate) fn since(&self) -> Timestamp {
        self.0.latest.read().as_ref().map_or(horizon::WHOLE, |it| it.since())
    }

    /// Whether a search need not wait.
    pub(crate) fn has_snapshot(&self, moment: Option<Instant>) -> bool {
        self.latest().is_some_and(|it| it.will_do(moment, Instant::now()))
    }

    fn latest(&self) -> Option<Arc<Snapshot>> {
        self.0.latest.read().clone().filter(|it| !it.is_damaged.load(Relaxed))
    }

    /// One catch-up runs at a time. Those who have waited for it share its result, or its failure.
    async fn renew(
        &self,
        asked: Instant,
        will_do: impl Fn(&Snapshot) -> bool,
    ) -> Result<Arc<Snapshot>, ReadError> {
        let (keeper, failure) = &mut *self.0.keeper.lock().await;
        if let Some(snapshot) = self.latest().filter(|it| will_do(it)) {
            return Ok(snapshot);
        }
        if let Some((_, error)) = failure.as_ref().filter(|(at, _)| *at > asked) {
            return Err(error.clone());
        }
        if self.0.latest.write().take_if(|it| it.is_damaged.load(Relaxed)).is_some() {
            keeper.drop_copy();
        }
        let began = Instant::now();
        let caught_up = keeper.catch_up(None).await;
        *failure = caught_up.as_ref().err().map(|error| (Instant::now(), error.clone()));
        let (copy, head, lineage) = caught_up?;
        let snapshot = Arc::new(Snapshot { copy, head, began, lineage, is_damaged: false.into() });
        Ok(self.0.latest.write().insert(snapshot).clone())
    }
}
