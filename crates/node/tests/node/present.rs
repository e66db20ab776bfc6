//! A validator speaks of the present, or of absence, only while it knows that it is current (C9).

use std::io::Read;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant, SystemTime};
use std::{slice, thread};

use tidewater_client::{Answer, Lookup, Reason};
use tidewater_node::Hooks;
use tidewater_protocol::{
    Currency, Height, Now, Position, Timestamp, Transfer, TransferOrder, Uptime, WalletKey,
};
use tidewater_validator::{Action, Event, Input, Machine, Message, Status};

use crate::harness::{Testnet, get, payer, request, response_on, wait_until};

/// What is wrong with a machine, once it is switched on.
#[derive(Clone, Copy)]
enum Defect {
    Ignores(fn(&Input) -> bool),
    Omits(fn(&Action) -> bool),
    Hangs,
}

struct Defective {
    honest: Box<dyn Machine>,
    defect: Defect,
    is_on: Arc<AtomicBool>,
}

impl Machine for Defective {
    fn handle(&mut self, now: Now, input: Input, actions: &mut Vec<Action>) {
        match self.is_on.load(SeqCst).then_some(self.defect) {
            Some(Defect::Ignores(is_lost)) if is_lost(&input) => {}
            Some(Defect::Omits(is_lost)) => {
                self.honest.handle(now, input, actions);
                actions.retain(|action| !is_lost(action));
            }
            Some(Defect::Hangs) => {
                while self.is_on.load(SeqCst) {
                    thread::sleep(Duration::from_millis(10));
                }
                self.honest.handle(now, input, actions);
            }
            _ => self.honest.handle(now, input, actions),
        }
    }

    fn next_wake(&self) -> Uptime {
        self.honest.next_wake()
    }

    fn status(&self) -> Status {
        self.honest.status()
    }
}

/// A running network whose last validator has just got the defect, and the switch for that.
fn with_defect(size: usize, defect: Defect) -> (Testnet, Arc<AtomicBool>) {
    let (mut testnet, switch) = (Testnet::write(size), Arc::new(AtomicBool::new(false)));
    let is_on = switch.clone();
    let machine = Box::new(move |honest, _: &_, _| {
        Box::new(Defective { honest, defect, is_on: is_on.clone() }) as _
    });
    testnet.start(size - 1, Hooks { machine, ..Hooks::default() });
    testnet.start_the_rest();
    wait_until("a first receipt", || testnet.pay(size - 1, &testnet.transfer()).is_ok());
    switch.store(true, SeqCst);
    (testnet, switch)
}

fn is_about_blocks(input: &Input) -> bool {
    matches!(input, Input::Message { message: Message::Ordering(_) | Message::CatchUp(_), .. })
}

#[test]
fn c9_a_validator_that_catches_up_during_a_read_does_not_give_what_it_read_before() {
    static IS_ASKED: AtomicBool = AtomicBool::new(false);
    let until_asked = |input: &Input| {
        !IS_ASKED.fetch_or(matches!(input, Input::ConfirmCurrent), SeqCst) && is_about_blocks(input)
    };
    let (testnet, _) = with_defect(4, Defect::Ignores(until_asked));
    let mut receipt = None;
    wait_until("a receipt", || {
        receipt = testnet.pay(0, &testnet.transfer()).ok();
        receipt.is_some()
    });
    let path = format!("/v1/log?from={}", receipt.unwrap().entry().position);
    let (code, page) = get(testnet.configs[3].api.listen, &path);
    assert!(code == 503 || page.contains("applied"), "{code} {page}");
}

#[test]
fn c9_a_validator_that_has_yet_to_notice_its_lag_denies_nothing_that_was_acked() {
    let (testnet, _) = with_defect(4, Defect::Ignores(is_about_blocks));
    let newcomer = WalletKey::from_seed(&[7; 32]);
    let funding = TransferOrder { payee: newcomer.id(), amount: 10, ..testnet.order() };
    let (funding, acked) =
        (payer().sign(&funding).unwrap(), newcomer.sign(&testnet.order()).unwrap());
    wait_until("it is funded", || testnet.pay(0, &funding).is_ok());
    wait_until("it has paid", || testnet.pay(0, &acked).is_ok());

    let (testnet, api) = (&testnet, testnet.configs[3].api.listen);
    let account = |part| format!("wallets/{}/USD/{part}", newcomer.id());
    let others = ["log?from=2".into(), "governance".into()];
    thread::scope(|scope| {
        for path in ["balance", "settings", "statement"].map(account).into_iter().chain(others) {
            scope.spawn(move || assert_eq!(get(api, &format!("/v1/{path}")).0, 503, "{path}"));
        }
        scope.spawn(|| assert_eq!(testnet.pay(3, &acked).err(), Some(Reason::Behind)));
        let lookup = testnet.ask(3, async |it| it.transfer(acked.id()).await.unwrap());
        assert_eq!(lookup, Lookup::Behind);
    });
}

