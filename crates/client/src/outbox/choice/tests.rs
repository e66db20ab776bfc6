//! Runs the table of answers in sdk/once.json, which sdk/once.md explains.

use std::time::Duration;

use serde_json::{Value, json};
use tidewater_protocol::{BookClaim, Head, HoldTerms, Leg, NetworkId, Signatory, TransferId};
use tidewater_testkit::{START, wallet_key};

use super::*;
use crate::unsigned;

fn wallet(name: &str) -> WalletId {
    let names = ["alice", "bob", "carol", "provider", "group"];
    wallet_key(names.iter().position(|it| *it == name).unwrap() as u64).id()
}

fn text<'a>(fields: &'a Value, name: &str, default: &'a str) -> &'a str {
    fields[name].as_str().unwrap_or(default)
}

fn key(text: &str) -> Reference {
    Reference::from_text(text).unwrap()
}

fn order(fields: &Value) -> Order {
    let leg = |it: &Value| Leg {
        from: wallet(text(it, "from", "alice")),
        to: wallet(text(it, "to", "bob")),
        currency: text(it, "currency", "USD").parse().unwrap(),
        amount: it["amount"].as_u64().unwrap_or(100),
    };
    let legs =
        fields["legs"].as_array().map_or(vec![leg(fields)], |it| it.iter().map(leg).collect());
    let resolver = wallet(text(fields, "resolver", "alice"));
    let expiry = START + Duration::from_secs(fields["life_s"].as_u64().unwrap_or(3600));
    let terms = |amount| {
        Box::new(HoldTerms { legs: vec![Leg { amount, ..legs[0] }], resolver, expiry, lock: None })
    };
    let (hold, amount, mut memo) = (TransferId([7; 32]), legs[0].amount, text(fields, "memo", ""));
    let mut signers = Vec::from_iter(legs.iter().map(|it| it.from));
    let action = match text(fields, "do", "pay") {
        "pay" => Action::Pay { legs: legs.clone() },
        "hold" => Action::Hold { terms: terms(amount) },
        "settle" => Action::Settle { terms: terms(100), hold, amounts: vec![amount], secret: None },
        "release" => Action::Release { terms: terms(100), hold },
        "note" => Action::Note,
        "veto" => {
            memo = "rejected before version 6";
            Action::Hold { terms: terms(u64::MAX) }
        }
        other => panic!("{other}"),
    };
    if matches!(action, Action::Settle { .. } | Action::Release { .. }) {
        signers = vec![resolver];
    }
    Order {
        network: NetworkId([1; 16]),
        reference: key(text(fields, "reference", "K")),
        deadline: START.not_claiming(),
        signers: signers.into_iter().map(Signatory::first_key_of).collect(),
        action,
        memo: memo.into(),
        claims: Vec::new(),
        text: Vec::new(),
    }
}

fn transfer(entry: &Value) -> (Transfer, Outcome) {
    let (mut order, book) = (order(entry), wallet(text(entry, "book", "alice")));
    if entry["claim"] != false {
        if order.signers.iter().all(|it| it.wallet != book) {
            order.signers.push(Signatory::first_key_of(book));
        }
        let signer = order.signers.iter().position(|it| it.wallet == book).unwrap() as u8;
        order.claims.push(BookClaim { signer, head: Head([1; 20]), key: key("K") });
    }
    let usual = if entry["do"] == "veto" { "insufficient_funds" } else { "applied" };
    let outcome = match text(entry, "outcome", usual) {
        "applied" => Outcome::Applied,
        reason => Outcome::rejected(serde_json::from_value(reason.into()).unwrap()),
    };
    (unsigned(&order).unwrap(), outcome)
}

fn answer(case: &Value, uses: &[Use], ask: &Value) -> Value {
    let names = case.get("wallets").cloned().unwrap_or(json!(["alice"]));
    let wallets =
        Vec::from_iter(names.as_array().unwrap().iter().map(|it| wallet(it.as_str().unwrap())));
    let order = ask["ask"].is_object().then(|| order(&ask["ask"]));
    let is_derived =
        |part: &str| ask["derived"].as_array().is_some_and(|it| it.contains(&part.into()));
    let question = Question {
        group: case["group"].as_str().map(wallet),
        order: order.as_ref(),
        derived: Derived { wallets: is_derived("wallets"), memo: is_derived("memo") },
        ..Question::look_up(&wallets, key("K"))
    };
    let Some(choice) = choose(&question, uses, false) else {
        return json!(["free", null, false, []]);
    };
    let word = choice.meaning.map_or("doubt".into(), |it| format!("{it:?}").to_lowercase());
    let place = |&id| uses.iter().position(|it| it.settled.is_some_and(|it| it.0.id() == id));
    json!([word, choice.index, choice.is_no, Vec::from_iter(choice.plain.iter().map(place))])
}

#[test]
fn each_case_of_the_table_gets_its_answer() {
    let file: Value = serde_json::from_str(include_str!("../../../../../sdk/once.json")).unwrap();
    let mut count = 0;
    for case in file["answers"].as_array().unwrap() {
        let entries = case["entries"].as_array().unwrap();
        let transfers = Vec::from_iter(entries.iter().map(transfer));
        let uses = Vec::from_iter(entries.iter().zip(&transfers).map(|(entry, it)| Use {
            wallet: wallet(text(entry, "book", "alice")),
            settled: (entry["undone"] != true).then_some((&it.0, it.1)),
            is_carried: entry["where"] == "carried",
            age: Duration::ZERO,
        }));
        for ask in case["asks"].as_array().unwrap() {
            let plain = ask.get("plain").cloned().unwrap_or(json!([]));
            let expected = json!([ask["expect"], ask["by"], ask["kept"], plain]);
            assert_eq!(answer(case, &uses, ask), expected, "{}: {ask}", case["name"]);
            count += 1;
        }
    }
    assert!(count > 100);
}

#[test]
fn a_hold_is_repeated_with_the_same_life_although_the_ledgers_time_has_jumped() {
    let (first, outcome) = transfer(&json!({ "do": "hold", "life_s": 3_600 }));
    let (wallets, age) = ([wallet("alice")], Duration::from_hours(2));
    let uses =
        [Use { wallet: wallets[0], settled: Some((&first, outcome)), is_carried: false, age }];
    for (life_s, meaning) in [(3_600, Meaning::Applied), (7_200, Meaning::Conflict)] {
        let mut repeat = order(&json!({ "do": "hold", "life_s": age.as_secs() + life_s }));
        repeat.deadline = repeat.deadline + Duration::from_hours(240);
        let question = Question { order: Some(&repeat), ..Question::look_up(&wallets, key("K")) };
        assert_eq!(choose(&question, &uses, false).unwrap().meaning, Some(meaning));
    }
}
