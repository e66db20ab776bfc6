//! Statements of a period into which the validators' clocks are set back (T2).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use tidewater_client::{AccountStatement, Client};
use tidewater_node::Hooks;
use tidewater_protocol::{Currency, Height, Timestamp};

use crate::clocks::pay_with_sdk;
use crate::harness::{Testnet, payer, wait_until};

/// A statement; the block of a later payment that is dated in its period; and from after that, the
/// statements of the same period, of the next, and of the former's last moment.
fn pay_into_a_proven_period() -> (AccountStatement, Height, [AccountStatement; 3]) {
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
    (
        first,
        late.height,
        [
            statement(None, Some(end)),
            statement(Some(end), None),
            statement(Some(Timestamp(end.0 - 1)), Some(end)),
        ],
    )
}

#[test]
fn t2_statements_that_follow_each_other_show_a_payment_that_was_dated_back() {
    let (first, late, [again, next, _]) = pay_into_a_proven_period();
    assert!(first.height < late && late <= again.height);
    assert_eq!(next.back_dated.last().unwrap().record.height, late);
    let back_dated: i128 = next.back_dated.iter().map(|it| it.amount).sum();
    assert_eq!([first.closing + back_dated, again.closing], [next.opening; 2]);
    assert!(next.to_csv().contains("back-dated") && !again.to_csv().contains("back-dated"));
}

#[test]
fn t2_a_proven_period_lists_what_has_changed_its_opening_balance() {
    let (first, late, [.., moment]) = pay_into_a_proven_period();
    assert_eq!(moment.back_dated.last().unwrap().record.height, late);
    assert!(moment.back_dated.iter().all(|it| moment.is_booked_late(it)));
    let back_dated: i128 = moment.back_dated.iter().map(|it| it.amount).sum();
    assert_eq!(first.closing + back_dated, moment.closing);
    assert!(moment.to_csv().contains("back-dated"));
}

#[test]
fn t2_a_period_that_was_proven_gains_only_lines_that_are_marked_as_booked_late() {
    let (first, late, [again, next, _]) = pay_into_a_proven_period();
    let lines = |statement: &AccountStatement| {
        serde_json::to_value(statement).unwrap()["lines"].as_array().unwrap().clone()
    };
    let (marked, unmarked): (Vec<_>, Vec<_>) =
        lines(&again).into_iter().partition(|it| it["booked_late"] == true);
    assert_eq!(unmarked, lines(&first));
    assert!(!marked.is_empty() && again.lines.last().unwrap().record.height == late);
    assert!(lines(&next).iter().all(|it| it.get("booked_late").is_none()));

    let csv = again.to_csv();
    assert!(csv.lines().next().unwrap().ends_with(",memo,booked_late"));
    assert_eq!(csv.lines().filter(|it| it.ends_with(",true")).count(), marked.len());
    assert!(!first.to_csv().contains("booked_late"));
}
