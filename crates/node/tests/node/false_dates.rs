//! What is promised in real time holds although the ledger's time differs from it (T2, T3, K7).

use std::time::Duration;

use tidewater_client::{Client, Proven, ReadError, Reason};
use tidewater_protocol::{Currency, Timestamp, TransferOrder};

use crate::clocks::{TimeServer, pay_with_sdk, wait_for_service};
use crate::harness::{Testnet, now, payer, wait_until};

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

/// One validator, which has paid once with its clock an hour ahead. That has just been set right.
fn just_set_right() -> (Testnet, TimeServer) {
    let (mut testnet, server) = (Testnet::write(1), TimeServer::default());
    server.set_ahead(HOUR);
    testnet.start(0, server.hooks());
    wait_for_service(&testnet, 0, HOUR);
    server.set_ahead(Duration::ZERO);
    (testnet, server)
}

fn with_the_ledger_ahead() -> (Testnet, TimeServer) {
    let (testnet, server) = just_set_right();
    wait_until("a payment", || pay_with_sdk(&testnet).is_some());
    (testnet, server)
}

fn ask<T>(testnet: &Testnet, read: impl AsyncFn(&Client) -> Result<T, ReadError>) -> T {
    let mut answer = None;
    wait_until("an answer", || {
        answer = testnet.with_client(&read).ok();
        answer.is_some()
    });
    answer.unwrap()
}

#[test]
fn a_statement_ends_where_it_was_asked_to_or_is_refused() {
    let mut testnet = Testnet::write(1);
    testnet.start_the_rest();
    testnet.with_client(async |client| {
        let (wallet, usd, later) = (payer().id(), Currency::USD, Some(now() + HOUR));
        let mut csv = Vec::new();
        let writing = client.write_statement::<Box<dyn std::error::Error>>(
            (wallet, usd),
            None,
            later,
            &mut csv,
        );
        assert!(writing.await.unwrap_err().to_string().contains("has not ended") && csv.is_empty());
        let is_refused = |it| matches!(it, Some(ReadError::PeriodNotOver(_)));
        assert!(is_refused(client.statement(wallet, usd, None, later).await.err()));
        assert!(is_refused(client.prove_statement(wallet, usd, None, later).await.err()));

        let end = now();
        assert_eq!(client.statement(wallet, usd, None, Some(end)).await.unwrap().period.end, end);
    });
}

#[test]
fn t2_a_moment_that_has_just_passed_is_not_the_future_while_the_ledger_is_ahead() {
    let (testnet, _) = with_the_ledger_ahead();
    for _ in 0..2 {
        let read = async |it: &Client| it.balance_at(payer().id(), Currency::USD, now()).await;
        testnet.with_client(read).unwrap();
    }
}

#[test]
fn t2_no_balance_has_a_false_date_once_the_clocks_are_right() {
    let (testnet, _) = just_set_right();
    let balance = ask(&testnet, async |it| it.confirmed_balance(payer().id(), Currency::USD).await);
    assert!(balance.statement.date() < now() + 2 * SECOND);
}

#[test]
fn t2_no_receipt_has_a_false_date_after_a_small_step_back() {
    let (mut testnet, server) = (Testnet::write(1), TimeServer::default());
    server.set_ahead(7 * SECOND);
    testnet.start(0, server.hooks());
    wait_for_service(&testnet, 0, 7 * SECOND);
    server.set_ahead(Duration::ZERO);
    let transfer = testnet.transfer();
    wait_until("a receipt", || {
        let date = testnet.pay(0, &transfer).map(|it| it.results.statement.date());
        assert!(!date.is_ok_and(|it| it > now() + 3 * SECOND));
        date.is_ok()
    });
}

#[test]
fn t2_each_form_of_a_statement_shows_a_payment_that_was_dated_ahead() {
    let (testnet, _) = with_the_ledger_ahead();
    let (wallet, usd) = (payer().id(), Currency::USD);
    testnet.with_client(async |client| {
        let statement = client.statement(wallet, usd, None, None).await.unwrap();
        let id = statement.post_dated[0].record.transfer.id().to_string();
        let mut written = Vec::new();
        let writing = client.write_statement::<Box<dyn std::error::Error>>(
            (wallet, usd),
            None,
            None,
            &mut written,
        );
        writing.await.unwrap();
        let proof = client.prove_statement(wallet, usd, None, None).await.unwrap();
        let Ok(Proven::Statement(proven)) = proof.verify(&client.network().epochs()) else {
            panic!("no proof")
        };

        for csv in [statement.to_csv(), String::from_utf8(written).unwrap(), proven.to_csv()] {
            let row = Vec::from_iter(csv.lines().find(|it| it.contains(&id)).unwrap().split(','));
            assert_eq!([row[1], row[5], row[6]], [""; 3], "it is booked in its own period");
            assert!(row[7].starts_with("post-dated movement of -"));
            assert!(csv.lines().last().unwrap().contains(",closing balance"));
        }
    });
}

#[test]
fn k7_a_cut_off_passes_in_an_outage_while_the_ledger_is_ahead() {
    let (mut testnet, server) = with_the_ledger_ahead();
    let [short, long] = [20, 58].map(|life| {
        let deadline: Timestamp =
            testnet.with_client(async |it| it.deadline_at(now() + life * SECOND).await);
        payer().sign(&TransferOrder { deadline, ..testnet.order() }).unwrap()
    });
    testnet.stop(0);
    server.set_ahead(22 * SECOND);
    testnet.start(0, server.hooks());
    wait_until("the longer order is paid", || testnet.pay(0, &long).is_ok());
    assert_eq!(testnet.pay(0, &short).err(), Some(Reason::DeadlinePassed));
}

#[test]
fn k7_a_strangers_order_may_bind_for_only_a_minute_while_the_ledger_is_ahead() {
    let (testnet, _) = with_the_ledger_ahead();
    testnet.with_client(async |client| {
        let usual = client.order(payer().id(), Currency::USD, 1).await.deadline;
        let furthest = client.furthest_deadline().await;
        assert!(usual <= furthest && furthest <= client.now().await + 35 * SECOND);
    });
}

#[test]
fn e25_a_hold_is_counted_from_the_date_while_the_ledger_is_ahead() {
    let (testnet, _) = with_the_ledger_ahead();
    let (ledgers, date) =
        ask(&testnet, async |it| Ok((it.confirmed_now().await?, it.now_for_holds().await)));
    assert!(ledgers > now() + HOUR / 2 && date < now() + 2 * SECOND);
}

#[test]
fn e25_a_hold_is_not_counted_from_a_false_date_that_has_been_set_right() {
    let (mut testnet, server) = (Testnet::write(1), TimeServer::default());
    server.set_ahead(HOUR);
    testnet.start(0, server.hooks());
    wait_for_service(&testnet, 0, HOUR);
    testnet.with_client(async |client| {
        assert!(client.confirmed_now().await.unwrap() > now() + HOUR / 2);
        server.set_ahead(Duration::ZERO);
        let date = async || client.confirmed_balance(payer().id(), Currency::USD).await;
        let give_up_at = now() + 60 * SECOND;
        while !date().await.is_ok_and(|it| it.statement.date() < now() + SECOND) {
            assert!(now() < give_up_at, "the date stays false");
        }
        assert!(client.now_for_holds().await < now() + 2 * SECOND);
    });
}