/// A member puts execution off (D22) or catches up, and a crash makes every quorum need it.
#[test]
fn c9_balances_are_confirmed_with_f_down_while_a_member_does_not_execute() {
    let is_execution = |action: &Action| matches!(action, Action::Execute(_));
    let (mut testnet, _) = with_defect(4, Defect::Omits(is_execution));
    testnet.stop(2);
    let (testnet, is_over) = (&testnet, AtomicBool::new(false));
    let confirm =
        || testnet.with_client(async |it| it.confirmed_balance(payer().id(), Currency::USD).await);
    let acked = AtomicU64::new(0);
    thread::scope(|scope| {
        scope.spawn(|| {
            let give_up_at = Instant::now() + Duration::from_secs(150);
            while !is_over.load(SeqCst) && Instant::now() < give_up_at {
                if let Ok(receipt) = testnet.pay(0, &testnet.transfer()) {
                    acked.store(receipt.results.statement.height.0, SeqCst);
                }
            }
        });
        wait_until("it lags by seconds", || testnet.admin(3, "/ready").1.starts_with("behind"));
        wait_until("a balance is confirmed", || {
            let acked = Height(acked.load(SeqCst));
            confirm().inspect(|it| assert!(acked <= it.statement.height)).is_ok()
        });
        is_over.store(true, SeqCst);
    });
    testnet.with_client(async |it| it.governance().await).unwrap();
    let end = testnet.with_client(async |it| it.log(Position(1 << 40), 1).await);
    assert!(end.is_ok(), "the end of the log needs the member that lags");
    let own = format!("/v1/wallets/{}/USD/balance", payer().id());
    assert_eq!(get(testnet.configs[3].api.listen, &own).0, 503, "it has no present state to give");
}

#[test]
fn c11_a_validator_whose_batches_are_passed_over_is_not_ready() {
    let is_own_batch =
        |action: &Action| matches!(action, Action::Send { message: Message::Dissemination(_), .. });
    let (testnet, _) = with_defect(4, Defect::Omits(is_own_batch));
    wait_until("it says so", || {
        post(&testnet, 3, &testnet.transfer(), 100);
        testnet.admin(3, "/ready").1.starts_with("passed over")
    });
}

#[test]
fn c9_the_console_of_a_validator_that_lags_does_not_deny_a_block() {
    let (testnet, _) = with_defect(4, Defect::Ignores(is_about_blocks));
    let mut receipt = None;
    wait_until("a receipt", || {
        receipt = testnet.pay(0, &testnet.transfer()).ok();
        receipt.is_some()
    });
    let look_up =
        |index, height| testnet.admin(index, &format!("/console/look-up?text=block%20{height}"));
    let (code, finding) = look_up(3, receipt.unwrap().results.statement.height);
    assert_eq!(code, 503, "{finding}");
    wait_until("a current one can tell", || look_up(0, Height(u64::MAX)).1.contains("nothing"));
}

