//! The transfers of many wallets in the order of the log, without reading the log.
//!
//! A [survey](super::Survey) says how many each account has had, and so many distinct ones with receipts
//! must be all. Statements are read backwards, and prove nothing until they are complete. So of a long
//! backlog it first keeps only the positions, and then reads those again in stretches that fit in memory.

use std::collections::{BTreeMap, HashMap, VecDeque};

use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tidewater_protocol::{
    AccountSummary, Balance, BlockResults, BookEntry, Outcome, Position, SurveyStatus, WalletId,
    WalletSummary,
};
use tidewater_rpc::{LogRecord, MAX_PAGE_RECORDS};

use super::history::End;
use super::pages::{Account, Walk};
use super::{BookCursor, Bookmark, CALLS_AT_ONCE, Findings, Start, Survey};
use crate::error::expect;
use crate::{Client, ReadError};

/// A stretch has at most so many records, about 40 MB.
const STRETCH_RECORDS: usize = 1 << 15;
/// About so many positions are kept, in 200 MB. What comes after them is read once more.
const BACKLOG_RECORDS: u64 = 1 << 23;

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
    progress: Progress,
    /// The books whose unpaid entries are followed too.
    books: Vec<WalletId>,
    /// Whether the last stretch ended where the log did.
    is_caught_up: bool,
}

/// What has been proven beyond the bookmark. An accepted loss may undo it.
#[derive(Default)]
struct Progress {
    /// Where that ends, unless it is at the bookmark.
    end: Option<Bookmark>,
    /// How many transfers the accounts had before there, once that is known.
    counts: Option<HashMap<Account, u64>>,
    /// Those between the bookmark and there, oldest first.
    backlog: VecDeque<(Position, Account)>,
    /// How far each book has been read.
    entry_counts: HashMap<WalletId, u64>,
    /// Their unpaid entries from the bookmark on.
    unpaid: BTreeMap<Position, WalletId>,
}

/// What a reading of statements keeps.
#[derive(Default)]
struct Kept {
    positions: Vec<(Position, Account)>,
    /// Those at these positions, if they are few enough.
    records: Vec<LogRecord>,
    /// How many each account has after those.
    later: HashMap<Account, u64>,
}

impl Client {
    /// Follows these wallets from a position on, or from a saved [`Bookmark`]. It needs only their own keys or passes.
    pub fn follow_wallets(
        &self,
        wallets: &[WalletId],
        from: impl Into<Bookmark>,
    ) -> WalletsFollower {
        let (progress, books, is_caught_up) = Default::default();
        let (client, survey, bookmark) = (self.clone(), self.survey(wallets), from.into());
        WalletsFollower { client, survey, bookmark, progress, books, is_caught_up }
    }
}

impl WalletsFollower {
    /// It also gives the notes and the rejections in the books of these, which must be among its wallets.
    pub fn with_unpaid_of(self, wallets: &[WalletId]) -> Self {
        Self { books: wallets.into(), ..self }
    }

    /// The next stretch. It waits up to 4 s for a record, and then gives one without. After an error, call it again.
    pub async fn try_next(&mut self) -> Result<Stretch, ReadError> {
        let mut at_hand = Vec::new();
        loop {
            let (start, Some(end)) = (self.bookmark, self.progress.end) else {
                at_hand = self.look_ahead().await?;
                continue;
            };
            let reading = self.read(std::mem::take(&mut at_hand), end).await;
            // If the log still leads to the end, no loss has come between the counts and the records.
            if end != start && self.client.bookmark(end.position).await? != Some(end) {
                self.progress = Progress::default();
                continue;
            }
            let (records, cut) = reading?;
            let Progress { backlog, unpaid, .. } = &mut self.progress;
            backlog.drain(..backlog.partition_point(|it| it.0 < cut.position));
            *unpaid = unpaid.split_off(&cut.position);
            (self.bookmark, self.progress.end) = (cut, Some(end).filter(|&it| it != cut));
            return Ok(Stretch { start, end: cut, records });
        }
    }

