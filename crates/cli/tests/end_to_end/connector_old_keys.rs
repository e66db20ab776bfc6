//! A key's earlier use is found beyond a horizon, and as an HTTP library or an earlier release has spelled it.

use serde_json::{Value, json};
use tidewater_protocol::Reference;

use crate::connector::Connector;
use crate::harness::{ALICE, BOB, eventually};
use crate::refund_caps::Refunder;

#[test]
fn a_refund_beyond_the_horizon_is_neither_paid_again_nor_rejected() {
    let bank = Refunder::new();
    let paid = bank.submit(&[(ALICE, BOB, 100)], |_| ());
    // A short book is read whole, so these are debits from before it was opened.
    let refunds = [("PART", 40), ("TOO-MUCH", 101)].map(|(key, dollars)| {
        let id = bank.submit(&[(BOB, ALICE, dollars)], |it| {
            it.reference = Reference::from_text(key).unwrap();
            it.memo = format!("refund:{paid}:AC04").into();
        });
        (key, dollars, id)
    });
    let mut copy = None;
    eventually("a new copy lacks them", || {
        let name = rand::random::<u64>().to_string();
        let new = Connector::named(&bank.folder, &name, &format!("--key {BOB} --horizon 1s"));
        copy.insert(new).call("payments?reference=TOO-MUCH", None).0 == 404
    });
    let (copy, to) = (copy.unwrap(), bank.folder.wallet(ALICE).id());
    for (key, dollars, id) in refunds {
        let body = json!({
            "to": to, "amount": dollars.to_string(), "currency": "USD", "refund_of": paid, "reason": "AC04",
        });
        let answer = copy.order("payments", key, body).1;
        assert_eq!((&answer["status"], &answer["id"]), (&json!("applied"), &json!(id)), "{answer}");
    }
}

#[test]
fn a_key_that_was_paid_with_question_marks_is_not_paid_or_cancelled_in_its_true_spelling() {
    let Refunder { connector, folder, .. } = &Refunder::new();
    let body = json!({ "to": folder.wallet(ALICE).id(), "amount": "1", "currency": "USD" });
    let first = connector.order("payments", "UTF-8''A%3FO-1", body.clone()).1;
    for (path, body) in [("payments", body.clone()), ("payments/cancel", json!({}))] {
        let (code, problem) = connector.order(path, "UTF-8''A%C3%91O-1", body);
        assert_eq!(code, 422, "{problem}");
        assert!(problem.to_string().contains(first["id"].as_str().unwrap()), "{problem}");
    }
    // One that came first in its true spelling keeps its answer.
    let other = connector.order("payments", "UTF-8''A%C3%91O-2", body.clone());
    assert_eq!(other.1["status"], "applied");
    assert_eq!(connector.order("payments", "UTF-8''A%3FO-2", body.clone()).0, 200);
    assert_eq!(connector.order("payments", "UTF-8''A%C3%91O-2", body), other);
}

/// Pays a customer and a fee to the same bank, as a2ceeff6 did. It gives the transfer's id, and the same call.
fn pay_a_customer_without_a_legs_number(bank: &Refunder) -> (Value, Value) {
    let [from, to] = [ALICE, BOB].map(|it| bank.folder.wallet(it).id());
    let id = bank.submit(&[(ALICE, BOB, 50), (ALICE, BOB, 2)], |it| {
        it.reference = Reference::from_text("K").unwrap();
        it.memo = format!("customer:007-84 at:{to}").into();
    });
    let fee = json!({ "from": from, "to": to, "amount": "2", "currency": "USD" });
    let to = format!("{to}:007-84");
    (json!(id), json!({ "to": to, "amount": "50", "currency": "USD", "more_legs": [fee] }))
}

#[test]
fn a_repeat_of_an_earlier_releases_payment_to_a_customer_gets_its_receipt() {
    let bank = Refunder::new();
    let (id, mut body) = pay_a_customer_without_a_legs_number(&bank);
    let payer = Connector::named(&bank.folder, "payer", &format!("--key {ALICE}"));
    let answer = payer.order("payments", "K", body.clone());
    assert_eq!((answer.0, &answer.1["id"]), (200, &id), "{answer:?}");
    body["memo"] = "another".into();
    assert_eq!(payer.order("payments", "K", body).0, 409);
}

#[test]
fn an_earlier_releases_payment_with_a_fee_reaches_its_customer() {
    let bank = Refunder::new();
    pay_a_customer_without_a_legs_number(&bank);
    eventually("it is filed", || bank.connector.movements("reference=K").len() == 2);
    let credit = bank.connector.movements("reference=K").remove(0);
    tidewater_testkit::expect_failure("sluice-6", "it names no customer", || {
        assert_eq!(credit["customer"], "007", "it names no customer");
    });
}
