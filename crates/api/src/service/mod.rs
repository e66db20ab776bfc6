//! The calls themselves, the same for both transports: each is metered and
//! bounded here, then put to the backend.

mod books;
mod following;
mod surveys;

use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::{
    Batch, BatchDigest, CertifiedHandover, Currency, Digest, Epoch, EpochShare, Genesis,
    Governance, Height, LatestGovernance, Position, ProvenResults, Timestamp, TransferId, Uptime,
    codec,
};
use tidewater_rpc::{
    BalanceAnswer, BalanceQuery, BlockPage, HoldAnswer, HoldQuery, LogQuery, LogRecord, Lookup,
    MAX_DEBIT_RECORDS, MAX_LOOKED_UP_IDS, MAX_PAGE_RECORDS, NodeStatus, Reason, SettingsAnswer,
    SettingsQuery, StatementPage, StatementQuery,
};

pub(crate) use self::surveys::Lists;
use crate::access::{Call, Holding};
use crate::config::ANSWER_BYTES;
use crate::error::CallError;
use crate::permission::{Permission, Subject};
use crate::session::Session;
use crate::{Backend, Caller, Unavailable};

const DEFAULT_PAGE_RECORDS: usize = 100;
const GOVERNANCE_BYTES_PER_READ: usize = 16 << 10;
const MAX_PAGE_BYTES: usize = 1 << 20;
/// A page of handovers ends once it is this large. Even as JSON it stays under gRPC's usual 4 MB.
const FULL_HANDOVER_PAGE_BYTES: usize = 256 << 10;
/// Where they lie far apart, the time that they take is charged on top.
const RECORDS_PER_READ: usize = 16;
/// The same in a statement that is delivered. So a bank without a credential can follow 5,000 movements a second.
const OWN_RECORDS_PER_READ: usize = 64;
/// About what a full page of blocks or of batches costs.
const RAW_PAGE_READS: usize = 128;

/// The API as one call sees it.
#[derive(Clone)]
pub(crate) struct Service {
    backend: Arc<dyn Backend>,
    call: Arc<Call>,
    caller: Caller,
    permission: Arc<Permission>,
    lists: Arc<Lists>,
}

impl Service {
    pub fn new(
        backend: Arc<dyn Backend>,
        call: Arc<Call>,
        permission: Permission,
        lists: Arc<Lists>,
    ) -> Self {
        Self { backend, lists, caller: call.caller(), call, permission: Arc::new(permission) }
    }

    async fn permit(&self, subject: Subject) -> Result<(), CallError> {
        self.permission.check(subject, &*self.backend, &self.caller).await
    }

    /// The validator may catch up during a read, so the pass is judged after it too.
    async fn permitted<T>(
        &self,
        subject: Subject,
        read: impl Future<Output = Result<T, Unavailable>>,
    ) -> Result<T, CallError> {
        self.permit(subject).await?;
        let answer = read.await?;
        self.permit(subject).await.map(|()| answer)
    }

    pub fn session(&self, waits_for_receipts: bool) -> Session {
        Session::new(self.backend.clone(), self.call.clone(), waits_for_receipts)
    }

    /// Fails if the backend has no room for any transfer of this client.
    pub fn check_room(&self) -> Result<(), CallError> {
        let busy =
            self.backend.refusal(self.call.client(), 1).filter(|it| it.reason == Reason::Busy);
        busy.map_or(Ok(()), |busy| Err(CallError::Busy(busy.retry_after)))
    }

    /// Counts room for so many answers as the client's memory.
    pub fn hold_answers(&self, count: usize) -> Result<Holding, CallError> {
        self.call.hold(count * ANSWER_BYTES)
    }

    /// Writes out an answer that can be large, on a thread that the client pays for.
    pub async fn write<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, CallError> {
        Ok(self.caller.write(work).await?)
    }

    /// The same for data of this size, which counts as the client's memory meanwhile.
    pub async fn write_held<T: Send + 'static>(
        &self,
        size_bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, CallError> {
        let _data = self.call.hold(size_bytes)?;
        self.write(work).await
    }

