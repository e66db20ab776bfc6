//! Follows the log into the database.

use std::collections::HashSet;

use tidewater_client::{Client, ReadError};
use tidewater_protocol::WalletId;
use tokio::sync::Notify;

use crate::movement::Movement;
use crate::store::Cursor;
use crate::{RETRY_DELAY, Store};

/// Goes on for as long as the validators allow it. It tells `filed` of each new movement.
pub(crate) async fn follow(client: &Client, store: &Store, filed: &Notify) -> ReadError {
    loop {
        // A database that comes back may be a restored one, so nothing is kept from before.
        let mut feed = Feed { client, store, filed, watched: HashSet::new(), last_watched: 0 };
        match feed.follow_from_the_cursor().await {
            Ok(forbidden) => return forbidden,
            Err(error) => tracing::warn!(%error, "cannot file movements just now"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

struct Feed<'a> {
    client: &'a Client,
    store: &'a Store,
    filed: &'a Notify,
    /// The database's watched wallets, up to the number `last_watched`.
    watched: HashSet<WalletId>,
    last_watched: i64,
}

impl Feed<'_> {
    async fn follow_from_the_cursor(&mut self) -> sqlx::Result<ReadError> {
        let mut follower = self.client.follow(self.cursor().await?.next_position);
        loop {
            let start = follower.position();
            let records = match follower.try_next().await {
                Ok(records) => records,
                Err(forbidden) => return Ok(forbidden),
            };
            let (end, committee) = (follower.position(), self.client.network().committee());
            // Another copy may have filed some of them, and new wallets may be watched by now.
            let mut cursor = self.cursor().await?;
            while (start..end).contains(&cursor.next_position) {
                let unfiled = records.iter().filter(|it| it.position >= cursor.next_position);
                let is_watched = |wallet: &WalletId| self.watched.contains(wallet);
                let movements: Vec<_> =
                    unfiled.flat_map(|it| Movement::all_in(it, &committee, is_watched)).collect();
                cursor = match self.store.file(cursor, end, &movements).await? {
                    true => Cursor { next_position: end, ..cursor },
                    false => self.cursor().await?,
                };
                if !movements.is_empty() {
                    self.filed.notify_one();
                }
            }
            if cursor.next_position != end {
                follower = self.client.follow(cursor.next_position);
            }
        }
    }

    /// The database's cursor, once `watched` agrees with it.
    async fn cursor(&mut self) -> sqlx::Result<Cursor> {
        let cursor = self.store.cursor().await?;
        if cursor.last_watched != self.last_watched {
            self.watched.extend(self.store.watched(self.last_watched, cursor.last_watched).await?);
            self.last_watched = cursor.last_watched;
        }
        Ok(cursor)
    }
}
