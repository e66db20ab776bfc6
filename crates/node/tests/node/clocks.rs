//! System clocks that are wrong for a while (T1 to T3).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant, SystemTime};

use tidewater_client::{Client, Lookup, ReadError, Reason, StatementQuery};
use tidewater_node::{Date, Hooks};
use tidewater_protocol::{Currency, Receipt, Transfer, TransferOrder};

use crate::harness::{FUNDS, Testnet, now, payer, wait_until};

const HOUR: Duration = Duration::from_secs(3600);
const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

/// A time server, which is right at first.
#[derive(Clone, Default)]
pub struct TimeServer(Arc<AtomicU64>);

impl TimeServer {
    pub fn set_ahead(&self, error: Duration) {
        self.0.store(error.as_secs(), SeqCst);
    }

    fn error(&self) -> Duration {
        Duration::from_secs(self.0.load(SeqCst))
    }

    pub fn hooks(&self) -> Hooks {
        let server = self.clone();
        Hooks {
            wall_clock: Arc::new(move || SystemTime::now() + server.error()),
            ..Hooks::default()
        }
    }

    /// The time that it skips has really passed.
    fn hooks_of_suspension(&self) -> Hooks {
        let (booted, server) = (Instant::now(), self.clone());
        Hooks { steady_clock: Arc::new(move || booted.elapsed() + server.error()), ..self.hooks() }
    }
}

/// Waits until a validator serves a client whose clock is `ahead`.
pub fn wait_for_service(testnet: &Testnet, index: usize, ahead: Duration) {
    testnet.wait_for_readiness(index, "ready");
    wait_until("a receipt", || {
        let deadline = now() + ahead + Duration::from_secs(30);
        let transfer = payer().sign(&TransferOrder { deadline, ..testnet.order() }).unwrap();
        testnet.pay(index, &transfer).is_ok()
    });
}

fn wait_for_complaint(testnet: &Testnet, index: usize) {
    wait_until("it blames its clock", || {
        let (code, reason) = testnet.admin(index, "/ready");
        code == 503 && reason.starts_with("clock: ")
    });
}

fn wait_for_more_blocks(testnet: &Testnet, index: usize) {
    let height = || testnet.metric(index, "tidewater_committed_height").unwrap();
    let enough = height() + 2.0;
    wait_until("more blocks", || height() >= enough);
}

#[test]
fn t3_every_validator_serves_again_after_all_clocks_were_a_year_ahead() {
    let (mut testnet, server) = (Testnet::write(4), TimeServer::default());
    (0..4).for_each(|index| testnet.start(index, server.hooks()));
    testnet.start_the_rest();

    server.set_ahead(YEAR);
    wait_for_more_blocks(&testnet, 0);
    wait_for_complaint(&testnet, 0);
    assert_eq!(testnet.pay(0, &testnet.transfer()), Err(Reason::Behind));
    server.set_ahead(Duration::ZERO);
    (0..4).for_each(|index| wait_for_service(&testnet, index, Duration::ZERO));
}

#[test]
fn t3_validators_whose_slow_clocks_are_corrected_follow_their_peers() {
    let (mut testnet, right, slow) =
        (Testnet::write(4), TimeServer::default(), TimeServer::default());
    right.set_ahead(HOUR);
    (0..2).for_each(|index| testnet.start(index, right.hooks()));
    (2..4).for_each(|index| testnet.start(index, slow.hooks()));
    slow.set_ahead(HOUR);
    (0..4).for_each(|index| wait_for_service(&testnet, index, HOUR));
}

#[test]
fn t3_a_network_goes_on_at_once_after_a_month_of_suspension() {
    let (mut testnet, server) = (Testnet::write(4), TimeServer::default());
    (0..4).for_each(|index| testnet.start(index, server.hooks_of_suspension()));
    testnet.start_the_rest();
    server.set_ahead(YEAR / 12);
    wait_for_service(&testnet, 0, YEAR / 12);
}

#[test]
fn t3_one_validator_that_was_down_for_days_needs_no_operator() {
    let (mut testnet, server) = (Testnet::write(4), TimeServer::default());
    (0..4).for_each(|index| testnet.start(index, server.hooks_of_suspension()));
    wait_for_service(&testnet, 0, Duration::ZERO);
    testnet.stop(0);
    server.set_ahead(48 * HOUR);
    testnet.start(0, server.hooks());
    wait_for_service(&testnet, 0, 48 * HOUR);
}

