//! Calls to one validator, without failover.
//!
//! Whatever proof comes with an answer is verified here. What comes without
//! one, such as a status, is only that validator's word.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::{Stream, StreamExt, stream};
use tidewater_protocol::{
    Batch, BatchDigest, Expired, Governance, Height, Outcome, Position, Receipt, Share, Signed,
    Statement, Transfer, TransferId, ValidatorIndex,
};
use tidewater_rpc::proto::tidewater_client::TidewaterClient;
use tidewater_rpc::{
    Answer, BalanceAnswer, BalanceQuery, BlockPage, LogQuery, LogRecord, Lookup, NodeStatus,
    Replies, SettingsAnswer, SettingsQuery, StatementPage, StatementQuery, proto,
};
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{self, Certificate, Channel, ClientTlsConfig};
use tonic::{Request, Response, Status, Streaming};

use crate::link::TRANSFERS_PER_MESSAGE;
use crate::{ConfigError, Endpoint, Network, ReadError};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A host that lost power closes no connection; only a ping finds that out.
const PING_INTERVAL: Duration = Duration::from_secs(2);
const PING_TIMEOUT: Duration = Duration::from_secs(20);
/// A page of blocks must reach a proof, and those can lie far apart.
const MAX_BLOCK_PAGE_BYTES: usize = 64 << 20;
const WINDOW_BYTES: u32 = 4 << 20;

/// One validator. It is connected to when it is first used.
pub struct Validator {
    index: ValidatorIndex,
    network: Arc<Network>,
    address: transport::Endpoint,
    authorization: Option<AsciiMetadataValue>,
    timeout: Duration,
    channel: OnceLock<Channel>,
}

impl Validator {
    pub(crate) fn new(
        network: Arc<Network>,
        endpoint: &Endpoint,
        timeout: Duration,
    ) -> Result<Self, ConfigError> {
        let index = endpoint.validator;
        let unusable = |why: &dyn ToString| ConfigError::Endpoint(index, why.to_string());
        if !network.committee().contains(index) {
            return Err(unusable(&"genesis has no such validator"));
        }
        let bearer = endpoint.token.as_ref().map(|token| format!("Bearer {token}").parse());
        let authorization = bearer.transpose().map_err(|error| unusable(&error))?;
        let address = address(endpoint).map_err(|error| unusable(&error))?;
        Ok(Self { index, network, address, authorization, timeout, channel: OnceLock::new() })
    }

    /// Which validator this is.
    pub fn index(&self) -> ValidatorIndex {
        self.index
    }

    /// How far it has come.
    pub async fn status(&self) -> Result<NodeStatus, ReadError> {
        let request = self.request(proto::GetStatusRequest {});
        let status = NodeStatus::try_from(self.call(self.stub().get_status(request)).await?)?;
        let is_ours = status.network == self.network.committee().network();
        expect(is_ours, "it serves another network; check the genesis file")?;
        Ok(status)
    }

    /// What it says is in force, and pending.
    pub async fn governance(&self) -> Result<Governance, ReadError> {
        let request = self.request(proto::GetGovernanceRequest {});
        let mut stub = self.stub().max_decoding_message_size(MAX_BLOCK_PAGE_BYTES);
        Ok(self.call(stub.get_governance(request)).await?.try_into()?)
    }

    /// Sends transfers once, and waits for this validator's answer to each.
    pub async fn submit(&self, transfers: &[Transfer]) -> Result<Vec<Answer>, ReadError> {
        let request = |chunk: &[Transfer]| proto::SubmitRequest {
            transfers: chunk.iter().map(|transfer| transfer.bytes().clone()).collect(),
            sheddable: false,
        };
        let requests: Vec<_> = transfers.chunks(TRANSFERS_PER_MESSAGE).map(request).collect();
        let mut responses = self.open_submissions(stream::iter(requests)).await?;
        let mut answers = Vec::new();
        while answers.len() < transfers.len() {
            let message = responses.message().await?;
            let replies = Replies::try_from(message.ok_or_else(|| bad("answers are missing"))?)?;
            for (results, inclusions) in replies.receipts {
                for inclusion in inclusions {
                    let receipt = Receipt { inclusion, results: results.clone() };
                    answers.push(Answer::Settled(self.verified(receipt.entry().id, receipt)?));
                }
            }
            answers.extend(replies.refused.into_iter().map(|(of, why)| Answer::Refused(of, why)));
            answers.extend(replies.pending.into_iter().map(Answer::Pending));
        }
        Ok(answers)
    }

