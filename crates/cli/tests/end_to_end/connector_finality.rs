//! The connector calls a key paid only if it has paid, and changes no final answer.

use serde_json::{Value, json};
use tidewater_client::{Outbox, Search};
use tidewater_protocol::{Action, BookClaim, Currency, Leg, Order, Reference, Signatory};

use crate::connector::{Connector, amounts_of};
use crate::connector_keys::payment;
use crate::feed::{network_that_can_accept_a_loss, pay, refusal, rewind, shell};
use crate::harness::{ALICE, BOB, Folder, eventually};
use crate::refund_caps::Refunder;
use crate::upgrade::{start_all, take_turn, unpack};

const CAROL: &str = "localnet/wallets/carol.key";

fn look_up(connector: &Connector, key: &str) -> Value {
    connector.call(&format!("payments?reference={key}"), None).1
}

/// Repeats a call until its answer is final.
fn insist(connector: &Connector, path: &str, key: &str, body: &Value) -> (u16, Value) {
    let mut answer = Default::default();
    eventually("the answer is final", || {
        answer = connector.order(path, key, body.clone());
        [200, 409].contains(&answer.0)
    });
    answer
}

#[test]
fn a_fee_that_the_feed_has_filed_turns_no_cancellation_into_a_payment() {
    let bank = Refunder::new();
    let mut cancelled = bank.connector.order("payments/cancel", "K", json!({})).1;
    bank.submit(&[(BOB, CAROL, 1)], |it| it.reference = Reference::from_text("K").unwrap());
    eventually("it is filed", || !bank.connector.movements("reference=K").is_empty());
    cancelled["plain_transfers"] = json!([bank.connector.movements("reference=K")[0]["id"]]);
    assert_eq!(look_up(&bank.connector, "K"), cancelled);
    assert_eq!(bank.connector.order("payments/cancel", "K", json!({})).1, cancelled);
}

/// The status in a look-up and a cancellation's code, for a key that so many of a policy's two keys have claimed
/// for another wallet's payment.
fn after_a_claim_by(claimers: &[&str], options: &str) -> (Value, u16) {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    let [firm, outsider] = [ALICE, BOB].map(|it| folder.wallet(it).id());
    for name in ["maker.key", "checker.key"] {
        folder.run(&format!("--json wallet new {name} --for {firm}")).json(0);
    }
    let keys = "--keys maker.key checker.key --threshold 2";
    folder.run(&format!("--json wallet policy --key {ALICE} {keys}")).json(0);
    let claimers = Vec::from_iter(claimers.iter().map(|it| folder.wallet(it)));
    let key = Reference::from_text("K").unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = folder.client();
        let book = Outbox::new(client.clone(), folder.path("reader")).book(firm);
        book.catch_up().await.unwrap();
        let Ok(Search::Free(head)) = book.search(key).await else { panic!("it is used") };
        let mut signers = vec![Signatory::first_key_of(outsider)];
        signers.extend(claimers.iter().map(|it| Signatory { wallet: firm, key: it.id() }));
        let (to, currency) = (folder.wallet(CAROL).id(), Currency::USD);
        let legs = vec![Leg { from: outsider, to, currency, amount: 1 }];
        let order = client.order_for(signers, Action::Pay { legs }).await;
        let order =
            Order { reference: key, claims: vec![BookClaim { signer: 1, head, key }], ..order };
        let signed = folder.wallet(BOB).cosign(&order.unsigned().unwrap()).unwrap();
        let signed = claimers.iter().fold(signed, |sent, it| it.cosign(&sent).unwrap());
        client.submit(signed).await.unwrap();
    });
    let options = format!("--key maker.key --key checker.key {options}");
    let connector = Connector::start(&folder, &options);
    (
        look_up(&connector, "K")["status"].take(),
        connector.order("payments/cancel", "K", json!({})).0,
    )
}

#[test]
fn one_key_of_a_policy_makes_no_reference_look_paid() {
    assert_eq!(after_a_claim_by(&["maker.key"], ""), (json!("conflict"), 409));
}

#[test]
fn one_key_of_a_group_wallets_policy_makes_no_reference_look_paid() {
    for group in ["--group-key checker.key", "--group-key maker.key"] {
        assert_eq!(after_a_claim_by(&["maker.key"], group), (json!("refused"), 422));
    }
}