#[test]
fn t3_a_start_a_year_later_dates_no_block_until_the_operator_confirms_it() {
    let (mut testnet, server) = (Testnet::running(1), TimeServer::default());
    wait_for_service(&testnet, 0, Duration::ZERO);
    testnet.stop(0);
    server.set_ahead(YEAR);
    testnet.start(0, server.hooks());
    wait_for_more_blocks(&testnet, 0);
    wait_for_complaint(&testnet, 0);
    server.set_ahead(Duration::ZERO);
    wait_for_service(&testnet, 0, Duration::ZERO);

    testnet.stop(0);
    server.set_ahead(YEAR);
    testnet.configs[0].confirmed_date = Some(Date::of(SystemTime::now() + YEAR));
    testnet.start(0, server.hooks());
    wait_for_service(&testnet, 0, YEAR);
}

#[test]
fn t3_a_validator_that_boots_before_its_clock_is_set_serves_as_soon_as_it_is() {
    let (mut testnet, server) = (Testnet::write(1), TimeServer::default());
    server.set_ahead(HOUR);
    testnet.start(0, server.hooks());
    wait_for_service(&testnet, 0, HOUR);
    testnet.stop(0);
    server.set_ahead(Duration::ZERO);
    testnet.start(0, server.hooks());
    wait_for_more_blocks(&testnet, 0);
    server.set_ahead(9 * HOUR);
    wait_for_service(&testnet, 0, 9 * HOUR);
}

#[test]
fn t1_a_validator_that_started_in_the_future_serves_without_a_restart_once_its_clock_is_right() {
    let (mut testnet, server) = (Testnet::running(4), TimeServer::default());
    testnet.stop(0);
    server.set_ahead(HOUR);
    testnet.start(0, server.hooks());
    wait_for_more_blocks(&testnet, 0);
    assert_eq!(testnet.admin(0, "/ready").0, 503);

    server.set_ahead(Duration::ZERO);
    wait_for_service(&testnet, 0, Duration::ZERO);
}

/// Here the true time is that of the corrected clocks.
#[test]
fn p6_receipts_resume_within_ten_seconds_of_setting_slow_clocks_right() {
    for (slow_s, outage_s) in [(240, 0), (95, 100)] {
        let (mut testnet, server) = (Testnet::write(4), TimeServer::default());
        (0..4).for_each(|index| testnet.start(index, server.hooks()));
        wait_for_service(&testnet, 0, Duration::ZERO);
        if outage_s > 0 {
            (0..4).for_each(|index| testnet.stop(index));
            server.set_ahead(Duration::from_secs(outage_s - slow_s));
            (0..4).for_each(|index| testnet.start(index, server.hooks()));
            wait_for_service(&testnet, 0, server.error());
        }
        server.set_ahead(server.error() + Duration::from_secs(slow_s));
        let corrected_at = Instant::now();
        wait_for_service(&testnet, 0, server.error());
        assert!(corrected_at.elapsed() < Duration::from_secs(10), "{:?}", corrected_at.elapsed());
    }
}

fn assert_ready_within_ten_seconds(testnet: &Testnet) {
    let (began, answer) = (Instant::now(), || testnet.admin(0, "/ready"));
    wait_until("10 s", || answer().0 == 200 || began.elapsed() > Duration::from_secs(10));
    let (code, reason) = answer();
    assert_eq!(code, 200, "{reason}");
}

/// A new client, whose clock is right, pays through the SDK alone.
pub fn pay_with_sdk(testnet: &Testnet) -> Option<(Transfer, Receipt)> {
    let usual = testnet.order();
    testnet.with_client(async |client| {
        let transfer = payer().sign(&client.order(usual.payee, usual.currency, 1).await).unwrap();
        let receipt = client.submit(transfer.clone()).await.ok()?;
        Some((transfer, receipt.into_inner()))
    })
}

