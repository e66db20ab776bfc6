//! Brings a copy up to the ledger's head. Only what f+1 validators have signed, or what hashes to
//! that, gets into it, and a copy that does not fit is read again.

use std::io;

use tidewater_protocol::{BookEntry, BookStatus, Head, Position, Timestamp, WalletId};

use super::copy::{Copy, Shelf};
use super::horizon::{Horizon, WHOLE};
use super::index::{Index, Merge};
use crate::reads::BookCursor;
use crate::{Client, ReadError};

/// So many entries are read and sorted at once: 24 MB.
const CHUNK_ENTRIES: u64 = 1 << 20;

pub(super) struct Keeper {
    client: Client,
    wallet: WalletId,
    /// A copy without one is always whole, and leaves the folder's alone.
    horizon: Option<Horizon>,
    /// From when on the copy must be complete.
    since: Timestamp,
    shelf: Shelf,
    copy: Copy,
    /// Whether the folder may have a better one: at first, and when another process has replaced this one.
    must_load: bool,
    /// When the epoch of the last catch-up began. That tells it from one that an accepted loss has undone.
    epoch: Option<Timestamp>,
    /// The ledger's time at that catch-up.
    read_at: Timestamp,
    /// It changes whenever the log may have lost entries that it had.
    lineage: u64,
    slow_merge: Option<Merge>,
}

impl Keeper {
    pub fn new(client: Client, wallet: WalletId, shelf: Shelf, horizon: Option<Horizon>) -> Self {
        let (copy, (epoch, read_at, lineage, slow_merge)) =
            (Copy::empty(shelf.first_head), Default::default());
        Self {
            client,
            wallet,
            horizon,
            since: WHOLE,
            shelf,
            copy,
            must_load: true,
            epoch,
            read_at,
            lineage,
            slow_merge,
        }
    }

    pub fn drop_copy(&mut self) {
        (self.copy, self.must_load) = (Copy::empty(self.shelf.first_head), false);
    }

    /// Whether no catch-up so far has had a later head.
    pub fn is_before(&self, status: &BookStatus) -> bool {
        self.read_at <= status.timestamp
    }

    /// A copy at a head that is at or after every receipt that anybody held, that head as a claim
    /// names it, and its lineage. Such a head may be `given`, with its epoch and some of the entries before it.
    pub async fn catch_up(
        &mut self,
        mut given: Option<(Timestamp, BookStatus, Vec<BookEntry>)>,
    ) -> Result<(Copy, Head, u64), ReadError> {
        loop {
            // Before the head is read, since another process may save a copy that is ahead of it.
            let has_loaded = self.must_load;
            if has_loaded {
                self.load().await;
            }
            let usable =
                given.take().filter(|it| !has_loaded || it.1.count >= self.copy.reach.count);
            let (epoch, status, newest) = match usable {
                Some(given) => given,
                None => {
                    let (epoch, status) = self.client.confirmed_book(self.wallet).await?;
                    (epoch, status, Vec::new())
                }
            };
            if let Some(horizon) = &mut self.horizon {
                self.since = horizon.needed(status.timestamp).await;
            }
            if self.since < self.copy.reach.since {
                // Whoever has read further may have left its copy in the folder.
                self.drop_copy();
                self.must_load = !has_loaded;
                continue;
            }
            if self.copy.reach.count > 0 {
                self.since = self.copy.reach.since;
            }
            let is_doubted = self.epoch != Some(epoch);
            match self.advance(self.copy.clone(), &status, &newest, is_doubted).await {
                Ok(copy) => {
                    if let Some(horizon) = &mut self.horizon {
                        horizon.reached(copy.reach.since).await;
                    }
                    let old = std::mem::replace(&mut self.copy, copy);
                    (self.epoch, self.read_at) = (Some(epoch), status.timestamp);
                    if old.reach != self.copy.reach {
                        self.save().await;
                    }
                    return Ok((self.copy.clone(), status.head.in_epoch(epoch), self.lineage));
                }
                Err(Fault::Read(error)) => return Err(error),
                Err(Fault::Damage(error)) => {
                    tracing::warn!(%error, wallet = %self.wallet, "reading a damaged copy of a book again");
                    self.drop_copy();
                }
            }
        }
    }

    async fn load(&mut self) {
        let (shelf, own) = (self.shelf.clone(), &self.copy.reach);
        let is_usable = |it: &Copy| own.count == 0 || it.reach.since <= own.since;
        if let Some(copy) = blocking(move || shelf.load()).await.filter(is_usable) {
            (self.copy, self.epoch) = (copy, None);
        }
        self.must_load = false;
    }