#[test]
fn a_group_wallets_whole_policy_vouches_for_another_wallets_payment() {
    let answers = after_a_claim_by(&["maker.key", "checker.key"], "--group-key maker.key");
    assert_eq!(answers, (json!("applied"), 200));
}

#[test]
fn a_group_wallet_with_a_policy_hides_no_payment_of_a_copys_own_wallet() {
    let folder = Folder::new();
    let _localnet = folder.localnet(1);
    for name in ["maker.key", "checker.key"] {
        folder
            .run(&format!("--json wallet new {name} --for {}", folder.wallet(ALICE).id()))
            .json(0);
    }
    let keys = "--keys maker.key checker.key --threshold 2";
    folder.run(&format!("--json wallet policy --key {ALICE} {keys}")).json(0);
    let connector = Connector::start(&folder, &format!("--key {BOB} --group-key maker.key"));
    let paid = connector.order("payments", "K", payment(&folder, BOB)).1;
    assert_eq!((&paid["status"], &look_up(&connector, "K")), (&json!("applied"), &paid));
}

#[test]
fn below_version_7_a_connector_leaves_an_earlier_database_as_it_is() {
    let (_turn, folder) = (take_turn(6700), unpack("b1e7e849-connector"));
    let _nodes = start_all(&folder, 6700);
    let tables = || {
        let mut python = std::process::Command::new("python3");
        let dump = "import sqlite3; print(*sqlite3.connect('connector.db').iterdump())";
        let output = python.args(["-c", dump]).current_dir(folder.path("")).output().unwrap();
        assert!(output.status.success());
        output.stdout
    };
    let before = tables();
    let errors = refusal(&folder, &format!("--trust-wal --key {ALICE}"), &[]);
    assert!(errors.contains("needs protocol version 7"), "{errors}");
    assert!(tables() == before);
    // A feed with a new database needs no books.
    Connector::named(&folder, "new", "").wait_for_status(200);
}

#[test]
fn a_hold_is_not_called_a_payment() {
    let Refunder { connector, folder, .. } = &Refunder::new();
    let body = json!({ "payment": payment(folder, BOB), "expires_in": "1h" });
    let hold = connector.order("holds", "HOLD", body.clone()).1;
    let release = format!("holds/{}/release", hold["id"].as_str().unwrap());
    assert_eq!(connector.order(&release, "END", json!({})).1["status"], "applied");
    eventually("both are filed", || connector.movements("reference=HOLD").len() == 2);
    for key in ["HOLD", "END"] {
        assert_eq!(look_up(connector, key)["status"], "held");
        assert_eq!(connector.order("payments/cancel", key, json!({})).0, 409);
    }
    assert_eq!(connector.order("holds", "HOLD", body).1, hold);
}

#[test]
fn a_payment_whose_cancellation_came_too_late_is_paid_again_after_a_loss() {
    let folder = Folder::new();
    let (localnet, accept_loss) = network_that_can_accept_a_loss(&folder);
    let (connector, body) =
        (Connector::start(&folder, &format!("--key {ALICE}")), payment(&folder, ALICE));
    let paid = connector.order("payments", "K", body.clone());
    assert_eq!(connector.order("payments/cancel", "K", json!({})), paid);
    let _localnet = accept_loss(localnet);
    eventually("it has heard of the loss", || {
        connector.call("payments?reference=K", None).0 == 404
    });
    assert_eq!(insist(&connector, "payments", "K", &body).1["status"], "applied");
}

#[test]
fn a_word_in_a_memo_makes_no_refund() {
    let bank = Refunder::new();
    let paid = bank.submit(&[(ALICE, BOB, 100)], |_| ());
    let (to, memo) = (bank.folder.wallet(ALICE).id(), format!("thanks refund:{paid}:AC04"));
    let body = json!({ "to": to, "amount": "100", "currency": "USD", "memo": memo });
    assert_eq!(bank.connector.order("payments", "K", body).0, 422);
    assert_eq!(bank.refund(paid, ALICE, "100"), "applied");
}

