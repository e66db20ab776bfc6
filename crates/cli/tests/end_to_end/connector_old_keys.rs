//! A key's earlier use is found beyond a horizon, and under the spelling that an HTTP library has given it.

use serde_json::json;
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
