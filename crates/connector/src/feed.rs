//! Follows the log into the database.

use std::collections::HashSet;

use tidewater_client::{LogRecord, ReadError};
use tidewater_protocol::{Position, WalletId};
use tokio::sync::{Notify, mpsc};

use crate::movement::Entry;
use crate::store::Cursor;
use crate::{Payer, RETRY_DELAY, Store};

/// The most pages that are verified ahead. Those that wait are filed in one transaction.
const PAGES_AHEAD: usize = 32;

type Pages = mpsc::Receiver<Result<Vec<LogRecord>, ReadError>>;

/// Goes on for as long as the validators allow it. It tells `filed` of each new movement.
pub(crate) async fn follow(payer: &Payer, store: &Store, filed: &Notify) -> ReadError {
    let mut feed =
        Feed { payer, store, filed, watched: HashSet::new(), last_watched: 0, newest: None };
    loop {
        match feed.follow_from_the_cursor().await {
            Ok(forbidden) => return forbidden,
            Err(error) => tracing::warn!(%error, "cannot file movements just now"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

struct Feed<'a> {
    payer: &'a Payer,
    store: &'a Store,
    filed: &'a Notify,
    /// The database's watched wallets, up to the number `last_watched`.
    watched: HashSet<WalletId>,
    last_watched: i64,
    /// The one with the greatest number. A database that has lost it was restored.
    newest: Option<(i64, WalletId)>,
}

impl Feed<'_> {
    async fn follow_from_the_cursor(&mut self) -> sqlx::Result<ReadError> {
        let mut start = self.cursor().await?.next_position;
        let mut pages = self.pages_from(start);
        loop {
            let mut ready = Vec::new();
            pages.recv_many(&mut ready, PAGES_AHEAD).await;
            let ready: Vec<_> = match ready.into_iter().collect() {
                Ok(ready) => ready,
                Err(forbidden) => return Ok(forbidden),
            };
            let end = start + ready.iter().map(Vec::len).sum::<usize>() as u64;
            let committee = self.payer.client.network().committee();
            // Another copy may have filed some of them, and new wallets may be watched by now.
            let mut cursor = self.cursor().await?;
            while (start..end).contains(&cursor.next_position) {
                let unfiled =
                    ready.iter().flatten().filter(|it| it.position >= cursor.next_position);
                let is_watched = |wallet: &WalletId| self.watched.contains(wallet);
                let movements: Vec<_> =
                    unfiled.flat_map(|it| Entry::all_in(it, &committee, is_watched)).collect();
                cursor = match self.store.file(cursor, end, &movements).await? {
                    true => Cursor { next_position: end, ..cursor },
                    false => self.cursor().await?,
                };
                if !movements.is_empty() {
                    self.filed.notify_one();
                }
            }
            if cursor.next_position != end {
                pages = self.pages_from(cursor.next_position);
            }
            start = cursor.next_position;
        }
    }

    /// Follows the log on a task of its own, for as long as the pages are wanted.
    fn pages_from(&self, start: Position) -> Pages {
        let (sender, pages) = mpsc::channel(PAGES_AHEAD);
        let (mut follower, outbox) = (self.payer.client.follow(start), self.payer.outbox.clone());
        tokio::spawn(async move {
            loop {
                let page = tokio::select! {
                    page = follower.try_next() => page,
                    () = sender.closed() => return,
                };
                outbox.witness(page.as_deref().unwrap_or_default());
                _ = sender.send(page).await;
            }
        });
        pages
    }

    /// The database's cursor, once `watched` agrees with it.
    async fn cursor(&mut self) -> sqlx::Result<Cursor> {
        let cursor = self.store.cursor().await?;
        if cursor.last_watched != self.last_watched {
            let (first, last) = (self.newest.map_or(0, |it| it.0), cursor.last_watched);
            let mut rows = self.store.watched(first, last).await?;
            if self.newest.is_some_and(|it| !rows.contains(&it)) {
                rows = self.store.watched(0, last).await?;
                self.watched.clear();
            }
            self.watched.extend(rows.iter().map(|it| it.1));
            (self.last_watched, self.newest) = (last, rows.into_iter().max());
        }
        Ok(cursor)
    }
}
