//! The validator as the client API sees it.
//!
//! What is in the log is told even by a validator that lags, if it has witnesses (H11). What is
//! *not* there, and what is the latest, it says only once it has confirmed that it is current (C9).

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_api::{
    Answers, Backend, BalanceAnswer, BalanceQuery, BlockPage, BookAnswer, BookEntriesQuery,
    BookPage, BookQuery, Caller, ClientId, HoldAnswer, HoldQuery, LogQuery, LogRecord, Lookup,
    NodeStatus, Origin, RecordsQuery, Refusal, SettingsAnswer, SettingsQuery, StatementPage,
    StatementQuery, SurveyAnswer, SurveyQuery, Unavailable, async_trait,
};
use tidewater_history::Run;
use tidewater_protocol::{
    Batch, BatchDigest, BlockHeader, Committee, DebitCount, EpochShare, Epochs, FreezeStatus,
    Genesis, Governance, Height, LatestGovernance, LatestHeight, Position, Signatory, Statement,
    Supply, Timestamp, Transfer, TransferId, Uptime, WalletId,
};
use tidewater_replica::{
    self as replica, BookOrigin, BookRead, Present, ProvenTransfer, ReadError, Reader,
    UnprovenEntry,
};

use crate::clients::history;
use crate::clients::present::{self, asks_only_for_the_height, cover, nobodys_balance};
use crate::identity::Seat;
use crate::parts::Parts;

/// Two seconds in all: several of the validator's requests for signatures.
const SIGNATURE_POLLS: usize = 100;
const SIGNATURE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A page of a statement, of a book or of records ends after this long, since each record may wait for the archive. A search for
/// a signpost may take as long again.
const PAGE_TIME: Duration = Duration::from_secs(2);

pub(crate) struct NodeBackend(pub(crate) Arc<Parts>);

#[async_trait]
impl Backend for NodeBackend {
    fn genesis(&self) -> &Genesis {
        &self.0.identity.genesis
    }

    fn governance(&self) -> Arc<Governance> {
        self.0.queries.reader.governance()
    }

    async fn sign_governance(
        &self,
        caller: &Caller,
        latest: LatestGovernance,
    ) -> Result<EpochShare, Unavailable> {
        self.read(caller, move |_, seat| sign(seat, &latest)).await
    }

    fn now(&self) -> Uptime {
        self.0.clock.now().uptime
    }

    fn date(&self) -> Timestamp {
        self.0.queries.reader.head().date()
    }

    async fn confirm_current(&self, as_of: Uptime) -> Result<(), Unavailable> {
        present::confirm(&self.0, as_of).await
    }

    async fn unlogged(
        &self,
        caller: &Caller,
        ids: Vec<TransferId>,
    ) -> Result<Vec<TransferId>, Unavailable> {
        self.read(caller, move |reader, _| Ok(reader.unlogged(ids))).await
    }

    fn committee(&self) -> Arc<Committee> {
        self.0.seat().committee.clone()
    }

    async fn are_present_keys(
        &self,
        caller: &Caller,
        signers: Arc<[Signatory]>,
    ) -> Result<bool, Unavailable> {
        let look = || {
            let signers = signers.clone();
            self.read(caller, move |reader, _| {
                Ok(signers.iter().all(|&it| reader.is_present_key(it)))
            })
        };
        if look().await? {
            return Ok(true);
        }
        self.confirm_current(self.now()).await?;
        look().await
    }

    async fn confirm_handovers(&self) -> Result<(), Unavailable> {
        let is_exempt = || crate::recovery::former_member::needs_no_witnesses(&self.0);
        // A former member's doubt may end during the wait.
        let may_tell = is_exempt() || self.0.queries.wait_for_witnesses().await || is_exempt();
        may_tell.then_some(()).ok_or(Unavailable::Behind)
    }

    fn epochs(&self) -> Epochs {
        self.0.queries.reader.epochs()
    }