    async fn advance(
        &mut self,
        mut copy: Copy,
        status: &BookStatus,
        newest: &[BookEntry],
        mut is_doubted: bool,
    ) -> Result<Copy, Fault> {
        let mut openings = None;
        if copy.reach.head != status.head {
            let fits =
                copy.settled_count() > 0 && self.extend(&mut copy, status, newest).await?.is_some();
            if !fits {
                (copy.entries, copy.reach.count) = (Index::default(), 0);
                copy.reach.head = self.shelf.first_head;
                openings = Some(
                    self.extend(&mut copy, status, newest).await?.ok_or(ReadError::Unconfirmed)?,
                );
                is_doubted = true;
            }
        }
        if is_doubted {
            self.lineage += 1;
            let openings = openings.unwrap_or_else(|| copy.reach.openings.clone());
            self.read_earlier_debits(&mut copy, openings, status).await?;
        }
        let (folder, mut slow_merge) = (self.shelf.folder.clone(), self.slow_merge.take());
        // A command ends after its first catch-up, and would never finish a merge beside it.
        let may_last = self.epoch.is_some();
        let compacted;
        (compacted, self.slow_merge) = blocking(move || {
            let entries = copy.entries.compact(&folder, may_last.then_some(&mut slow_merge));
            (entries.and_then(|()| copy.earlier.compact(&folder, None)).map(|()| copy), slow_merge)
        })
        .await;
        Ok(compacted?)
    }

    /// Adds the entries up to the signed head, and gives the opening entries among them. It gives
    /// `None` if they do not continue the copy, whose entries must then be dropped. The `newest` may spare a call.
    async fn extend(
        &self,
        copy: &mut Copy,
        status: &BookStatus,
        newest: &[BookEntry],
    ) -> Result<Option<Vec<BookEntry>>, Fault> {
        if copy.reach.head.after(newest) == status.head {
            copy.entries = self.add(copy.entries.clone(), newest.into()).await?;
            (copy.reach.count, copy.reach.head) = (status.count, status.head);
            return Ok(Some(newest.iter().filter(|it| it.key().is_none()).copied().collect()));
        }
        let (mut cursor, mut openings) = (BookCursor::from(status), Vec::new());
        let horizon = Some(self.since).filter(|&it| it > WHOLE && copy.reach.count == 0);
        let most = if horizon.is_some() { 1 } else { CHUNK_ENTRIES };
        while cursor.end > copy.reach.count {
            let entries;
            (entries, cursor) = self.client.book_entries(cursor, copy.reach.count, most).await?;
            openings.extend(entries.iter().filter(|it| it.key().is_none()));
            copy.entries = self.add(copy.entries.clone(), entries).await?;
            // A liar can end a page where it likes, so only a receipt tells its age.
            if let Some((since, position)) =
                horizon.zip(cursor.position()).filter(|_| cursor.end > 0)
                && self.client.book_records(self.wallet, &[position]).await?[0].timestamp < since
            {
                (copy.reach.since, copy.reach.count, copy.reach.head) =
                    (since, cursor.end, cursor.head);
            }
        }
        let fits = (cursor.end, cursor.head) == (copy.reach.count, copy.reach.head);
        (copy.reach.count, copy.reach.head) = (status.count, status.head);
        Ok(fits.then_some(openings))
    }

    /// After an accepted loss other debits can have the same count and cursor, and so the same head.
    /// So what was read before counts only if its block is still in the log.
    async fn read_earlier_debits(
        &self,
        copy: &mut Copy,
        openings: Vec<BookEntry>,
        status: &BookStatus,
    ) -> Result<(), Fault> {
        let has_some = !openings.is_empty() && !copy.reach.openings.is_empty();
        if !has_some || !self.client.book_follows(copy.reach.block, status).await? {
            (copy.earlier, copy.reach.openings) = Default::default();
        }
        for opening in &openings {
            let (currency, count) = opening.earlier_debits().expect("it is an opening entry");
            let mut known = copy.reach.openings.iter().filter_map(|it| {
                it.earlier_debits()
                    .filter(|it| it.0 == currency)
                    .map(|(_, count)| (count, it.position()))
            });
            let (account, until) = ((self.wallet, currency), opening.position());
            let debits = match known.next() {
                None if self.since > WHOLE => {
                    let debits = self.client.debits_since(account, self.since, until).await?;
                    if debits.len() as u64 != count {
                        copy.reach.since = self.since;
                    }
                    debits.into_iter().flatten().collect()
                }
                known => {
                    let due = count.checked_sub(known.map_or(0, |it| it.0));
                    let first = known.map_or(Position(0), |it| it.1.next());
                    self.client
                        .debits_in(account, first..=until, due.ok_or(ReadError::Unconfirmed)?)
                        .await?
                }
            };
            let debits = debits.into_iter().map(Copy::ranked).collect();
            copy.earlier = self.add(copy.earlier.clone(), debits).await?;
        }
        if !openings.is_empty() {
            copy.reach.block = (status.height, status.timestamp);
        }
        copy.reach.openings = openings;
        Ok(())
    }

    async fn add(&self, mut index: Index, entries: Vec<BookEntry>) -> io::Result<Index> {
        let folder = self.shelf.folder.clone();
        blocking(move || index.add(&folder, entries).map(|()| index)).await
    }

    /// The files only spare the next process a reading, so a failure is no error.
    async fn save(&mut self) {
        let (shelf, copy) = (self.shelf.clone(), self.copy.clone());
        let saved = blocking(move || shelf.save(&copy)).await;
        self.must_load = saved.is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
    }
}

#[derive(Debug, thiserror::Error)]
enum Fault {
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Damage(#[from] io::Error),
}

/// Works on a thread that may block.
pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|it| it.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop the caller.
        Err(Err(_)) => std::future::pending().await,
    }
}
