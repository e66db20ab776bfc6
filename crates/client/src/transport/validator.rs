//! Calls to one validator, without failover.
//!
//! Whatever proof comes with an answer is verified here, against the newest epoch that the client
//! knows or that the answer names. What comes without one, such as a status, is only that
//! validator's word. Nobody else is asked, so call [`Client::refresh`](crate::Client::refresh) first.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{Stream, StreamExt, stream};
use tidewater_protocol::{
    Batch, BatchDigest, BlockResults, CertifiedHandover, DebitCount, Digest, Epoch, EpochShare,
    Expired, FreezeStatus, Governance, Height, LatestGovernance, LatestHeight, Outcome, Position,
    ProvenResults, PublicKey, Receipt, Scope, Signed, Statement, Supply, SurveyStatus, Transfer,
    TransferId, ValidatorIndex, ValidatorPublicKey, check_inclusions,
};
use tidewater_rpc::{
    Answer, BalanceAnswer, BalanceQuery, BlockPage, BookAnswer, BookEntriesQuery, BookPage,
    BookQuery, HoldAnswer, HoldQuery, LogQuery, LogRecord, Lookup, MAX_PAGE_RECORDS, NodeStatus,
    Pages, PagesQuery, RecordsQuery, Replies, SettingsAnswer, SettingsQuery, StatementPage,
    StatementQuery, SurveyAnswer, SurveyQuery, Surveyed, proto,
};
use tonic::Streaming;

use crate::ReadError;
use crate::error::{bad, expect};
use crate::reads::standing::Standing;
use crate::reads::work;
use crate::submit::link::{self, TRANSFERS_PER_MESSAGE};
use crate::submit::owed::Owed;
use crate::transport::connection::Connection;

/// A page of blocks must reach a proof, and those can lie far apart.
const MAX_BLOCK_PAGE_BYTES: usize = 64 << 20;
/// The longest that a book's entry may take, in a page that has only a part of what was asked for.
const TIME_PER_ENTRY: Duration = Duration::from_nanos(1_000_000_000 / 16_384);

pub(crate) type LogStream = Streaming<proto::LogPage>;

/// Makes one call of the API, within the connection's timeout.
macro_rules! call {
    ($connection:expr, $method:ident, $request:expr) => {
        $connection.call($connection.stub()?.$method($request)).await
    };
}

/// One validator. It is connected to when it is first used.
pub struct Validator {
    pub(crate) index: ValidatorIndex,
    pub(crate) member: PublicKey,
    pub(crate) voting_key: ValidatorPublicKey,
    pub(crate) connection: Arc<Connection>,
    pub(crate) standing: Arc<Standing>,
}

impl Validator {
    /// Its index in the epoch in which the client handed it out.
    pub fn index(&self) -> ValidatorIndex {
        self.index
    }

    /// Its member's governance key.
    pub fn member(&self) -> PublicKey {
        self.member
    }

    /// How far it has come.
    pub async fn status(&self) -> Result<NodeStatus, ReadError> {
        self.connection.status().await
    }

    /// What it says is in force, and pending. Anybody may answer at a former URL, so there the member
    /// must sign that and a challenge (K4).
    pub async fn governance(&self) -> Result<Governance, ReadError> {
        let connection = &self.connection;
        let challenge = connection.is_detour().await?.then(|| Digest(rand::random()));
        let request =
            proto::GetGovernanceRequest { challenge: challenge.map(|it| it.0.to_vec().into()) };
        let mut stub = connection.stub()?.max_decoding_message_size(MAX_BLOCK_PAGE_BYTES);
        let mut message = connection.call(stub.get_governance(connection.request(request))).await?;
        let (share, state) = (message.share.take(), Governance::try_from(message)?);
        if let Some(challenge) = challenge {
            let share = share.ok_or_else(|| bad("its signature is missing"))?.try_into()?;
            self.check_share(LatestGovernance::new(challenge, &state), Some(share)).await?;
        }
        Ok(state)
    }

    /// The next few handovers after `epoch`, for an auditor. Nothing in them is verified here.
    pub async fn handovers(&self, epoch: Epoch) -> Result<Vec<CertifiedHandover>, ReadError> {
        self.connection.handovers(epoch).await
    }