    fn submit(&self, client: ClientId, transfers: Vec<(TransferId, Transfer)>, answers: Answers) {
        self.0.admission.submit(
            tidewater_validator::ClientId::new(client.0, client.is_stranger()),
            transfers,
            answers,
        );
    }

    fn refusal(&self, client: ClientId, count: usize) -> Option<Refusal> {
        let refusal = self
            .0
            .admission
            .refusal(tidewater_validator::ClientId::new(client.0, client.is_stranger()))?;
        self.0.metrics.submitted.inc_by(count as u64);
        self.0.metrics.count_refusals(refusal.reason, count as u64);
        Some(refusal)
    }

    async fn transfer(&self, caller: &Caller, id: TransferId) -> Result<Lookup, Unavailable> {
        if !self.0.queries.wait_for_witnesses().await {
            return Ok(Lookup::Behind);
        }
        let look_up =
            async || Ok(once_signed(|| self.look_up(caller, id)).await?.unwrap_or(Lookup::Behind));
        match look_up().await? {
            Lookup::Pending if self.confirm_current(self.now()).await.is_err() => {
                Ok(Lookup::Behind)
            }
            Lookup::Pending => look_up().await,
            lookup => Ok(lookup),
        }
    }

    async fn balance(
        &self,
        caller: &Caller,
        mut query: BalanceQuery,
    ) -> Result<BalanceAnswer, Unavailable> {
        if asks_only_for_the_height(&query) {
            if let Some(cover) = cover(&self.0).await? {
                return self.covered_height(caller, query, cover.block).await;
            }
        } else if query.height.is_none() {
            self.confirm_current(self.now()).await?;
        }
        if let Some(until) = query.until {
            query.height = Some(self.closing_height(caller, until).await?);
        }
        self.read(caller, move |reader, seat| {
            let BalanceQuery { wallet, currency, height, next, debits, supply, freeze, .. } = query;
            let (balance, cursor) = match height.zip(next) {
                _ if freeze => (
                    reader.recently(height, |it, at| it.freeze_status(wallet, currency, at))?,
                    None,
                ),
                _ if supply => reader.recently(height, |it, at| it.supply(wallet, currency, at))?,
                _ if debits => (reader.debit_count((wallet, currency), height, next)?.0, None),
                Some((height, next)) => reader.balance_before(wallet, currency, height, next)?,
                None => reader.balance(wallet, currency, height)?,
            };
            let share = query.signed.then(|| match query.challenge {
                Some(challenge) => sign(seat, &LatestHeight { challenge, height: balance.height }),
                None if freeze => sign(seat, &FreezeStatus(balance)),
                None if supply => sign(seat, &Supply(balance)),
                None if debits => sign(seat, &DebitCount(balance)),
                None => sign(seat, &balance),
            });
            let share = share.transpose()?;
            Ok(BalanceAnswer { balance, cursor, share })
        })
        .await
    }

    async fn settings(
        &self,
        caller: &Caller,
        query: SettingsQuery,
    ) -> Result<SettingsAnswer, Unavailable> {
        if query.height.is_none() {
            self.confirm_current(self.now()).await?;
        }
        self.read(caller, move |reader, seat| {
            let settings = reader.settings(query.wallet, query.currency, query.height)?;
            let share = query.signed.then(|| sign(seat, &settings)).transpose()?;
            Ok(SettingsAnswer { settings, share })
        })
        .await
    }

    async fn hold(&self, caller: &Caller, query: HoldQuery) -> Result<HoldAnswer, Unavailable> {
        if query.height.is_none() {
            self.confirm_current(self.now()).await?;
        }
        self.read(caller, move |reader, seat| {
            let status = reader.recently(query.height, |it, at| it.hold_status(query.id, at))?;
            let share = query.signed.then(|| sign(seat, &status)).transpose()?;
            Ok(HoldAnswer { status, share })
        })
        .await
    }

