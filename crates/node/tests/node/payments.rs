//! Payments, wallet orders and statements on running validators, through gRPC and HTTP.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};
use tidewater_client::Reason;
use tidewater_protocol::{
    Action, Currency, Leg, Order, Outcome, Rejection, Setting, Signatory, Transfer, TransferOrder,
    WalletKey,
};

use crate::harness::{FUNDS, Testnet, get, payer, wait_until};

const USD: Currency = Currency::USD;

fn key(seed: u8) -> WalletKey {
    WalletKey::from_seed(&[seed; 32])
}

/// Wallets and keys are named by their seeds: 0 is the issuer's, and 1 the payer's.
fn signed(testnet: &Testnet, seeds: &[(u8, u8)], action: Action) -> Transfer {
    let TransferOrder { network, reference, deadline, memo, .. } = testnet.order();
    let signer = |&(wallet, by)| Signatory { wallet: key(wallet).id(), key: key(by).id() };
    let order = Order {
        network,
        reference,
        deadline,
        signers: seeds.iter().map(signer).collect(),
        action,
        memo,
        claims: Vec::new(),
        text: Vec::new(),
    };
    seeds.iter().fold(order.unsigned().unwrap(), |it, &(_, by)| key(by).cosign(&it).unwrap())
}

fn pay(legs: &[(u8, u8, u64)]) -> Action {
    let leg =
        |&(from, to, amount)| Leg { from: key(from).id(), to: key(to).id(), currency: USD, amount };
    Action::Pay { legs: legs.iter().map(leg).collect() }
}

fn read(testnet: &Testnet, wallet: u8, call: &str) -> Value {
    let path = format!("/v1/wallets/{}/{call}", key(wallet).id());
    serde_json::from_str(&get(testnet.configs[0].api.listen, &path).1).unwrap()
}

#[test]
fn bad_orders_are_refused_or_rejected_and_move_nothing() {
    let testnet = Testnet::running(4);
    let outcome = |transfer| testnet.pay(0, &transfer).map(|receipt| receipt.entry().outcome);
    let order = |seeds: &[(u8, u8)], action| outcome(signed(&testnet, seeds, action));
    let rejected = |reason, leg| Ok(Outcome::Rejected { reason, leg });
    let (both, wallet) = ([(1, 1), (2, 2)], payer().id());

    assert_eq!(order(&both, pay(&[(1, 2, 30), (2, 3, 20)])), Ok(Outcome::Applied));
    assert_eq!(
        order(&both, pay(&[(1, 2, 30), (2, 3, 40)])),
        rejected(Rejection::InsufficientFunds, 1)
    );
    assert_eq!(order(&[(0, 0)], pay(&[(0, 2, u64::MAX / 2); 2])), rejected(Rejection::Overflow, 1));
    assert_eq!(order(&both[..1], pay(&[(1, 2, 1), (2, 3, 1)])), Err(Reason::MissingSignature));
    assert_eq!(order(&both, pay(&[(1, 3, 1)])), Err(Reason::SurplusSignature));
    assert_eq!(order(&[(1, 9)], pay(&[(1, 9, 1)])), Err(Reason::WrongKey));
    assert_eq!(order(&[(9, 9)], pay(&[(9, 1, 1)])), Err(Reason::UnknownSender));

    let freeze = Action::Freeze { wallet: key(2).id(), currency: USD, sequence: 0, frozen: true };
    assert_eq!(order(&[(0, 0)], freeze), Ok(Outcome::Applied));
    assert_eq!(outcome(testnet.transfer()), rejected(Rejection::Frozen, 0));
    let setting = Setting::SigningKey(key(9).id());
    let change = Action::Change { wallet, currency: USD, sequence: 0, setting };
    assert_eq!(order(&[(1, 1), (1, 9)], change), Ok(Outcome::Applied));
    assert_eq!(outcome(testnet.transfer()), Err(Reason::WrongKey));
    assert_eq!(order(&[(1, 9)], pay(&[(1, 3, 5)])), Ok(Outcome::Applied));

    let balances = [1, 2, 3].map(|wallet| read(&testnet, wallet, "USD/balance"));
    let amounts = [FUNDS - 35, 10, 25].map(|amount| json!(amount.to_string()));
    assert_eq!(balances.each_ref().map(|it| it["amount"].clone()), amounts);
    assert_eq!(balances.each_ref().map(|it| it["count"].as_u64().unwrap()), [2, 1, 2]);
    let [of_payer, of_payee] =
        [1, 2].map(|wallet| read(&testnet, wallet, "USD/settings?signed=true"));
    assert_eq!((&of_payer["signing_key"], &of_payer["locked"]), (&json!(key(9).id()), &json!("1")));
    assert!(of_payee["frozen"] == true && of_payee["share"].is_object());
}