    /// The same for records.
    pub async fn write_records<T: Send + 'static>(
        &self,
        records: Vec<LogRecord>,
        work: impl FnOnce(Vec<LogRecord>) -> T + Send + 'static,
    ) -> Result<T, CallError> {
        let _records = self.hold_records(&records)?;
        self.write(move || work(records)).await
    }

    fn hold_records(&self, records: &[LogRecord]) -> Result<Holding, CallError> {
        let size_of = |it: &LogRecord| {
            let anchor = it.receipt.as_ref().and_then(|it| it.results.anchor.as_deref());
            ANSWER_BYTES + it.transfer.bytes().len() + anchor.map_or(0, codec::encoded_size)
        };
        self.call.hold(records.iter().map(size_of).sum())
    }

    /// The time on the validator's own clock.
    pub fn now(&self) -> Uptime {
        self.backend.now()
    }

    /// Those of `ids` for which nobody had a receipt at `as_of`, if it can tell (C9).
    pub async fn unacked(&self, as_of: Uptime, ids: Vec<TransferId>) -> Option<Vec<TransferId>> {
        if ids.is_empty() || self.backend.confirm_current(as_of).await.is_err() {
            return None;
        }
        self.backend.unlogged(&self.caller, ids).await.ok()
    }

    pub async fn genesis<T: Send + 'static>(
        &self,
        write: impl FnOnce(&Genesis) -> T + Send + 'static,
    ) -> Result<T, CallError> {
        let backend = self.backend.clone();
        self.call.pay_for_page(1 + backend.genesis().validators.len() / RECORDS_PER_READ).await?;
        self.write(move || write(backend.genesis())).await
    }

    /// The next few handovers. A validator serves them even while it lags, or is no member.
    pub async fn handovers(
        &self,
        after: Epoch,
        unwitnessed: bool,
    ) -> Result<Vec<Arc<CertifiedHandover>>, CallError> {
        if !unwitnessed {
            self.backend.confirm_handovers().await?;
        }
        let (mut page, mut size_bytes) = (Vec::new(), 0);
        for handover in self.backend.epochs().handovers_after(after) {
            if size_bytes >= FULL_HANDOVER_PAGE_BYTES {
                break;
            }
            size_bytes += codec::encode(handover).len();
            page.push(handover.clone());
        }
        self.call.pay_for_page(1 + size_bytes / GOVERNANCE_BYTES_PER_READ).await?;
        Ok(page)
    }

    pub fn status(&self) -> Result<NodeStatus, CallError> {
        self.call.pay_for_reads(1)?;
        Ok(self.backend.status())
    }

    pub async fn governance(&self) -> Result<Arc<Governance>, CallError> {
        let size_bytes = codec::encoded_size(&self.backend.governance());
        self.call.pay_for_page(1 + size_bytes / GOVERNANCE_BYTES_PER_READ).await?;
        self.backend.confirm_current(self.now()).await?;
        Ok(self.backend.governance())
    }

    /// The same, signed for a client that cannot tell by the URL who answers (K4).
    pub async fn signed_governance(
        &self,
        challenge: Digest,
    ) -> Result<(Arc<Governance>, EpochShare), CallError> {
        let state = self.governance().await?;
        let latest = LatestGovernance::new(challenge, &state);
        Ok((state, self.backend.sign_governance(&self.caller, latest).await?))
    }

    pub async fn transfer(&self, id: TransferId) -> Result<Lookup, CallError> {
        self.call.pay_for_reads(1)?;
        Ok(self.backend.transfer(&self.caller, id).await?)
    }

    pub async fn transfers(&self, ids: Vec<TransferId>) -> Result<Vec<Lookup>, CallError> {
        if !(1..=MAX_LOOKED_UP_IDS).contains(&ids.len()) {
            return Err(CallError::Malformed(format!("give 1 to {MAX_LOOKED_UP_IDS} ids")));
        }
        self.call.pay_for_page(1 + ids.len() / RECORDS_PER_READ).await?;
        let (mut lookups, mut held) = (Vec::new(), Vec::new());
        // Those that are pending share a poll of the quorum.
        let mut answers = stream::iter(ids)
            .map(|id| self.backend.transfer(&self.caller, id))
            .buffered(RECORDS_PER_READ);
        while let Some(lookup) = answers.try_next().await? {
            match &lookup {
                Lookup::Settled(it, _) => {
                    held.push(self.call.hold(ANSWER_BYTES + it.bytes().len())?)
                }
                // Each costs a signature.
                Lookup::Expired(_) => self.call.settle_reads(0, 1),
                Lookup::Pending | Lookup::Behind => {}
            }
            lookups.push(lookup);
        }
        Ok(lookups)
    }

    /// Those of the block that holds this position, unless the log ends before it.
    pub async fn results(&self, from: Position) -> Result<Option<ProvenResults>, CallError> {
        self.call.pay_for_reads(1)?;
        let page =
            self.backend.log(&self.caller, LogQuery { from, limit: 1, proofs: true }).await?;
        Ok(page.into_iter().find_map(|it| Some(it.receipt?.results)))
    }

    pub async fn balance(&self, query: BalanceQuery) -> Result<BalanceAnswer, CallError> {
        self.call.pay_for_reads(1)?;
        self.check_currency(query.currency).await?;
        if query.next.is_some() && query.height.is_none() {
            return Err(CallError::Malformed("`next` needs a height".into()));
        }
        if query.until.is_some() && (query.height.is_some() || query.challenge.is_some()) {
            return Err(CallError::Malformed("`until` allows no height and no challenge".into()));
        }
        // Only the latest height may be signed with a challenge, whoever has passed it on (K4).
        if query.challenge.is_some() && (query.height.is_some() || !query.signed) {
            return Err(CallError::Malformed("`challenge` needs `signed`, and no height".into()));
        }
        let rules = self.backend.governance();
        let mut issuers =
            rules.configuration().currencies.iter().map(|it| (it.issuer, it.currency));
        let is_issuers = issuers.any(|it| it == (query.wallet, query.currency));
        if query.supply && (!is_issuers || query.next.is_some() || query.debits) {
            let rule = "`supply` needs the currency's issuer, and neither `next` nor `debits`";
            return Err(CallError::Malformed(rule.into()));
        }
        let asks_more = query.supply
            || query.debits
            || query.next.is_some()
            || query.until.is_some()
            || query.challenge.is_some();
        let subject = match query.freeze {
            true if asks_more => {
                return Err(CallError::Malformed(
                    "`freeze` allows only `height` and `signed`".into(),
                ));
            }
            true => Subject::Freeze(query.wallet, query.currency),
            false => Subject::Account(query.wallet, query.currency),
        };
        self.permitted(subject, self.backend.balance(&self.caller, query)).await
    }

    pub async fn hold(&self, query: HoldQuery) -> Result<HoldAnswer, CallError> {
        self.call.pay_for_reads(1)?;
        Ok(self.backend.hold(&self.caller, query).await?)
    }

    pub async fn settings(&self, query: SettingsQuery) -> Result<SettingsAnswer, CallError> {
        self.call.pay_for_reads(1)?;
        self.check_currency(query.currency).await?;
        self.permitted(
            Subject::Account(query.wallet, query.currency),
            self.backend.settings(&self.caller, query),
        )
        .await
    }

    /// A signed 0 in a mistyped currency would look like an empty account. But a validator that
    /// lags may not know of one that has been added.
    async fn check_currency(&self, currency: Currency) -> Result<(), CallError> {
        let carries = |governance: Arc<Governance>| {
            governance.configuration().currencies.iter().any(|it| it.currency == currency)
        };
        let is_carried = carries(self.backend.governance()) || carries(self.governance().await?);
        if is_carried { Ok(()) } else { Err(CallError::UnknownCurrency(currency)) }
    }

    pub async fn statement(&self, query: StatementQuery) -> Result<StatementPage, CallError> {
        let limit = page_limit(
            query.limit,
            if query.debits { MAX_DEBIT_RECORDS } else { MAX_PAGE_RECORDS },
        );
        self.check_currency(query.currency).await?;
        let page = self.backend.statement(&self.caller, StatementQuery { limit, ..query });
        let (subject, full_price) =
            (Subject::Account(query.wallet, query.currency), limit / RECORDS_PER_READ);
        let price = |page: &StatementPage| page.records.len() / OWN_RECORDS_PER_READ;
        let mut page = self.paid_in_advance(subject, full_price, page, price).await?;
        let rest = page.records.split_off(one_page_of(&page.records));
        page.next_cursor = rest.first().map(|it| it.position).or(page.next_cursor);
        keep_period(&mut page, &query);
        Ok(page)
    }

    pub async fn log(&self, query: LogQuery) -> Result<Vec<LogRecord>, CallError> {
        let limit = page_limit(query.limit, MAX_PAGE_RECORDS);
        let page = self.backend.log(&self.caller, LogQuery { limit, ..query });
        let price = |records: &Vec<LogRecord>| records.len() / RECORDS_PER_READ;
        self.paid_in_advance(Subject::Log, limit / RECORDS_PER_READ, page, price)
            .await
            .map(keep_one_page)
    }

    pub async fn blocks(&self, from: Height) -> Result<BlockPage, CallError> {
        let page = self.backend.blocks(&self.caller, from);
        self.paid_in_advance(Subject::Log, RAW_PAGE_READS, page, |page| page.blocks.len()).await
    }

    pub async fn batches(&self, mut digests: Vec<BatchDigest>) -> Result<Vec<Batch>, CallError> {
        digests.truncate(MAX_PAGE_RECORDS);
        digests.shrink_to_fit();
        let page = self.backend.batches(&self.caller, digests);
        let price = |batch: &Batch| 1 + batch.header().transfer_count as usize / RECORDS_PER_READ;
        self.paid_in_advance(Subject::Log, RAW_PAGE_READS, page, |page| {
            page.iter().map(price).sum()
        })
        .await
    }

    /// Charges for a full page before it is read, and gives back what the real page did not cost.
    /// A client that hangs up gets nothing back.
    async fn paid_in_advance<Page>(
        &self,
        subject: Subject,
        full_price: usize,
        read: impl Future<Output = Result<Page, Unavailable>>,
        price: impl FnOnce(&Page) -> usize,
    ) -> Result<Page, CallError> {
        self.call.pay_for_page(1 + full_price).await?;
        let page = self.permitted(subject, read).await;
        self.call.settle_reads(full_price, page.as_ref().map_or(0, price));
        page
    }
}

fn keep_one_page(mut records: Vec<LogRecord>) -> Vec<LogRecord> {
    records.truncate(one_page_of(&records));
    records
}

/// How many of them fit.
fn one_page_of(records: &[LogRecord]) -> usize {
    let mut bytes = 0;
    let fits = |record: &&LogRecord| {
        bytes += record.transfer.bytes().len();
        bytes <= MAX_PAGE_BYTES
    };
    records.iter().take_while(fits).count()
}

/// Dates can go back, but none is after its timestamp. So only a timestamp ends the search (T2).
fn keep_period(page: &mut StatementPage, StatementQuery { since, until, .. }: &StatementQuery) {
    let is_too_old = |record: &LogRecord| since.is_some_and(|since| record.timestamp < since);
    if page.records.last().is_some_and(is_too_old) {
        page.next_cursor = None;
    }
    let period = since.unwrap_or_default()..until.unwrap_or(Timestamp::NEVER);
    page.records.retain(|it| period.contains(&it.date()));
}

fn page_limit(asked: usize, most: usize) -> usize {
    if asked == 0 { DEFAULT_PAGE_RECORDS } else { asked.min(most) }
}
