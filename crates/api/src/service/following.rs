//! The log as a stream. A slow reader costs one page, or a few of its own memory, and slows nobody.

use std::collections::VecDeque;
use std::time::Duration;

use futures_util::{FutureExt, Stream, stream};
use tidewater_protocol::Position;
use tidewater_rpc::{LogQuery, LogRecord, MAX_PAGE_RECORDS};
use tokio::task::JoinHandle;

use super::Service;
use crate::Unavailable;
use crate::access::Holding;
use crate::error::CallError;
use crate::permission::Subject;

/// An entry is in the log a moment before its proof is ready.
const PROOF_WAIT: Duration = Duration::from_millis(20);
/// A stream that has had nothing to give for this long ends, unless the log has nothing more.
const STREAM_PATIENCE: Duration = Duration::from_secs(5);
/// So many pages are read at once for a client with a credential that is far behind: one on each of its threads.
const PAGES_AHEAD: usize = 4;
/// That begins once it has taken more full pages in a row than a connection holds unread.
const PAGES_BEFORE_AHEAD: usize = 16;

type HeldPage = (Vec<LogRecord>, Holding);

struct Following {
    service: Service,
    from: Position,
    proofs: bool,
    full_pages: usize,
    /// The next pages. Each is `None` unless it is full, and the client has room for it.
    ahead: VecDeque<JoinHandle<Option<HeldPage>>>,
}

impl Following {
    async fn next(&mut self) -> Result<Vec<LogRecord>, CallError> {
        let (mut page, is_fast) = (None, self.full_pages >= PAGES_BEFORE_AHEAD);
        if is_fast && self.service.caller.has_credential() {
            self.read_ahead();
        }
        if let Some(reading) = self.ahead.pop_front() {
            page =
                tokio::time::timeout(STREAM_PATIENCE, reading).await.ok().and_then(|it| it.ok()?);
            if page.is_none() {
                (self.ahead, self.full_pages) = Default::default();
            }
        }
        let page = match page {
            Some((page, _)) => page,
            None => self.service.next_page(self.from, self.proofs).await?,
        };
        self.full_pages = if page.len() == MAX_PAGE_RECORDS { self.full_pages + 1 } else { 0 };
        self.from = self.from + page.len() as u64;
        Ok(page)
    }

    /// Each is a task, so that it gives its thread back although the client stops reading.
    fn read_ahead(&mut self) {
        let (limit, proofs) = (MAX_PAGE_RECORDS, self.proofs);
        let end = self.service.backend.wait_for_position(self.from).now_or_never();
        let starts = (self.ahead.len()..PAGES_AHEAD).map(|it| self.from + (it * limit) as u64);
        for from in starts.filter(|&from| Some(from + limit as u64) <= end) {
            let service = self.service.clone();
            self.ahead.push_back(tokio::spawn(async move {
                let page = service.log(LogQuery { from, limit, proofs }).await.ok()?;
                let held = service.hold_records(&page).ok().filter(|_| page.len() == limit)?;
                Some((page, held))
            }));
        }
    }
}

impl Service {
    /// The log from `from` on.
    pub async fn follow(
        self,
        from: Position,
        proofs: bool,
    ) -> Result<impl Stream<Item = Result<Vec<LogRecord>, CallError>> + Send, CallError> {
        self.permit(Subject::Log).await?;
        let following =
            Following { service: self, from, proofs, full_pages: 0, ahead: VecDeque::new() };
        Ok(stream::try_unfold(following, async |mut it| Ok(Some((it.next().await?, it)))))
    }

    /// A client must be able to tell a validator that cannot follow from an idle network.
    async fn next_page(&self, from: Position, proofs: bool) -> Result<Vec<LogRecord>, CallError> {
        let mut page = std::pin::pin!(self.wait_for_page(from, proofs));
        let mut was_at_end = true;
        loop {
            if let Ok(page) = tokio::time::timeout(STREAM_PATIENCE, &mut page).await {
                return page;
            }
            // An entry that has only just come gets its time too.
            let status = self.backend.status();
            if !status.caught_up || !was_at_end {
                return Err(Unavailable::Behind.into());
            }
            was_at_end = status.log_length <= from;
        }
    }

    async fn wait_for_page(
        &self,
        from: Position,
        proofs: bool,
    ) -> Result<Vec<LogRecord>, CallError> {
        loop {
            // A page is paid in advance, so it asks for no more than there is.
            let end = self.backend.wait_for_position(from).await;
            let limit = end.0.saturating_sub(from.0) as usize;
            let wait = match self.log(LogQuery { from, limit, proofs }).await {
                Ok(page) if page.is_empty() => PROOF_WAIT,
                Ok(page) => return Ok(page),
                Err(error) => error.retry_after().ok_or(error)?,
            };
            tokio::time::sleep(wait).await;
        }
    }
}
