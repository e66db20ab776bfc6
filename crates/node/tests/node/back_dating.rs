//! Statements of a period into which the validators' clocks are set back (T2).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use tidewater_client::{AccountStatement, Client};
use tidewater_node::Hooks;
use tidewater_protocol::{Currency, Height};
use tidewater_testkit::expect_failure;

use crate::clocks::pay_with_sdk;
use crate::harness::{Testnet, payer, wait_until};

/// A statement; the block of a later payment that is dated in its period; and from after that, the
/// statements of the same period and of the next.
fn pay_into_a_proven_period() -> (AccountStatement, Height, [AccountStatement; 2]) {
    let (mut testnet, error_s) = (Testnet::write(1), Arc::new(AtomicU64::new(0)));
    let behind = error_s.clone();
    let wall_clock = Arc::new(move || SystemTime::now() - Duration::from_secs(behind.load(SeqCst)));
    testnet.start(0, Hooks { wall_clock, ..Hooks::default() });
    testnet.start_the_rest();
    let statement = |since, until: Option<_>| {
        let read =
            async |it: &Client| it.statement(payer().id(), Currency::USD, since, until).await;
        let mut found = None;
        wait_until("a statement of the whole period", || {
            found = testnet.with_client(read).ok();
            found.as_ref().is_some_and(|it| until.is_none_or(|until| until == it.period.end))
        });
        found.unwrap()
    };
    let first = statement(None, None);
    let end = first.period.end;

    let pay = |is_wanted: &dyn Fn(_) -> bool| {
        let mut block = None;
        wait_until("a payment of that date", || {
            block = pay_with_sdk(&testnet).map(|it| it.1.results.statement);
            block.is_some_and(|it| is_wanted(it.date()))
        });
        block.unwrap()
    };
    error_s.store(3600, SeqCst);
    let late = pay(&|date| date < end);
    error_s.store(0, SeqCst);
    pay(&|date| date > late.timestamp);
    (first, late.height, [statement(None, Some(end)), statement(Some(end), None)])
}

#[test]
fn t2_statements_that_follow_each_other_show_a_payment_that_was_dated_back() {
    let (first, late, [again, next]) = pay_into_a_proven_period();
    assert!(first.height < late && late <= again.height);
    assert_eq!(next.back_dated.last().unwrap().record.height, late);
    let back_dated: i128 = next.back_dated.iter().map(|it| it.amount).sum();
    assert_eq!([first.closing + back_dated, again.closing], [next.opening; 2]);
    assert!(next.to_csv().contains("back-dated") && !again.to_csv().contains("back-dated"));
}

#[test]
fn t2_a_period_that_was_proven_never_gains_a_line() {
    let (first, _, [again, _]) = pay_into_a_proven_period();
    expect_failure("known-14", "it has gained a line", || {
        assert_eq!(first.lines.len(), again.lines.len(), "it has gained a line");
    });
}
