//! Statements, against a validator that lies with genuine receipts.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use axum::extract::Request;
use serde_json::Value;
use tidewater_client::{Checkpoint, LogRecord, ReadError, StatementPage, StatementQuery};
use tidewater_protocol::{Currency, Position};
use tidewater_rpc::proto::{GetStatementRequest, GetStatementResponse};
use tonic_prost::ProstCodec;

use crate::harness::{ALICE, BOB, Folder, Process};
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
        let transfer = alice.sign(&client.order(bob, Currency::USD, amount).await).unwrap();
        let receipt = client.submit(transfer.clone()).await.unwrap();
        records.push(LogRecord::proven(transfer, receipt.into_inner()));
    }
    let [applied, rejected] = &records[..] else { unreachable!() };
    let ask_for = async |debits, records: &[&LogRecord], cursor, next| {
        let client = preferring_first(&folder, &liar(records, next).await, 1);
        let query = StatementQuery {
            cursor,
            proofs: true,
            debits,
            ..StatementQuery::newest(bob, Currency::USD, 9)
        };
        client.validator(FIRST).unwrap().statement(query).await
    };

    let ask =
        async |records: &[&LogRecord], cursor, next| ask_for(false, records, cursor, next).await;
    let (here, earlier) = (Some(applied.position), Some(Position(0)));
    assert!(ask(&[applied], here, earlier).await.is_ok());
    let lies = [
        ("a rejected transfer", ask(&[rejected, applied], None, None).await),
        ("a page that was already read", ask(&[applied], earlier, None).await),
        ("a credit among debits", ask_for(true, &[applied], here, earlier).await),
        ("a cursor that stays", ask(&[applied], here, here).await),
        ("empty pages without end", ask(&[], here, earlier).await),
    ];
    let believed = lies.iter().filter(|(_, it)| !matches!(it, Err(ReadError::BadAnswer(_))));
    assert_eq!(believed.map(|(lie, _)| *lie).collect::<Vec<_>>(), [""; 0]);
}

#[tokio::test]
async fn no_transfer_can_be_left_out_of_a_statement() {
    let folder = Folder::new();
    let _network = folder.localnet(4);
    let (client, alice, bob) = (folder.client(), folder.wallet(ALICE), folder.wallet(BOB));
    let mut records = client.log(Position(0), 1).await.unwrap();
    for (from, to, amount) in [(&alice, &bob, 1), (&alice, &bob, 50), (&bob, &alice, 50)] {
        let transfer = from.sign(&client.order(to.id(), Currency::USD, amount).await).unwrap();
        let receipt = client.submit(transfer.clone()).await.unwrap();
        records.push(LogRecord::proven(transfer, receipt.into_inner()));
    }
    // The first lie leaves out two transfers that cancel, so the balances would add up.
    for kept in [&[1, 0][..], &[3, 2, 0], &[3, 1, 0], &[3, 2], &[0], &[]] {
        let page: Vec<_> = kept.iter().map(|&index| &records[index]).collect();
        let client = preferring_first(&folder, &liar(&page, None).await, 4);
        client.resolve(records[3].transfer.id()).await.unwrap();
        let since = Some(records[1].timestamp);
        let statement = client.statement(bob.id(), Currency::USD, since, None).await.unwrap();
        let amounts: Vec<_> = statement.lines.iter().map(|line| line.amount).collect();
        assert_eq!((statement.opening, amounts), (100_002_500, vec![1, 50, -50]), "{kept:?}");
        let follower = client.follow_wallet(bob.id(), Currency::USD, Checkpoint::default());
        assert_eq!(follower.await.unwrap().next().await.0.len(), 4, "{kept:?}");
    }
}

#[test]
fn a_statement_has_the_balances_of_its_own_period() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    for (from, to, amount) in [(ALICE, BOB, "1"), (BOB, ALICE, "0.30"), (ALICE, BOB, "7")] {
        let send = format!("--json send --from {from} --to {to} --amount {amount} --memo =1,2");
        folder.run(&send).json(0);
    }
    let statement = |options: &str| folder.run(&format!("statement {BOB} {options}"));
    let balances = |it: &Value| format!("{} {}", it["opening"], it["closing"]).replace('"', "");
    let all = statement("--json --since 2020-01-01").json(0);
    assert_eq!(balances(&all), "1000000.00 1000032.70");
    let time = |line: usize| all["lines"][line]["time"].as_str().unwrap();
    let period = format!("--since {} --until {}", time(1), time(3));
    assert_eq!(balances(&statement(&format!("--json {period}")).json(0)), "1000025.00 1000025.70");
    let csv = statement(&format!("--csv {period}")).output;
    assert_eq!(csv.lines().count(), 5, "{csv}");
    assert!(csv.contains(",-0.30,1000025.70,\"'=1,2\"\r\n"), "{csv}");
    assert!(statement(&period).output.contains("Proven complete"));
    statement("--since 9000-01-01").assert_fails_with("in the future");
    statement("--since yesterday").assert_fails_with("2027-01-31");
}

#[test]
fn following_a_wallet_shows_its_own_movements_and_resumes_where_it_stopped() {
    let folder = Folder::new();
    let _network = folder.localnet(1);
    let mut checkpoint = "0:0".to_owned();
    for (amount, expected) in [(None, "25.00"), (Some("0.07"), "0.07")] {
        folder.run(&format!("--json send --from {ALICE} --to {ALICE} --amount 9")).json(0);
        let mut command = folder.command(&format!("--json follow {BOB} --after {checkpoint}"));
        let mut follower = Process(command.stdout(Stdio::piped()).spawn().unwrap());
        amount.map(|it| folder.run(&format!("send --from {ALICE} --to {BOB} --amount {it}")));
        let line = BufReader::new(follower.0.stdout.take().unwrap()).lines().next().unwrap();
        let news: Value = serde_json::from_str(&line.unwrap()).unwrap();
        let [line] = &news["statement"]["lines"].as_array().unwrap()[..] else { panic!("{news}") };
        assert_eq!(line["amount"], expected);
        checkpoint = news["checkpoint"].as_str().unwrap().into();
    }
}