#[test]
fn p6_receipts_resume_after_blocks_were_dated_an_hour_ahead() {
    let (mut testnet, server) = (Testnet::write(1), TimeServer::default());
    server.set_ahead(HOUR);
    testnet.start(0, server.hooks());
    wait_for_service(&testnet, 0, HOUR);
    server.set_ahead(Duration::ZERO);
    assert_ready_within_ten_seconds(&testnet);
    assert!(pay_with_sdk(&testnet).is_some());
}

#[test]
fn t3_all_serve_and_pay_nothing_twice_while_the_ledger_is_a_year_ahead() {
    let (mut testnet, server) = (Testnet::write(4), TimeServer::default());
    server.set_ahead(YEAR);
    (0..4).for_each(|index| testnet.start(index, server.hooks()));
    wait_for_service(&testnet, 0, YEAR);
    let (paid, first) = pay_with_sdk(&testnet).unwrap();
    (0..4).for_each(|index| testnet.stop(index));
    (0..4).for_each(|index| testnet.start(index, Hooks::default()));

    for index in 0..4 {
        wait_until("it pays by the ledger's time", || {
            let usual = testnet.order();
            let order =
                testnet.with_client(async |it| it.order(usual.payee, usual.currency, 1).await);
            let receipt = testnet.pay(index, &payer().sign(&order).unwrap());
            receipt.is_ok_and(|it| {
                it.results.statement.timestamp > first.results.statement.timestamp
                    && is_truly_dated(&it)
            })
        });
        wait_until("it repeats the first receipt", || {
            testnet.pay(index, &paid).is_ok_and(|it| it.entry() == first.entry())
        });
    }
    let by_the_clock = testnet.transfer();
    wait_until("that is too late", || testnet.pay(0, &by_the_clock) == Err(Reason::DeadlinePassed));
}

fn is_truly_dated(receipt: &Receipt) -> bool {
    receipt.results.statement.date().gap(now()) < Duration::from_secs(5)
}

#[test]
fn t2_receipts_balances_and_statements_have_the_true_date_once_the_clocks_are_right() {
    let (mut testnet, server) = (Testnet::write(4), TimeServer::default());
    (0..4).for_each(|index| testnet.start(index, server.hooks()));
    testnet.start_the_rest();
    let began = now();
    let before = pay_with_sdk(&testnet).unwrap().0;
    server.set_ahead(20 * HOUR);
    let order = TransferOrder { deadline: testnet.order().deadline + 20 * HOUR, ..testnet.order() };
    let misdated = payer().sign(&order).unwrap();
    wait_until("a receipt", || (0..4).all(|index| testnet.pay(index, &misdated).is_ok()));
    let statement = |since, until| {
        let read =
            async |it: &Client| it.statement(payer().id(), Currency::USD, since, until).await;
        testnet.with_client(read).unwrap()
    };
    assert!(statement(None, None).period.end <= now(), "no period is over by a false date");
    let read = async |it: &Client| {
        it.statement(payer().id(), Currency::USD, None, Some(began + HOUR)).await
    };
    assert!(matches!(testnet.with_client(read), Err(ReadError::PeriodNotOver(_))));

    server.set_ahead(Duration::ZERO);
    assert_ready_within_ten_seconds(&testnet);
    let (after, receipt) = pay_with_sdk(&testnet).unwrap();
    assert!(is_truly_dated(&receipt));
    let balance =
        testnet.with_client(async |it| it.confirmed_balance(payer().id(), Currency::USD).await);
    assert!(
        (receipt.results.statement.date()..=now()).contains(&balance.unwrap().statement.date())
    );

    let paid_at = Some(receipt.results.statement.date());
    for (since, until, expected, paid_before) in [
        (Some(began), Some(began + HOUR), vec![&before, &after], 0),
        (None, paid_at, vec![&before], 0),
        (paid_at, Some(began + HOUR), vec![&after], 1),
    ] {
        let statement = statement(since, until.filter(|&it| it < now()));
        assert!(statement.lines.iter().map(|it| &it.record.transfer).eq(expected.iter().copied()));
        assert_eq!(statement.opening, i128::from(FUNDS) - paid_before);
        assert_eq!(statement.closing, statement.opening - expected.len() as i128);
        let query = StatementQuery {
            since,
            until,
            ..StatementQuery::newest(payer().id(), Currency::USD, 9)
        };
        let page = testnet.ask(0, async |it| it.statement(query).await).unwrap();
        assert!(page.records.iter().rev().map(|it| &it.transfer).eq(expected));
    }

    // Each statement begins where the one before has ended, and none repeats a line.
    let first = statement(None, None);
    let second = statement(Some(first.period.end), None);
    assert!(first.lines.iter().map(|it| &it.record.transfer).eq([&before, &after]));
    assert_eq!((second.opening, second.lines.len()), (first.closing, 0));
    for statement in [first, second] {
        let post_dated = statement.post_dated.iter().map(|it| (&it.record.transfer, it.balance));
        assert!(post_dated.eq([(&misdated, i128::from(FUNDS) - 3)]));
    }
}