    /// Sends transfers once, and waits for this validator's answer to each.
    pub async fn submit(&self, transfers: &[Transfer]) -> Result<Vec<Answer>, ReadError> {
        let request = |chunk: &[Transfer]| link::request(chunk.iter().map(|it| it.bytes().clone()));
        let requests: Vec<_> = transfers.chunks(TRANSFERS_PER_MESSAGE).map(request).collect();
        let mut responses = self.connection.open_submissions(stream::iter(requests)).await?;
        let (mut answers, mut owed) = (Vec::new(), Owed::new(Duration::MAX));
        owed.add(transfers.iter().map(Transfer::id));
        while answers.len() < transfers.len() {
            let message = responses.message().await?;
            let replies = Replies::try_from(message.ok_or_else(|| bad("answers are missing"))?)?;
            owed.settle(&replies)?;
            for (results, inclusions) in replies.receipts {
                for inclusion in inclusions {
                    let receipt = Receipt { inclusion, results: results.clone() };
                    let receipt = self.verified(receipt.entry().id, receipt).await?;
                    answers.push(Answer::Settled(receipt));
                }
            }
            answers.extend(replies.refused.into_iter().map(|(of, why)| Answer::Refused(of, why)));
            answers.extend(replies.pending.into_iter().map(Answer::Pending));
        }
        Ok(answers)
    }

    /// What it knows of a transfer.
    pub async fn transfer(&self, id: TransferId) -> Result<Lookup, ReadError> {
        let request =
            self.connection.request(proto::GetTransferRequest { id: id.0.to_vec().into() });
        self.check_lookup(id, call!(self.connection, get_transfer, request)?).await
    }

    /// The same for up to 100.
    pub async fn transfers(&self, ids: &[TransferId]) -> Result<Vec<Lookup>, ReadError> {
        let (connection, mut lookups) = (&self.connection, Vec::new());
        let request =
            proto::GetTransfersRequest { ids: ids.iter().map(|it| it.0.to_vec().into()).collect() };
        let answers = call!(connection, get_transfers, connection.request(request))?.answers;
        expect(answers.len() == ids.len(), "answers are missing")?;
        for (&id, answer) in ids.iter().zip(answers) {
            lookups.push(self.check_lookup(id, answer).await?);
        }
        Ok(lookups)
    }

    async fn check_lookup(
        &self,
        id: TransferId,
        answer: proto::GetTransferResponse,
    ) -> Result<Lookup, ReadError> {
        Ok(match answer.try_into()? {
            Lookup::Settled(transfer, receipt) => {
                let receipt = self.verified(id, receipt).await?;
                self.check_signatures(std::slice::from_ref(&transfer))?;
                Lookup::Settled(transfer, receipt)
            }
            Lookup::Expired(share) => {
                self.check_share(Expired { id }, Some(share)).await?;
                Lookup::Expired(share)
            }
            open => open,
        })
    }

    /// What it says that a wallet holds.
    pub async fn balance(&self, query: BalanceQuery) -> Result<BalanceAnswer, ReadError> {
        let connection = &self.connection;
        let issuer = connection.network.committee().currency(query.currency).map(|it| it.issuer);
        let freezer = issuer.filter(|_| query.freeze).unwrap_or(query.wallet);
        let readers =
            [Scope::Wallet(query.wallet), Scope::Currency(query.currency), Scope::Wallet(freezer)];
        let message = call!(connection, get_balance, self.request_as(&readers, query.into()))?;
        let answer @ BalanceAnswer { balance, share, .. } = BalanceAnswer::decode(&query, message)?;
        let height = balance.height;
        check_terms((query.height, query.signed), height, share)?;
        match query.challenge {
            Some(challenge) => self.check_share(LatestHeight { challenge, height }, share).await?,
            None if query.freeze => self.check_share(FreezeStatus(balance), share).await?,
            None if query.supply => self.check_share(Supply(balance), share).await?,
            None if query.debits => self.check_share(DebitCount(balance), share).await?,
            None => self.check_share(balance, share).await?,
        }
        Ok(answer)
    }

    /// Who it says controls a wallet.
    pub async fn settings(&self, query: SettingsQuery) -> Result<SettingsAnswer, ReadError> {
        let readers = [Scope::Wallet(query.wallet), Scope::Currency(query.currency)];
        let request = self.request_as(&readers, query.into());
        let answer =
            SettingsAnswer::decode(&query, call!(self.connection, get_settings, request)?)?;
        check_terms((query.height, query.signed), answer.settings.height, answer.share)?;
        self.check_share(answer.settings.clone(), answer.share).await.map(|()| answer)
    }

