//! Reading a wallet's book, and the records that its entries name.

use tidewater_rpc::{
    BookAnswer, BookEntriesQuery, BookPage, BookQuery, LogRecord, MAX_BOOK_PAGE_ENTRIES,
    MAX_PAGE_RECORDS, RecordsQuery,
};

use super::{RECORDS_PER_READ, Service, keep_one_page};
use crate::error::CallError;
use crate::permission::Subject;

/// So a stranger's default rate follows a book that gains 60,000 a second, with room to catch up.
pub(super) const ENTRIES_PER_READ: usize = 1_024;

impl Service {
    pub async fn book(&self, query: BookQuery) -> Result<BookAnswer, CallError> {
        self.call.pay_for_reads(1)?;
        self.permitted(Subject::Wallet(query.wallet), self.backend.book(&self.caller, query)).await
    }

    pub async fn book_entries(&self, query: BookEntriesQuery) -> Result<BookPage, CallError> {
        if query.numbers().is_empty() {
            return Err(CallError::Malformed("`from` must be less than `end`".into()));
        }
        let asked = if query.limit == 0 { usize::MAX } else { query.limit };
        let limit = (query.end - query.from).min(asked.min(MAX_BOOK_PAGE_ENTRIES) as u64) as usize;
        let page = self.backend.book_entries(&self.caller, BookEntriesQuery { limit, ..query });
        let price = |page: &BookPage| page.entries.len() / ENTRIES_PER_READ;
        self.paid_in_advance(Subject::Wallet(query.wallet), limit / ENTRIES_PER_READ, page, price)
            .await
    }

    pub async fn records(&self, query: RecordsQuery) -> Result<Vec<LogRecord>, CallError> {
        let (subject, count) = (Subject::Wallet(query.wallet), query.positions.len());
        if !(1..=MAX_PAGE_RECORDS).contains(&count) {
            return Err(CallError::Malformed(format!("give 1 to {MAX_PAGE_RECORDS} positions")));
        }
        let page = self.backend.records(&self.caller, query);
        let price = |records: &Vec<LogRecord>| records.len() / RECORDS_PER_READ;
        self.paid_in_advance(subject, count / RECORDS_PER_READ, page, price)
            .await
            .map(keep_one_page)
    }
}
