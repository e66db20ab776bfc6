//! Reading many wallets in one call.
//!
//! To check a thousand passes takes far longer than the read, and they are most of the request. So a
//! list is checked once, and kept under a random name. Its keys and its expiry are judged at each call.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lru::LruCache;
use parking_lot::Mutex;
use tidewater_protocol::{BoundPass, Digest, Scope, Signatory, Timestamp, WalletId};
use tidewater_rpc::{
    MAX_BOOK_PAGE_ENTRIES, MAX_PAGE_RECORDS, MAX_SURVEYED_WALLETS, Pages, PagesQuery,
    StatementQuery, SurveyAnswer, SurveyQuery, Surveyed,
};

use super::books::ENTRIES_PER_READ;
use super::{MAX_PAGE_BYTES, OWN_RECORDS_PER_READ, RECORDS_PER_READ, Service, one_page_of};
use crate::error::CallError;
use crate::permission::{Denial, Subject, check_audience, check_expiry};

/// The lists that are kept take about 25 MB.
const MAX_KEPT_WALLETS: usize = 1 << 18;
/// After so long a call begins no further page, since clients then ask another validator too.
const PAGES_TIME: Duration = Duration::from_millis(500);

/// The lists that were used last, and their weight.
pub(crate) struct Lists(Mutex<(LruCache<Digest, List>, usize)>);

#[derive(Clone)]
struct List {
    wallets: Arc<[WalletId]>,
    /// The key that has signed each one's pass and the first expiry, if all have passes.
    signers: Option<(Arc<[Signatory]>, Timestamp)>,
}

impl List {
    /// In wallets. The list itself counts as two.
    fn weight(&self) -> usize {
        self.wallets.len() + 2
    }
}

impl Default for Lists {
    fn default() -> Self {
        Self((LruCache::unbounded(), 0).into())
    }
}

impl Lists {
    fn get(&self, name: Digest) -> Result<List, CallError> {
        let unknown = || CallError::Malformed("this list is not kept; give its wallets".into());
        self.0.lock().0.get(&name).cloned().ok_or_else(unknown)
    }

    fn keep(&self, list: List) -> Digest {
        let (name, (lists, weight)) = (Digest(rand::random()), &mut *self.0.lock());
        *weight += list.weight();
        lists.put(name, list);
        while *weight > MAX_KEPT_WALLETS {
            *weight -= lists.pop_lru().expect("the weight is theirs").1.weight();
        }
        name
    }
}

impl Service {
    /// With the name of the list.
    pub async fn survey(
        &self,
        surveyed: Surveyed,
        query: SurveyQuery,
    ) -> Result<(Digest, SurveyAnswer), CallError> {
        let (name, list) = match surveyed {
            Surveyed::Wallets(wallets) => (None, self.check_list(wallets).await?),
            Surveyed::List(name) => (Some(name), self.lists.get(name)?),
        };
        let given = if query.summaries { list.wallets.len() } else { 0 };
        match name {
            Some(_) => self.call.pay_for_page(1 + given / OWN_RECORDS_PER_READ).await?,
            // The check may have put it in debt. A refusal now would have it ask for that again.
            None => self.call.settle_reads(0, given / OWN_RECORDS_PER_READ),
        }
        self.permit_all(&list).await?;
        let answer = self.backend.survey(&self.caller, list.wallets.clone(), query).await?;
        self.permit_all(&list).await?;
        Ok((name.unwrap_or_else(|| self.lists.keep(list)), answer))
    }

    /// They cost what one statement of their size would, and each book as much as a record.
    pub async fn pages(&self, name: Digest, query: PagesQuery) -> Result<Pages, CallError> {
        let list = self.lists.get(name)?;
        let (records, entries) = check_pages(&query, &list)?;
        let price = |records, per_read, entries| records / per_read + entries / ENTRIES_PER_READ;
        let full_price = price(records, RECORDS_PER_READ, entries);
        self.call.pay_for_page(1 + full_price).await?;
        self.permit_all(&list).await?;
        let pages = self.read_pages(query).await?;
        self.permit_all(&list).await?;
        let entries = pages.books.iter().map(|it| it.entries.len()).sum();
        let records = pages.records.len() + pages.books.len();
        self.call.settle_reads(full_price, price(records, OWN_RECORDS_PER_READ, entries));
        Ok(pages)
    }