    /// Whether it says that a hold is open.
    pub async fn hold(&self, query: HoldQuery) -> Result<HoldAnswer, ReadError> {
        let request = self.connection.request(query.into());
        let answer = HoldAnswer::decode(&query, call!(self.connection, get_hold, request)?)?;
        check_terms((query.height, query.signed), answer.status.height, answer.share)?;
        self.check_share(answer.status, answer.share).await.map(|()| answer)
    }

    /// What it says the head of a wallet's book is.
    pub async fn book(&self, query: BookQuery) -> Result<BookAnswer, ReadError> {
        let request = self.request_as(&[Scope::Wallet(query.wallet)], query.into());
        let answer = BookAnswer::decode(&query, call!(self.connection, get_book, request)?)?;
        check_terms((query.height, query.signed), answer.status.height, answer.share)?;
        self.check_share(answer.status, answer.share).await.map(|()| answer)
    }

    /// What it says of many wallets, and the name under which it keeps their list.
    pub async fn survey(
        &self,
        surveyed: Surveyed,
        query: SurveyQuery,
    ) -> Result<(Digest, SurveyAnswer), ReadError> {
        let request = self.request_as(&[], (surveyed, query).into());
        let message = call!(self.connection, get_survey, request)?;
        let (list, answer) = <(Digest, SurveyAnswer)>::try_from(message)?;
        let SurveyStatus { digest, height, .. } = answer.status;
        check_terms((query.height, query.signed), height, answer.share)?;
        let do_fit = !query.summaries || SurveyStatus::digest_of(&answer.summaries) == digest;
        expect(do_fit, "the summaries have another digest")?;
        self.check_share(answer.status, answer.share).await?;
        Ok((list, answer))
    }

    /// The first few of these pages. It verifies the records, but not which statements they are on.
    pub async fn pages(&self, list: Digest, query: PagesQuery) -> Result<Pages, ReadError> {
        let asked = [query.statements.len(), query.books.len()];
        let limit = query.statements.iter().map(|it| it.limit.min(MAX_PAGE_RECORDS)).sum();
        let request = self.request_as(&[], (list, query).into());
        let mut pages = Pages::try_from(call!(self.connection, get_pages, request)?)?;
        let given = [pages.next_cursors.len(), pages.books.len()];
        let do_fit = given != [0; 2] && given[0] <= asked[0] && given[1] <= asked[1];
        expect(do_fit && pages.records.len() <= limit, "the pages are not the ones asked for")?;
        let ascend = pages.records.is_sorted_by(|one, next| one.position < next.position);
        expect(ascend, "the records are out of order")?;
        let are_applied = pages.records.iter().all(|it| it.outcome == Outcome::Applied);
        expect(are_applied, "a record was rejected, and moved nothing")?;
        self.verify_records(&mut pages.records, true).await?;
        self.check_signatures(&Vec::from_iter(pages.records.iter().map(|it| it.transfer.clone())))?;
        Ok(pages)
    }

    /// The results of the block that holds this position, unless it says that the log ends before that.
    pub async fn results(&self, position: Position) -> Result<Option<BlockResults>, ReadError> {
        let connection = &self.connection;
        let request = connection.request(proto::GetResultsRequest { position: position.0 });
        let message = call!(connection, get_results, request)?;
        let Some(results) = message.results.map(ProvenResults::try_from).transpose()? else {
            return Ok(None);
        };
        self.prepare_for(&results).await?;
        let block = connection.network.verify_results(results)?.statement.results;
        expect(
            (block.first_position..block.next_position()).contains(&position),
            "it is another block",
        )?;
        Ok(Some(block))
    }

    /// A page of a wallet's book. Nothing in it is verified here: it must hash to a proven head.
    pub async fn book_entries(&self, query: BookEntriesQuery) -> Result<BookPage, ReadError> {
        let request = self.request_as(&[Scope::Wallet(query.wallet)], query.into());
        let began = Instant::now();
        let page = BookPage::try_from(call!(self.connection, get_book_entries, request)?)?;
        let allowed = TIME_PER_ENTRY * page.entries.len() as u32;
        let is_partial = (page.entries.len() as u64) < query.end.saturating_sub(query.from);
        // Otherwise a liar could give each page short, and just in time.
        if is_partial && query.limit == 0 && began.elapsed() > allowed {
            self.standing.set_back();
        }
        work::add(allowed / 4);
        Ok(page)
    }