    /// Where the log ends now, and the notes from the bookmark up to there. It reads only the
    /// books, which is far quicker than to follow.
    pub async fn notes_ahead(&self) -> Result<(Position, Vec<LogRecord>), ReadError> {
        let (findings, mut records) = (self.survey.read().await?, Vec::new());
        let unpaid = self.read_books(&findings).await?.1.into_iter();
        for (wallet, positions) in unpaid.map(|(it, wallet)| (wallet, it)).into_group_map() {
            for positions in positions.chunks(MAX_PAGE_RECORDS) {
                let page = self.client.book_records(wallet, positions).await?;
                records.extend(page.into_iter().filter(|it| it.outcome == Outcome::Applied));
            }
        }
        records.sort_by_key(|it| it.position);
        Ok((findings.status.log_length, records))
    }

    /// The next records, and where they end.
    async fn read(
        &self,
        mut records: Vec<LogRecord>,
        end: Bookmark,
    ) -> Result<(Vec<LogRecord>, Bookmark), ReadError> {
        let Progress { backlog, unpaid, .. } = &self.progress;
        let unpaid = unpaid.range(..end.position);
        let positions = backlog.iter().map(|it| it.0).merge(unpaid.clone().map(|it| *it.0));
        let last = positions.dedup().nth(STRETCH_RECORDS).filter(|it| it.next() < end.position);
        let is_due = |position: Position| last.is_none_or(|it| position <= it);
        if records.is_empty() {
            let mut walks = HashMap::new();
            for &(cursor, account) in backlog.iter().take_while(|it| is_due(it.0)) {
                let walk = walks.entry(account).or_insert(Walk { account, cursor, count: 0 });
                *walk = Walk { account, cursor, count: walk.count + 1 };
            }
            let keep = |all: &mut Vec<_>, _, it: &LogRecord| all.push(it.clone());
            let walks = Vec::from_iter(walks.into_values());
            records = self.survey.walk(&walks, self.bookmark.position, &keep).await?;
        }
        let unpaid = unpaid.filter(|it| is_due(*it.0)).map(|(&it, &wallet)| (wallet, it));
        for (wallet, positions) in unpaid.into_group_map() {
            for positions in positions.chunks(MAX_PAGE_RECORDS) {
                records.extend(self.client.book_records(wallet, positions).await?);
            }
        }
        records.retain(|it| is_due(it.position));
        records.sort_by_key(|it| it.position);
        records.dedup_by_key(|it| it.position);
        let cut = records.last().filter(|_| last.is_some()).map_or(end, Bookmark::after);
        Ok((records, cut))
    }

    /// Proves which positions are due, up to the end of the log if they are not too many. If they are few,
    /// it gives their records too.
    async fn look_ahead(&mut self) -> Result<Vec<LogRecord>, ReadError> {
        if std::mem::take(&mut self.is_caught_up) {
            self.survey.await_news().await;
        }
        let (findings, position) = (self.survey.read().await?, self.bookmark.position);
        let status = findings.status;
        let left = status.log_length.0.checked_sub(position.0).ok_or(ReadError::Undone)?;
        // A book can be read from that height for only a few seconds.
        let (entry_counts, unpaid) = self.read_books(&findings).await?;
        let moved = accounts_in(&findings).filter(|it| it.2.latest >= Some(position));
        let moved = Vec::from_iter(moved);
        let counted = |account: &Account| match &self.progress.counts {
            Some(counts) => Some(counts.get(account).copied().unwrap_or(0)),
            None => (position.0 == 0).then_some(0),
        };
        let due = moved.iter().map(|it| it.2.count.saturating_sub(counted(&it.0).unwrap_or(0)));
        let due = due.sum::<u64>();
        let length = left.div_ceil(due.div_ceil(BACKLOG_RECORDS).max(1));

        // The end comes first. If the start then still holds, no loss has come between the two stretches.
        let (last, first) =
            (self.block_before(position + length).await?, self.block_before(position).await?);
        let start = Bookmark { position, block: first.map(|it| it.block) };
        if self.bookmark.block.is_some() && self.bookmark != start {
            return Err(ReadError::Undone);
        }
        let last = last.filter(|_| length > 0);
        if last.is_some_and(|it| it.timestamp > status.timestamp) {
            return Err(ReadError::Unconfirmed);
        }
        let end = last
            .map_or(start, |it| Bookmark { position: it.next_position(), block: Some(it.block) });

        let keep = &|kept: &mut Kept, account, record: &LogRecord| {
            if record.position >= end.position {
                *kept.later.entry(account).or_default() += 1;
            } else if record.position >= position {
                kept.positions.push((record.position, account));
                kept.records.extend((due <= STRETCH_RECORDS as u64).then(|| record.clone()));
            }
        };
        let (mut walks, mut uncounted) = (Vec::new(), Vec::new());
        for &(account, wallet, summary) in &moved {
            if let Some((before, cursor)) = counted(&account).zip(summary.latest) {
                expect(before < summary.count, "an account's count has fallen")?;
                walks.push(Walk { account, cursor, count: summary.count - before });
            } else {
                // Its count at the bookmark must be confirmed too.
                let since = Start::Since(first.map(|it| it.timestamp).unwrap_or_default());
                let end = End::at(closing(status, wallet, summary), summary.latest);
                let keep = move |kept: &mut Kept, it: LogRecord| keep(kept, account, &it);
                uncounted.push(self.client.reading(since, end, keep));
            }
        }
        let mut kept: Kept = self.survey.walk(&walks, position, keep).await?;
        let mut readings = stream::iter(uncounted).buffer_unordered(CALLS_AT_ONCE);
        while let Some(more) = readings.try_next().await? {
            kept.positions.extend(more.kept.positions);
            kept.records.extend(more.kept.records);
            kept.later.extend(more.kept.later);
        }
        drop(readings);

        let count = |(account, _, it): (Account, _, AccountSummary)| {
            (account, it.count - kept.later.get(&account).unwrap_or(&0))
        };
        let counts = Some(accounts_in(&findings).map(count).collect());
        kept.positions.sort_unstable();
        let backlog = kept.positions.into();
        self.progress = Progress { end: Some(end), counts, backlog, entry_counts, unpaid };
        (self.bookmark, self.is_caught_up) =
            (start, length == left && due <= STRETCH_RECORDS as u64);
        Ok(kept.records)
    }