    /// What it knows of a transfer.
    pub async fn transfer(&self, id: TransferId) -> Result<Lookup, ReadError> {
        let request = self.request(proto::GetTransferRequest { id: id.0.to_vec().into() });
        Ok(match self.call(self.stub().get_transfer(request)).await?.try_into()? {
            Lookup::Settled(transfer, receipt) => {
                Lookup::Settled(transfer, self.verified(id, receipt)?)
            }
            Lookup::Expired(share) => Lookup::Expired(self.signed(Expired { id }, share)?),
            open => open,
        })
    }

    /// What it says that a wallet holds.
    pub async fn balance(&self, query: BalanceQuery) -> Result<BalanceAnswer, ReadError> {
        let message = self.call(self.stub().get_balance(self.request(query.into()))).await?;
        let answer = BalanceAnswer::decode(&query, message)?;
        let height = answer.balance.height;
        expect(query.height.is_none_or(|asked| asked == height), "it is for another height")?;
        expect(answer.share.is_some() == query.signed, "its signature is missing")?;
        answer.share.map(|share| self.signed(answer.balance, share)).transpose()?;
        Ok(answer)
    }

    /// Who it says controls a wallet.
    pub async fn settings(&self, query: SettingsQuery) -> Result<SettingsAnswer, ReadError> {
        let message = self.call(self.stub().get_settings(self.request(query.into()))).await?;
        let answer = SettingsAnswer::decode(&query, message)?;
        let height = answer.settings.height;
        expect(query.height.is_none_or(|asked| asked == height), "it is for another height")?;
        expect(answer.share.is_some() == query.signed, "its signature is missing")?;
        answer.share.map(|share| self.signed(answer.settings, share)).transpose()?;
        Ok(answer)
    }

    /// A page of its log.
    pub async fn log(&self, query: LogQuery) -> Result<Vec<LogRecord>, ReadError> {
        let page = self.call(self.stub().get_log(self.request(query.into()))).await?;
        self.log_page(page, query.from, query.proofs)
    }

    /// Its log from `from` on, page by page, without end.
    pub async fn follow(
        self: Arc<Self>,
        mut from: Position,
        proofs: bool,
    ) -> Result<impl Stream<Item = Result<Vec<LogRecord>, ReadError>> + Send + Unpin, ReadError>
    {
        let request = self.request(proto::FollowLogRequest { from_position: from.0, proofs });
        let pages = self.call(self.stub().follow_log(request)).await?;
        Ok(pages.map(move |page| {
            let records = self.log_page(page?, from, proofs)?;
            from = from + records.len() as u64;
            Ok(records)
        }))
    }

    /// A page of a wallet's statement. Proofs show that each record is true,
    /// not that none was left out.
    pub async fn statement(&self, query: StatementQuery) -> Result<StatementPage, ReadError> {
        let message = self.call(self.stub().get_statement(self.request(query.into()))).await?;
        let mut page = StatementPage::try_from(message)?;
        let concerns_wallet =
            |LogRecord { transfer, .. }: &LogRecord| transfer.touches(query.wallet, query.currency);
        expect(page.records.iter().all(concerns_wallet), "a record is another wallet's")?;
        let is_applied = |record: &LogRecord| record.outcome == Outcome::Applied;
        expect(page.records.iter().all(is_applied), "a record was rejected, and moved nothing")?;
        // The cursor is the first position of its page. Every page must lead further back.
        let positions: Vec<_> = page.records.iter().map(|record| record.position).collect();
        let is_in_place = match (positions.first(), query.cursor) {
            (Some(&first), cursor) => cursor.is_none_or(|cursor| first == cursor),
            (None, cursor) => cursor.is_none() && page.next_cursor.is_none(),
        };
        expect(is_in_place, "the page is not the one asked for")?;
        let descends = positions.into_iter().chain(page.next_cursor).is_sorted_by(|a, b| a > b);
        expect(descends, "the records are out of order")?;
        self.verify_records(&mut page.records, query.proofs)?;
        Ok(page)
    }

