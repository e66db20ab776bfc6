//! The transfers of many wallets in the order of the log, without reading the log.
//!
//! A [survey](super::Survey) says how many each account has had, and so many distinct ones with receipts
//! must be all. Statements are read backwards, so a backlog is cut into stretches that fit in memory.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::{AccountSummary, Balance, BlockResults, Currency, Position, WalletId};
use tidewater_rpc::{LogRecord, MAX_PAGE_RECORDS};
use tokio::sync::Notify;

use super::{BookCursor, Bookmark, CALLS_AT_ONCE, Checkpoint, Findings, Start, Survey};
use crate::{Client, ReadError};

/// A stretch is meant to have at most so many records, about 40 MB. One with four times as many is cut.
const STRETCH_RECORDS: u64 = 1 << 15;

type Account = (WalletId, Currency);

/// A part of the log.
#[derive(Clone, Debug)]
pub struct Stretch {
    /// Where it begins.
    pub start: Bookmark,
    /// Where the next begins.
    pub end: Bookmark,
    /// All between those that are followed, oldest first.
    pub records: Vec<LogRecord>,
}

/// Follows the applied transfers of some wallets, in all currencies. None is skipped or repeated.
pub struct WalletsFollower {
    client: Client,
    survey: Survey,
    bookmark: Bookmark,
    /// Of the accounts that are known to have no transfer between the checkpoint and the bookmark.
    checkpoints: HashMap<Account, Checkpoint>,
    /// Positions in the accounts' backlogs, newest first.
    signposts: HashMap<Account, Vec<Position>>,
    /// The books whose unpaid entries are followed too, and how far each has been read.
    books: HashMap<WalletId, u64>,
    /// Those entries from the bookmark on.
    unpaid: BTreeMap<Position, WalletId>,
    /// Whether the last stretch ended where the log did.
    is_caught_up: bool,
}

impl Client {
    /// Follows these wallets from a position on, or from a saved [`Bookmark`]. It needs only their own keys or passes.
    pub fn follow_wallets(
        &self,
        wallets: &[WalletId],
        from: impl Into<Bookmark>,
    ) -> WalletsFollower {
        let (checkpoints, signposts, books, unpaid, is_caught_up) = Default::default();
        let (client, survey, bookmark) = (self.clone(), self.survey(wallets), from.into());
        WalletsFollower {
            client,
            survey,
            bookmark,
            checkpoints,
            signposts,
            books,
            unpaid,
            is_caught_up,
        }
    }
}

impl WalletsFollower {
    /// It also gives the notes and the rejections in the books of these, which must be among its wallets.
    pub fn with_unpaid_of(self, wallets: &[WalletId]) -> Self {
        Self { books: wallets.iter().map(|&it| (it, 0)).collect(), ..self }
    }

    /// The next stretch. It waits up to 4 s for a record, and then gives one without. After an error, call it again.
    pub async fn try_next(&mut self) -> Result<Stretch, ReadError> {
        if std::mem::take(&mut self.is_caught_up) {
            self.survey.await_news().await;
        }
        let (findings, position) = (self.survey.read().await?, self.bookmark.position);
        let left = findings.status.log_length.0.checked_sub(position.0).ok_or(ReadError::Undone)?;
        self.read_books(&findings).await?;
        let due = self.moved(&findings).map(|(account, it)| {
            it.count.saturating_sub(self.checkpoints.get(&account).map_or(0, |it| it.count))
        });
        let due = due.sum::<u64>() + self.unpaid.len() as u64;
        let mut length = left.div_ceil(due.div_ceil(STRETCH_RECORDS).max(1));
        loop {
            if let Some(stretch) = self.read(&findings, length).await? {
                self.is_caught_up = stretch.end.position == position + left;
                return Ok(stretch);
            }
            length = length.div_ceil(8);
        }
    }