#[test]
fn a_customer_gets_neither_its_banks_fee_nor_what_that_has_paid_itself() {
    let bank = Refunder::new();
    let payer = Connector::named(&bank.folder, "payer", &format!("--key {ALICE}"));
    let [from, to] = [ALICE, BOB].map(|it| bank.folder.wallet(it).id());
    let leg =
        json!({ "from": from, "to": format!("{to}:007-84"), "amount": "50", "currency": "USD" });
    let body =
        json!({ "to": to, "amount": "2", "currency": "USD", "more_legs": [leg], "memo": "leg:0" });
    assert_eq!(payer.order("payments", "K", body).0, 200);
    eventually("both are filed", || bank.connector.movements("").len() == 2);
    let customers = bank.connector.movements("").into_iter().map(|it| it["customer"].clone());
    assert_eq!(Value::from_iter(customers), json!([null, "007"]));

    let paid = bank.submit(&[(ALICE, BOB, 10), (BOB, BOB, 90)], |_| ());
    assert_eq!(bank.refund(paid, ALICE, "10.01"), "AM09");
}

#[test]
fn a_database_of_a2ceeff6_gives_all_its_final_answers_again() {
    let (_turn, folder) = (take_turn(6700), unpack("a2ceeff6-connector"));
    let _localnet = folder.localnet(4);
    let read = |name| serde_json::from_str::<Vec<Value>>(&folder.read(name)).unwrap();
    let (calls, movements) = (read("answers.json"), read("movements.json"));
    assert!(calls.len() > 10 && movements.len() > 4);
    for _ in ["with its outbox", "without"] {
        let options = format!("--key {ALICE} --key {CAROL} --group-key {ALICE}");
        let connector = Connector::start(&folder, &options);
        connector.wait_for_status(200);
        assert_eq!(connector.movements("")[..movements.len()], movements);
        for call in &calls {
            let [path, key] = ["path", "key"].map(|it| call[it].as_str().unwrap());
            let (code, answer) = connector.order(path, key, call["body"].clone());
            if key == "WITH-A-FEE" {
                // Its memo did not say which leg was the customer's.
                assert_eq!(
                    [&answer["status"], &answer["id"]],
                    [&json!("applied"), &call["answer"]["id"]]
                );
            } else {
                assert_eq!(json!(code), call["status"], "{call} {answer}");
                assert!(code != 200 || answer == call["answer"], "{call} {answer}");
            }
            let found = connector.call("payments/lookup", Some(json!({ "references": [key] }))).1;
            let status = if key == "OLD-HOLD" { &json!("held") } else { &call["found"]["status"] };
            let found = &found[0]["payment"];
            assert_eq!([&found["status"], &found["id"]], [status, &call["found"]["id"]], "{key}");
        }
        let mut refund = calls.iter().find(|it| it["key"] == "REFUND").unwrap()["body"].clone();
        refund["amount"] = "4.01".into();
        assert_eq!(connector.order("payments", "NEW", refund).1["reason"], "AM09");
        drop(connector);
        shell(&folder, "rm -r localnet/outbox");
    }
}

#[test]
fn a_feed_whose_whole_machine_is_restored_stops_for_a_loss() {
    const MACHINE: &str = "connector.db* localnet/watched-* localnet/outbox";
    let folder = Folder::new();
    let (localnet, accept_loss) = network_that_can_accept_a_loss(&folder);
    let start = || Connector::start(&folder, &format!("--key {BOB}"));
    let wait_for = |connector: &Connector, amounts: &[&str]| {
        eventually("the feed has every credit", || {
            let page = connector.call("movements", None).1;
            page["movements"].as_array().is_some_and(|it| amounts_of(it) == amounts)
        })
    };
    wait_for(&start(), &["25.00"]);
    shell(&folder, &format!("tar --ignore-failed-read -cf backup {MACHINE}"));
    pay(&folder, BOB, "1000");
    wait_for(&start(), &["25.00", "1000.00"]);
    let _localnet = accept_loss(localnet);
    eventually("the members go on", || {
        folder.run(&format!("send --from {ALICE} --to {BOB} --amount 7 --reference K")).code == 0
    });
    shell(&folder, &format!("rm -rf {MACHINE}; tar -xf backup"));
    let connector = start();
    assert_eq!(rewind(&folder, &connector), 1);
    wait_for(&connector, &["25.00", "7.00"]);
    drop(connector);
    wait_for(&start(), &["25.00", "7.00"]);
}