    /// The records at the first few of these positions of a wallet's book.
    pub async fn records(&self, query: RecordsQuery) -> Result<Vec<LogRecord>, ReadError> {
        let request = self.request_as(&[Scope::Wallet(query.wallet)], query.clone().into());
        let page = call!(self.connection, get_records, request)?;
        let mut records: Vec<LogRecord> = page.try_into()?;
        let positions = Vec::from_iter(records.iter().map(|it| it.position));
        let are_as_asked = !positions.is_empty() && query.positions.starts_with(&positions);
        expect(are_as_asked, "the positions are not the ones asked for")?;
        self.verify_records(&mut records, query.proofs).await?;
        self.check_signatures(&Vec::from_iter(records.iter().map(|it| it.transfer.clone())))?;
        Ok(records)
    }

    /// A page of its log.
    pub async fn log(&self, query: LogQuery) -> Result<Vec<LogRecord>, ReadError> {
        let page = call!(self.connection, get_log, self.request_as(&[], query.into()))?;
        check_length(page.records.len(), query.limit)?;
        self.check_log(page.try_into()?, query.from, query.proofs).await
    }

    /// Its log from `from` on, page by page, without end.
    pub async fn follow(
        self: Arc<Self>,
        from: Position,
        proofs: bool,
    ) -> Result<impl Stream<Item = Result<Vec<LogRecord>, ReadError>> + Send + Unpin, ReadError>
    {
        let pages = self.open_log(from, proofs).await?;
        let next = move |(validator, mut pages, from): (Arc<Self>, LogStream, Position)| async move {
            let Some(page) = pages.message().await? else { return Ok(None) };
            let page = Vec::<LogRecord>::try_from(page)?;
            let records = validator.check_log(page, from, proofs).await?;
            let next = from + records.len() as u64;
            Ok(Some((records, (validator, pages, next))))
        };
        Ok(stream::try_unfold((self, pages, from), next).boxed())
    }

    /// A page of a wallet's statement. Proofs show that each record is true,
    /// not that none was left out.
    pub async fn statement(&self, query: StatementQuery) -> Result<StatementPage, ReadError> {
        let readers = [Scope::Wallet(query.wallet), Scope::Currency(query.currency)];
        let request = self.request_as(&readers, query.into());
        let mut page = StatementPage::try_from(call!(self.connection, get_statement, request)?)?;
        check_length(page.records.len(), query.limit)?;
        let concerns_wallet =
            |LogRecord { transfer, .. }: &LogRecord| transfer.touches(query.wallet, query.currency);
        expect(page.records.iter().all(concerns_wallet), "a record is another wallet's")?;
        let is_applied = |record: &LogRecord| query.debits || record.outcome == Outcome::Applied;
        expect(page.records.iter().all(is_applied), "a record was rejected, and moved nothing")?;
        // The cursor is the first position of its page, or may be a credit's if that has only debits.
        // Every page must lead further back.
        let positions: Vec<_> = page.records.iter().map(|record| record.position).collect();
        let is_in_place = match (positions.first(), query.cursor) {
            (Some(&first), cursor) => {
                cursor.is_none_or(|cursor| first == cursor || (query.debits && first < cursor))
            }
            (None, cursor) => cursor.is_none() && page.next_cursor.is_none(),
        };
        expect(is_in_place, "the page is not the one asked for")?;
        let descends = positions.into_iter().chain(page.next_cursor).is_sorted_by(|a, b| a > b);
        expect(descends, "the records are out of order")?;
        self.verify_records(&mut page.records, query.proofs).await?;
        if query.proofs && !query.debits {
            self.check_signatures(&Vec::from_iter(
                page.records.iter().map(|it| it.transfer.clone()),
            ))?;
        }
        // Their proofs have brought the handovers that tell each block's version.
        let is_debit = |it: &LogRecord| {
            let accounts = self.connection.network.debited_by(&it.transfer, it.outcome, it.height);
            accounts.contains(&(query.wallet, query.currency))
        };
        expect(!query.debits || page.records.iter().all(is_debit), "a record is not a debit")?;
        Ok(page)
    }