    /// Committed blocks from `from` on, for an auditor. Nothing in them is verified here.
    pub async fn blocks(&self, from: Height) -> Result<BlockPage, ReadError> {
        let request = self.request(proto::GetBlocksRequest { from_height: from.0 });
        let mut stub = self.stub().max_decoding_message_size(MAX_BLOCK_PAGE_BYTES);
        Ok(self.call(stub.get_blocks(request)).await?.try_into()?)
    }

    /// The first few of these batches, for an auditor, who must compare their digests.
    pub async fn batches(&self, digests: &[BatchDigest]) -> Result<Vec<Batch>, ReadError> {
        Ok(self.call(self.stub().get_batches(self.request(digests.into()))).await?.try_into()?)
    }

    pub(crate) fn network(&self) -> &Network {
        &self.network
    }

    pub(crate) async fn open_submissions(
        &self,
        requests: impl Stream<Item = proto::SubmitRequest> + Send + 'static,
    ) -> Result<Streaming<proto::SubmitResponse>, Status> {
        Ok(self.stub().submit(self.request(requests)).await?.into_inner())
    }

    fn log_page(
        &self,
        page: proto::LogPage,
        from: Position,
        proofs: bool,
    ) -> Result<Vec<LogRecord>, ReadError> {
        let mut records = Vec::<LogRecord>::try_from(page)?;
        let in_place = (0..).zip(&records).all(|(step, record)| record.position == from + step);
        expect(in_place, "the positions are not the ones asked for")?;
        self.verify_records(&mut records, proofs)?;
        Ok(records)
    }

    fn verify_records(&self, records: &mut [LogRecord], proofs: bool) -> Result<(), ReadError> {
        for record in records {
            expect(record.receipt.is_some() == proofs, "a record's proof is missing")?;
            let receipt = record.receipt.take();
            record.receipt = receipt.map(|it| self.verified(it.entry().id, it)).transpose()?;
        }
        Ok(())
    }

    fn verified(&self, id: TransferId, receipt: Receipt) -> Result<Receipt, ReadError> {
        Ok(self.network.verify(id, receipt)?.into_inner())
    }

    fn signed(&self, statement: impl Statement, share: Share) -> Result<Share, ReadError> {
        let is_good = Signed { statement, share }.check(self.network.committee()).is_ok();
        expect(is_good && share.signer == self.index, "the signature is not its own")?;
        Ok(share)
    }

    fn stub(&self) -> TidewaterClient<Channel> {
        TidewaterClient::new(self.channel.get_or_init(|| self.address.connect_lazy()).clone())
    }

    fn request<T>(&self, message: T) -> Request<T> {
        let mut request = Request::new(message);
        if let Some(authorization) = &self.authorization {
            request.metadata_mut().insert("authorization", authorization.clone());
        }
        request
    }

    async fn call<T>(
        &self,
        call: impl Future<Output = Result<Response<T>, Status>>,
    ) -> Result<T, ReadError> {
        let response = tokio::time::timeout(self.timeout, call).await;
        Ok(response.map_err(|_| ReadError::Timeout)??.into_inner())
    }
}

fn address(endpoint: &Endpoint) -> Result<transport::Endpoint, transport::Error> {
    let address = transport::Endpoint::from_shared(endpoint.url.clone())?
        .connect_timeout(CONNECT_TIMEOUT)
        .http2_keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(2 * WINDOW_BYTES);
    if address.uri().scheme_str() != Some("https") {
        return Ok(address);
    }
    let tls = ClientTlsConfig::new().timeout(CONNECT_TIMEOUT);
    address.tls_config(match &endpoint.authority {
        Some(pem) => tls.ca_certificate(Certificate::from_pem(pem)),
        None => tls.with_native_roots(),
    })
}

fn bad(why: &str) -> ReadError {
    ReadError::BadAnswer(why.to_owned())
}

pub(crate) fn expect(holds: bool, otherwise: &str) -> Result<(), ReadError> {
    if holds { Ok(()) } else { Err(bad(otherwise)) }
}
