//! System clocks that are wrong for a while (T1 to T7).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant, SystemTime};

use tidewater_client::Reason;
use tidewater_node::{Date, Hooks};
use tidewater_protocol::{Receipt, Transfer, TransferOrder};
use tidewater_testkit::expect_failure;

use crate::harness::{Testnet, now, payer, wait_until};

const HOUR: Duration = Duration::from_secs(3600);
const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

/// A time server, which is right at first.
#[derive(Clone, Default)]
struct TimeServer(Arc<AtomicU64>);

impl TimeServer {
    fn set_ahead(&self, error: Duration) {
        self.0.store(error.as_secs(), SeqCst);
    }

    fn error(&self) -> Duration {
        Duration::from_secs(self.0.load(SeqCst))
    }

    fn hooks(&self) -> Hooks {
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
fn wait_for_service(testnet: &Testnet, index: usize, ahead: Duration) {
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
fn t2_every_validator_serves_again_after_all_clocks_were_a_year_ahead() {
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
fn t2_validators_whose_slow_clocks_are_corrected_follow_their_peers() {
    let (mut testnet, right, slow) =
        (Testnet::write(4), TimeServer::default(), TimeServer::default());
    right.set_ahead(HOUR);
    (0..2).for_each(|index| testnet.start(index, right.hooks()));
    (2..4).for_each(|index| testnet.start(index, slow.hooks()));
    slow.set_ahead(HOUR);
    (0..4).for_each(|index| wait_for_service(&testnet, index, HOUR));
}

#[test]
fn t2_a_network_goes_on_at_once_after_a_month_of_suspension() {
    let (mut testnet, server) = (Testnet::write(4), TimeServer::default());
    (0..4).for_each(|index| testnet.start(index, server.hooks_of_suspension()));
    testnet.start_the_rest();
    server.set_ahead(YEAR / 12);
    wait_for_service(&testnet, 0, YEAR / 12);
}

#[test]
fn t4_one_validator_that_was_down_for_days_needs_no_operator() {
    let (mut testnet, server) = (Testnet::write(4), TimeServer::default());
    (0..4).for_each(|index| testnet.start(index, server.hooks_of_suspension()));
    wait_for_service(&testnet, 0, Duration::ZERO);
    testnet.stop(0);
    server.set_ahead(48 * HOUR);
    testnet.start(0, server.hooks());
    wait_for_service(&testnet, 0, 48 * HOUR);
}

#[test]
fn t4_a_start_a_year_later_dates_no_block_until_the_operator_confirms_it() {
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
fn t4_a_validator_that_boots_before_its_clock_is_set_serves_as_soon_as_it_is() {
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

fn assert_ready_within_ten_seconds(testnet: &Testnet) {
    let (began, answer) = (Instant::now(), || testnet.admin(0, "/ready"));
    wait_until("10 s", || answer().0 == 200 || began.elapsed() > Duration::from_secs(10));
    let (code, reason) = answer();
    assert_eq!(code, 200, "{reason}");
}

/// A new client, whose clock is right, pays through the SDK alone.
fn pay_with_sdk(testnet: &Testnet) -> Option<(Transfer, Receipt)> {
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
fn t6_all_serve_and_pay_nothing_twice_while_the_ledger_is_a_year_ahead() {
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
            let time = |receipt: &Receipt| receipt.results.statement.timestamp;
            receipt.is_ok_and(|it| time(&it) > time(&first))
        });
        wait_until("it repeats the first receipt", || {
            testnet.pay(index, &paid).is_ok_and(|it| it.entry() == first.entry())
        });
    }
    let by_the_clock = testnet.transfer();
    wait_until("that is too late", || testnet.pay(0, &by_the_clock) == Err(Reason::DeadlinePassed));
}

/// The ledger's time cannot go back, so only the SDKs' own deadlines are met until the clocks reach it.
#[test]
fn p6_a_deadline_by_the_true_time_is_met_after_blocks_were_dated_an_hour_ahead() {
    let (mut testnet, server) = (Testnet::write(1), TimeServer::default());
    server.set_ahead(HOUR);
    testnet.start(0, server.hooks());
    wait_for_service(&testnet, 0, HOUR);
    server.set_ahead(Duration::ZERO);
    let mut answer = Err(Reason::Behind);
    wait_until("an answer", || {
        answer = testnet.pay(0, &testnet.transfer());
        !answer.as_ref().is_err_and(|reason| reason.is_temporary())
    });
    expect_failure("outages-10", "DeadlinePassed", || _ = answer.unwrap());
}

#[test]
fn p6_receipts_resume_unattended_after_an_outage_of_two_days() {
    let (mut testnet, server) = (Testnet::running(1), TimeServer::default());
    wait_for_service(&testnet, 0, Duration::ZERO);
    testnet.stop(0);
    server.set_ahead(48 * HOUR);
    testnet.start(0, server.hooks());
    expect_failure("outages-11", "a receipt", || {
        assert_ready_within_ten_seconds(&testnet);
        wait_for_service(&testnet, 0, 48 * HOUR);
    });
}