    /// Committed blocks from `from` on, for an auditor. Nothing in them is verified here.
    pub async fn blocks(&self, from: Height) -> Result<BlockPage, ReadError> {
        let connection = &self.connection;
        let request = self.request_as(&[], proto::GetBlocksRequest { from_height: from.0 });
        let mut stub = connection.stub()?.max_decoding_message_size(MAX_BLOCK_PAGE_BYTES);
        Ok(connection.call(stub.get_blocks(request)).await?.try_into()?)
    }

    /// The first few of these batches, for an auditor, who must compare their digests.
    pub async fn batches(&self, digests: &[BatchDigest]) -> Result<Vec<Batch>, ReadError> {
        let request = self.request_as(&[], digests.into());
        Ok(call!(self.connection, get_batches, request)?.try_into()?)
    }

    /// Pages for [`Self::check_log`].
    pub(crate) async fn open_log(
        &self,
        from: Position,
        proofs: bool,
    ) -> Result<LogStream, ReadError> {
        let request =
            self.request_as(&[], proto::FollowLogRequest { from_position: from.0, proofs });
        call!(self.connection, follow_log, request)
    }

    pub(crate) async fn check_log(
        &self,
        mut records: Vec<LogRecord>,
        from: Position,
        proofs: bool,
    ) -> Result<Vec<LogRecord>, ReadError> {
        let in_place = (0..).zip(&records).all(|(step, record)| record.position == from + step);
        expect(in_place, "the positions are not the ones asked for")?;
        self.verify_records(&mut records, proofs).await?;
        Ok(records)
    }

    /// An id leaves out the signatures, so a receipt does not vouch for those beside it.
    fn check_signatures(&self, transfers: &[Transfer]) -> Result<(), ReadError> {
        let committee = self.connection.network.committee();
        expect(work::counting(|| committee.are_signed(transfers)), "a signature was altered")
    }

    async fn verify_records(
        &self,
        records: &mut [LogRecord],
        proofs: bool,
    ) -> Result<(), ReadError> {
        let are_as_asked = records.iter().all(|it| it.receipt.is_some() == proofs);
        expect(are_as_asked, "a record's proof is missing")?;
        let mut receipts: Vec<_> = records.iter_mut().flat_map(|it| &mut it.receipt).collect();
        let blocks: Vec<_> =
            receipts.chunk_by_mut(|a, b| a.results.statement == b.results.statement).collect();
        for block in blocks {
            self.prepare_for(&block[0].results).await?;
            let results = block[0].results.clone();
            let results = work::counting(|| self.connection.network.verify_results(results))?;
            check_inclusions(block.iter().map(|it| &it.inclusion), &results.statement)?;
            block.iter_mut().for_each(|it| it.results.clone_from(&results));
        }
        Ok(())
    }

    async fn verified(&self, id: TransferId, receipt: Receipt) -> Result<Receipt, ReadError> {
        self.prepare_for(&receipt.results).await?;
        Ok(self.connection.network.verify(id, receipt)?.into_inner())
    }

    async fn prepare_for(&self, results: &ProvenResults) -> Result<(), ReadError> {
        self.connection.reach(results.statement.epoch).await?;
        // A signature takes a millisecond, and other calls and their timers may share this thread.
        if !self.connection.network.has_verified(results) {
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    async fn check_share(
        &self,
        statement: impl Statement,
        share: Option<EpochShare>,
    ) -> Result<(), ReadError> {
        let Some(EpochShare { epoch, share }) = share else { return Ok(()) };
        self.connection.reach(epoch).await?;
        let committee = self.connection.network.committee_of(epoch)?;
        let signer = committee.configuration().validators.get(share.signer.as_usize());
        let is_own = signer.is_some_and(|it| it.governance_key == self.member);
        let is_good = is_own && Signed { statement, share }.check(&committee).is_ok();
        expect(is_good, "the signature is not its own")
    }
}

/// An answer is for the height that was asked, if any, and is signed if that was asked.
fn check_terms(
    (asked, signed): (Option<Height>, bool),
    height: Height,
    share: Option<EpochShare>,
) -> Result<(), ReadError> {
    expect(asked.is_none_or(|asked| asked == height), "it is for another height")?;
    expect(share.is_some() == signed, "its signature is missing")
}

/// A limit of 0 leaves the length to the validator.
fn check_length(length: usize, limit: usize) -> Result<(), ReadError> {
    expect(limit == 0 || length <= limit, "the page is longer than was asked")
}