    async fn read_pages(&self, query: PagesQuery) -> Result<Pages, CallError> {
        let (mut pages, mut held, mut bytes) = (Pages::default(), Vec::new(), 0);
        let began = Instant::now();
        for StatementQuery { wallet, currency, cursor, limit, .. } in query.statements {
            let newest = StatementQuery::newest(wallet, currency, limit);
            let query = StatementQuery { cursor, proofs: true, ..newest };
            let mut page = self.backend.statement(&self.caller, query).await?;
            let rest = page.records.split_off(one_page_of(&page.records));
            held.push(self.hold_records(&page.records)?);
            bytes += page.records.iter().map(|it| it.transfer.bytes().len()).sum::<usize>();
            pages.next_cursors.push(rest.first().map(|it| it.position).or(page.next_cursor));
            pages.records.append(&mut page.records);
            if bytes > MAX_PAGE_BYTES / 2 || began.elapsed() > PAGES_TIME {
                break;
            }
        }
        pages.records.sort_by_key(|it| it.position);
        pages.records.dedup_by_key(|it| it.position);
        for query in query.books {
            pages.books.push(self.backend.book_entries(&self.caller, query).await?);
            if began.elapsed() > PAGES_TIME {
                break;
            }
        }
        Ok(pages)
    }

    async fn check_list(
        &self,
        listed: Vec<(WalletId, Option<BoundPass>)>,
    ) -> Result<List, CallError> {
        if listed.len() > MAX_SURVEYED_WALLETS {
            return Err(CallError::Malformed(format!(
                "give at most {MAX_SURVEYED_WALLETS} wallets"
            )));
        }
        let _listed = self.call.hold(size_of_val(&listed[..]))?;
        self.call.pay_for_page(1 + listed.len() / RECORDS_PER_READ).await?;
        let wallets = listed.iter().map(|it| it.0).collect();
        let passes: Option<Vec<_>> =
            listed.iter().map(|&(wallet, pass)| Some((wallet, pass?))).collect();
        let Some(passes) = passes else { return Ok(List { wallets, signers: None }) };
        let (audience, network) = (passes[0].1.audience, self.backend.committee().network());
        check_audience(audience, &*self.backend)?;
        let expiry = passes.iter().map(|it| it.1.pass.expiry()).min().unwrap_or_default();
        let signer = move |(wallet, bound): (_, BoundPass)| {
            let is_for_it =
                (bound.pass.scope(), bound.audience) == (Scope::Wallet(wallet), audience);
            Some(Signatory { wallet, key: bound.signer(network).filter(|_| is_for_it)? })
        };
        let signers: Option<_> =
            self.caller.read(move || passes.into_iter().map(signer).collect()).await?;
        Ok(List { wallets, signers: Some((signers.ok_or(Denial::Invalid)?, expiry)) })
    }

    async fn permit_all(&self, List { wallets, signers }: &List) -> Result<(), CallError> {
        if wallets.iter().all(|&it| self.caller.reads(it)) {
            return Ok(());
        }
        match (self.permit(Subject::Log).await, signers) {
            (Err(CallError::Forbidden(_)), Some((signers, expiry))) => {
                check_expiry(*expiry, &*self.backend)?;
                let are_present =
                    self.backend.are_present_keys(&self.caller, signers.clone()).await?;
                are_present.then_some(()).ok_or(Denial::WrongKey.into())
            }
            (verdict, _) => verdict,
        }
    }
}

/// Gives how many records and entries they ask for. A book counts as a record too.
fn check_pages(query: &PagesQuery, list: &List) -> Result<(usize, usize), CallError> {
    let PagesQuery { statements, books } = query;
    let listed = HashSet::<_>::from_iter(list.wallets.iter());
    let records = statements.iter().map(|it| it.limit).sum::<usize>() + books.len();
    let entries = books.iter().map(|it| it.limit).sum::<usize>();
    let is_sound = |wallet, limit, has_place| has_place && limit > 0 && listed.contains(wallet);
    let are_sound = statements.iter().all(|it| is_sound(&it.wallet, it.limit, it.cursor.is_some()))
        && books.iter().all(|it| is_sound(&it.wallet, it.limit, it.from < it.end));
    if are_sound && records <= MAX_PAGE_RECORDS && entries <= MAX_BOOK_PAGE_ENTRIES {
        return Ok((records, entries));
    }
    Err(CallError::Malformed(format!(
        "each page needs a wallet of the list, a place and a limit; the limits may add up to \
        {MAX_PAGE_RECORDS} records and {MAX_BOOK_PAGE_ENTRIES} entries"
    )))
}