#[test]
fn a_statement_is_cut_by_date_and_its_opening_balance_is_signed_at_any_age() {
    let testnet = Testnet::running(1);
    let receipts = [10, 20, 40].map(|amount| {
        testnet.pay(0, &signed(&testnet, &[(1, 1)], pay(&[(1, 2, amount), (1, 2, 1)]))).unwrap()
    });
    let [first, second, third] = receipts.each_ref().map(|it| it.results.statement.results);
    let positions = |options: String| {
        let page = read(&testnet, 2, &format!("USD/statement?{options}"));
        let records = page["records"].as_array().unwrap().iter();
        json!([records.map(|it| &it["position"]).collect::<Vec<_>>(), page["next"]])
    };
    let (since, until) = (second.timestamp.0, third.timestamp.0);
    assert_eq!(positions(format!("since={since}")), json!([[2, 1], null]));
    assert_eq!(positions(format!("since={since}&until={until}")), json!([[1], null]));
    assert_eq!(positions(format!("until={until}&limit=1")), json!([[], 1]));

    let balance = |options: &str| {
        read(&testnet, 2, &format!("USD/balance?signed=true&height={}{options}", first.height))
    };
    let recent = balance("");
    assert_eq!(json!([recent["amount"], recent["count"], recent["cursor"]]), json!(["11", 1, 0]));
    wait_until("the height is old", || {
        testnet.pay(0, &signed(&testnet, &[(1, 1)], pay(&[(1, 3, 1)]))).unwrap();
        balance("")["reason"] == "height_too_old"
    });
    assert_eq!(balance("&next=1"), recent);
    for wrong in ["&next=0", "&next=2", "&next=3"] {
        assert_eq!(balance(wrong)["reason"], "malformed");
    }
}

#[test]
fn every_failed_http_call_has_the_documented_body() {
    let testnet = Testnet::running(1);
    let ask = |line: String, headers: String| {
        let mut stream = TcpStream::connect(testnet.configs[0].api.listen).unwrap();
        // The validator may hang up on the part that it has not read.
        _ = write!(stream, "{line} HTTP/1.1\r\nconnection: close\r\n{headers}\r\n");
        let mut response = Vec::new();
        _ = stream.read_to_end(&mut response);
        let response = String::from_utf8(response).unwrap();
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        assert!(&head[9..12] != "405" || head.contains("allow: GET"), "{head}");
        // A body may come as one chunk, between lines that give sizes.
        let body = body.lines().find(|line| line.starts_with('{')).unwrap();
        let body: Value = serde_json::from_str(body).unwrap();
        format!("{} {}", &head[9..12], body["reason"].as_str().unwrap())
    };
    let url = |path: String| ask(format!("GET /v1/{path}"), String::new());
    let headers = |headers| ask("GET /v1/status".into(), headers);
    assert_eq!(ask("DELETE /v1/status".into(), String::new()), "405 wrong_method");
    assert_eq!(url("a".repeat(9_000)), "414 url_too_long");
    assert!(["414 url_too_long", "431 headers_too_large"].contains(&&*url("a".repeat(70_000))));
    for too_large in [
        format!("a: {}\r\n", "b".repeat(17_000)),
        format!("a: {}\r\n", "b".repeat(70_000)),
        "a: b\r\n".repeat(200),
    ] {
        assert_eq!(headers(too_large), "431 headers_too_large");
    }
    let wallet = payer().id();
    for call in ["balance", "settings", "statement"] {
        assert_eq!(url(format!("wallets/{wallet}/EUR/{call}")), "400 unknown_currency");
        assert_eq!(url(format!("wallets/{wallet:.60}/USD/{call}")), "400 malformed");
    }
}