    /// That of the entry before this position, which the log has had.
    async fn block_before(&self, position: Position) -> Result<Option<BlockResults>, ReadError> {
        let Some(last) = position.0.checked_sub(1) else { return Ok(None) };
        self.client.results_at(Position(last)).await?.ok_or(ReadError::Undone).map(Some)
    }

    /// The books' counts, and their unpaid entries from the bookmark on.
    async fn read_books(
        &self,
        findings: &Findings,
    ) -> Result<(HashMap<WalletId, u64>, BTreeMap<Position, WalletId>), ReadError> {
        let (position, mut unpaid) = (self.bookmark.position, self.progress.unpaid.clone());
        let count_of = |it| self.progress.entry_counts.get(it).copied().unwrap_or(0);
        let known = self.books.iter().map(|it| (*it, count_of(it))).collect();
        let few = self.survey.new_entries(findings, &known).await?;
        for summary @ &WalletSummary { wallet, entry_count, .. } in findings.summaries() {
            let mut note = |entries: &[BookEntry]| {
                let due = entries.iter().filter(|it| it.key().is_some() && !it.is_paid());
                let due = due.map(|it| it.position()).filter(|&it| it >= position);
                unpaid.extend(due.map(|it| (it, wallet)));
            };
            let Some(&count) = known.get(&wallet) else { continue };
            if let Some(all) = few.get(&wallet).filter(|it| count + it.len() as u64 >= entry_count)
            {
                note(all);
                continue;
            }
            let mut cursor = BookCursor::from(&findings.book(summary));
            while cursor.end > count && cursor.position().is_none_or(|it| it >= position) {
                let entries;
                (entries, cursor) = self.client.book_entries(cursor, count, 1).await?;
                note(&entries);
            }
        }
        Ok((findings.summaries().map(|it| (it.wallet, it.entry_count)).collect(), unpaid))
    }
}

fn accounts_in(findings: &Findings) -> impl Iterator<Item = (Account, WalletId, AccountSummary)> {
    (0..).zip(findings.summaries()).flat_map(|(place, it)| {
        let of = move |&summary: &AccountSummary| {
            (Account { place, currency: summary.currency }, it.wallet, summary)
        };
        it.accounts.iter().map(of)
    })
}

fn closing(status: SurveyStatus, wallet: WalletId, summary: AccountSummary) -> Balance {
    let (SurveyStatus { height, timestamp, .. }, AccountSummary { currency, amount, count, .. }) =
        (status, summary);
    Balance { wallet, currency, amount, count, height, timestamp, date: None }
}
