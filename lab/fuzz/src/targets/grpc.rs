//! The gRPC messages, in both directions, from their bytes to the Rust types.
//!
//! Protobuf bytes do not name their type, so every input is tried as every message.

use prost::Message;
use tidewater_protocol::{Batch, BatchDigest, Currency, Digest, Position, codec};
use tidewater_rpc::{
    Answer, BalanceQuery, BlockPage, BookEntriesQuery, BookPage, BookQuery, LogQuery, LogRecord,
    Lookup, NodeStatus, Pages, PagesQuery, Reason, RecordsQuery, Replies, SettingsQuery,
    StatementPage, StatementQuery, SurveyAnswer, SurveyQuery, Surveyed, proto,
};
use tidewater_testkit::START;

use super::proofs::{NETWORK, settled};

pub fn examples() -> Vec<Vec<u8>> {
    let (transfer, receipt) = settled();
    let (id, wallet, currency) = (transfer.id(), transfer.sender(), Currency::USD);
    let records = vec![LogRecord::proven(transfer.clone(), receipt.clone())];
    let answers =
        [Answer::Settled(receipt.clone()), Answer::refused(id, Reason::Busy), Answer::Pending(id)];
    let statement = StatementQuery {
        cursor: Some(Position(5)),
        proofs: true,
        since: Some(START),
        ..StatementQuery::newest(wallet, currency, 9)
    };
    let status = proto::NodeStatus {
        network: vec![1; 16].into(),
        leaders: vec![1, 2],
        ..Default::default()
    };
    let batches = vec![NETWORK.batch(0, START, std::slice::from_ref(&transfer))];
    let block = NETWORK.block(NETWORK.committee.root(), START, &batches);
    let blocks = BlockPage {
        proof: Some(NETWORK.commit(std::slice::from_ref(&block)).into_inner().proof),
        blocks: vec![block],
        sealed: None,
        results: Vec::from_iter(receipt.results.signed()),
    };
    vec![
        proto::GetBlocksResponse::from(blocks).encode_to_vec(),
        proto::GetBatchesResponse::from(batches).encode_to_vec(),
        proto::SubmitResponse::from(&answers[..]).encode_to_vec(),
        proto::GetTransferResponse::from(Lookup::Settled(transfer, receipt)).encode_to_vec(),
        proto::LogPage::from(records.clone()).encode_to_vec(),
        proto::GetStatementResponse::from(StatementPage { records, next_cursor: None })
            .encode_to_vec(),
        proto::GetBalanceRequest::from(BalanceQuery::latest(wallet, currency)).encode_to_vec(),
        proto::GetStatementRequest::from(statement).encode_to_vec(),
        proto::GetHandoversResponse {
            handovers: vec![
                codec::encode(&NETWORK.hand_over(&NETWORK.committee, 1, &[1], |_| {})).into(),
            ],
        }
        .encode_to_vec(),
        codec::encode(super::orders::genesis_ledger().governance()).encode_to_vec(),
        status.encode_to_vec(),
        proto::GetSurveyRequest::from((
            Surveyed::Wallets(vec![(wallet, None)]),
            SurveyQuery::default(),
        ))
        .encode_to_vec(),
    ]
}

fn converts<P: Message + Default, T: TryFrom<P>>(input: &[u8]) -> bool {
    P::decode(input).is_ok_and(|message| T::try_from(message).is_ok())
}

pub fn run(input: &[u8]) -> bool {
    converts::<proto::SubmitResponse, Replies>(input)
        | converts::<proto::GetTransferResponse, Lookup>(input)
        | converts::<proto::LogPage, Vec<LogRecord>>(input)
        | converts::<proto::GetStatementResponse, StatementPage>(input)
        | converts::<proto::NodeStatus, NodeStatus>(input)
        | converts::<proto::GetBalanceRequest, BalanceQuery>(input)
        | converts::<proto::GetSettingsRequest, SettingsQuery>(input)
        | converts::<proto::GetHoldRequest, tidewater_rpc::HoldQuery>(input)
        | converts::<proto::GetBookRequest, BookQuery>(input)
        | converts::<proto::GetBookEntriesRequest, BookEntriesQuery>(input)
        | converts::<proto::GetBookEntriesResponse, BookPage>(input)
        | converts::<proto::GetRecordsRequest, RecordsQuery>(input)
        | converts::<proto::GetSurveyRequest, (Surveyed, SurveyQuery)>(input)
        | converts::<proto::GetSurveyResponse, (Digest, SurveyAnswer)>(input)
        | converts::<proto::GetPagesRequest, (Digest, PagesQuery)>(input)
        | converts::<proto::GetPagesResponse, Pages>(input)
        | converts::<proto::Policy, tidewater_protocol::Policy>(input)
        | converts::<proto::GetStatementRequest, StatementQuery>(input)
        | converts::<proto::GetBlocksResponse, BlockPage>(input)
        | converts::<proto::GetBatchesRequest, Vec<BatchDigest>>(input)
        | converts::<proto::GetBatchesResponse, Vec<Batch>>(input)
        | converts::<proto::GetHandoversResponse, Vec<tidewater_protocol::CertifiedHandover>>(input)
        | converts::<proto::GetGovernanceResponse, tidewater_protocol::Governance>(input)
        | converts::<proto::GetLogRequest, LogQuery>(input)
}
