//! Statements, against a validator that lies with genuine receipts.

use axum::extract::Request;
use tidewater_client::{LogRecord, ReadError, StatementPage, StatementQuery};
use tidewater_protocol::{Currency, Position};
use tidewater_rpc::proto::{GetStatementRequest, GetStatementResponse};
use tonic_prost::ProstCodec;

use crate::harness::{ALICE, BOB, Folder};
use crate::sdk::{FIRST, preferring_first};

/// Starts a server that answers every call for a statement with this page, and gives its URL.
async fn liar(records: &[&LogRecord], next_cursor: Option<Position>) -> String {
    let records = records.iter().copied().cloned().collect();
    let page = GetStatementResponse::from(StatementPage { records, next_cursor });
    let answer = tower::service_fn(move |_: tonic::Request<GetStatementRequest>| {
        std::future::ready(Ok(tonic::Response::new(page.clone())))
    });
    let call = async move |request: Request| {
        tonic::server::Grpc::new(ProstCodec::default()).unary(answer, request).await
    };
    let path = "/tidewater.v1.Tidewater/GetStatement";
    let router = axum::Router::new().route(path, axum::routing::post(call));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

#[tokio::test]
async fn a_page_with_a_rejected_transfer_or_from_another_place_is_refused() {
    let folder = Folder::new();
    let _network = folder.localnet(4);
    let (client, alice, bob) = (folder.client(), folder.wallet(ALICE), folder.wallet(BOB).id());
    let mut records = Vec::new();
    for amount in [1, u64::MAX] {
        let transfer = alice.sign(&client.order(bob, Currency::USD, amount)).unwrap();
        let receipt = client.submit(transfer.clone()).await.unwrap();
        records.push(LogRecord::proven(transfer, receipt.into_inner()));
    }
    let [applied, rejected] = &records[..] else { unreachable!() };
    let ask = async |records: &[&LogRecord], cursor, next| {
        let client = preferring_first(&folder, &liar(records, next).await, 1);
        let (wallet, currency) = (bob, Currency::USD);
        let query = StatementQuery {
            wallet,
            currency,
            cursor,
            limit: 9,
            proofs: true,
            since: None,
            until: None,
        };
        client.validator(FIRST).unwrap().statement(query).await
    };

    let (here, earlier) = (Some(applied.position), Some(Position(0)));
    assert!(ask(&[applied], here, earlier).await.is_ok());
    let lies = [
        ("a rejected transfer", ask(&[rejected, applied], None, None).await),
        ("a page that was already read", ask(&[applied], earlier, None).await),
        ("a cursor that stays", ask(&[applied], here, here).await),
        ("empty pages without end", ask(&[], here, earlier).await),
    ];
    let believed = lies.iter().filter(|(_, it)| !matches!(it, Err(ReadError::BadAnswer(_))));
    assert_eq!(believed.map(|(lie, _)| *lie).collect::<Vec<_>>(), [""; 0]);
}
