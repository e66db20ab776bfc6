//! Scripted validators, and a short log for them to lie about.

use std::fmt::Debug;
use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use futures_util::{StreamExt, stream};
use prost::Message;
use tidewater_client::{Client, ClientConfig, Endpoint, LogRecord, Network, NodeStatus, ReadError};
use tidewater_protocol::{
    Basis, BlockDigest, BlockResults, Epoch, EpochShare, Height, Inclusion, LogEntry, MerkleTree,
    Outcome, Pass, Position, Receipt, Round, Statement, Timestamp, Transfer, ValidatorIndex,
};
use tidewater_rpc::proto;
use tidewater_testkit::{START, TestNetwork};
use tonic::Streaming;
use tonic_prost::ProstCodec;

/// What one validator answers. It declines every other call.
#[derive(Clone, Default)]
pub struct Script(axum::Router);

impl Script {
    /// Answers each request of `method` with these messages.
    pub fn on<Question, Reply>(
        self,
        method: &str,
        answer: impl Fn(Question) -> Vec<Reply> + Clone + Send + Sync + 'static,
    ) -> Self
    where
        Question: Message + Default + 'static,
        Reply: Message + 'static,
    {
        self.slowly(method, Duration::ZERO, answer)
    }

    /// The same, with a pause before each message.
    pub fn slowly<Question, Reply>(
        self,
        method: &str,
        pause: Duration,
        answer: impl Fn(Question) -> Vec<Reply> + Clone + Send + Sync + 'static,
    ) -> Self
    where
        Question: Message + Default + 'static,
        Reply: Message + 'static,
    {
        let service = tower::service_fn(move |request: tonic::Request<Streaming<Question>>| {
            let answer = answer.clone();
            let send = move |reply| async move {
                if !pause.is_zero() {
                    tokio::time::sleep(pause).await;
                }
                Ok(reply)
            };
            let reply = move |question: Result<_, _>| {
                stream::iter(question.map(&answer).unwrap_or_default()).then(send)
            };
            ready(Ok(tonic::Response::new(request.into_inner().flat_map(reply))))
        });
        let call = async move |request: Request| {
            tonic::server::Grpc::new(ProstCodec::default()).streaming(service, request).await
        };
        Self(self.0.route(&format!("/tidewater.v1.Tidewater/{method}"), axum::routing::post(call)))
    }

    /// Answers `method` with this message, whatever is asked.
    pub fn always(self, method: &str, reply: impl Message + Clone + 'static) -> Self {
        self.on(method, move |()| vec![reply.clone()])
    }

    /// Shows an empty log to this very pass, and denies any other.
    pub fn taking_only(self, pass: Pass) -> Self {
        let guard = move |request: Request, next: Next| async move {
            match request.headers().get(Pass::HEADER).is_some_and(|it| *it == pass.to_string()) {
                true => next.run(request).await,
                false => tonic::Status::permission_denied("it is damaged").into_http(),
            }
        };
        let log = Self::default().always("GetLog", proto::LogPage::default());
        Self(self.0.merge(log.0.route_layer(from_fn(guard))))
    }

    /// Says that `method` takes a pass.
    pub fn denying(self, method: &str) -> Self {
        let deny =
            async || tonic::Status::permission_denied("no pass").into_http::<axum::body::Body>();
        Self(self.0.route(&format!("/tidewater.v1.Tidewater/{method}"), axum::routing::post(deny)))
    }

    /// Says to the first few calls of `method` that the client is over its limit.
    pub fn limiting(self, method: &'static str, calls: u32) -> Self {
        let count = Arc::new(AtomicU32::new(0));
        let guard = move |request: Request, next: Next| {
            let is_over =
                request.uri().path().ends_with(method) && count.fetch_add(1, Relaxed) < calls;
            async move {
                let mut status = tonic::Status::resource_exhausted("over its limit");
                status.metadata_mut().insert("grpc-retry-pushback-ms", 10.into());
                if is_over { status.into_http() } else { next.run(request).await }
            }
        };
        Self(self.0.layer(from_fn(guard)))
    }

    /// Starts to answer, and gives its URL.
    pub async fn serve(self) -> String {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        self.serve_on(listener);
        url
    }

