//! Readers that ask as fast as they are answered, on many connections, and never back off.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tidewater_api::{LogQuery, LogRecord, StatementQuery};
use tidewater_client::Validator;
use tidewater_protocol::{Currency, Position};
use tidewater_rpc::proto::tidewater_client::TidewaterClient;
use tidewater_rpc::{MAX_PAGE_RECORDS, proto};
use tonic::transport::{Channel, Endpoint};

use crate::Extra;

const CONNECTIONS: usize = 64;
const CALLS_PER_CONNECTION: usize = 4;
/// Nearly all the connections that a validator keeps.
const RECONNECTING_CALLERS: usize = 1_500;
const PATIENCE: Duration = Duration::from_secs(3);
/// How often it learns of more transfers to ask about.
const LEARNING_INTERVAL: Duration = Duration::from_secs(1);
const RECORDS_LEARNED: usize = 64;
const STATEMENT_RECORDS: usize = 100;

/// Says what it has had when it is dropped.
struct Flood {
    kind: Extra,
    began: Instant,
    known: Mutex<Vec<LogRecord>>,
    answered: AtomicU64,
    refused: AtomicU64,
}

/// Floods the validator at `address`. It checks no answer, or it would be the slower side.
pub(crate) async fn flood(
    kind: Extra,
    validator: Arc<Validator>,
    address: String,
) -> Result<Infallible> {
    let (known, answered, refused) = Default::default();
    let flood = Arc::new(Flood { kind, began: Instant::now(), known, answered, refused });
    let endpoint = Endpoint::from_shared(format!("http://{address}"))?;
    // The payers' runtime must not be the one that falls behind.
    let runtime = Background(Some(
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?,
    ));
    let (connections, calls) = match kind {
        Extra::ReconnectFlood => (RECONNECTING_CALLERS, 1),
        _ => (CONNECTIONS, CALLS_PER_CONNECTION),
    };
    for _ in 0..connections {
        let runtime = runtime.0.as_ref().expect("it is taken only when it is dropped");
        let _inside = runtime.enter();
        let stub = TidewaterClient::new(endpoint.connect_lazy());
        for _ in 0..calls {
            runtime.spawn(flood.clone().keep_asking(endpoint.clone(), stub.clone()));
        }
    }
    loop {
        tokio::time::sleep(LEARNING_INTERVAL).await;
        let Ok(status) = validator.status().await else { continue };
        let from = Position(status.log_length.0.saturating_sub(RECORDS_LEARNED as u64));
        let page = validator.log(LogQuery { from, limit: RECORDS_LEARNED, proofs: false }).await;
        flood.known.lock().extend(page.unwrap_or_default());
    }
}

impl Flood {
    async fn keep_asking(self: Arc<Self>, endpoint: Endpoint, mut stub: TidewaterClient<Channel>) {
        loop {
            let Some(record) = self.known.lock().choose(&mut rand::rng()).cloned() else {
                tokio::time::sleep(LEARNING_INTERVAL).await;
                continue;
            };
            let look_up =
                || proto::GetTransferRequest { id: record.transfer.id().0.to_vec().into() };
            let is_answered = match self.kind {
                Extra::LookUpFlood => stub.get_transfer(look_up()).await.is_ok(),
                Extra::ReconnectFlood => {
                    stub = TidewaterClient::new(endpoint.connect_lazy());
                    let answer = tokio::time::timeout(PATIENCE, stub.get_transfer(look_up())).await;
                    matches!(answer, Ok(Ok(_)))
                }
                Extra::StatementFlood => {
                    let wallet = record.transfer.sender();
                    let newest = StatementQuery::newest(wallet, Currency::USD, STATEMENT_RECORDS);
                    let query = StatementQuery { proofs: true, ..newest };
                    stub.get_statement(proto::GetStatementRequest::from(query)).await.is_ok()
                }
                Extra::LogFlood => {
                    let query =
                        LogQuery { from: record.position, limit: MAX_PAGE_RECORDS, proofs: true };
                    stub.get_log(proto::GetLogRequest::from(query)).await.is_ok()
                }
                _ => stub.get_status(proto::GetStatusRequest {}).await.is_ok(),
            };
            if is_answered { &self.answered } else { &self.refused }.fetch_add(1, Relaxed);
        }
    }
}

impl Drop for Flood {
    fn drop(&mut self) {
        let per_s =
            |count: &AtomicU64| count.load(Relaxed) as f64 / self.began.elapsed().as_secs_f64();
        let (answered, refused) = (per_s(&self.answered), per_s(&self.refused));
        eprintln!(
            "{:<12}{:?}: {answered:.0} answered and {refused:.0} refused a second",
            "reads", self.kind
        );
    }
}

/// A runtime that may be dropped inside another.
struct Background(Option<tokio::runtime::Runtime>);

impl Drop for Background {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(tokio::runtime::Runtime::shutdown_background);
    }
}