    async fn log(&self, caller: &Caller, query: LogQuery) -> Result<Vec<LogRecord>, Unavailable> {
        let read = move |reader: &Reader, _: &_| {
            if_signed(reader.log(query.from, query.limit, as_records(query.proofs)))
        };
        // H11: the log's end is a quorum's word, and tells nothing of our own log.
        if !self.0.queries.may_tell_of_log()
            && let Ok(Some(cover)) = cover(&self.0).await
            && cover.log_end <= query.from
        {
            return Ok(Vec::new());
        }
        let page = once_signed(|| self.read(caller, read)).await?.ok_or(Unavailable::Behind)?;
        if !page.is_empty() {
            return Ok(page);
        }
        match cover(&self.0).await? {
            Some(cover) if cover.log_end <= query.from => return Ok(page),
            Some(_) => self.confirm_current(self.now()).await?,
            None => {}
        }
        once_signed(|| self.read(caller, read)).await?.ok_or(Unavailable::Behind)
    }

    async fn wait_for_position(&self, position: Position) -> Position {
        let mut progress = self.0.queries.progress.clone();
        while self.0.queries.reader.head().next_position() <= position {
            if progress.changed().await.is_err() {
                std::future::pending().await // The node is stopping, and its API with it.
            }
        }
        self.0.queries.reader.head().next_position()
    }

    async fn statement(
        &self,
        caller: &Caller,
        query: StatementQuery,
    ) -> Result<StatementPage, Unavailable> {
        let StatementQuery { wallet, currency, mut cursor, limit, proofs, debits, .. } = query;
        if cursor.is_none() {
            self.confirm_current(self.now()).await?;
            let near = match query.until.filter(|_| query.near.is_none() && !debits) {
                Some(until) => self.closing_height(caller, until).await.ok(),
                None => query.near,
            };
            // Fixed once, or a busy wallet would have a newer, unsigned entry at every poll.
            let latest = move |reader: &Reader, Pen(_, parts): &Pen| match near {
                _ if debits => reader.latest_debit((wallet, currency)),
                Some(height) => {
                    let signposts = &parts.archiving.signposts;
                    reader.movement_after(signposts, (wallet, currency), height, page_timer())
                }
                None => reader.balance(wallet, currency, None).map(|(_, latest)| latest),
            };
            cursor = self.read(caller, latest).await?;
        }
        if cursor.is_none() {
            return Ok(StatementPage { records: Vec::new(), next_cursor: None });
        }
        let read = |limit| {
            self.read(caller, move |reader, Pen(_, parts)| {
                let goes_on =
                    parts.archiving.signposts.guide((wallet, currency), limit, page_timer());
                if_signed(match debits {
                    true => reader.debits(
                        (wallet, currency),
                        cursor,
                        limit,
                        page_timer(),
                        as_records(proofs),
                    ),
                    false => reader.statement(
                        (wallet, currency),
                        cursor,
                        limit,
                        goes_on,
                        as_records(proofs),
                    ),
                })
            })
        };
        let mut page = read(limit).await?;
        // That has asked for the whole page's signatures. Polling for one entry costs far less.
        if page.is_none() && once_signed(|| read(1)).await?.is_some() {
            page = read(limit).await?;
        }
        let page = page.ok_or(Unavailable::Behind)?;
        Ok(StatementPage { records: page.entries, next_cursor: page.next })
    }

    async fn book(&self, caller: &Caller, query: BookQuery) -> Result<BookAnswer, Unavailable> {
        if query.height.is_none() {
            self.confirm_current(self.now()).await?;
        }
        self.read(caller, move |reader, seat| {
            let status = reader.book(query.wallet, query.height)?;
            let share = query.signed.then(|| sign(seat, &status)).transpose()?;
            Ok(BookAnswer { status, share })
        })
        .await
    }

    async fn survey(
        &self,
        caller: &Caller,
        wallets: Arc<[WalletId]>,
        query: SurveyQuery,
    ) -> Result<SurveyAnswer, Unavailable> {
        if query.height.is_none() {
            self.confirm_current(self.now()).await?;
        }
        self.read(caller, move |reader, seat| {
            let (status, mut summaries) = reader.survey(&wallets, query.height)?;
            summaries.retain(|_| query.summaries);
            let share = query.signed.then(|| sign(seat, &status)).transpose()?;
            Ok(SurveyAnswer { status, summaries, share })
        })
        .await
    }