    pub fn serve_on(self, listener: tokio::net::TcpListener) {
        tokio::spawn(axum::serve(listener, self.0).into_future());
    }

    /// Says that it has executed the block at `height`.
    pub fn at_height(self, keys: &TestNetwork, height: u64) -> Self {
        self.always("GetStatus", proto::NodeStatus::from(status(keys, height)))
    }
}

pub fn status(keys: &TestNetwork, height: u64) -> NodeStatus {
    NodeStatus {
        network: keys.committee.network(),
        epoch: keys.committee.epoch(),
        validator: ValidatorIndex(0),
        caught_up: true,
        round: Round(1),
        committed_height: Height(height),
        executed_height: Height(height),
        executed_timestamp: START,
        log_length: Position(0),
        connected_peers: 3,
        leaders: Vec::new(),
        history_whole: true,
        refill_blocks: 0,
        whole_members: 4,
        release: String::new(),
        votes_in_time: Default::default(),
        handover: None,
    }
}

/// A client of the first few validators, which it prefers in this order.
pub async fn client_of(keys: &TestNetwork, scripts: impl IntoIterator<Item = Script>) -> Client {
    Client::new(Network::of(keys.committee.clone()), config_of(keys, scripts).await).unwrap()
}

/// Lists the members by number, whether or not they are founders.
pub async fn config_of(
    keys: &TestNetwork,
    scripts: impl IntoIterator<Item = Script>,
) -> ClientConfig {
    let mut endpoints = Vec::new();
    for (number, script) in (0..).zip(scripts) {
        endpoints.push(Endpoint::new(keys.governance_key(number), script.serve().await));
    }
    ClientConfig { only_listed: true, ..ClientConfig::new(endpoints) }
}

pub fn share(keys: &TestNetwork, signer: u16, statement: &impl Statement) -> EpochShare {
    EpochShare::sign(&*keys.signer(ValidatorIndex(signer)), &keys.committee, statement)
}

/// Blocks are a second apart.
pub fn time_of(height: u64) -> Timestamp {
    Timestamp(0) + Duration::from_secs(height)
}

/// `transfer` at `position`, as the only entry of the block whose height is one more.
pub fn record(
    keys: &TestNetwork,
    position: u64,
    transfer: Transfer,
    outcome: Outcome,
) -> LogRecord {
    record_at(keys, position, time_of(position + 1), transfer, outcome)
}

/// The same, in a block of this time.
pub fn record_at(
    keys: &TestNetwork,
    position: u64,
    timestamp: Timestamp,
    transfer: Transfer,
    outcome: Outcome,
) -> LogRecord {
    let entry = LogEntry { id: transfer.id(), position: Position(position), outcome };
    let tree = MerkleTree::new(vec![entry.leaf()]);
    let results = BlockResults {
        height: Height(position + 1),
        block: BlockDigest([1; 32]),
        timestamp,
        date: None,
        first_position: entry.position,
        entry_count: 1,
        root: tree.root(),
    };
    let results = keys.certify(results.vote(Basis::Committed, Epoch(0))).into_inner().into();
    let inclusion = Inclusion { entry, path: tree.path(0) };
    LogRecord::proven(transfer, Receipt { inclusion, results })
}

/// The entry at `position` of a log in which wallet 0 pays wallet 1 one cent after another.
pub fn payment(keys: &TestNetwork, position: u64) -> LogRecord {
    payment_at(keys, position, time_of(position + 1))
}

/// The same, in a block of this time.
pub fn payment_at(keys: &TestNetwork, position: u64, timestamp: Timestamp) -> LogRecord {
    let mut order = keys.order(1, 1);
    order.memo = position.to_le_bytes().into();
    record_at(keys, position, timestamp, keys.sign(0, &order), Outcome::Applied)
}

/// Whether the SDK took an answer. Anything but that or calling it false fails the test.
#[track_caller]
pub fn is_believed(answer: Result<impl Debug, ReadError>) -> bool {
    assert!(matches!(answer, Ok(_) | Err(ReadError::BadAnswer(_))), "{answer:?}");
    answer.is_ok()
}
