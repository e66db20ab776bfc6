//! Reads the statements and books of many wallets in a few calls.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tidewater_protocol::{BookEntry, Currency, Position, WalletId};
use tidewater_rpc::{
    BookEntriesQuery, BookPage, LogRecord, MAX_BOOK_PAGE_ENTRIES, MAX_PAGE_RECORDS,
    MAX_SURVEYED_WALLETS, Origin, Pages, PagesQuery, StatementQuery,
};

use super::{CALLS_AT_ONCE, Findings, Survey};
use crate::error::expect;
use crate::{ReadError, Validator};

/// So many books share a call. One that has too many new entries for that gets its own.
const BOOKS_IN_A_CALL: usize = 128;

/// One of a survey's accounts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Account {
    /// Its wallet's place among the survey's.
    pub place: u32,
    pub currency: Currency,
}

/// An account's transfers back from `cursor`, of which so many are known to be in the stretch that is read.
#[derive(Clone, Copy)]
pub(super) struct Walk {
    pub account: Account,
    pub cursor: Position,
    pub count: u64,
}

impl Walk {
    fn part(&self) -> usize {
        self.account.place as usize / MAX_SURVEYED_WALLETS
    }

    fn limit(&self) -> usize {
        self.count.min(MAX_PAGE_RECORDS as u64) as usize
    }
}

impl Survey {
    fn wallet(&self, walk: &Walk) -> WalletId {
        self.parts[walk.part()].wallets[walk.account.place as usize % MAX_SURVEYED_WALLETS]
    }

    async fn pages(
        &self,
        validator: &Validator,
        part: usize,
        query: PagesQuery,
    ) -> Result<Pages, ReadError> {
        self.parts[part].with_list(validator, |list| validator.pages(list, query.clone())).await
    }

    async fn statements(
        &self,
        validator: &Validator,
        walks: Vec<Walk>,
    ) -> (Vec<Walk>, Result<Pages, ReadError>) {
        let statements = walks.iter().map(|it| StatementQuery {
            cursor: Some(it.cursor),
            ..StatementQuery::newest(self.wallet(it), it.account.currency, it.limit())
        });
        let query = PagesQuery { statements: statements.collect(), books: Vec::new() };
        let pages = self.pages(validator, walks[0].part(), query).await;
        (walks, pages)
    }

    /// Gives `keep` each walk's records, which begin at `first` or later. So many distinct ones must be all.
    pub(super) async fn walk<K: Default>(
        &self,
        walks: &[Walk],
        first: Position,
        keep: &impl Fn(&mut K, Account, &LogRecord),
    ) -> Result<K, ReadError> {
        let read = |validator: Arc<Validator>, verified: Arc<AtomicU32>| async move {
            let (mut kept, mut open, validator) = (K::default(), walks.to_vec(), &*validator);
            while !open.is_empty() {
                let calls = bundles(&mut open).into_iter().map(|it| self.statements(validator, it));
                // A stranger pays a third of a second's reads for each in advance.
                let mut answers = stream::iter(Vec::from_iter(calls)).buffer_unordered(2);
                let mut has_moved = false;
                while let Some((mut walks, pages)) = answers.next().await {
                    match pages {
                        // The other calls have used up the limit. To give up would lose all that they brought.
                        Err(error) if error.is_declined_for_now() && has_moved => {}
                        pages => {
                            let pages = pages?;
                            verified.fetch_add(pages.records.len() as u32, Relaxed);
                            let mut take = |account, it: &LogRecord| keep(&mut kept, account, it);
                            self.advance(&mut walks, &pages, first, &mut take)?;
                            has_moved = true;
                        }
                    }
                    open.extend(walks.into_iter().filter(|it| it.count > 0));
                }
            }
            Ok(kept)
        };
        self.client.ask_anyone(read).await
    }

    /// Moves each walk past its page.
    fn advance(
        &self,
        walks: &mut [Walk],
        Pages { records, next_cursors, .. }: &Pages,
        first: Position,
        take: &mut impl FnMut(Account, &LogRecord),
    ) -> Result<(), ReadError> {
        let named = records.iter().flat_map(|record| {
            let wallets = record.transfer.legs().flat_map(|leg| [leg.from, leg.to]);
            wallets.unique().map(move |it| (it, record))
        });
        let (by_wallet, mut taken) = (named.into_group_map(), 0);
        for (walk, &next) in walks.iter_mut().zip(next_cursors) {
            let (wallet, Walk { account, cursor, count }) = (self.wallet(walk), *walk);
            let page = Vec::from_iter(by_wallet.get(&wallet).into_iter().flatten().filter(|it| {
                (first..=cursor).contains(&it.position)
                    && Some(it.position) > next
                    && it.transfer.touches(wallet, account.currency)
            }));
            let left = count.checked_sub(page.len() as u64).filter(|_| !page.is_empty());
            let goes_on = left.is_some_and(|it| it == 0 || next.is_some());
            expect(goes_on, "a transfer was left out")?;
            *walk = Walk { account, cursor: next.unwrap_or(cursor), count: left.unwrap_or(0) };
            taken += page.len();
            page.into_iter().for_each(|it| take(account, it));
        }
        // Their checks would count as work, and keep other validators out of the read.
        expect(taken >= records.len(), "a record was not asked for")
    }