    /// The accounts that have a transfer from the bookmark on.
    fn moved<'a>(
        &self,
        findings: &'a Findings,
    ) -> impl Iterator<Item = (Account, AccountSummary)> + use<'a> {
        let position = self.bookmark.position;
        accounts_in(findings).filter(move |it| it.1.latest >= Some(position))
    }

    /// About `length` positions, up to the end of a block. It gives up if they have too many records.
    async fn read(
        &mut self,
        findings: &Findings,
        length: u64,
    ) -> Result<Option<Stretch>, ReadError> {
        let (position, status) = (self.bookmark.position, findings.status);
        // The end comes first. If the start then still holds, no loss has come between the two stretches.
        let (last, first) =
            (self.block_before(position + length).await?, self.block_before(position).await?);
        let start = Bookmark { position, block: first.map(|it| it.block) };
        if self.bookmark.block.is_some() && self.bookmark != start {
            return Err(ReadError::Undone);
        }
        let Some(last) = last.filter(|_| length > 0) else {
            return Ok(Some(Stretch { start, end: start, records: Vec::new() }));
        };
        if last.timestamp > status.timestamp {
            return Err(ReadError::Unconfirmed);
        }
        let end = Bookmark { position: last.next_position(), block: Some(last.block) };
        let (kept, is_full) = (&AtomicU64::new(0), &Notify::new());
        let keep = move |record: LogRecord| {
            if kept.fetch_add(1, Relaxed) > 4 * STRETCH_RECORDS && length > 1 {
                is_full.notify_one();
            }
            Some(record).filter(|it| it.position >= position)
        };
        let closing = |(wallet, currency), AccountSummary { amount, count, .. }| {
            let (height, timestamp) = (status.height, status.timestamp);
            Balance { wallet, currency, amount, count, height, timestamp, date: None }
        };
        let unknown =
            first.map_or(Start::After(Checkpoint::default()), |it| Start::Since(it.timestamp));
        let client = &self.client;
        let readings = Vec::from_iter(self.moved(findings).map(|(account, it)| {
            let start = self.checkpoints.get(&account).copied().map_or(unknown, Start::After);
            let closing = (closing(account, it), it.latest);
            let signposts = self.signposts.get(&account).cloned().unwrap_or_default();
            async move {
                client
                    .history_until(start, closing, &last, signposts, keep)
                    .await
                    .map(|it| (account, it))
            }
        }));
        let readings: Vec<_> = tokio::select! {
            biased;
            () = is_full.notified() => return Ok(None),
            all = stream::iter(readings).buffer_unordered(CALLS_AT_ONCE).try_collect() => all?,
        };
        let mut records = self.unpaid_before(end.position).await?;

        let resting = accounts_in(findings).filter(|it| it.1.latest < Some(position));
        self.checkpoints
            .extend(resting.map(|(account, it)| (account, closing(account, it).into())));
        for (account, (kept, checkpoint, signposts)) in readings {
            self.signposts.insert(account, signposts);
            records.extend(kept);
            self.checkpoints.insert(account, checkpoint);
        }
        (self.bookmark, self.unpaid) = (end, self.unpaid.split_off(&end.position));
        records.sort_by_key(|it| it.position);
        records.dedup_by_key(|it| it.position);
        Ok(Some(Stretch { start, end, records }))
    }

    /// That of the entry before this position, which the log has had.
    async fn block_before(&self, position: Position) -> Result<Option<BlockResults>, ReadError> {
        let Some(last) = position.0.checked_sub(1) else { return Ok(None) };
        self.client.results_at(Position(last)).await?.ok_or(ReadError::Undone).map(Some)
    }

    async fn read_books(&mut self, findings: &Findings) -> Result<(), ReadError> {
        let position = self.bookmark.position;
        for summary in findings.summaries() {
            let Some(count) = self.books.get_mut(&summary.wallet) else { continue };
            let mut cursor = BookCursor::from(&findings.book(summary));
            while cursor.end > *count && cursor.position().is_none_or(|it| it >= position) {
                let entries;
                (entries, cursor) = self.client.book_entries(cursor, *count, 1).await?;
                let unpaid = entries.iter().filter(|it| it.key().is_some() && !it.is_paid());
                let due = unpaid.map(|it| it.position()).filter(|&it| it >= position);
                self.unpaid.extend(due.map(|it| (it, summary.wallet)));
            }
            *count = summary.entry_count;
        }
        Ok(())
    }

    async fn unpaid_before(&self, end: Position) -> Result<Vec<LogRecord>, ReadError> {
        let (mut positions, mut records) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        self.unpaid
            .range(..end)
            .for_each(|(&it, &wallet)| positions.entry(wallet).or_default().push(it));
        for (wallet, positions) in positions {
            for positions in positions.chunks(MAX_PAGE_RECORDS) {
                records.extend(self.client.book_records(wallet, positions).await?);
            }
        }
        Ok(records)
    }
}

fn accounts_in(findings: &Findings) -> impl Iterator<Item = (Account, AccountSummary)> {
    findings
        .summaries()
        .flat_map(|it| it.accounts.iter().map(|account| ((it.wallet, account.currency), *account)))
}
