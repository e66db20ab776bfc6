//! Follows the log into the database.

use std::convert::Infallible;
use std::time::Duration;

use tidewater_client::{Bookmark, LogRecord, ReadError};
use tidewater_protocol::{Outcome, Position};
use tokio::sync::{Notify, mpsc};

use crate::condition::Condition;
use crate::halts::Halt;
use crate::movement::Entry;
use crate::{FeedError, Payer, RETRY_DELAY, Store, Watchlist};

/// The most pages that are verified ahead. Those that wait are filed in one transaction.
const PAGES_AHEAD: usize = 32;
/// After so long without a record, it looks whether the database or the log has gone back.
const QUIET: Duration = Duration::from_secs(2);

type Pages = mpsc::Receiver<Result<Vec<LogRecord>, ReadError>>;

pub(crate) struct Feed<'a> {
    pub payer: &'a Payer,
    pub store: &'a Store,
    pub watchlist: &'a Watchlist,
    pub condition: &'a Condition,
    /// It is told of each new movement.
    pub filed: &'a Notify,
}

impl Feed<'_> {
    /// Goes on for as long as the validators allow it.
    pub async fn follow(&self) -> ReadError {
        loop {
            match self.follow_from_the_cursor().await {
                Err(FeedError::Log(forbidden @ ReadError::Forbidden(_))) => return forbidden,
                Err(error @ FeedError::Database(sqlx::Error::Database(_))) => {
                    self.condition.note_failure(&error);
                    // If this fails too, the next attempt reports the same error.
                    _ = self
                        .store
                        .migrate_again(self.payer.client.network().committee().network())
                        .await;
                }
                Err(error) => self.condition.note_failure(&error),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn follow_from_the_cursor(&self) -> Result<Infallible, FeedError> {
        drop(self.watchlist.cursor().await?);
        self.watchlist.watch_standing(self.payer).await?;
        let mut end = self.watchlist.cursor().await?.0.next_position;
        self.compare_with_the_log().await?;
        self.store.date_secret(&self.payer.client).await?;
        let mut pages = self.pages_from(end);
        loop {
            let mut ready = Vec::new();
            _ = tokio::time::timeout(QUIET, pages.recv_many(&mut ready, PAGES_AHEAD)).await;
            let ready: Vec<_> = ready.into_iter().collect::<Result<_, _>>()?;
            let mut records: Vec<_> = ready.into_iter().flatten().collect();
            self.store.check_halt().await?;
            if let Some((index, call)) = self.watchlist.lost_call(&records, self.payer).await? {
                // The bank's `from` then lies behind the feed, and gets it no earlier movement.
                self.file(&mut records[..index]).await?;
                self.store.halt_for(call).await?;
                return Err(Halt::LostCall(call.since).into());
            }
            end = records.last().map_or(end, |it| it.position + 1);
            let is_heard = !records.is_empty() || self.compare_with_the_log().await?;
            let next = self.file(&mut records).await?;
            if is_heard {
                self.condition.note_progress();
            }
            if next != end {
                (end, pages) = (next, self.pages_from(next));
            }
        }
    }

    /// Says whether the validators have answered. Only the follower judges that they forbid it.
    async fn compare_with_the_log(&self) -> Result<bool, FeedError> {
        match self.watchlist.undone_from(&self.payer.client).await {
            Ok(None) => self.condition.note_agreement(),
            Ok(Some(position)) => return Err(FeedError::Undone(position)),
            Err(error @ FeedError::Log(_)) => {
                self.condition.note_failure(&error);
                return self
                    .condition
                    .check_movements()
                    .await
                    .map(|()| false)
                    .or(Err(ReadError::Unconfirmed.into()));
            }
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    /// Gives the database's next position. Another copy may have filed some of the records.
    async fn file(&self, records: &mut [LogRecord]) -> Result<Position, FeedError> {
        let committee = self.payer.client.network().committee();
        let mut tied_at = None;
        loop {
            let (cursor, watched) = self.watchlist.cursor().await?;
            if let Some(position) = cursor.differs_at {
                return Err(FeedError::Undone(position));
            }
            let (Some(first), Some(last)) = (records.first(), records.last()) else {
                return Ok(cursor.next_position);
            };
            let end = Bookmark::after(last);
            let trail = self.watchlist.sidecar.trail(cursor.rewound).await?;
            let contradicts = |it: Bookmark| {
                let mut ours = cursor.bookmark.iter().chain(trail.newest_first.first());
                ours.any(|&ours| it.position == ours.position && it != ours)
            };
            if records.iter().map(Bookmark::after).any(contradicts) {
                return Err(ReadError::Undone.into());
            }
            if cursor.bookmark.is_none() && tied_at != Some(cursor.next_position) {
                drop(watched);
                if !self.compare_with_the_log().await? {
                    return Err(ReadError::Unconfirmed.into());
                }
                if !self.store.reread_the_unproven().await? {
                    tied_at = Some(cursor.next_position);
                }
                continue;
            }
            self.watchlist.sidecar.extend(&trail, end).await?;
            let has_news = cursor.next_position < end.position || cursor.bookmark.is_none();
            if !has_news || !(first.position..=end.position).contains(&cursor.next_position) {
                return Ok(cursor.next_position);
            }
            let lacks_hold = |it: &&mut LogRecord| {
                let is_watched = |wallet| watched.includes(&wallet, it.position);
                it.position >= cursor.next_position
                    && it.outcome == Outcome::Applied
                    && it.reference().is_none()
                    && it.transfer.legs().any(|leg| is_watched(leg.from) || is_watched(leg.to))
            };
            let endings = Vec::from_iter(records.iter_mut().filter(lacks_hold));
            if !endings.is_empty() {
                drop(watched);
                self.payer.client.add_holds(endings).await?;
                continue;
            }
            let unfiled = records.iter().filter(|it| it.position >= cursor.next_position);
            let entries: Vec<_> = unfiled
                .flat_map(|it| {
                    Entry::all_in(it, &committee, |wallet| watched.includes(wallet, it.position))
                })
                .collect();
            drop(watched);
            if self.store.file(cursor, end, &entries).await? {
                if !entries.is_empty() {
                    self.filed.notify_one();
                }
                return Ok(end.position);
            }
        }
    }

    /// Follows the log on a task of its own, for as long as the pages are wanted. They begin with the
    /// record before `start`, which shows whether this is the log that was filed.
    fn pages_from(&self, start: Position) -> Pages {
        let (sender, pages) = mpsc::channel(PAGES_AHEAD);
        let mut follower = self.payer.client.follow(Position(start.0.saturating_sub(1)));
        tokio::spawn(async move {
            loop {
                let page = tokio::select! {
                    page = follower.try_next() => page,
                    () = sender.closed() => return,
                };
                _ = sender.send(page).await;
            }
        });
        pages
    }
}