    /// The entries after the first `known` ones, for some of those books that have only a few more. They
    /// lead to the heads of the findings.
    pub(crate) async fn new_entries(
        &self,
        findings: &Findings,
        known: &HashMap<WalletId, u64>,
    ) -> Result<HashMap<WalletId, Vec<BookEntry>>, ReadError> {
        let origin = Origin::Height(findings.status.height);
        let due = findings.summaries().enumerate().filter_map(|(place, it)| {
            let (wallet, from, end) = (it.wallet, *known.get(&it.wallet)?, it.entry_count);
            let limit = end.saturating_sub(from) as usize;
            let query = BookEntriesQuery { wallet, from, end, origin, limit };
            let is_few = (1..=MAX_BOOK_PAGE_ENTRIES / BOOKS_IN_A_CALL).contains(&limit);
            is_few.then_some((place / MAX_SURVEYED_WALLETS, query, it.head))
        });
        let due = Vec::from_iter(due);
        let bundles =
            due.chunk_by(|one, next| one.0 == next.0).flat_map(|it| it.chunks(BOOKS_IN_A_CALL));
        let calls = Vec::from_iter(bundles.map(|bundle| {
            self.client.ask_anyone(move |validator, _| async move {
                let books = bundle.iter().map(|it| it.1).collect();
                let query = PagesQuery { statements: Vec::new(), books };
                let pages = self.pages(&validator, bundle[0].0, query).await?.books;
                let prove = |((_, query, head), page): (&(_, BookEntriesQuery, _), BookPage)| {
                    let do_fit = page.head_before.after(&page.entries) == *head;
                    expect(do_fit, "the entries are not the book's")
                        .map(|()| (query.wallet, page.entries))
                };
                bundle.iter().zip(pages).map(prove).collect::<Result<HashMap<_, _>, _>>()
            })
        }));
        stream::iter(calls).buffer_unordered(CALLS_AT_ONCE).try_concat().await
    }
}

/// Takes them all, in calls that are as full as may be. Those that have come equally far share blocks, and
/// so the checks of their signatures.
fn bundles(walks: &mut Vec<Walk>) -> Vec<Vec<Walk>> {
    walks.sort_unstable_by_key(|it| (it.part(), it.cursor));
    let (mut bundles, mut room) = (Vec::<Vec<Walk>>::new(), 0);
    for walk in walks.drain(..) {
        match bundles.last_mut().filter(|it| it[0].part() == walk.part() && walk.limit() <= room) {
            Some(bundle) => bundle.push(walk),
            None => {
                bundles.push(vec![walk]);
                room = MAX_PAGE_RECORDS;
            }
        }
        room -= walk.limit();
    }
    bundles
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Height, Outcome};
    use tidewater_testkit::{START, TestNetwork};

    use super::*;
    use crate::{Client, ClientConfig, Network};

    #[tokio::test]
    async fn a_page_that_is_padded_with_true_records_is_a_lie() {
        let keys = TestNetwork::new(4);
        let client = Client::new(Network::of(keys.committee.clone()), ClientConfig::default());
        let survey = client.unwrap().survey(&[keys.wallet(0)]);
        let record = |position| LogRecord {
            position: Position(position),
            height: Height(1),
            timestamp: START,
            date: None,
            transfer: keys.sign(0, &keys.order(1, 1)),
            outcome: Outcome::Applied,
            receipt: None,
            hold: None,
        };
        for (positions, is_sound) in [(&[9][..], true), (&[2, 9], false)] {
            let account = Account { place: 0, currency: Currency::USD };
            let mut walks = [Walk { account, cursor: Position(9), count: 3 }];
            let records = positions.iter().copied().map(record).collect();
            let pages = Pages { records, next_cursors: vec![Some(Position(8))], books: Vec::new() };
            let moved = survey.advance(&mut walks, &pages, Position(5), &mut |_, _| ());
            assert_eq!(moved.is_ok(), is_sound);
        }
    }
}
