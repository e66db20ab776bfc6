//! Reading a wallet's book: its head from f+1 validators, and all else from any one, proven by that head.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tidewater_protocol::{
    BookEntry, BookStatus, Currency, Head, Height, Outcome, Position, Timestamp, Transfer, WalletId,
};
use tidewater_rpc::{
    BookEntriesQuery, BookQuery, LogRecord, MAX_DEBIT_RECORDS, Origin, RecordsQuery, StatementQuery,
};

use super::Start;
use super::accounts::{check_age, confirm};
use super::race::race;
use crate::error::expect;
use crate::transport::connection::with_retries;
use crate::transport::roster::Roster;
use crate::{Client, ReadError, Validator};

type Account = (WalletId, Currency);

/// A debit from before a book's opening.
pub(crate) struct EarlierDebit {
    pub entry: BookEntry,
    /// Whether it has the deadline by which an earlier outbox claimed its reference.
    pub is_from_outbox: bool,
}

/// A proven head, from which older entries can be read.
#[derive(Clone, Copy)]
pub(crate) struct BookCursor {
    wallet: WalletId,
    pub head: Head,
    /// How many entries lie before it.
    pub end: u64,
    origin: Origin,
}

impl From<&BookStatus> for BookCursor {
    fn from(&BookStatus { wallet, head, count, height, .. }: &BookStatus) -> Self {
        Self { wallet, head, end: count, origin: Origin::Height(height) }
    }
}

impl BookCursor {
    /// That of the oldest entry that has been read.
    pub fn position(&self) -> Option<Position> {
        let Origin::Position(position) = self.origin else { return None };
        Some(position)
    }
}

impl Client {
    /// The head of a wallet's book, and when the epoch of its signers began. As recent as a confirmed balance.
    pub(crate) async fn confirmed_book(
        &self,
        wallet: WalletId,
    ) -> Result<(Timestamp, BookStatus), ReadError> {
        let read = |roster: Arc<Roster>| async move {
            let height = Some(self.present_height(&roster, self.any_currency()?).await?);
            let query = BookQuery { wallet, height, signed: true };
            let proof = confirm(&roster, |validator| async move {
                with_retries(|| validator.book(query)).await.map(|it| (it.status, it.share))
            });
            Ok((roster.committee.root_timestamp(), proof.await?.into_inner().statement))
        };
        let (began, status) = self.in_newest_epoch(read).await?;
        check_age(status.timestamp).map(|()| (began, status))
    }

    /// Whether the log of this status has that block.
    pub(crate) async fn book_follows(
        &self,
        block: (Height, Timestamp),
        status: &BookStatus,
    ) -> Result<bool, ReadError> {
        self.leads_to(block, (status.height, status.timestamp)).await
    }

    /// Entries before the cursor, down to the number `from`, and the cursor before them. It ends with
    /// the page that brings them to `enough`.
    pub(crate) async fn book_entries(
        &self,
        start: BookCursor,
        from: u64,
        enough: u64,
    ) -> Result<(Vec<BookEntry>, BookCursor), ReadError> {
        self.ask_anyone(|validator, verified| async move {
            let (mut entries, mut cursor) = (Vec::new(), start);
            while cursor.end > from && start.end - cursor.end < enough {
                let BookCursor { wallet, head, end, origin } = cursor;
                let query = BookEntriesQuery { wallet, from, end, origin, limit: 0 };
                let page = with_retries(|| validator.book_entries(query)).await?;
                let count = page.entries.len() as u64;
                expect((1..=end - from).contains(&count), "the page is not the one asked for")?;
                expect(
                    page.head_before.after(&page.entries) == head,
                    "the entries are not the book's",
                )?;
                let (oldest, end) = (page.entries[0], end - count);
                expect(
                    end == from || oldest.key().is_some(),
                    "the page ends among the opening entries",
                )?;
                let origin = Origin::Position(oldest.position());
                cursor = BookCursor { wallet, head: page.head_before, end, origin };
                verified.fetch_add(1, Relaxed);
                entries.extend(page.entries);
            }
            Ok((entries, cursor))
        })
        .await
    }

