//! Where the feed gets its records: from the log if it may read that, and else from its wallets' statements.

use tidewater_client::{
    Bookmark, Client, Follower, LogRecord, ReadError, Stretch, WalletsFollower,
};
use tidewater_protocol::{Position, WalletId};
use tokio::time::timeout;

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
    Unchosen(Position),
    /// With the next position, and whether a member's pass was the reason to choose it.
    Log(Follower, Position, bool),
    Wallets(Box<WalletsFollower>, i64),
}

impl Source {
    pub fn pages_in_a_reading(&self) -> usize {
        if matches!(self, Self::Wallets(..)) { PAGES_AHEAD } else { 1 }
    }

    /// Only the log has the notices of holds. So a feed that has had a right to it waits for it, until that
    /// right is taken away. Any other asks first, since a few validators could keep its follower busy for ever.
    async fn choose(
        start: Position,
        payer: &Payer,
        watchlist: &Watchlist,
    ) -> Result<Self, FeedError> {
        let (has_pass, had_log) =
            (payer.client.has_members_pass(), watchlist.sidecar.log_access().await?);
        if !has_pass
            && had_log != Some(true)
            && let Ok(Some(statements)) = Self::statements(start, payer, watchlist).await
        {
            // Until its own validator has answered once, a member's token looks like a sponsor's.
            match payer.client.check_log_access(had_log.is_none()).await {
                Ok(()) => watchlist.sidecar.note_log_access(true).await?,
                Err(ReadError::Forbidden(_)) => {
                    watchlist.sidecar.note_log_access(false).await?;
                    return Ok(statements);
                }
                Err(error) => return Err(error.into()),
            }
        }
        // It begins with the record before `start`, which shows whether this is the log that was filed.
        Ok(Self::Log(payer.client.follow(Position(start.0.saturating_sub(1))), start, has_pass))
    }

    /// There is none if it may read no watched wallet.
    async fn statements(
        start: Position,
        payer: &Payer,
        watchlist: &Watchlist,
    ) -> Result<Option<Self>, FeedError> {
        let (cursor, known) = watchlist.cursor().await?;
        let is_due = |it: &WalletId| !is_call_id(it) && !watchlist.unwatched.contains(it);
        let mut wallets = Vec::from_iter(known.wallets().filter(is_due));
        match wallets.iter().find(|&&it| !payer.client.has_pass_for(it)) {
            _ if !wallets.iter().any(|&it| payer.client.has_pass_for(it)) => return Ok(None),
            Some(&wallet) => return Err(FeedError::Unreadable(wallet)),
            None => {}
        }
        let mut keepers = payer.keepers();
        keepers.retain(|&it| payer.client.has_pass_for(it));
        wallets.extend(keepers.iter().filter(|it| !known.has(it)));
        let follower = payer.client.follow_wallets(&wallets, start).with_unpaid_of(&keepers);
        Ok(Some(Self::Wallets(follower.into(), cursor.last_watched)))
    }

    pub async fn next(
        &mut self,
        payer: &Payer,
        watchlist: &Watchlist,
    ) -> Result<Reading, FeedError> {
        loop {
            match self {
                Self::Unchosen(start) => *self = Self::choose(*start, payer, watchlist).await?,
                Self::Log(_, _, true) if !payer.client.has_members_pass() => {
                    return Err(FeedError::PassEnded);
                }
                Self::Log(follower, next, _) => match timeout(RETRY_DELAY, follower.try_next())
                    .await
                {
                    Err(_) => {}
                    Ok(Ok(records)) => {
                        let marks = Vec::from_iter(records.iter().map(Bookmark::after));
                        let first = records.first().map_or(*next, |it| it.position);
                        *next = follower.position();
                        return Ok(Reading { marks, first, records, watched: None });
                    }
                    Ok(Err(denial @ ReadError::Forbidden(_)))
                        if !payer.client.has_members_pass() =>
                    {
                        watchlist.sidecar.note_log_access(false).await?;
                        *self = Self::statements(*next, payer, watchlist).await?.ok_or(denial)?;
                    }
                    Ok(Err(error)) => return Err(error.into()),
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
        match client.check_log_access(false).await {
            Ok(()) => Ok(()),
            Err(denial @ ReadError::Forbidden(_)) => Err(CallError::Forbidden(wallet, denial)),
            Err(error) => Err(CallError::Unchecked(error)),
        }
    }
}
