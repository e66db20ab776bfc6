//! A statement of a past period, on a running network.

use std::time::Duration;

use tidewater_client::StatementQuery;
use tidewater_protocol::Currency;

use crate::harness::{Testnet, payer, wait_until};

#[test]
fn a4_a_past_period_is_read_without_what_came_after() {
    let (mut testnet, wallet) = (Testnet::write_with_small_cuts(4), payer().id());
    testnet.start_the_rest();
    let times = Vec::from_iter((0..30).map(|_| {
        let receipts = testnet.submit(0, &[(); 10].map(|()| testnet.transfer()));
        receipts.into_iter().map(|it| it.unwrap().results.statement.results.timestamp).min()
    }));
    let (since, until) = (times[2], times[4]);
    let evidence = |since, until| {
        testnet.with_client(async |it| it.evidence(wallet, Currency::USD, since, until).await)
    };
    wait_until("the evidence ends with the period", || {
        evidence(since, until).unwrap().closing.statement.timestamp == until.unwrap()
    });
    assert_eq!(evidence(since, until).unwrap().opening.unwrap().statement.count, 20);

    let query = StatementQuery { until, ..StatementQuery::newest(wallet, Currency::USD, 100) };
    wait_until("a client that knows only `until` gets the period on its first page", || {
        testnet.ask(1, async |it| it.statement(query).await).is_ok_and(|it| it.records.len() == 40)
    });

    testnet.with_client(async |client| {
        let whole = client.statement(wallet, Currency::USD, None, None).await.unwrap();
        for (since, until) in [(2, 4), (0, 1), (7, 7), (28, 29)] {
            let (lines, time) = (&whole.lines[since * 10..until * 10], times[until].unwrap());
            let part = client.statement(wallet, Currency::USD, times[since], Some(time));
            let (part, balance) = (part.await.unwrap(), whole.lines[until * 10 - 1].balance);
            assert!(part.lines.iter().map(|it| it.balance).eq(lines.iter().map(|it| it.balance)));
            assert_eq!((part.closing, part.period.end), (balance, time));
            let before = client.balance_at(wallet, Currency::USD, time - Duration::from_micros(1));
            assert_eq!(before.await.unwrap(), balance);
        }
    });
}

#[test]
fn a_statement_waits_while_its_last_page_keeps_the_client_over_its_limit() {
    let mut testnet = Testnet::write(1);
    let limits = tidewater_api::Limits { reads_per_s: 2, ..tidewater_api::Limits::LOCAL };
    testnet.configs[0].api.anonymous = Some(limits);
    testnet.start_the_rest();
    assert!(testnet.submit(0, &[(); 110].map(|()| testnet.transfer())).iter().all(Result::is_ok));
    let read =
        testnet.with_client(async |it| it.statement(payer().id(), Currency::USD, None, None).await);
    assert_eq!(read.unwrap().lines.len(), 110);
}