    async fn book_entries(
        &self,
        caller: &Caller,
        query: BookEntriesQuery,
    ) -> Result<BookPage, Unavailable> {
        let origin = match query.origin {
            Origin::Height(height) => BookOrigin::Height(height),
            Origin::Position(position) => BookOrigin::Position(position),
        };
        let read =
            BookRead { wallet: query.wallet, numbers: query.numbers(), limit: query.limit, origin };
        self.read(caller, move |reader, Pen(_, parts)| {
            let signposts = Some(&parts.archiving.signposts);
            let (head_before, entries) = reader.book_entries(read, signposts, page_timer())?;
            Ok(BookPage { head_before, entries })
        })
        .await
    }

    async fn records(
        &self,
        caller: &Caller,
        query: RecordsQuery,
    ) -> Result<Vec<LogRecord>, Unavailable> {
        let read = || {
            let RecordsQuery { wallet, positions, proofs } = query.clone();
            self.read(caller, move |reader, _| {
                if_signed(reader.records(wallet, &positions, page_timer(), as_records(proofs)))
            })
        };
        once_signed(read).await?.ok_or(Unavailable::Behind)
    }

    async fn blocks(&self, caller: &Caller, from: Height) -> Result<BlockPage, Unavailable> {
        let store = self.0.store.clone();
        self.read(caller, move |reader, _| Ok(history::blocks(&store, reader, from))).await?
    }

    async fn batches(
        &self,
        caller: &Caller,
        digests: Vec<BatchDigest>,
    ) -> Result<Vec<Batch>, Unavailable> {
        self.read(caller, move |reader, _| Ok(history::batches(reader, &digests))).await?
    }

    fn status(&self) -> NodeStatus {
        let caught_up = self.0.queries.seems_current();
        let connected = self.0.links.statistics().filter(|(_, peer)| peer.is_connected()).count();
        let status = self.0.queries.progress.borrow().status.clone();
        let (head, history) = (self.0.queries.reader.head(), self.0.history());
        let (seat, members) = (self.0.seat(), self.0.queries.progress.borrow().members.clone());
        let members = seat.committee.members().zip(&*members);
        NodeStatus {
            network: seat.committee.network(),
            epoch: seat.committee.epoch(),
            handover: seat.epochs.hash_of(seat.committee.epoch()),
            validator: seat.me(),
            caught_up,
            round: status.ordering.round,
            committed_height: status.committed.height.max(head.height),
            executed_height: head.height,
            executed_timestamp: head.timestamp,
            log_length: head.next_position(),
            connected_peers: connected as u32,
            leaders: status.upcoming_leaders,
            history_whole: history.is_whole,
            refill_blocks: history.refill_blocks,
            whole_members: history.whole_members() as u32,
            release: self.0.release().to_string(),
            votes_in_time: members
                .filter_map(|(index, it)| Some((index, it.votes_in_time?)))
                .collect(),
        }
    }
}

impl NodeBackend {
    async fn closing_height(
        &self,
        caller: &Caller,
        until: Timestamp,
    ) -> Result<Height, Unavailable> {
        let find = move |reader: &Reader, Pen(_, parts): &Pen| {
            reader.closing_height(&parts.archiving.signposts, until)
        };
        self.read(caller, find).await
    }

    /// `None` while the transfer is in the log and its receipt is not signed yet.
    async fn look_up(
        &self,
        caller: &Caller,
        id: TransferId,
    ) -> Result<Option<Lookup>, Unavailable> {
        self.read(caller, move |reader, seat| {
            Ok(Some(match reader.transfer(id) {
                Ok(replica::Lookup::Settled(entry)) => {
                    Lookup::Settled(entry.transfer, entry.receipt)
                }
                Ok(replica::Lookup::Expired(it)) if seat.0.is_member() => {
                    sign(seat, &it).map_or(Lookup::Behind, Lookup::Expired)
                }
                Ok(replica::Lookup::Pending) => Lookup::Pending,
                Err(ReadError::Uncertified) => return Ok(None),
                _ => Lookup::Behind,
            }))
        })
        .await
    }