    /// The records at all these positions of a wallet's book, with verified receipts.
    pub(crate) async fn book_records(
        &self,
        wallet: WalletId,
        positions: &[Position],
    ) -> Result<Vec<LogRecord>, ReadError> {
        self.ask_anyone(|validator, verified| async move {
            let mut records = Vec::new();
            while records.len() < positions.len() {
                let rest = &positions[records.len()..];
                let query = || RecordsQuery { wallet, positions: rest.into(), proofs: true };
                let page = with_retries(|| validator.records(query())).await?;
                verified.fetch_add(page.len() as u32, Relaxed);
                records.extend(page);
            }
            Ok(records)
        })
        .await
    }

    /// The entries for an account's debits at these positions, which are known to be `count`.
    pub(crate) async fn debits_in(
        &self,
        (wallet, currency): Account,
        positions: RangeInclusive<Position>,
        count: u64,
    ) -> Result<Vec<EarlierDebit>, ReadError> {
        let positions = &positions;
        self.ask_anyone(|validator, verified| async move {
            let (mut entries, mut left, mut cursor) = (Vec::new(), count, Some(*positions.end()));
            while left > 0 {
                expect(cursor.is_some(), "a debit was left out")?;
                let newest = StatementQuery::newest(
                    wallet,
                    currency,
                    left.min(MAX_DEBIT_RECORDS as u64) as usize,
                );
                let query = StatementQuery { cursor, proofs: true, debits: true, ..newest };
                let page = with_retries(|| validator.statement(query)).await?;
                let are_within = page.records.iter().all(|it| positions.contains(&it.position));
                expect(are_within, "a debit was left out")?;
                verified.fetch_add(page.records.len() as u32, Relaxed);
                (left, cursor) = (left - page.records.len() as u64, page.next_cursor);
                entries.extend(page.records.into_iter().filter_map(|it| entry_of(wallet, &it)));
            }
            Ok(entries)
        })
        .await
    }

    /// The same for those from a time on, up to a position. A debit that stands for no entry gives `None`.
    pub(crate) async fn debits_since(
        &self,
        (wallet, currency): Account,
        since: Timestamp,
        until: Position,
    ) -> Result<Vec<Option<EarlierDebit>>, ReadError> {
        let end = self.confirmed_debit_count(wallet, currency).await?.into();
        let keep = |it: LogRecord| (it.position <= until).then(|| entry_of(wallet, &it));
        self.history(Start::Since(since), end, keep).await
    }

    /// A long read, which counts what it has verified.
    pub(super) async fn ask_anyone<T, Reading>(
        &self,
        read: impl Fn(Arc<Validator>, Arc<AtomicU32>) -> Reading,
    ) -> Result<T, ReadError>
    where
        Reading: Future<Output = Result<T, ReadError>>,
    {
        let read = &read;
        self.in_newest_epoch(|roster| async move {
            let verified = Arc::new(AtomicU32::new(0));
            let ask = |validator: &Arc<Validator>| read(validator.clone(), verified.clone());
            race(self.directory(), &roster, &verified, ask).await
        })
        .await
    }
}

fn entry_of(wallet: WalletId, record: &LogRecord) -> Option<EarlierDebit> {
    let entry = earlier_entry(wallet, &record.transfer, record.position, record.outcome)?;
    Some(EarlierDebit { entry, is_from_outbox: record.transfer.deadline().payer_count().is_some() })
}

/// What a debit from before the book's opening stands for. The end of a hold uses up a key only if an
/// outbox of this wallet has made it, which its deadline shows. Any claim is another payer's, since
/// the wallet's own would have opened its book.
pub(crate) fn earlier_entry(
    wallet: WalletId,
    debit: &Transfer,
    position: Position,
    outcome: Outcome,
) -> Option<BookEntry> {
    let is_own_ending = debit.resolves()
        && !debit.needs_books()
        && debit.deadline().payer_count().is_some()
        && debit.signers().any(|it| it.wallet == wallet);
    (debit.claims().next().is_none() && (debit.is_paid_by(wallet) || is_own_ending))
        .then(|| BookEntry::new(debit.reference(), position, outcome == Outcome::Applied))
}