/// Its ledger has nothing against the repeat, so it takes that for a new transfer.
#[test]
fn c9_a_validator_that_has_yet_to_notice_its_lag_calls_no_repeat_of_an_acked_transfer_pending() {
    // Its core would notice after 5 s, and refuse. Unasked, it cannot, however slowly this runs.
    let is_lost = |input: &Input| is_about_blocks(input) || matches!(input, Input::Submit { .. });
    let (testnet, _) = with_defect(4, Defect::Ignores(is_lost));
    let acked = testnet.transfer();
    wait_until("a receipt", || testnet.pay(0, &acked).is_ok());
    for wait_ms in [0, 300] {
        let answer = post(&testnet, 3, &acked, wait_ms);
        assert!(answer.contains(r#""status":"behind""#), "it answers {answer}");
    }
}

#[test]
fn c9_a_validator_that_lags_calls_no_repeat_of_an_acked_transfer_pending_on_a_stream() {
    let is_lost = |input: &Input| is_about_blocks(input) || matches!(input, Input::Submit { .. });
    let (testnet, _) = with_defect(4, Defect::Ignores(is_lost));
    let mut acked = testnet.transfer();
    wait_until("a receipt", || {
        let deadline = Timestamp::from(SystemTime::now()) + Duration::from_secs(3);
        acked = payer().sign(&TransferOrder { deadline, ..testnet.order() }).unwrap();
        matches!(submit(&testnet, 0, &acked), Answer::Settled(_))
    });
    let answer = submit(&testnet, 3, &acked);
    assert!(matches!(answer, Answer::Refused(_, it) if it.reason == Reason::Behind), "{answer:?}");
}

#[test]
fn c9_requests_that_wait_together_share_one_poll() {
    static POLLS: AtomicUsize = AtomicUsize::new(0);
    let is_lost = |input: &Input| {
        POLLS.fetch_add(matches!(input, Input::ConfirmCurrent).into(), SeqCst);
        matches!(input, Input::Submit { .. })
    };
    let (testnet, _) = with_defect(1, Defect::Ignores(is_lost));
    let is_pending = |wait_ms| post(&testnet, 0, &testnet.transfer(), wait_ms).contains("pending");
    wait_until("four requests are called pending after one poll", || {
        POLLS.store(0, SeqCst);
        let waits = thread::scope(|scope| {
            let calls = [1000, 1400, 1800, 2200].map(|it| scope.spawn(move || is_pending(it)));
            calls.map(|call| call.join().unwrap())
        });
        waits == [true; 4] && POLLS.load(SeqCst) == 1
    });
}

fn submit(testnet: &Testnet, index: usize, transfer: &Transfer) -> Answer {
    testnet.ask(index, async |it| it.submit(slice::from_ref(transfer)).await.unwrap()).remove(0)
}

fn post(testnet: &Testnet, index: usize, transfer: &Transfer, wait_ms: u64) -> String {
    let body =
        format!(r#"{{"transfers":["{}"],"wait_ms":{wait_ms}}}"#, hex::encode(transfer.bytes()));
    let (api, headers) = (testnet.configs[index].api.listen, "Content-Type: application/json\r\n");
    response_on(request(api, "POST /v1/transfers", headers, &body)).1
}

#[test]
fn c9_a_validator_that_lags_does_not_deny_a_currency() {
    let mut testnet = Testnet::write(4);
    testnet.start(0, Hooks::default());
    let order = TransferOrder { currency: "EUR".parse().unwrap(), ..testnet.order() };
    let (transfer, api) = (payer().sign(&order).unwrap(), testnet.configs[0].api.listen);
    let read = |part| get(api, &format!("/v1/wallets/{}/EUR/{part}", payer().id())).0;
    assert_eq!(["balance", "settings", "statement"].map(read), [503; 3]);
    assert_eq!(testnet.pay(0, &transfer), Err(Reason::Behind));

    testnet.start_the_rest();
    wait_until("it denies it", || ["balance", "settings", "statement"].map(read) == [400; 3]);
    wait_until("it refuses it", || testnet.pay(0, &transfer) == Err(Reason::UnknownCurrency));
}

#[test]
fn c5_a_validator_whose_core_hangs_stops_calling_itself_caught_up() {
    let (testnet, switch) = with_defect(1, Defect::Hangs);
    let is_caught_up = || testnet.ask(0, async |it| it.status().await.unwrap()).caught_up;
    wait_until("it is called stuck", || testnet.admin(0, "/health").0 == 503);
    let was_caught_up = is_caught_up();
    switch.store(false, SeqCst);
    assert!(!was_caught_up);
    wait_until("it has caught up again", is_caught_up);
}

#[test]
fn a_block_that_has_not_been_executed_is_not_served_since_its_epoch_may_end_before_it() {
    let (testnet, _) = with_defect(1, Defect::Omits(|it| matches!(it, Action::Execute(_))));
    let status = || testnet.ask(0, async |it| it.status().await.unwrap());
    wait_until("more is committed", || status().committed_height > status().executed_height + 2);
    let page = testnet.ask(0, async |it| it.blocks(Height(1)).await.unwrap());
    let (last, executed) = (page.blocks.last().unwrap(), status().executed_height);
    assert!(last.height() <= executed);
    assert_eq!(page.proof.unwrap().statement.0, last.reference());
    assert!(testnet.ask(0, async |it| it.blocks(executed.next()).await).is_err());
}

#[test]
fn a_client_that_waits_gets_its_receipt_even_if_the_signatures_are_never_announced() {
    let is_announcement = |it: &Action| matches!(it, Action::Report(Event::ResultsCertified(_)));
    let (testnet, _) = with_defect(1, Defect::Omits(is_announcement));
    wait_until("a receipt", || testnet.pay(0, &testnet.transfer()).is_ok());
}

#[test]
fn a_stream_of_the_log_breaks_at_a_validator_that_cannot_follow() {
    let mut testnet = Testnet::write(4);
    testnet.start(0, Hooks::default());
    let mut stream = request(testnet.configs[0].api.listen, "GET /v1/log/stream?from=0", "", "");
    let ending = stream.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
    assert!(matches!(ending, Ok(_) | Err(std::io::ErrorKind::ConnectionReset)), "{ending:?}");
}