    /// It needs no witnesses (H11): a quorum has just named that block, and our own log is not read.
    async fn covered_height(
        &self,
        caller: &Caller,
        query: BalanceQuery,
        block: BlockHeader,
    ) -> Result<BalanceAnswer, Unavailable> {
        let (parts, balance) = (self.0.clone(), nobodys_balance(query.currency, &block));
        let answer = move || {
            let latest = |challenge| LatestHeight { challenge, height: balance.height };
            let pen = Pen(parts.seat(), parts);
            let share = query.challenge.map(|it| sign(&pen, &latest(it))).transpose()?;
            Ok(BalanceAnswer { balance, cursor: None, share })
        };
        caller.read(answer).await?.map_err(explain)
    }

    /// Runs `read` on a thread that may wait for the disk, or take its time to sign.
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        caller: &Caller,
        read: impl FnOnce(&Reader, &Pen) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Unavailable> {
        if !self.0.queries.wait_for_witnesses().await {
            return Err(Unavailable::Behind);
        }
        let (parts, reader) = (self.0.clone(), self.0.queries.reader.clone());
        caller.read(move || read(&reader, &Pen(parts.seat(), parts))).await?.map_err(explain)
    }
}

/// The seat that a read began in, and the way to its signer.
pub(crate) struct Pen(pub(crate) Arc<Seat>, Arc<Parts>);

/// A validator outside the committee has no signature that a client could use.
fn sign<S: Statement>(Pen(seat, parts): &Pen, statement: &S) -> Result<EpochShare, ReadError> {
    seat.is_member().then(|| parts.signer.sign(seat, statement)).flatten().ok_or(ReadError::Behind)
}

/// Repeats a read for a while, as long as what it wants lacks its signatures. That is so for the
/// newest entries, and after a restart or a catch-up for some that were acked long ago.
async fn once_signed<T, Read: Future<Output = Result<Option<T>, Unavailable>>>(
    read: impl Fn() -> Read,
) -> Result<Option<T>, Unavailable> {
    for _ in 0..SIGNATURE_POLLS {
        if let Some(found) = read().await? {
            return Ok(Some(found));
        }
        tokio::time::sleep(SIGNATURE_POLL_INTERVAL).await;
    }
    Ok(None)
}

/// Says whether there is time left.
fn page_timer() -> impl Fn() -> bool {
    let began = Instant::now();
    move || began.elapsed() < PAGE_TIME
}

fn if_signed<T>(read: Result<T, ReadError>) -> Result<Option<T>, ReadError> {
    match read {
        Err(ReadError::Uncertified) => Ok(None),
        read => read.map(Some),
    }
}

fn as_records(proofs: bool) -> impl Present<LogRecord> {
    let proven = |it: ProvenTransfer| LogRecord::proven(it.transfer, it.receipt);
    let unproven = |UnprovenEntry { transfer, entry, results }| LogRecord {
        transfer,
        position: entry.position,
        outcome: entry.outcome,
        height: results.height,
        timestamp: results.timestamp,
        date: results.date,
        receipt: None,
        hold: None,
    };
    move |reader: &Reader, run: &Run, reads_on| match proofs {
        true => Ok(reader.proven(run, reads_on)?.into_iter().map(proven).collect()),
        false => Ok(reader.unproven(run, reads_on)?.into_iter().map(unproven).collect()),
    }
}

fn explain(error: ReadError) -> Unavailable {
    match error {
        ReadError::Behind | ReadError::Uncertified => Unavailable::Behind,
        ReadError::TooOld => Unavailable::HeightTooOld,
        ReadError::BadCursor => Unavailable::BadCursor,
        ReadError::NotInBook => Unavailable::NotInBook,
        ReadError::NotSigned => Unavailable::NotSigned,
    }
}