#[test]
fn p6_a_bare_quorum_pays_again_when_a_member_returns_while_the_ledger_is_ahead() {
    let (mut testnet, server, passed) =
        (Testnet::write(4), TimeServer::default(), TimeServer::default());
    let hooks = || {
        let (server, hooks) = (server.clone(), passed.hooks_of_suspension());
        let true_time = hooks.wall_clock.clone();
        Hooks { wall_clock: Arc::new(move || true_time() + server.error()), ..hooks }
    };
    server.set_ahead(HOUR);
    (0..3).for_each(|index| testnet.start(index, hooks()));
    wait_for_service(&testnet, 0, HOUR);
    server.set_ahead(Duration::ZERO);
    wait_until("the true date", || pay_with_sdk(&testnet).is_some_and(|it| is_truly_dated(&it.1)));
    testnet.stop(0);
    passed.set_ahead(Duration::from_secs(400));
    // Its monotonic clock begins anew, as after a reboot.
    testnet.start(0, passed.hooks());
    // The client begins before the network can tell it the ledger's time.
    let started_at = Instant::now();
    assert!(pay_with_sdk(&testnet).is_some() && started_at.elapsed() < Duration::from_secs(10));
}

/// The ledger has passed that deadline, so "expired" is signed for it, and must stay true.
#[test]
fn p3_a_deadline_by_the_true_time_is_met_only_once_the_clocks_have_reached_the_ledger() {
    let (mut testnet, server) = (Testnet::write(1), TimeServer::default());
    server.set_ahead(HOUR);
    testnet.start(0, server.hooks());
    wait_for_service(&testnet, 0, HOUR);
    server.set_ahead(Duration::ZERO);
    let (late, mut answer) = (testnet.transfer(), Err(Reason::Behind));
    wait_until("an answer", || {
        answer = testnet.pay(0, &late);
        !answer.as_ref().is_err_and(|reason| reason.is_temporary())
    });
    assert_eq!(answer, Err(Reason::DeadlinePassed));
    let lookup = testnet.ask(0, async |it| it.transfer(late.id()).await);
    assert!(matches!(lookup, Ok(Lookup::Expired(_))), "{lookup:?}");

    server.set_ahead(2 * HOUR);
    wait_for_service(&testnet, 0, 2 * HOUR);
    assert_eq!(testnet.pay(0, &late), Err(Reason::DeadlinePassed));
}

#[test]
fn p6_receipts_resume_unattended_after_an_outage_of_two_days() {
    let (mut testnet, server) = (Testnet::running(1), TimeServer::default());
    wait_for_service(&testnet, 0, Duration::ZERO);
    testnet.stop(0);
    server.set_ahead(48 * HOUR);
    testnet.start(0, server.hooks());
    assert_ready_within_ten_seconds(&testnet);
    wait_for_service(&testnet, 0, 48 * HOUR);
}

#[test]
fn t2_one_stopped_clock_dates_no_payment_back_into_an_outage_of_days() {
    let (mut testnet, server) = (Testnet::running(4), TimeServer::default());
    (0..4).for_each(|index| wait_for_service(&testnet, index, Duration::ZERO));
    (0..4).for_each(|index| testnet.stop(index));
    server.set_ahead(72 * HOUR);
    (0..3).for_each(|index| testnet.start(index, server.hooks()));
    testnet.start(3, Hooks::default());
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(90) {
        assert!(testnet.pay(3, &testnet.transfer()).is_err(), "paid days after its deadline");
        std::thread::sleep(Duration::from_millis(200));
    }
}
