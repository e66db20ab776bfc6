//! Which wallets are watched. A database that was restored cannot know what it has lost, so each copy
//! also keeps them in its sidecar, and puts back those that are missing before it files anything.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use tidewater_client::LogRecord;
use tidewater_protocol::{Position, WalletId};
use tokio::sync::{Mutex, MutexGuard};

use crate::Store;
use crate::omissions::Omission;
use crate::sidecar::Sidecar;
use crate::standing::Standing;
use crate::store::Cursor;
use crate::watched::Watch;

/// Each wallet, with the first position at which its movements are filed.
type Watches = HashMap<WalletId, Position>;

/// The watched wallets of one database.
pub struct Watchlist {
    pub(crate) store: Store,
    pub(crate) sidecar: Sidecar,
    /// Where the feed begins, or once did.
    pub(crate) first: Position,
    pub(crate) standing: Mutex<Standing>,
    /// Whether those have yet to be watched and checked.
    pub(crate) is_taking_up: AtomicBool,
    /// Whether every wallet that this copy files has been [compared](crate::old_gaps), though others have not.
    pub(crate) has_compared_its_own: AtomicBool,
    /// Those that the feed goes on without, where it may not read the log.
    pub(crate) unwatched: Vec<WalletId>,
    /// Held during an acknowledgement.
    pub(crate) acknowledging: Mutex<()>,
    known: Mutex<Known>,
}

#[derive(Default)]
pub(crate) struct Known {
    /// All of them are in the files.
    wanted: Watches,
    /// Those that have yet to be seen in the database.
    unseen: Watches,
    /// The database has been read up to this number.
    last_watched: i64,
    /// The row with the greatest number. A database that has lost it may have been restored.
    newest: Option<Watch>,
    /// The beginning that was last saved.
    beginning: Option<Position>,
    /// As of `last_watched`.
    pub booked: Vec<Omission>,
}

impl Known {
    pub fn wallets(&self) -> impl Iterator<Item = WalletId> {
        self.wanted.keys().copied()
    }

    pub fn has(&self, wallet: &WalletId) -> bool {
        self.wanted.contains_key(wallet)
    }

    pub fn since(&self, wallet: &WalletId) -> Option<Position> {
        self.wanted.get(wallet).copied()
    }

    /// Whether this record's movements of the wallet are to be filed.
    pub fn wants(&self, wallet: &WalletId, record: &LogRecord) -> bool {
        self.includes(wallet, record.position)
            && !self.booked.iter().any(|it| it.covers(wallet, record))
    }

    pub fn includes(&self, wallet: &WalletId, position: Position) -> bool {
        self.wanted.get(wallet).is_some_and(|&since| since <= position)
    }
}

impl Watchlist {
    /// Its files lie beside `neighbour`. An older release did not note from where its wallets count, so
    /// none is put back from before `first`, unless the feed has been there.
    pub async fn open(
        store: Store,
        neighbour: &Path,
        first: Position,
        unwatched: Vec<WalletId>,
    ) -> sqlx::Result<Arc<Self>> {
        let sidecar = Sidecar::open(&store, neighbour).await?;
        let first = sidecar.earliest().await?.map_or(first, |it| it.min(first));
        let mut watches = sidecar.watches().await?;
        watches.iter_mut().for_each(|it| it.1 = it.1.max(first));
        // Of a wallet's positions, the last counts.
        watches.sort_unstable_by_key(|it| std::cmp::Reverse(it.1));
        let list = Self {
            store,
            sidecar,
            first,
            unwatched,
            standing: Mutex::default(),
            is_taking_up: false.into(),
            has_compared_its_own: false.into(),
            acknowledging: Mutex::default(),
            known: Mutex::default(),
        };
        list.remember(&mut *list.known.lock().await, watches.into_iter(), None).await?;
        Ok(Arc::new(list))
    }

    /// Gives the position from which every movement of these wallets is filed.
    pub(crate) async fn watch(
        &self,
        wallets: &[WalletId],
        from: Option<Position>,
    ) -> sqlx::Result<Position> {
        let (wallets, earlier) =
            (wallets.iter().copied().collect(), |it| from.unwrap_or(it).min(it));
        let furthest = self.store.cursor().await?.furthest();
        let reached = self.store.watch(&wallets, false, |_, reached| earlier(reached)).await?;
        let since = earlier(reached);
        if from.is_some() {
            self.store.note_rereading(since).await?;
        }
        let watches = wallets.into_iter().map(|it| (it, since));
        let mut known = self.known.lock().await;
        self.remember_beginning(&mut known, since).await?;
        self.remember(&mut known, watches, Some(furthest.max(reached))).await.map(|()| since)
    }

    /// The database's cursor, and the wallets to file from there.
    pub(crate) async fn cursor(&self) -> sqlx::Result<(Cursor, MutexGuard<'_, Known>)> {
        let mut known = self.known.lock().await;
        loop {
            let cursor = self.store.cursor().await?;
            self.remember_beginning(&mut known, cursor.earliest).await?;
            if cursor.last_watched != known.last_watched {
                self.read_up_to(&mut known, cursor).await?;
            }
            if known.unseen.is_empty() {
                return Ok((cursor, known));
            }
            let wallets = known.unseen.keys().copied().collect();
            let is_late = self.sidecar.knew_before(&wallets, cursor.furthest()).await?;
            self.store.watch(&wallets, is_late, |it, _| known.unseen[it]).await?;
            // A row that is there already gets no new number, so all must be read again.
            known.newest = None;
        }
    }

    async fn read_up_to(&self, known: &mut Known, cursor: Cursor) -> sqlx::Result<()> {
        let last = cursor.last_watched;
        let mut rows = self.store.watched(known.newest.map_or(last, |it| it.number), last).await?;
        if known.newest.is_none_or(|it| rows.first() != Some(&it)) {
            rows = self.store.watched(0, last).await?;
            known.unseen = known.wanted.clone();
        }
        self.remember(known, rows.iter().map(|it| (it.wallet, it.since)), Some(cursor.furthest()))
            .await?;
        for row in rows.iter().filter(|it| known.wanted[&it.wallet] == it.since) {
            known.unseen.remove(&row.wallet);
        }
        known.booked = self.merge_booked().await?;
        (known.last_watched, known.newest) = (last, rows.pop());
        Ok(())
    }

    async fn remember_beginning(&self, known: &mut Known, position: Position) -> sqlx::Result<()> {
        if known.beginning.is_none_or(|it| position < it) {
            self.sidecar.add_beginning(position).await?;
            known.beginning = Some(position);
        }
        Ok(())
    }

    async fn remember(
        &self,
        known: &mut Known,
        watches: impl Iterator<Item = (WalletId, Position)>,
        furthest: Option<Position>,
    ) -> sqlx::Result<()> {
        let new: Watches =
            watches.filter(|(wallet, since)| !known.includes(wallet, *since)).collect();
        self.sidecar.add_watches(&new, furthest).await?;
        known.unseen.extend(&new);
        known.wanted.extend(new);
        Ok(())
    }
}
