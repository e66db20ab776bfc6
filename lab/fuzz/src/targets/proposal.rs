//! A listed firm's call to another firm's connector: a line of JSON, and the bytes of the order in it.
//!
//! The target fills in the time and signs, so that the parsers see all of it. The bank accepts everything.

use std::time::{Duration, SystemTime};

use tidewater_protocol::{
    Action, BookClaim, Currency, Digest, Head, HoldTerms, Leg, Order, Reference, Signatory,
    Timestamp,
};
use tidewater_testkit::wallet_key;

use super::connector::{ADDRESSES, BICS, request};
use crate::running::{RUNNING, attempt};

/// As a deadline, it stands for one that is valid.
const FAR: Timestamp = Timestamp(0x1122_3344_5566_7788);

pub fn examples() -> Vec<Vec<u8>> {
    let ([from, to], reference) = ([2, 3].map(|it| wallet_key(it).id()), Reference([1; 16]));
    let legs = vec![Leg { from, to, currency: Currency::USD, amount: 1 }];
    let terms = HoldTerms { legs: legs.clone(), resolver: to, expiry: FAR, lock: None }.into();
    let (salt, details) = (Digest([7; 32]), r#"{"name":"María"}"#);
    let hash = Digest::sha256(&[&salt.0, details.as_bytes()].concat());
    let call = |subject: &str, action: Action, words: &str| {
        let order = Order {
            network: RUNNING.genesis.network(),
            reference,
            deadline: FAR,
            signers: [from, to].map(Signatory::first_key_of).into(),
            action,
            memo: format!("{words} details:{hash}").into(),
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
        call(r#""order":"HEX""#, Action::Pay { legs: legs.clone() }, "rent"),
        call(r#""order":"HEX""#, Action::Pay { legs }, &format!("refund:{salt}:AC04")),
        call(r#""order":"HEX""#, Action::Hold { terms }, ""),
        call(&format!(r#""held":"{salt}""#), Action::Note, ""),
        call(r#""quote":{"amount":"1.25","currency":"USD","wanted":"MXN"}"#, Action::Note, ""),
        call(&format!(r#""payee_check":{details}"#), Action::Note, ""),
    ]
}

pub fn run(input: &[u8]) -> bool {
    let mut parts = input.splitn(2, |&byte| byte == b'\n');
    let [line, order] = [(); 2].map(|()| parts.next().unwrap_or_default());
    let now = Timestamp::from(SystemTime::now());
    let [far, soon] =
        [FAR, now + Duration::from_secs(30)].map(|it| hex::encode(it.0.to_le_bytes()));
    let (line, order) =
        (String::from_utf8_lossy(line), hex::encode(order).replacen(&far, &soon, 1));
    let body = line.replacen("NOW", &now.0.to_string(), 1).replacen("HEX", &order, 1);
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
