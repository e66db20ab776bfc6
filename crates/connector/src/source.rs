//! Where the feed gets its records: from the log if it may read that, and else from its wallets' statements.

use tidewater_client::{
    Bookmark, Client, Follower, LogRecord, ReadError, Stretch, WalletsFollower,
};
use tidewater_protocol::{Position, WalletId};

use crate::calls::is_call_id;
use crate::feed::PAGES_AHEAD;
use crate::{CallError, FeedError, Payer, RETRY_DELAY, Watchlist};

/// A part of the log that has been read.
#[derive(Default)]
pub(crate) struct Reading {
    /// Ascending, at some of its positions. It ends at the last.
    pub marks: Vec<Bookmark>,
    /// Where it begins.
    pub first: Position,
    /// Among them are all that concern a watched wallet, and the notes of calls.
    pub records: Vec<LogRecord>,
    /// If it has only those: the `last_watched` of the wallets that were watched then.
    pub watched: Option<i64>,
}

impl Reading {
    /// With the next one.
    pub fn and(mut self, mut next: Self) -> Self {
        self.marks.append(&mut next.marks);
        self.records.append(&mut next.records);
        Self { watched: next.watched, ..self }
    }

    /// Whether it shows that the log has another block at this bookmark.
    pub async fn contradicts(&self, ours: Bookmark, client: &Client) -> Result<bool, ReadError> {
        Ok(match self.marks.binary_search_by_key(&ours.position, |it| it.position) {
            Ok(index) => self.marks[index] != ours,
            Err(index) if index == 0 || index == self.marks.len() => false,
            Err(_) => client.bookmark(ours.position).await? != Some(ours),
        })
    }
}

pub(crate) enum Source {
    Log(Follower, Position),
    Wallets(Box<WalletsFollower>, i64),
}

impl Source {
    /// It begins with the record before `start`, which shows whether this is the log that was filed.
    pub fn from(start: Position, client: &Client) -> Self {
        Self::Log(client.follow(Position(start.0.saturating_sub(1))), start)
    }

    pub fn pages_in_a_reading(&self) -> usize {
        if matches!(self, Self::Log(..)) { 1 } else { PAGES_AHEAD }
    }

    pub async fn next(
        &mut self,
        payer: &Payer,
        watchlist: &Watchlist,
    ) -> Result<Reading, FeedError> {
        loop {
            match self {
                Self::Log(follower, next) => match follower.try_next().await {
                    Ok(records) => {
                        let marks = Vec::from_iter(records.iter().map(Bookmark::after));
                        let first = records.first().map_or(*next, |it| it.position);
                        *next = follower.position();
                        return Ok(Reading { marks, first, records, watched: None });
                    }
                    Err(denial @ ReadError::Forbidden(_)) => {
                        let (cursor, known) = watchlist.cursor().await?;
                        let is_due =
                            |it: &WalletId| !is_call_id(it) && !watchlist.unwatched.contains(it);
                        let wallets = Vec::from_iter(known.wallets().filter(is_due));
                        match wallets.iter().find(|&&it| !payer.client.has_pass_for(it)) {
                            _ if !wallets.iter().any(|&it| payer.client.has_pass_for(it)) => {
                                return Err(denial.into());
                            }
                            Some(&wallet) => return Err(FeedError::Unreadable(wallet)),
                            None => {}
                        }
                        let (mut keepers, mut wallets) = (payer.keepers(), wallets);
                        keepers.retain(|&it| payer.client.has_pass_for(it));
                        wallets.extend(keepers.iter().filter(|it| !known.has(it)));
                        let follower =
                            payer.client.follow_wallets(&wallets, *next).with_unpaid_of(&keepers);
                        *self = Self::Wallets(follower.into(), cursor.last_watched);
                    }
                    Err(error) => return Err(error.into()),
                },
                Self::Wallets(follower, watched) => match follower.try_next().await {
                    Ok(Stretch { end: Bookmark { block: None, .. }, .. }) => {}
                    Ok(Stretch { start, end, records }) => {
                        let (marks, watched) = (vec![start, end], Some(*watched));
                        return Ok(Reading { marks, first: start.position, records, watched });
                    }
                    // It keeps what it knows of the accounts. The lag shows if this lasts.
                    Err(
                        error @ (ReadError::Unconfirmed | ReadError::Timeout | ReadError::Call(_)),
                    ) => {
                        tracing::warn!(%error, "cannot read the wallets' statements just now");
                        tokio::time::sleep(RETRY_DELAY).await;
                    }
                    Err(error) => return Err(error.into()),
                },
            }
        }
    }
}

impl Watchlist {
    /// Fails if the feed could not follow one of these, which would stop it for all.
    pub(crate) async fn check_readable(
        &self,
        wallets: impl IntoIterator<Item = &WalletId>,
        client: &Client,
    ) -> Result<(), CallError> {
        let Some(&wallet) = wallets.into_iter().find(|&&it| !client.has_pass_for(it)) else {
            return Ok(());
        };
        match client.log(Position(0), 1).await {
            Ok(_) => Ok(()),
            Err(denial @ ReadError::Forbidden(_)) => Err(CallError::Forbidden(wallet, denial)),
            Err(error) => Err(CallError::Unchecked(error)),
        }
    }
}
