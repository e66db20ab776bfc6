//! A listed firm's call to another firm's connector: a line of JSON, and the bytes of the order in it.
//!
//! The target fills in the time and signs, so that the parsers see all of it. The bank accepts everything.

use std::time::SystemTime;

use tidewater_protocol::{
    Action, BookClaim, Currency, Digest, Head, HoldTerms, Leg, Order, Reference, Signatory,
    Timestamp,
};
use tidewater_testkit::wallet_key;

use super::connector::{ADDRESSES, BICS, request};
use crate::running::{RUNNING, attempt};

pub fn examples() -> Vec<Vec<u8>> {
    let ([from, to], reference) = ([2, 3].map(|it| wallet_key(it).id()), Reference([1; 16]));
    let (legs, far) =
        (vec![Leg { from, to, currency: Currency::USD, amount: 1 }], Timestamp(1 << 60));
    let terms = HoldTerms { legs: legs.clone(), resolver: to, expiry: far, lock: None }.into();
    let (salt, details) = (Digest([7; 32]), r#"{"name":"María"}"#);
    let hash = Digest::sha256(&[&salt.0, details.as_bytes()].concat());
    let call = |subject: &str, action: Action| {
        let order = Order {
            network: RUNNING.genesis.network(),
            reference,
            deadline: far,
            signers: [from, to].map(Signatory::first_key_of).into(),
            action,
            memo: format!("refund:{salt}:AC04 details:{hash}").into(),
            claims: vec![BookClaim { signer: 0, head: Head([0; 20]), key: reference }],
            text: Vec::new(),
        };
        let ([from, to], sealed) = (BICS, format!(r#"{{"details":{details},"salt":"{salt}"}}"#));
        let line = format!(
            r#"{{"from":"{from}","to":"{to}","time":NOW,"subject":{{{subject}}},"sealed":{sealed}}}"#
        );
        [line.as_bytes(), b"\n", order.unsigned().expect("it is sound").bytes()].concat()
    };
    vec![
        call(r#""order":"HEX""#, Action::Pay { legs }),
        call(r#""order":"HEX""#, Action::Hold { terms }),
        call(&format!(r#""held":"{salt}""#), Action::Note),
        call(r#""quote":{"amount":"1.25","currency":"USD","wanted":"MXN"}"#, Action::Note),
        call(&format!(r#""payee_check":{details}"#), Action::Note),
    ]
}

pub fn run(input: &[u8]) -> bool {
    let mut parts = input.splitn(2, |&byte| byte == b'\n');
    let [line, order] = [(); 2].map(|()| parts.next().unwrap_or_default());
    let now = Timestamp::from(SystemTime::now()).0.to_string();
    let body = String::from_utf8_lossy(line).replacen("NOW", &now, 1).replacen(
        "HEX",
        &hex::encode(order),
        1,
    );
    let (network, hash) = (RUNNING.genesis.network(), Digest::sha256(body.as_bytes()));
    let signature =
        wallet_key(2).signature(&[&[17, b'G'][..], &network.0, &[66], &hash.0].concat());
    let call = format!(
        "POST /v1/proposals HTTP/1.1\r\ntidewater-signature: {}\r\ncontent-length: {}\r\n\r\n{body}",
        hex::encode(signature),
        body.len()
    );
    attempt(ADDRESSES[1], call.as_bytes(), &request(b"GET /v1/status")) == "HTTP/1.1 200"
}
